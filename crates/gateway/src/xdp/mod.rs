//! Refuses opens in the network driver (XDP), for a tenth of what it costs to read one and reply.
//!
//! Once a worker has had to refuse people itself, the driver passes it only as many datagrams as it has read since.
//! So no rate is estimated. See `journal/refusing-in-the-driver.md`.

mod assembler;
mod program;
mod system;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use rustix::time::{ClockId, clock_gettime};

use self::program::{Program, WORDS_OF_A_WORKER, Word, refusal};
use crate::Config;
use crate::policy::tuning::{LAG_KEPT, MOST_ROOM};

pub struct Xdp {
    words: &'static [AtomicU64],
    /// The program runs for as long as this is open.
    _link: OwnedFd,
}

impl Xdp {
    /// Gives up the privileges that this takes, even if it fails. Threads keep theirs, so call it before there are any.
    pub fn attach(interface: &str, config: &Config) -> anyhow::Result<Self> {
        let attached = (|| {
            let listening = config
                .listen
                .datagrams
                .context("`[listen]` has no `datagrams`")?;
            let (program, words) = load(listening, config.workers()).context(
                "Linux took no program; it needs CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN",
            )?;
            let _link = system::attach(&program, interface).with_context(|| {
                format!("`{interface}` took no program; check its name, and that it has no other")
            })?;
            Ok(Self { words, _link })
        })();
        give_up_privileges().expect("a unit that gives capabilities must allow `capset`");
        attached
    }

    pub fn valve(&self, worker: usize) -> Valve {
        Valve::of(self.words, worker)
    }
}

fn load(listening: SocketAddr, workers: usize) -> io::Result<(OwnedFd, &'static [AtomicU64])> {
    if cfg!(target_endian = "big") {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let program = Program {
        listening,
        workers,
        key: rand::random(),
    };
    let (map, words) = system::shared_words(program.words())?;
    Ok((system::load(&program.assemble(map.as_raw_fd()))?, words))
}

fn give_up_privileges() -> io::Result<()> {
    let needed = CapabilitySet::BPF | CapabilitySet::PERFMON | CapabilitySet::NET_ADMIN;
    let mut sets = capabilities(None)?;
    // A unit that gives none of them also forbids the call that gives them up.
    if !sets.permitted.intersects(needed) {
        return Ok(());
    }
    for set in [
        &mut sets.effective,
        &mut sets.permitted,
        &mut sets.inheritable,
    ] {
        set.remove(needed);
    }
    Ok(set_capabilities(None, sets)?)
}

/// One worker's side of the program.
pub struct Valve(&'static [AtomicU64]);

impl Valve {
    fn of(words: &'static [AtomicU64], worker: usize) -> Self {
        Self(&words[worker * WORDS_OF_A_WORKER..])
    }

    /// The calls that it has refused since this was last asked.
    pub fn take_refused(&self) -> u64 {
        self.word(Word::Refused).swap(0, Relaxed)
    }

    /// For so many more datagrams, up to [`MOST_ROOM`]. Copies of a call that was passed leave no debt.
    pub fn make_room(&self, datagrams: usize) {
        let more = |room: u64| {
            Some(((room as i64).max(0) + datagrams as i64).min(MOST_ROOM as i64) as u64)
        };
        self.word(Word::Room)
            .fetch_update(Relaxed, Relaxed, more)
            .ok();
    }

    /// For a moment, those for whom there is no room are told to wait this long.
    pub fn narrow(&self, wait: Duration) {
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
        let told = refusal(wait).pop().unwrap_or_default();
        self.word(Word::Wait).store(told.into(), Relaxed);
        self.word(Word::Until)
            .store((now + LAG_KEPT).as_nanos() as u64, Relaxed);
    }

    pub fn open(&self) {
        self.word(Word::Until).store(0, Relaxed);
    }

    fn word(&self, word: Word) -> &AtomicU64 {
        &self.0[word as usize]
    }
}
