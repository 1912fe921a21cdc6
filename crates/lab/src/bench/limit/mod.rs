//! Finds the most tries a second that a pinned fleet serves within a bound on p99.
//!
//! One fleet is offered one rate after another, by lean phones. Each step waits until all its people have left. The
//! steps become the phases of an ordinary report, and their one history is checked.

mod finding;
mod search;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio::runtime::Runtime;

pub use self::finding::Finding;
use self::finding::Offer;
use self::search::Search;
use super::driver::{Driver, runtime};
use super::timing::Timing;
use super::{Bench, HISTORY, Part, Report, Workload, audit, enroll, merge};
use crate::folder::Folder;
use crate::local::{self, LocalFleet, OtherBuild};
use crate::{files, machine};

/// After a step that was too much, this share of its rate is offered for a second at a time, until that holds.
const RESTING_SHARE: f64 = 0.25;
/// A fleet that is not calm by then cannot meet the bound at that rate either.
const MOST_RESTS: usize = 5;

pub struct Limit {
    /// Its first phase gives the mix, and the rate to start from.
    pub workload: Workload,
    /// A folder that exists.
    pub out: PathBuf,
    pub p99_ms: f64,
    /// Of each step.
    pub seconds: usize,
    /// Multiples of the limit, to offer once it is found.
    pub multiples: Vec<f64>,
    pub fill: bool,
}

/// The steps so far, on one fleet.
struct Steps<'a> {
    bench: &'a Bench,
    driver: &'a Driver,
    fleet: Option<&'a LocalFleet>,
    runtime: &'a Runtime,
    timings: Vec<Timing>,
    /// How many loads it has had, rests included.
    loads: u64,
}

impl Limit {
    pub fn run(&self, options: &local::Options) -> Result<Finding> {
        let pins = options
            .pins
            .as_ref()
            .context("a limit needs pinned boxes")?;
        let bench = self.bench()?;
        bench.workload.fits(&options.layout()?)?;
        if self.fill {
            bench.fill(options)?;
        }
        machine::confine_to(&pins.rest)?;
        let runtime = runtime("honest", machine::cores(), 0)?;
        let scratch = tempfile::TempDir::with_prefix_in("programs-", &self.out)?;
        // Another build's `up` may not know a folder that we have laid out and filled.
        let (fleet, other) = match options.programs.is_none() || self.fill {
            true => (Some(runtime.block_on(LocalFleet::start(options))?), None),
            false => (
                None,
                Some(OtherBuild::start(options, pins, scratch.path())?),
            ),
        };
        fs::write(self.out.join(HISTORY), "")?;
        let driver = bench.driver(
            &Folder::at(&options.dir)?,
            Part::WHOLE,
            None,
            fleet.as_ref(),
        )?;
        runtime.block_on(enroll::run(&driver))?;

        let mut steps = Steps {
            bench: &bench,
            driver: &driver,
            fleet: fleet.as_ref(),
            runtime: &runtime,
            timings: Vec::new(),
            loads: 0,
        };
        let finding = self.search(&mut steps)?;
        let last = steps.timings.last().expect("a search has a step");
        let audit = runtime.block_on(audit::run(&driver, last))?;
        let whole = steps
            .timings
            .into_iter()
            .reduce(join)
            .expect("a search has a step");
        driver.history.finish()?;
        drop((fleet, other));
        let report = merge::conclude(
            &self.out,
            whole,
            Some(audit),
            Some(merge::check(&self.out)?),
        )?;
        let finding = Finding {
            verdict: report.verdict(),
            violations: report.violations.unwrap_or_default(),
            ..finding
        };
        files::publish(&self.out.join("limit.json"), &finding)?;
        Ok(finding)
    }

