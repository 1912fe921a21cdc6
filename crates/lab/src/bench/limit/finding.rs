//! `limit.json`, and the same for the terminal.

use std::fmt;

use serde::Serialize;

use crate::bench::report::PhaseReport;

/// A fleet that answers less of what it is offered is falling behind, whatever the waits so far.
const LEAST_SERVED: f64 = 0.95;
/// The generator has kept up if it began 99% of the calls within this.
const MOST_LAG_MS: f64 = 10.0;

#[derive(Serialize)]
pub struct Finding {
    pub processor: String,
    pub generator_cores: usize,
    pub bound_p99_ms: f64,
    /// The highest step that held.
    pub limit: Option<Offer>,
    /// The lowest that did not.
    pub beyond: Option<Offer>,
    pub search: Vec<Offer>,
    /// Each with its multiple of the limit.
    pub multiples: Vec<(f64, Offer)>,
    pub violations: Vec<String>,
    pub verdict: String,
}

/// What came of one rate.
#[derive(Clone, Serialize)]
pub struct Offer {
    offered_per_s: f64,
    served_per_s: f64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    failed_share: f64,
    box_cpu_us_per_try: Option<f64>,
    gateway_cpu_us_per_try: Option<f64>,
    generator_cpu_us_per_try: f64,
    generator_lag_p99_ms: Option<f64>,
    generator_kept_up: bool,
}

impl Offer {
    pub const HEADING: &str =
        " offered   served   p50 ms   p99 ms  failed   box µs  gateway µs  generator µs  lag ms";

    pub fn of(phase: &PhaseReport) -> Self {
        let generator = &phase.generator;
        let waits = match phase.recoveries.count {
            0 => &phase.enrollments,
            _ => &phase.recoveries,
        };
        Self {
            offered_per_s: phase.offered_per_s,
            served_per_s: phase.served_per_s,
            p50_ms: waits.p50_ms,
            p99_ms: waits.p99_ms,
            failed_share: waits.failed_share,
            box_cpu_us_per_try: phase.box_cpu_us_per_try,
            gateway_cpu_us_per_try: phase.gateway_cpu_us_per_try,
            generator_cpu_us_per_try: generator.cpu_us_per_try,
            generator_lag_p99_ms: generator.lag_p99_ms,
            generator_kept_up: generator.lag_p99_ms <= Some(MOST_LAG_MS)
                && generator.dropped_honest
                    + generator.dropped_hostile
                    + generator.waited_for_sockets
                    == 0,
        }
    }

    pub fn holds(&self, bound_p99_ms: f64) -> bool {
        self.p99_ms.is_some_and(|ms| ms <= bound_p99_ms)
            && self.served_per_s >= LEAST_SERVED * self.offered_per_s
    }
}

fn whole(figure: Option<f64>) -> String {
    figure.map_or("-".into(), |figure| format!("{figure:.0}"))
}

impl fmt::Display for Offer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:8.0} {:8.0} {:>8} {:>8} {:6.1}% {:>8} {:>11} {:13.0} {:>7}{}",
            self.offered_per_s,
            self.served_per_s,
            whole(self.p50_ms),
            whole(self.p99_ms),
            100.0 * self.failed_share,
            whole(self.box_cpu_us_per_try),
            whole(self.gateway_cpu_us_per_try),
            self.generator_cpu_us_per_try,
            whole(self.generator_lag_p99_ms),
            if self.generator_kept_up {
                ""
            } else {
                "  fell behind"
            }
        )
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bound = self.bound_p99_ms;
        writeln!(f, "      {}", Offer::HEADING)?;
        for offer in &self.search {
            writeln!(
                f,
                "{:6}{offer}",
                if offer.holds(bound) { "held" } else { "over" }
            )?;
        }
        for (times, offer) in &self.multiples {
            writeln!(f, "{:6}{offer}", format!("{times}×"))?;
        }
        writeln!(
            f,
            "\nProcessor: {}. The generator had {} cores.",
            self.processor, self.generator_cores
        )?;
        match &self.limit {
            None => writeln!(f, "No rate was served within a p99 of {bound} ms.")?,
            Some(limit) => writeln!(
                f,
                "The limit is {:.0} tries a second within a p99 of {bound} ms. A try takes {} µs at boxes and {} µs at gateways.",
                limit.served_per_s,
                whole(limit.box_cpu_us_per_try),
                whole(limit.gateway_cpu_us_per_try)
            )?,
        }
        match self
            .limit
            .iter()
            .chain(&self.beyond)
            .all(|offer| offer.generator_kept_up)
        {
            true => writeln!(f, "The generator kept up.")?,
            false => writeln!(
                f,
                "The generator fell behind at the limit or just above it, so the fleet may serve more."
            )?,
        }
        for violation in self.violations.iter().take(10) {
            writeln!(f, "  {violation}")?;
        }
        f.write_str(&self.verdict)
    }
}
