//! Ballots at awkward moments. One that fails keeps the vault closed for ten more seconds, and wears every TPM.

use hushvault_kernel::order::OrderError;
use hushvault_ops::ceremony::sign;
use rayon::prelude::*;

use super::Options;
use super::agenda::{millis, seconds};
use super::ailments::tests::calm;
use super::clients::{Guess, Op};
use super::hardware::Image;
use super::machine::Tampered;
use super::tests::FIVE;
use super::world::{Checked, World};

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

/// Two voters are back from a cut and far behind, as two others lose their disks. A majority still has its votes, and
/// the custodians sign all the same. Returns whether that began a new era.
fn reopen_beside_voters(seed: u64) -> Checked<bool> {
    let mut world = calm(seed, 5);
    let ways = (0..2).flat_map(|a| (0..5).flat_map(move |b| [(a, b), (b, a)]));
    let ways = Vec::from_iter(ways.filter(|(a, b)| a != b));
    world.network.cut(&ways);
    world.schedule_calls(60, seconds(8));
    world.run_for(seconds(6))?;
    for index in 3..5 {
        world.kill(index);
        world.machines[index].hardware.restore(Image::new());
        world.machines[index].tampered = Some(Tampered::SetBack);
        world.start(index)?;
    }
    world.run_for(seconds(4))?;
    assert!(world.reopen());
    // The ballot races the voters' own elections, and their catching up.
    world.network.heal(&ways);
    world.relink();
    world.schedule_calls(20, seconds(2));
    world.demand("the vault stayed closed", |it| it.all_ready())?;
    let is_new = world.statuses().iter().any(|it| it.era > 1);
    let everywhere = |account| (0..5).map(move |at| (account, Op::Try(Guess::Right), at));
    world.call_each(
        (0..world.plan.accounts).flat_map(everywhere).collect(),
        true,
    )?;
    world.check_history().map(|()| is_new)
}

#[test]
#[ignore = "slow"]
fn a_reopening_beside_a_live_majority_forks_no_log_and_loses_nothing() {
    let run = |seed| reopen_beside_voters(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    let new_eras = (0..40).into_par_iter().filter(|seed| run(*seed)).count();
    assert!(new_eras >= 10, "only {new_eras} runs began a new era");
}

/// See `journal/bugs/second-signing.md`.
#[test]
#[should_panic(expected = "known issue")]
fn an_order_outlasts_the_only_box_that_showed_an_uncommitted_tail() {
    let mut world = calm(0, 5);
    let last = usize::from(world.status(0).unwrap().logs[0].leader.unwrap());
    world.schedule_calls(60, millis(600));
    world.run_for(millis(300)).unwrap();
    (0..5)
        .filter(|it| *it != last)
        .for_each(|index| world.kill(index));
    world.run_for(millis(500)).unwrap();
    world.kill(last);
    (0..5).try_for_each(|index| world.start(index)).unwrap();
    world.run_for(millis(200)).unwrap();
    assert!(world.reopen());
    world.kill(last);
    let opens = world.run_until(seconds(30), |it| it.steady_seats() == 4);
    let opens = opens.unwrap();
    assert!(opens || world.reopen());
    (world.demand("no order opens it", |it| it.steady_seats() == 4)).unwrap();
    assert!(opens, "known issue: it takes a second signing");
}

/// See `journal/bugs/second-signing.md`.
#[test]
fn on_tpms_an_order_for_a_bare_majority_outlasts_a_restart_of_any_one() {
    assert!((0..3).all(|one| outlasts_a_restart(one, true)));
}

#[test]
#[should_panic(expected = "known issue")]
fn on_stand_ins_an_order_for_a_bare_majority_outlasts_a_restart() {
    assert!(outlasts_a_restart(0, false), "known issue: it is void");
}

/// To the boxes this is an order that was used before. See `journal/bugs/order-opens-again.md`.
#[test]
fn boxes_that_have_all_restarted_since_the_draft_refuse_an_order_and_open_on_the_next() {
    let mut world = calm(0, 5);
    let restart_all = |world: &mut World| {
        (0..5).for_each(|index| world.kill(index));
        (0..5).try_for_each(|index| world.start(index)).unwrap();
        world.run_for(seconds(2)).unwrap();
    };
    restart_all(&mut world);
    let signed = sign(world.draft_honestly().unwrap(), &world.custodians.keys);
    restart_all(&mut world);
    for index in 0..5 {
        let answer = world.process(index).engine.vault.submit(signed.clone());
        assert_eq!(answer, Err(OrderError::NotNamed));
    }
    let serves = |world: &World| world.statuses().iter().any(|it| it.ready);
    assert_eq!(world.run_until(seconds(30), serves), Ok(false));
    assert!(world.reopen());
    assert_eq!(world.run_until(seconds(30), World::all_ready), Ok(true));
}

#[test]
fn on_tpms_an_order_outlasts_a_substitute_that_restarts_again_during_a_ballot() {
    let mut world = order_and_restart(0, true);
    while world.process(1).accepted_in.is_none() && world.process(2).accepted_in.is_none() {
        assert!(world.now() < seconds(60), "no ballot was accepted");
        world.run_for(millis(1)).unwrap();
    }
    world.kill(0);
    world.start(0).unwrap();
    world.run_for(seconds(1)).unwrap();
    let signed = world.custodians.unspent().last().unwrap().clone();
    world.submit_order(signed, world.running());
    assert_eq!(world.run_until(seconds(30), World::all_ready), Ok(true));
}

fn outlasts_a_restart(one: usize, tpm: bool) -> bool {
    let mut world = order_and_restart(one, tpm);
    world.run_until(seconds(30), World::all_ready).unwrap()
}

/// The order names a bare majority, of which that one restarts before it is submitted.
fn order_and_restart(one: usize, tpm: bool) -> World {
    let mut world = World::with_plan(0, Options { tpm, ..FIVE }, |plan| {
        (plan.tuning, plan.faults_before_opening, plan.probe_at) = Default::default();
    });
    world.open_first().unwrap();
    world.schedule_calls(12, millis(300));
    world.run_for(millis(300)).unwrap();
    (0..5).for_each(|index| world.kill(index));
    (0..3).try_for_each(|index| world.start(index)).unwrap();
    world.run_for(millis(200)).unwrap();
    let order = world.draft_honestly().unwrap();
    world.kill(one);
    world.start(one).unwrap();
    world.run_for(seconds(1)).unwrap();
    world.sign_and_submit(order, world.running());
    world
}
