//! Waking a thread costs more than forwarding a call, so a busy thread pauses to let work gather.
//!
//! The pause grows with the load. One with time to spare makes none, and adds nothing to anyone's wait.
//! See `journal/a-cheaper-gateway.md`.

use std::ops::Range;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A try passes four times, and waits for about half of a pause in each.
const LONGEST_PAUSE: Duration = Duration::from_millis(1);
const LOAD_PERIOD: Duration = Duration::from_millis(100);

pub struct Rounds {
    clock: ClockId,
    /// The shares of a core at which it begins to pause, and at which its pause is the longest.
    loads: Range<f64>,
    /// The time of the last look at the load, and the CPU time then.
    looked: (Instant, Duration),
    pause: Duration,
}

impl Rounds {
    /// The pump's rounds spare the boxes wake-ups too, so they begin early. Every thread brings it work.
    pub fn of_the_pump() -> Self {
        Self::new(ClockId::ProcessCPUTime, 0.03..0.05)
    }

    /// For the thread that calls this.
    pub fn of_a_web_thread() -> Self {
        Self::new(ClockId::ThreadCPUTime, 0.1..0.3)
    }

    fn new(clock: ClockId, loads: Range<f64>) -> Self {
        Self {
            clock,
            loads,
            looked: (Instant::now(), cpu_time(clock)),
            pause: Duration::ZERO,
        }
    }

    /// Returns when the round that began then has lasted long enough.
    pub fn end(&mut self, began: Instant) {
        let (then, used) = self.looked;
        if began - then >= LOAD_PERIOD {
            self.looked = (began, cpu_time(self.clock));
            self.pause = self.pause_at((self.looked.1 - used).div_duration_f64(began - then));
        }
        std::thread::sleep(self.pause.saturating_sub(began.elapsed()));
    }

    fn pause_at(&self, load: f64) -> Duration {
        let Range { start, end } = self.loads;
        LONGEST_PAUSE.mul_f64(((load - start) / (end - start)).clamp(0.0, 1.0))
    }
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_has_had_time_to_spare_makes_no_pause() {
        let mut rounds = Rounds::of_a_web_thread();
        rounds.pause = rounds.pause_at(1.0);
        assert_eq!(rounds.pause, LONGEST_PAUSE);
        rounds.end(Instant::now() + 100 * LOAD_PERIOD);
        assert_eq!(rounds.pause, Duration::ZERO);
    }
}
