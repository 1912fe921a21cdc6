//! A tap on the wire between a box and its TPM, which counts commands, slows them, and cuts the power.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use hushvault_lab::local::Lease;

use crate::rig::eventually;

/// `EvictControl`, `NV_UndefineSpace`, `NV_DefineSpace`, `NV_Increment` and `NV_Write`.
const WRITES: [u32; 5] = [0x120, 0x122, 0x12a, 0x134, 0x137];
const START_AUTH_SESSION: &[u8] = &[0, 0, 1, 0x76];
const FLUSH_CONTEXT: &[u8] = &[0, 0, 1, 0x65];
/// `TPM_RC_FAILURE`.
const FAILURE: u32 = 0x101;

#[derive(Default)]
pub struct Traffic {
    pub delay: Duration,
    /// Nothing passes after so many messages, counting commands and answers alike.
    pub cut_after: Option<usize>,
    /// Commands go to the TPM at this port instead, after so many messages.
    pub divert: Option<u16>,
    pub divert_after: usize,
    /// The next commands get these warnings, the last first, and do not reach the TPM. `None` lets one pass.
    pub warnings: Vec<Option<u32>>,
    pub messages: usize,
    pub writes: usize,
    /// As behind Linux's resource manager, commands fail once some session has idled for so many.
    pub context_gap: Option<usize>,
    /// For each session, the number of commands since its last use.
    pub idle: BTreeMap<[u8; 4], usize>,
    pub overheard: Vec<u8>,
}

impl Traffic {
    fn warning(&mut self, command: &[u8]) -> Option<u32> {
        let is_used = |handle: &[u8; 4]| command.windows(4).any(|bytes| bytes == handle);
        let mut others = self.idle.iter().filter(|(handle, _)| !is_used(handle));
        if others.any(|(_, idle)| Some(*idle) == self.context_gap) {
            return Some(FAILURE);
        }
        for (handle, idle) in &mut self.idle {
            *idle = if is_used(handle) { 0 } else { *idle + 1 };
        }
        self.warnings.pop().flatten()
    }

    fn follow_sessions(&mut self, command: &[u8], answer: &[u8]) {
        let handle = |message: &[u8]| message.get(10..14)?.try_into().ok();
        match (&command[6..10], handle(command), handle(answer)) {
            (START_AUTH_SESSION, _, Some(new)) => self.idle.insert(new, 0),
            (FLUSH_CONTEXT, Some(old), _) => self.idle.remove(&old),
            _ => None,
        };
    }
}

pub struct Tap {
    pub port: u16,
    traffic: Arc<Mutex<Traffic>>,
    _lease: Lease,
}

impl Tap {
    pub fn before(tpm: u16) -> Self {
        let (lease, traffic) = (Lease::take(0).unwrap(), Arc::<Mutex<Traffic>>::default());
        let listen =
            |offset| TcpListener::bind((Ipv4Addr::LOCALHOST, lease.port + offset)).unwrap();
        let (commands, control, seen) = (listen(0), listen(1), traffic.clone());
        std::thread::spawn(move || {
            commands
                .incoming()
                .flatten()
                .for_each(|it| drop(relay(it, tpm, &seen)))
        });
        // The TSS sets the locality there, and always to 0.
        std::thread::spawn(move || {
            for mut caller in control.incoming().flatten() {
                caller
                    .read_exact(&mut [0; 5])
                    .and_then(|()| caller.write_all(&[0; 4]))
                    .ok();
            }
        });
        Self {
            port: lease.port,
            traffic,
            _lease: lease,
        }
    }

    pub fn traffic(&self) -> std::sync::MutexGuard<'_, Traffic> {
        self.traffic.lock().unwrap()
    }

    /// Returns once a slowed TPM hangs in a command, for good.
    pub async fn hang(&self) {
        let before = std::mem::replace(&mut self.traffic().delay, Duration::from_secs(3600));
        assert!(!before.is_zero());
        // An odd count is a command that has no answer yet, and the one after it is never answered.
        let messages = self.traffic().messages;
        eventually("a command hangs", async || {
            self.traffic().messages > messages && self.traffic().messages % 2 == 1
        })
        .await;
    }
}

/// A keeper would otherwise hang on, and keep its machine running.
impl Drop for Tap {
    fn drop(&mut self) {
        if let Ok(mut traffic) = self.traffic.lock() {
            traffic.delay = Duration::ZERO;
        }
    }
}

/// The TSS makes a connection for each command.
fn relay(mut caller: TcpStream, tpm: u16, traffic: &Mutex<Traffic>) -> io::Result<()> {
    let pass = |from: &mut TcpStream| {
        let mut message = vec![0; 10];
        from.read_exact(&mut message)?;
        let word = |at: usize| u32::from_be_bytes(message[at..at + 4].try_into().unwrap());
        let (size, code) = (word(2), word(6));
        from.take(u64::from(size) - 10).read_to_end(&mut message)?;
        let mut traffic = traffic.lock().unwrap();
        if traffic
            .cut_after
            .is_some_and(|last| traffic.messages >= last)
        {
            return Err(io::Error::other("the power is off"));
        }
        traffic.messages += 1;
        traffic.writes += usize::from(WRITES.contains(&code));
        traffic.overheard.extend(&message);
        Ok((message, traffic.delay))
    };
    let (command, delay) = pass(&mut caller)?;
    if let Some(code) = traffic.lock().unwrap().warning(&command) {
        return caller
            .write_all(&[[0x80, 1, 0, 0, 0, 10].as_slice(), &code.to_be_bytes()].concat());
    }
    let began = Instant::now();
    while began.elapsed() < delay && !traffic.lock().unwrap().delay.is_zero() {
        std::thread::sleep(Duration::from_millis(5));
    }
    let tpm = match &*traffic.lock().unwrap() {
        now if now.messages > now.divert_after => now.divert.unwrap_or(tpm),
        _ => tpm,
    };
    let mut tpm = TcpStream::connect((Ipv4Addr::LOCALHOST, tpm))?;
    tpm.write_all(&command)?;
    let (answer, _) = pass(&mut tpm)?;
    traffic.lock().unwrap().follow_sessions(&command, &answer);
    caller.write_all(&answer)
}
