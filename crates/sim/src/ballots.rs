//! A ballot that fails keeps the vault closed for ten more seconds, and wears every TPM.

use rayon::prelude::*;

use super::agenda::{millis, seconds};
use super::ailments::tests::calm;
use super::world::Checked;

/// The power fails under load, so the copies differ. The order comes while the boxes are still making their links.
fn reopen_at_once(seed: u64, boxes: usize) -> Checked {
    let mut world = calm(seed, boxes);
    world.plan.latency = millis(world.dice.pick(&[1, 10, 40]));
    world.schedule_calls(12, millis(300));
    world.run_for(millis(300))?;
    (0..boxes).for_each(|index| world.kill(index));
    let back = world.dice.pick(&[boxes, boxes, boxes - 1]);
    for index in world.dice.sample(0..boxes, back) {
        world.start(index)?;
    }
    let pairs = (0..boxes).flat_map(|a| (0..a).map(move |b| [(a, b), (b, a)]));
    let count = world.dice.within(1..=boxes);
    let late = world.dice.sample(pairs, count);
    late.iter().for_each(|ways| world.network.cut(ways));
    world.run_for(millis(50))?;
    assert!(world.reopen());
    for ways in late {
        world.run_for(millis(400) / count as u32)?;
        world.network.heal(&ways);
        world.relink();
    }
    world.demand("the vault stayed closed", |it| it.all_ready())?;
    world.run_for(seconds(1))?;
    let eras = Vec::from_iter(world.statuses().iter().map(|it| it.marks.era));
    match eras.iter().all(|era| *era == 2) {
        true => Ok(()),
        false => Err(format!("the chips are in eras {eras:?}")),
    }
}

#[test]
#[ignore = "slow"]
fn a_calm_reopening_takes_one_ballot() {
    let run = |seed| {
        let failure = reopen_at_once(seed, 5).err()?;
        Some(format!("seed {seed} FAILED: {failure}\n"))
    };
    let failures: String = (0..200).into_par_iter().filter_map(run).collect();
    assert!(failures.is_empty(), "{failures}");
}
