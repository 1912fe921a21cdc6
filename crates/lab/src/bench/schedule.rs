//! The run's clock, open-loop arrivals, and the figures of each second.

use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use rand::{Rng, RngExt};
use rand_distr::Exp1;

use super::lock;
use super::recorder::now_us;
use super::timing::Second;

/// The first phase's traffic starts this early, unmeasured, so that second 0 finds a steady state.
pub const WARM_UP_S: f64 = 2.0;
/// How long a prepared app has before its try's scheduled start.
pub const PREPARE_S: f64 = 3.0;

/// Times are seconds from the start of the first phase.
pub struct Clock {
    start_us: u64,
    seconds: Vec<Mutex<Second>>,
}

impl Clock {
    pub fn new(start_unix_ms: u64, seconds: usize) -> Self {
        Self {
            start_us: start_unix_ms * 1000,
            seconds: (0..seconds).map(|_| Mutex::default()).collect(),
        }
    }

    pub fn now(&self) -> f64 {
        (now_us() as f64 - self.start_us as f64) / 1e6
    }

    pub fn since(&self, time: f64) -> Duration {
        Duration::from_secs_f64((self.now() - time).max(0.0))
    }

    pub fn until(&self, time: f64) -> Duration {
        Duration::from_secs_f64((time - self.now()).max(0.0))
    }

    /// It blocks the thread, whose timer is much finer than the async runtime's.
    pub fn sleep_until(&self, time: f64) {
        std::thread::sleep(self.until(time));
    }

    /// Changes the figures of the second that holds `time`, if the run has one.
    pub fn note(&self, time: f64, change: impl FnOnce(&mut Second)) {
        if let Some(second) = self.seconds.get(time as usize).filter(|_| time >= 0.0) {
            change(&mut lock(second));
        }
    }

    pub fn figures(&self) -> Vec<Second> {
        self.seconds
            .iter()
            .map(|second| lock(second).clone())
            .collect()
    }
}

/// The times of a Poisson process over a phase, the warm-up included if it is the first.
pub fn arrivals<R: Rng>(
    mut random: R,
    phase: &Range<usize>,
    rate: f64,
) -> impl Iterator<Item = f64> + use<R> {
    let (mut time, end) = (
        if phase.start == 0 {
            -WARM_UP_S
        } else {
            phase.start as f64
        },
        phase.end as f64,
    );
    std::iter::from_fn(move || {
        time += random.sample::<f64, _>(Exp1) / rate;
        (time < end).then_some(time)
    })
}

#[cfg(test)]
mod tests {
    use super::super::people::stream;
    use super::*;

    fn times(seed: u64, rate: f64) -> Vec<f64> {
        arrivals(stream(seed, "test"), &(10..110), rate).collect()
    }

    #[test]
    fn arrivals_are_poisson_and_follow_from_the_seed() {
        let times_1 = times(1, 1000.0);
        assert_eq!(times_1, times(1, 1000.0));
        assert_ne!(times_1, times(2, 1000.0));
        assert!((99_000..101_000).contains(&times_1.len()));
        let long_gaps = times_1
            .windows(2)
            .filter(|pair| pair[1] - pair[0] > 0.001)
            .count();
        assert!(
            (36_000..37_600).contains(&long_gaps),
            "1/e of the gaps exceed the mean, not {long_gaps}"
        );
        assert!(times(1, 0.0).is_empty());
    }

    #[test]
    fn the_warm_up_is_not_measured() {
        let clock = Clock::new(0, 2);
        [-0.5, 0.5, 1.5, 2.5]
            .into_iter()
            .for_each(|time| clock.note(time, |second| second.served += 1));
        assert_eq!(
            Vec::from_iter(clock.figures().iter().map(|second| second.served)),
            [1, 1]
        );
    }
}
