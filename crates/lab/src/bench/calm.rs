//! How long waits take to be calm again, once an overload or an outage has ended.

use super::timing::Second;

/// A second is calm if its p99 is at most so many times that of the run's first phase.
const CALM_WITHIN: f64 = 2.0;

/// The highest p99 that counts as calm, in ms.
pub fn bound_ms(first_phase: &[Second]) -> Option<f64> {
    let all: Second = first_phase.iter().sum();
    Some(CALM_WITHIN * all.all_recoveries().percentile_ms(990)?)
}

/// How many of a phase's seconds pass before all the rest are calm. `None` if its last is not.
///
/// A recovery counts in the second in which its person came, and so does each return of someone who had failed.
pub fn after_s(seconds: &[Second], bound_ms: f64) -> Option<usize> {
    let is_rough = |second: &Second| {
        let waits = second.all_recoveries();
        waits.count() > 0 && waits.percentile_ms(990).is_none_or(|ms| ms > bound_ms)
    };
    let rough = seconds.iter().rposition(is_rough).map_or(0, |at| at + 1);
    (rough < seconds.len()).then_some(rough)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Each has one recovery with that wait in ms. That of 0 has failed.
    fn seconds(waits: &[u64]) -> Vec<Second> {
        let second = |ms: &u64| {
            let mut second = Second::default();
            let wait = (*ms > 0).then(|| Duration::from_millis(*ms));
            second.recoveries.entry(0).or_default().add(wait);
            second
        };
        waits.iter().map(second).collect()
    }

    #[test]
    fn calm_begins_after_the_last_second_that_was_slow_or_failed() {
        let bound = bound_ms(&seconds(&[90, 100])).unwrap();
        for (waits, calm) in [
            (&[100, 200][..], Some(0)),
            (&[900, 100, 201, 100], Some(3)),
            (&[100, 0, 100], Some(2)),
            (&[100, 100, 900], None),
        ] {
            assert_eq!(after_s(&seconds(waits), bound), calm, "{waits:?}");
        }
    }
}
