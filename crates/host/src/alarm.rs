//! The vault's alarm clock.
//!
//! The runtime's own timers ring up to 2 ms late. A try waits for two of them, and the spread between five
//! leaders would split their relays' rounds. So this uses a timer of the kernel's.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct Alarm(AsyncFd<OwnedFd>);

impl Alarm {
    #[allow(
        deprecated,
        reason = "it is unsound only for a descriptor that it does not own"
    )]
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC,
        )?;
        AsyncFd::with_interest(timer, Interest::READABLE).map(Self)
    }

    /// Replaces the last setting.
    pub fn set(&self, after: Duration) -> io::Result<()> {
        // A time of zero would turn the timer off.
        let it_value =
            Timespec::try_from(after.max(Duration::from_nanos(1))).map_err(io::Error::other)?;
        let once = Itimerspec {
            it_interval: Timespec::default(),
            it_value,
        };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
        Ok(())
    }

    /// It may also ring for a setting that has been replaced.
    pub async fn rings(&self) -> io::Result<()> {
        self.0.readable().await.map(|mut rung| rung.clear_ready())
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_rings_once_for_each_setting_and_never_early() {
        let alarm = Alarm::new().unwrap();
        for after in [0, 5, 0, 3].map(Duration::from_millis) {
            let set = std::time::Instant::now();
            alarm.set(after).unwrap();
            alarm.rings().await.unwrap();
            assert!(set.elapsed() >= after);
        }
    }
}
