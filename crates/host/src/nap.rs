//! How the vault's thread sleeps on a busy fleet: only some links can wake it. See `journal/naps.md`.
//!
//! Waking a thread costs more than handling a frame, and most frames can wait until it is awake anyway. The runtime
//! wakes for every socket. So just before it would sleep, the thread *naps* on a poller of its own, which has the
//! urgent links, the alarm, and a bell for other threads. Then the runtime finds all that has come, on any link.
//!
//! The alarm is never more than a tick and a half away, so nothing waits for longer than that.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize};

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use tokio::runtime::{Builder, Runtime};

const AWAKE: u8 = 0;
const NAPPING: u8 = 1;
/// Something has been sent that the thread may not have seen.
const RUNG: u8 = 2;

pub struct Nap {
    poller: OwnedFd,
    bell: OwnedFd,
    state: AtomicU8,
    is_allowed: AtomicBool,
    has_napped: AtomicBool,
    vigils: AtomicUsize,
}

/// While one of these is kept, the thread takes no nap.
pub struct Vigil<'a>(&'a Nap);

/// A socket or a timer that can end a nap. It keeps that open.
pub struct Watch {
    nap: Arc<Nap>,
    file: OwnedFd,
    is_urgent: bool,
}

impl Nap {
    pub fn new() -> io::Result<Arc<Self>> {
        let poller = epoll::create(CreateFlags::CLOEXEC)?;
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        // Each ring is an edge, so it need never be read.
        epoll::add(&poller, &bell, NO_DATA, EventFlags::IN | EventFlags::ET)?;
        Ok(Arc::new(Self {
            poller,
            bell,
            state: AWAKE.into(),
            is_allowed: false.into(),
            has_napped: false.into(),
            vigils: 0.into(),
        }))
    }

    /// Of one thread, which takes these naps.
    pub fn runtime(self: &Arc<Self>) -> io::Result<Runtime> {
        let nap = self.clone();
        Builder::new_current_thread()
            .on_thread_park(move || nap.take())
            .enable_all()
            .build()
    }

    /// Only while something that is watched will soon end it, since the runtime's own timers cannot.
    pub fn allow(&self, is_allowed: bool) {
        self.is_allowed.store(is_allowed, Relaxed);
    }

    /// For a task that should not wait for its socket.
    pub fn vigil(&self) -> Vigil<'_> {
        self.vigils.fetch_add(1, Relaxed);
        Vigil(self)
    }

    /// It begins as urgent.
    pub fn watch(self: &Arc<Self>, file: impl AsFd) -> io::Result<Watch> {
        let file = file.as_fd().try_clone_to_owned()?;
        epoll::add(&self.poller, &file, NO_DATA, wakes_for(true))?;
        Ok(Watch {
            nap: self.clone(),
            file,
            is_urgent: true,
        })
    }

    /// Call after sending to the thread.
    pub fn ring(&self) {
        if self.state.swap(RUNG, SeqCst) == NAPPING {
            rustix::io::write(&self.bell, &1_u64.to_ne_bytes()).ok();
        }
    }

    /// For the thread, before it takes what it has been sent. After a nap the links first bring in what has waited, or
    /// a leader would cut its entry without the batches that have come.
    pub async fn get_up(&self) {
        if self.has_napped.swap(false, Relaxed) {
            tokio::task::yield_now().await;
        }
        self.state.swap(AWAKE, SeqCst);
    }

    fn take(&self) {
        let turn = |from, to| (self.state.compare_exchange(from, to, SeqCst, SeqCst)).is_ok();
        if self.is_allowed.load(Relaxed) && self.vigils.load(Relaxed) == 0 && turn(AWAKE, NAPPING) {
            // If this fails or ends early, the runtime sleeps as it always does.
            epoll::wait(&self.poller, &mut [MaybeUninit::uninit(); 8], None).ok();
            turn(NAPPING, AWAKE);
            self.has_napped.store(true, Relaxed);
        }
    }
}

impl Drop for Vigil<'_> {
    fn drop(&mut self) {
        self.0.vigils.fetch_sub(1, Relaxed);
    }
}

impl Watch {
    pub fn set_urgent(&mut self, is_urgent: bool) {
        let modify = || epoll::modify(&self.nap.poller, &self.file, NO_DATA, wakes_for(is_urgent));
        if self.is_urgent != is_urgent && modify().is_ok() {
            self.is_urgent = is_urgent;
        }
    }
}

/// Closing our copy of the descriptor would not remove it.
impl Drop for Watch {
    fn drop(&mut self) {
        epoll::delete(&self.nap.poller, &self.file).ok();
    }
}

const NO_DATA: EventData = EventData::new_u64(0);

/// The end of any link is urgent, since it may be a leader's.
fn wakes_for(is_urgent: bool) -> EventFlags {
    match is_urgent {
        true => EventFlags::RDHUP | EventFlags::IN,
        false => EventFlags::RDHUP,
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;
    use std::thread;

    use tokio::io::AsyncReadExt;
    use tokio::sync::mpsc;

    use super::*;

    /// A thread that may nap, and has one link. Only `act` can wake it, so a wake-up that is lost hangs the test.
    /// Returns what the link had brought when the thread got up.
    fn woken_by(
        is_urgent: bool,
        act: impl FnOnce(&Nap, &mut UnixStream, mpsc::UnboundedSender<u8>) + Send,
    ) -> Vec<u8> {
        let nap = Nap::new().unwrap();
        let (near, mut far) = UnixStream::pair().unwrap();
        near.set_nonblocking(true).unwrap();
        let mut watch = nap.watch(&near).unwrap();
        watch.set_urgent(is_urgent);
        nap.allow(true);
        let (sender, mut inputs) = mpsc::unbounded_channel();
        let link = sender.clone();
        let serve = async {
            let mut near = tokio::net::UnixStream::from_std(near).unwrap();
            tokio::spawn(async move { link.send(near.read_u8().await.unwrap_or(0)) });
            let first = inputs.recv().await;
            nap.get_up().await;
            Vec::from_iter(first.into_iter().chain(inputs.try_recv()))
        };
        thread::scope(|scope| {
            scope.spawn(|| {
                while nap.state.load(SeqCst) != NAPPING {
                    thread::yield_now();
                }
                act(&nap, &mut far, sender)
            });
            nap.runtime().unwrap().block_on(serve)
        })
    }

    #[test]
    fn an_urgent_link_ends_a_nap_and_so_does_the_end_of_any() {
        assert_eq!(
            woken_by(true, |_, far, _| far.write_all(&[7]).unwrap()),
            [7]
        );
        // As when a TCP peer dies. If both ways were shut, any poller would wake.
        let hang_up = |far: &UnixStream| far.shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!(woken_by(false, |_, far, _| hang_up(far)), [0]);
    }

    #[test]
    fn a_frame_on_another_link_waits_for_the_bell_and_is_there_when_the_thread_gets_up() {
        let inputs = woken_by(false, |nap, far, sender| {
            far.write_all(&[7]).unwrap();
            thread::sleep(std::time::Duration::from_millis(20));
            sender.send(1).unwrap();
            nap.ring();
        });
        assert_eq!(inputs, [1, 7]);
    }

    #[test]
    fn no_nap_begins_after_a_ring_or_during_a_vigil() {
        let nap = Nap::new().unwrap();
        nap.allow(true);
        let vigil = nap.vigil();
        nap.take();
        drop(vigil);
        nap.ring();
        nap.take();
        assert!(!nap.has_napped.load(Relaxed));
    }
}
