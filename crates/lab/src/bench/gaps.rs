//! How deep and how long a phase's worst dip in service was. A percentile of waits shows neither.

use serde::Serialize;

use super::timing::Second;

/// A second's answers are counted in so many parts.
pub const PARTS: usize = 20;
/// Service is judged over so many of them. Fewer would find gaps between the arrivals of a light load.
const QUARTER: usize = PARTS / 4;

/// Both are `None` if the phase offered nothing.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Gaps {
    /// The fewest answers in any sliding second, as a share of the phase's mean offer.
    pub worst_second_share: Option<f64>,
    /// The longest stretch in which each sliding quarter of a second had under half that share.
    pub longest_gap_ms: Option<usize>,
}

impl Gaps {
    pub fn of(seconds: &[Second]) -> Self {
        let offered: u64 = seconds.iter().map(|it| it.honest.total()).sum();
        if offered == 0 {
            return Self::default();
        }
        let parts = Vec::from_iter(seconds.iter().flat_map(|it| it.served_by_part));
        let share = |window: &[u64]| {
            (window.iter().sum::<u64>() * parts.len() as u64) as f64
                / (offered * window.len() as u64) as f64
        };
        let is_low = Vec::from_iter(parts.windows(QUARTER).map(|it| share(it) < 0.5));
        let longest = is_low.split(|it| !it).map(<[bool]>::len).max();
        let worst = parts.windows(PARTS).map(share).reduce(f64::min);
        Self {
            worst_second_share: worst.map(|it| (it * 100.0).floor() / 100.0),
            longest_gap_ms: longest.map(|it| it * 1000 / PARTS),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four seconds of 200 calls, of which none is answered in these parts.
    fn without(parts: impl IntoIterator<Item = usize>) -> (Option<f64>, Option<usize>) {
        let mut second = Second {
            served_by_part: [10; PARTS],
            ..Second::default()
        };
        (0..200).for_each(|_| second.honest.add("key"));
        let mut seconds = vec![second; 4];
        for part in parts {
            seconds[part / PARTS].served_by_part[part % PARTS] = 0;
        }
        let gaps = Gaps::of(&seconds);
        (gaps.worst_second_share, gaps.longest_gap_ms)
    }

    #[test]
    fn a_gap_across_two_seconds_is_not_split_and_two_gaps_are_not_added() {
        assert_eq!(without([]), (Some(1.0), Some(0)));
        assert_eq!(without(15..25), (Some(0.5), Some(500)));
        assert_eq!(without((5..10).chain(40..70)), (Some(0.0), Some(1500)));
    }

    #[test]
    fn a_phase_that_offers_nothing_has_no_figures() {
        assert_eq!(Gaps::of(&[Second::default()]), Gaps::default());
    }
}
