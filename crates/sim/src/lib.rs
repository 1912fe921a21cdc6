//! A deterministic simulator: the real kernel, with real cryptography, in virtual time.
//!
//! A seed decides everything: the fleet's sizes ([`plan`]), what clients do ([`clients`], [`app`]) and what goes
//! wrong ([`faults`], [`gateway`], [`hostile`]). Safety is watched throughout ([`watch`], [`wiretap`], [`seals`]). When the faults stop,
//! service must return wherever it is owed, and an audit closes the run ([`ending`]). A few seeds check progress
//! under [`load`] instead of a storm.

mod agenda;
mod ailments;
mod amendments;
mod app;
#[cfg(test)]
mod ballots;
mod bound;
mod changers;
mod clients;
mod custodians;
#[cfg(test)]
mod cuts;
mod dice;
mod ending;
mod epochs;
mod faults;
mod fork;
mod gateway;
mod hardware;
mod hostile;
mod inspection;
mod load;
mod machine;
mod network;
#[cfg(test)]
mod outages;
mod phone;
mod plan;
mod process;
mod records;
mod resizing;
mod retiring;
#[cfg(test)]
mod rivals;
mod rolling;
mod seals;
mod service;
#[cfg(test)]
mod signing;
mod sites;
mod staged;
mod tamper;
mod tearing;
#[cfg(test)]
mod tests;
pub mod timing;
mod totals;
mod uneven;
mod watch;
mod wiretap;
mod world;

use std::cell::Cell;
use std::ops::Range;
use std::panic;

pub use hushvault_map::Map;
use rayon::prelude::*;

pub use self::totals::{Failure, Totals};
use self::world::World;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// From 3 to 127.
    pub boxes: usize,
    /// The custodians amend the charter throughout, starting from a tiny allowance.
    pub amendments: bool,
    /// The chips are TPMs, and what a rollback could undo is held to its [`bound`].
    pub tpm: bool,
    /// Any number of the boxes' hosts lie, until the storm ends.
    pub hostile: bool,
    /// Every seed runs under load. Otherwise one in a thousand does, unless there are amendments.
    pub load: bool,
    /// The round trips between at least five sites. Faults then hit single links too. Without a map, each seed draws
    /// one distance for all sites.
    pub map: Option<&'static Map>,
    /// Print every step to standard output.
    pub trace: bool,
}

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The seed that this thread is running. A build that aborts on a panic can name it from a panic hook.
pub fn current_seed() -> Option<u64> {
    SEED.get()
}

/// Runs the seeds on all cores.
pub fn seeds(seeds: Range<u64>, options: Options) -> Totals {
    seeds
        .into_par_iter()
        .map(|number| seed(number, options))
        .reduce(Totals::default, Totals::merge)
}

/// Runs one seed. The same seed, fleet size and code give the same run.
pub fn seed(seed: u64, options: Options) -> Totals {
    tally(seed, options, run)
}

/// Like [`seeds`], with a fleet that changes its seats in place of the usual storm. It has 3 to 9 boxes.
pub fn resizings(seeds: Range<u64>, options: Options) -> Totals {
    let resize = |seed, options| {
        let mut world = World::with_plan(seed, options, resizing::plan);
        let outcome = world.resize_again_and_again();
        world.into_totals(outcome)
    };
    (seeds.into_par_iter())
        .map(|number| tally(number, options, resize))
        .reduce(Totals::default, Totals::merge)
}

fn tally(seed: u64, options: Options, run: fn(u64, Options) -> (Totals, world::Checked)) -> Totals {
    SEED.set(Some(seed));
    let (mut totals, outcome) = panic::catch_unwind(|| run(seed, options))
        .unwrap_or_else(|_| (Totals::default(), Err("it panicked".to_owned())));
    SEED.set(None);
    totals.seeds = 1;
    totals
        .failures
        .extend(outcome.err().map(|what| Failure { seed, what }));
    totals
}

fn run(seed: u64, options: Options) -> (Totals, world::Checked) {
    let mut world = World::new(seed, options);
    let outcome = world.run().and_then(|()| world.compare_with_twin());
    world.into_totals(outcome)
}
