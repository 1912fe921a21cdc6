//! Lets runs of `fleet restart` take turns, wherever they are started. A run needs this lock on a majority of the boxes.

use std::sync::Mutex;

use hushvault_platform::lock;
use tokio::time::Instant;

use crate::tuning::RESTART_LOCK_LIFE;

/// The run that holds it, and when that last asked.
#[derive(Default)]
pub struct RestartLock(Mutex<Option<(u64, Instant)>>);

impl RestartLock {
    /// Whether the run now holds it.
    pub fn take(&self, run: u64, now: Instant) -> bool {
        let mut held = lock(&self.0);
        let is_free = held.is_none_or(|(by, at)| by == run || now >= at + RESTART_LOCK_LIFE);
        if is_free {
            *held = Some((run, now));
        }
        is_free
    }

    pub fn release(&self, run: u64) {
        lock(&self.0).take_if(|(by, _)| *by == run);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_one_runs_until_that_lets_go_or_stops_asking() {
        let (lock, start) = (RestartLock::default(), Instant::now());
        let take = |run, halves| lock.take(run, start + RESTART_LOCK_LIFE / 2 * halves);
        assert!(take(1, 0) && take(1, 1) && !take(2, 2) && take(2, 3));
        lock.release(1);
        assert!(!take(1, 3));
        lock.release(2);
        assert!(take(1, 3));
    }
}
