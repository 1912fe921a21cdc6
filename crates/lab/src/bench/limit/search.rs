//! Which rate to offer next: climb from below until a rate fails twice, and then bisect.

/// No step offers more than this times a rate that has held, so none leaves a crowd behind.
const STRIDE: f64 = 1.2;
/// The search ends once the lowest rate that failed is within this factor of the highest that held.
const PRECISION: f64 = 1.05;
/// A fleet that fails at this share of the first rate fails for another reason than load.
const LEAST_SHARE: f64 = 1.0 / 16.0;

/// Rates are multiples of the workload's own.
#[derive(Default)]
pub struct Search {
    pub held: Option<f64>,
    failed: Option<f64>,
    /// It has failed once, which one stall of the machine is enough for.
    doubted: Option<f64>,
}

impl Search {
    pub fn next(&self) -> Option<f64> {
        self.doubted.or(match (self.held, self.failed) {
            (None, None) => Some(1.0),
            (Some(held), None) => Some(held * STRIDE),
            (None, Some(failed)) => (failed > LEAST_SHARE).then_some(failed / 2.0),
            (Some(held), Some(failed)) => {
                (failed > held * PRECISION).then(|| (held * failed).sqrt().min(held * STRIDE))
            }
        })
    }

    pub fn learn(&mut self, rate: f64, has_held: bool) {
        match (has_held, self.doubted.take()) {
            (true, _) => self.held = Some(rate),
            (false, None) => self.doubted = Some(rate),
            (false, Some(_)) => self.failed = Some(rate),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The machine stalls in the step of that number. With the rates that were offered.
    fn find(limit: f64, stall: Option<usize>) -> (Option<f64>, Vec<f64>) {
        let (mut search, mut rates) = (Search::default(), Vec::new());
        while let Some(rate) = search.next() {
            search.learn(rate, rate <= limit && stall != Some(rates.len()));
            rates.push(rate);
        }
        (search.held, rates)
    }

    #[test]
    fn a_limit_above_or_below_the_first_rate_is_found_within_a_twentieth_whichever_step_stalls() {
        for limit in [0.07, 0.9, 1.0, 1.3, 5.5, 15.0] {
            for stall in (0..25).map(Some).chain([None]) {
                let (found, rates) = find(limit, stall);
                assert!(
                    (limit / PRECISION..=limit).contains(&found.unwrap()) && rates.len() <= 23,
                    "{limit}: {rates:?}"
                );
            }
        }
    }

    #[test]
    fn a_search_from_below_never_offers_much_more_than_the_limit() {
        for limit in [1.0, 1.3, 5.5] {
            assert!(find(limit, None).1.iter().all(|it| *it <= limit * STRIDE));
        }
    }

    #[test]
    fn a_bound_that_no_rate_meets_ends_the_search() {
        let (found, rates) = find(0.0, None);
        assert_eq!((found, rates.len()), (None, 10));
    }
}
