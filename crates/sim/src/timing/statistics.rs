//! Welch's t on cropped samples.

use std::fmt;

/// dudect's. By chance alone, one comparison in 150,000 goes beyond it.
const THRESHOLD: f64 = 4.5;
/// The shares of the samples that are kept. Interruptions make long tails, which would drown any difference.
const CROPS: [f64; 5] = [0.5, 0.7, 0.9, 0.99, 1.0];
const HISTORY: usize = 5;

/// One stage's times, ready to be split into two classes in any way.
pub struct Comparison {
    median: f64,
    /// Each time, less the median of the last few. That takes out the machine's drift, and hides no leak,
    /// since the earlier times know nothing of this try's coins.
    deviations: Vec<f64>,
    /// For each crop, the largest deviation that it keeps. It is the same for both classes.
    limits: [f64; CROPS.len()],
}

/// The first class's mean less the second's, in nanoseconds.
pub struct Difference {
    mean: f64,
    error: f64,
    crop: f64,
}

impl Comparison {
    /// Each series is in the order in which one thread took it.
    pub fn new(series: Vec<Vec<f64>>) -> Self {
        let deviation = |times: &[f64], at: usize| match &times[at.saturating_sub(HISTORY)..at] {
            [] => 0.0,
            history => times[at] - quantile(history.to_vec(), 0.5),
        };
        let deviations: Vec<_> = series
            .iter()
            .flat_map(|times| (0..times.len()).map(|at| deviation(times, at)))
            .collect();
        let limits =
            CROPS.map(|crop| quantile(deviations.iter().map(|one| one.abs()).collect(), crop));
        Self {
            median: quantile(series.concat(), 0.5),
            deviations,
            limits,
        }
    }

    /// The crop under which the classes differ most.
    pub fn between(&self, classes: &[bool]) -> Difference {
        let cropped = |(crop, limit): (f64, f64)| {
            let [(first, first_variance), (second, second_variance)] = [true, false].map(|class| {
                let kept = self
                    .deviations
                    .iter()
                    .zip(classes)
                    .filter(|(x, of)| **of == class && x.abs() <= limit);
                mean_and_its_variance(&kept.map(|(x, _)| *x).collect::<Vec<_>>())
            });
            Difference {
                mean: first - second,
                error: (first_variance + second_variance).sqrt(),
                crop,
            }
        };
        let all = CROPS.into_iter().zip(self.limits).map(cropped);
        all.max_by(|a, b| a.t().abs().total_cmp(&b.t().abs()))
            .expect("there are crops")
    }
}

impl Difference {
    pub fn is_noticed(&self) -> bool {
        self.t().abs() > THRESHOLD
    }

    fn t(&self) -> f64 {
        self.mean / self.error
    }
}

pub fn quantile(mut values: Vec<f64>, share: f64) -> f64 {
    let at = ((values.len() - 1) as f64 * share) as usize;
    *values.select_nth_unstable_by(at, f64::total_cmp).1
}

fn mean_and_its_variance(values: &[f64]) -> (f64, f64) {
    let count = values.len() as f64;
    let mean = values.iter().sum::<f64>() / count;
    (
        mean,
        values.iter().map(|x| (x - mean).powi(2)).sum::<f64>() / (count - 1.0) / count,
    )
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (count, median, spread) = (self.deviations.len(), self.median, self.limits[0]);
        write!(
            f,
            "{count} samples, median {median:.0} ns, half of them within {spread:.0} ns of the trend"
        )
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (t, Self { mean, error, crop }) = (self.t(), self);
        let verdict = if self.is_noticed() { "  NOTICED" } else { "" };
        write!(
            f,
            "t {t:>7.1}  {mean:>+8.1} ± {error:.1} ns, keeping {:.0}%{verdict}",
            crop * 100.0
        )
    }
}
