//! How long waits take to be calm again, once an overload or an outage has ended.

use std::ops::Range;

use serde::Serialize;

use super::timing::Second;

/// A second is calm if its p99 is at most so many times that of the median second in the run's first phase.
const CALM_WITHIN: f64 = 2.0;
/// The best rate is that of so many seconds in a row, since one alone may release what earlier ones had worked on.
const BEST_OF_SECONDS: usize = 3;

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Calm {
    /// How many of a phase's seconds pass before all the rest are calm. `None` if its last is not.
    pub calm_after_s: Option<usize>,
    /// How long those whom earlier phases have left would take at the run's best rate, beside the phase's own people.
    pub backlog_s: Option<f64>,
}

impl Calm {
    /// `first` is the run's first phase.
    pub fn of(run: &[Second], first: usize, phase: Range<usize>) -> Self {
        Self {
            calm_after_s: calm_after_s(&run[..first], &run[phase.clone()]),
            backlog_s: backlog_s(run, phase),
        }
    }
}

/// A recovery counts in the second in which its person came, and so does each return of someone who had failed.
fn calm_after_s(first: &[Second], phase: &[Second]) -> Option<usize> {
    // The first phase's last second may have met what follows it.
    let usual = first
        .iter()
        .filter_map(|it| it.all_recoveries().percentile_ms(990));
    let mut usual = Vec::from_iter(usual);
    usual.sort_by(f64::total_cmp);
    let bound_ms = CALM_WITHIN * usual.get(usual.len().checked_sub(1)? / 2)?;
    let is_rough = |second: &Second| {
        let waits = second.all_recoveries();
        waits.count() > 0 && waits.percentile_ms(990).is_none_or(|ms| ms > bound_ms)
    };
    let rough = phase.iter().rposition(is_rough).map_or(0, |at| at + 1);
    (rough < phase.len()).then_some(rough)
}

fn backlog_s(run: &[Second], phase: Range<usize>) -> Option<f64> {
    let rate = |seconds: &[Second], count: fn(&Second) -> u64| {
        seconds.iter().map(count).sum::<u64>() as f64 / seconds.len() as f64
    };
    let left = run[phase.start.checked_sub(1)?]
        .present
        .saturating_sub(run[0].present);
    let best = (run
        .windows(BEST_OF_SECONDS)
        .map(|it| rate(it, |it| it.served)))
    .reduce(f64::max)?;
    let own = rate(&run[phase], |it| {
        it.honest.total().saturating_sub(it.returns)
    });
    (best > own).then(|| (10.0 * left as f64 / (best - own)).round() / 10.0)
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
        let first = seconds(&[90, 100, 5000]);
        for (waits, calm) in [
            (&[100, 200][..], Some(0)),
            (&[900, 100, 201, 100], Some(3)),
            (&[100, 0, 100], Some(2)),
            (&[100, 100, 900], None),
        ] {
            assert_eq!(calm_after_s(&first, &seconds(waits)), calm, "{waits:?}");
        }
    }

    #[test]
    fn a_backlog_takes_what_the_best_rate_leaves_beside_new_people() {
        let second = |(served, present)| {
            let mut second = Second {
                served,
                present,
                returns: 1,
                ..Second::default()
            };
            (0..3).for_each(|_| second.honest.add("key"));
            second
        };
        let run = [(2, 1), (0, 17), (9, 0), (5, 0), (4, 0)].map(second);
        assert_eq!(
            [0..2, 2..5].map(|it| backlog_s(&run, it)),
            [None, Some(4.0)]
        );
    }
}
