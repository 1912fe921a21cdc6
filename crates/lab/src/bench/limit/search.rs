//! Which rate to offer next: double or halve it until the limit lies between two, and then bisect.

/// The search ends once the lowest rate that failed is within this factor of the highest that held.
const PRECISION: f64 = 1.05;
/// A fleet that fails at this share of the first rate fails for another reason than load.
const LEAST_SHARE: f64 = 1.0 / 16.0;

/// Rates are multiples of the workload's own.
#[derive(Default)]
pub struct Search {
    pub held: Option<f64>,
    failed: Option<f64>,
}

impl Search {
    pub fn next(&self) -> Option<f64> {
        match (self.held, self.failed) {
            (None, None) => Some(1.0),
            (Some(held), None) => Some(held * 2.0),
            (None, Some(failed)) => (failed > LEAST_SHARE).then_some(failed / 2.0),
            (Some(held), Some(failed)) => {
                (failed > held * PRECISION).then(|| (held * failed).sqrt())
            }
        }
    }

    pub fn learn(&mut self, rate: f64, has_held: bool) {
        match has_held {
            true => self.held = Some(rate),
            false => self.failed = Some(rate),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(limit: f64) -> (Option<f64>, usize) {
        let (mut search, mut steps) = (Search::default(), 0);
        while let Some(rate) = search.next() {
            search.learn(rate, rate <= limit);
            steps += 1;
        }
        (search.held, steps)
    }

    #[test]
    fn a_limit_above_or_below_the_first_rate_is_found_within_a_twentieth_in_nine_steps() {
        for limit in [0.07, 0.9, 1.0, 1.3, 5.5, 15.0] {
            let (found, steps) = find(limit);
            assert!(
                (limit / PRECISION..=limit).contains(&found.unwrap()) && steps <= 9,
                "{limit}"
            );
        }
    }

    #[test]
    fn a_bound_that_no_rate_meets_ends_the_search() {
        assert_eq!(find(0.0), (None, 5));
    }
}
