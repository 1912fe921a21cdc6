//! Waking a thread costs more than forwarding a call, so a busy thread pauses to let work gather.
//!
//! The pause grows with the thread's load. One with time to spare makes none, and adds nothing to anyone's wait.
//! See `journal/a-cheaper-gateway.md`.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A try passes four times, and waits for about half of a pause in each.
const LONGEST_PAUSE: Duration = Duration::from_millis(1);
/// The shares of a core at which a thread begins to pause, and at which its pause is the longest.
const CALM: f64 = 0.1;
const BUSY: f64 = 0.3;
const LOAD_PERIOD: Duration = Duration::from_millis(100);

pub struct Rounds {
    /// The time of the last look at the load, and the thread's CPU time then.
    looked: (Instant, Duration),
    pause: Duration,
}

impl Rounds {
    /// For the thread that calls this.
    pub fn new() -> Self {
        Self {
            looked: (Instant::now(), cpu_time()),
            pause: Duration::ZERO,
        }
    }

    /// Returns when the round that began then has lasted long enough.
    pub fn end(&mut self, began: Instant) {
        let (then, used) = self.looked;
        if began - then >= LOAD_PERIOD {
            self.looked = (began, cpu_time());
            self.pause = pause_at((self.looked.1 - used).div_duration_f64(began - then));
        }
        std::thread::sleep(self.pause.saturating_sub(began.elapsed()));
    }
}

fn pause_at(load: f64) -> Duration {
    LONGEST_PAUSE.mul_f64(((load - CALM) / (BUSY - CALM)).clamp(0.0, 1.0))
}

fn cpu_time() -> Duration {
    (clock_gettime(ClockId::ThreadCPUTime).try_into()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_has_had_time_to_spare_makes_no_pause() {
        let mut rounds = Rounds::new();
        rounds.pause = pause_at(1.0);
        assert_eq!(rounds.pause, LONGEST_PAUSE);
        rounds.end(Instant::now() + 100 * LOAD_PERIOD);
        assert_eq!(rounds.pause, Duration::ZERO);
    }
}
