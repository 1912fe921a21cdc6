//! Commit before compare, against a real clock: does anything before the commit take longer for a right password?
//!
//! The method is dudect's. A coin chooses each try's password, and Welch's t compares the two classes. More coins,
//! tossed for the same tries, plant leaks of known sizes, and one plants nothing. So a run shows its own sensitivity.

mod fleet;
mod phone;
mod statistics;
mod stopwatch;
mod sustained;
#[cfg(test)]
mod tests;

use std::fmt::Write;
use std::ops::Range;

use hushvault_protocol::wire::{Aim, Answer};
use rayon::prelude::*;
use strum::VariantArray;

use self::fleet::Fleet;
pub use self::phone::Blinding;
use self::phone::Phone;
use self::statistics::Comparison;
use self::stopwatch::{Plant, Stage, Stopwatch};
pub use self::sustained::measure_sustained;
use crate::dice::Dice;

const ACCOUNTS_FOR_A_FLEET: usize = 125;
/// Fewer than would lock it.
const TRIES_FOR_AN_ACCOUNT: usize = 8;

struct Sample {
    right: bool,
    watch: Stopwatch,
}

/// Each seed founds a fleet and times 1,000 tries on it. Returns a table, and whether the password showed.
///
/// With a `memo`, each try brings that of an earlier one with the right password. So only right tries repeat it.
/// Without, each has an anchor.
pub fn measure(seeds: Range<u64>, blinding: Blinding, memo: bool) -> (String, bool) {
    let fleets: Vec<_> = seeds
        .into_par_iter()
        .map(|seed| time_one_fleet(seed, blinding, memo))
        .collect();
    let (mut table, mut leaks) = (String::new(), false);
    for &stage in Stage::VARIANTS {
        let times = |fleet: &Vec<Sample>| {
            fleet
                .iter()
                .map(|sample| sample.watch.spent(stage))
                .collect()
        };
        let comparison = Comparison::new(fleets.iter().map(times).collect());
        let _ = writeln!(table, "{stage:?}: {comparison}");
        let mut row = |name: String, class: &dyn Fn(&Sample) -> bool| {
            let difference =
                comparison.between(&fleets.iter().flatten().map(class).collect::<Vec<_>>());
            let _ = writeln!(table, "  {name:<28} {difference}");
            difference.is_noticed()
        };
        leaks |= row("right against wrong".into(), &|sample| sample.right);
        for (at, plant) in Plant::ALL.iter().enumerate() {
            row(plant.to_string(), &|sample| sample.watch.coins[at]);
        }
    }
    (table, leaks)
}

fn time_one_fleet(seed: u64, blinding: Blinding, memo: bool) -> Vec<Sample> {
    let mut dice = Dice::new(seed);
    let mut fleet = Fleet::found(&mut dice);
    let mut samples = Vec::new();
    for number in 0..ACCOUNTS_FOR_A_FLEET {
        let mut phone = Phone::enroll(&mut fleet, number, &mut dice);
        if memo {
            let earlier = Blinding::Honest.of(&phone.password(true, &mut dice), &mut dice);
            phone.keep_memo(&earlier, &mut dice);
        } else {
            phone.anchor = Some(dice.bytes());
        }
        // The calls are made in advance, so that the phone's own work leaves no trace in the caches.
        let classes = [(); TRIES_FOR_AN_ACCOUNT].map(|()| dice.chance(0.5));
        let calls = classes.map(|right| phone.finish(right, blinding, Aim::Recover, &mut dice));
        for (right, call) in classes.into_iter().zip(calls) {
            let (waiting, watch) = fleet.until_the_commit(&call, Stopwatch::new(&mut dice));
            assert_eq!(
                matches!(fleet.commit(&call, waiting), Answer::Key { .. }),
                right
            );
            samples.push(Sample { right, watch });
        }
    }
    samples
}
