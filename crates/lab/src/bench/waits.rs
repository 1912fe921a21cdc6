//! A histogram of waits in which a failure is infinitely slow.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The length of the windows over which the promised number is taken.
const WINDOW_SECONDS: usize = 10;

/// Sparse, because a run keeps one for every second and site, and machines send theirs to be merged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    /// Microseconds, rounded up to three digits, and how many waited that long.
    us: BTreeMap<u64, u64>,
    pub failed: u64,
}

impl Waits {
    /// Counts a wait, or a failure if there is none.
    pub fn add(&mut self, wait: Option<Duration>) {
        let Some(wait) = wait else {
            return self.failed += 1;
        };
        let us = wait.as_micros() as u64;
        let step = 10u64.pow(us.max(100).ilog10() - 2).max(10);
        *self.us.entry(us.next_multiple_of(step)).or_default() += 1;
    }

    pub fn count(&self) -> u64 {
        self.us.values().sum::<u64>() + self.failed
    }

    /// The nearest-rank percentile, given in thousandths. `None` if it falls on a failure or nobody waited.
    pub fn percentile_ms(&self, thousandths: u64) -> Option<f64> {
        let rank = (self.count() * thousandths).div_ceil(1000);
        let mut seen = 0;
        let (us, _) = self.us.iter().find(|(_, count)| {
            seen += **count;
            seen >= rank
        })?;
        Some(*us as f64 / 1000.0)
    }
}

/// The highest p99 of any ten seconds in a row, or of all the seconds if there are fewer.
pub fn worst_window_p99_ms(seconds: &[Waits]) -> Option<f64> {
    let windows = seconds.windows(seconds.len().clamp(1, WINDOW_SECONDS));
    let busy = windows
        .map(|window| window.iter().sum::<Waits>())
        .filter(|window| window.count() > 0);
    let each: Option<Vec<f64>> = busy.map(|window| window.percentile_ms(990)).collect();
    each?.into_iter().reduce(f64::max)
}

impl AddAssign<&Waits> for Waits {
    fn add_assign(&mut self, other: &Waits) {
        other
            .us
            .iter()
            .for_each(|(us, count)| *self.us.entry(*us).or_default() += count);
        self.failed += other.failed;
    }
}

impl<'a> Sum<&'a Waits> for Waits {
    fn sum<I: Iterator<Item = &'a Waits>>(parts: I) -> Self {
        let mut all = Self::default();
        parts.for_each(|part| all += part);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits(served: usize, ms: u64, failed: u64) -> Waits {
        let mut waits = Waits {
            failed,
            ..Waits::default()
        };
        (0..served).for_each(|_| waits.add(Some(Duration::from_millis(ms))));
        waits
    }

    #[test]
    fn a_percentile_that_falls_on_a_failure_has_no_value() {
        assert_eq!(waits(99, 170, 1).percentile_ms(990), Some(170.0));
        assert_eq!(waits(99, 170, 1).percentile_ms(999), None);
        assert_eq!(waits(98, 170, 2).percentile_ms(990), None);
        assert_eq!(Waits::default().percentile_ms(500), None);
    }

    #[test]
    fn rounding_never_flatters() {
        let mut waits = Waits::default();
        waits.add(Some(Duration::from_micros(200_001)));
        assert_eq!(waits.percentile_ms(500), Some(201.0));
    }

    #[test]
    fn a_good_minute_cannot_hide_an_outage() {
        let mut seconds = vec![waits(100, 170, 0); 60];
        seconds[33] = waits(80, 170, 20);
        assert_eq!(
            seconds.iter().sum::<Waits>().percentile_ms(990),
            Some(170.0)
        );
        assert_eq!(worst_window_p99_ms(&seconds), None);
    }

    #[test]
    fn windows_slide_so_that_a_stall_on_a_boundary_is_not_split() {
        let mut seconds = vec![waits(100, 170, 0); 20];
        seconds[9] += &waits(8, 900, 0);
        seconds[10] += &waits(8, 900, 0);
        assert_eq!(worst_window_p99_ms(&seconds[..10]), Some(170.0));
        assert_eq!(worst_window_p99_ms(&seconds), Some(900.0));
    }

    #[test]
    fn a_short_phase_is_one_window_and_an_idle_window_is_no_failure() {
        assert_eq!(worst_window_p99_ms(&[waits(5, 170, 0)]), Some(170.0));
        let mut seconds = vec![Waits::default(); 15];
        seconds[0] = waits(5, 170, 0);
        assert_eq!(worst_window_p99_ms(&seconds), Some(170.0));
    }
}