    fn bench(&self) -> Result<Bench> {
        let is_positive = |it: &f64| it.is_finite() && *it > 0.0;
        ensure!(
            is_positive(&self.p99_ms) && self.multiples.iter().all(is_positive),
            "the bound and each multiple must be above 0"
        );
        let mut workload = Workload {
            soak: false,
            ..self.workload.clone()
        };
        workload.phases.truncate(1);
        let phase = &mut workload.phases[0];
        ensure!(
            phase.recoveries + phase.enrollments > 0.0,
            "the first phase has no recoveries and no enrollments, so there is no wait to bound"
        );
        // Each write needs an account of its own, and nobody knows beforehand how many there will be.
        ensure!(
            phase.faults.is_empty() && phase.writes().iter().all(|(_, rate)| *rate == 0.0),
            "the first phase has faults or writes, which cannot be repeated at each rate; use `bench --lean --box-cores N`"
        );
        phase.seconds = self.seconds;
        Ok(Bench {
            workload,
            out: self.out.clone(),
            first_account: 0,
            lean: true,
        })
    }

    /// All but the verdict on the history.
    fn search(&self, steps: &mut Steps) -> Result<Finding> {
        let (mut search, mut offers) = (Search::default(), Vec::new());
        let holds = |offer: &Offer| offer.holds(self.p99_ms);
        let mut offer = |rate| {
            let offer = steps.offer(rate)?;
            eprintln!("{}\n{offer}", Offer::HEADING);
            if !holds(&offer) {
                steps.rest(rate * RESTING_SHARE, self.p99_ms)?;
            }
            anyhow::Ok(offer)
        };
        while let Some(rate) = search.next() {
            let offer = offer(rate)?;
            search.learn(rate, holds(&offer));
            offers.push(offer);
        }
        let mut multiples = Vec::new();
        if let Some(limit) = search.held {
            for times in &self.multiples {
                multiples.push((*times, offer(limit * times)?));
            }
        }
        Ok(Finding {
            processor: machine::processor(),
            generator_cores: machine::cores(),
            bound_p99_ms: self.p99_ms,
            limit: offers.iter().rfind(|offer| holds(offer)).cloned(),
            beyond: offers.iter().rfind(|offer| !holds(offer)).cloned(),
            search: offers,
            multiples,
            violations: Vec::new(),
            verdict: String::new(),
        })
    }
}

impl Steps<'_> {
    fn offer(&mut self, rate: f64) -> Result<Offer> {
        let (timing, offer) = self.load(rate, self.bench.workload.seconds())?;
        self.timings.push(timing);
        Ok(offer)
    }

    /// Rests are checked with the history, but are no phases of the report.
    fn rest(&mut self, rate: f64, p99_ms: f64) -> Result<()> {
        for _ in 0..MOST_RESTS {
            let (timing, offer) = self.load(rate, 1)?;
            let step = self.timings.last_mut().expect("a rest follows a step");
            step.crashes.extend(timing.crashes);
            if offer.holds(p99_ms) {
                break;
            }
        }
        Ok(())
    }

    /// Returns once everyone has left, those who came back included.
    fn load(&mut self, rate: f64, seconds: usize) -> Result<(Timing, Offer)> {
        let mut workload = self.bench.workload.clone().scaled(rate, 1.0)?;
        workload.phases[0].name = format!("{:.0} a second", workload.phases[0].tries());
        workload.phases[0].seconds = seconds;
        // The accounts stay. With the same arrivals too, the same people would mistype in every step.
        workload.seed = workload.seed.wrapping_add(self.loads);
        self.loads += 1;
        let driver = Arc::new(Driver {
            workload,
            ..self.driver.clone()
        });
        let timing = self.bench.load(&driver, self.fleet, None, self.runtime)?;
        let offer = Offer::of(&Report::new(timing.clone(), None, None).phases[0]);
        Ok((timing, offer))
    }
}

/// As if the later had been the next phase.
fn join(mut whole: Timing, later: Timing) -> Timing {
    whole.workload.phases.extend(later.workload.phases);
    whole.seconds.extend(later.seconds);
    whole.crashes.extend(later.crashes);
    whole
}
