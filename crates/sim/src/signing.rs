//! One signing outlasts restarts at any moment of a reopening, while a majority that it names and that can accept it runs on.
//!
//! A storm seldom comes to this, and stops restarting boxes once the new era has an entry.

use hushvault_kernel::hardware::Chip;
use hushvault_kernel::order::OrderError;
use hushvault_kernel::{LOGS, Tuning, vouch};
use rayon::prelude::*;

use crate::Options;
use crate::agenda::{millis, seconds};
use crate::clients::{Guess, Manner, Op};
use crate::machine::Tampered;
use crate::tests::FIVE;
use crate::world::{Checked, World};
use hushvault_check::history::Got;

const ACCOUNTS: usize = 8;

/// Returns whether a box restarted after it had begun all five logs, one of which no lasting box had.
fn try_out(seed: u64) -> Checked<bool> {
    let options = Options {
        tpm: seed % 2 == 1,
        ..FIVE
    };
    let mut world = World::with_plan(seed, options, |plan| {
        (plan.hostility, plan.faults_before_opening) = (0.0, false);
        // A closed vault fills no segment of this size. One that begins anew has no earlier copy than its own.
        plan.tuning.segment_bytes = Tuning::USUAL.segment_bytes;
    });
    world.open_first()?;
    let enrollments = (0..ACCOUNTS).map(|account| (account, Op::Enroll, 0));
    world.call_each_within(seconds(10), enrollments.collect(), true)?;

    // The boxes die one by one under calls, so their copies differ.
    let all = world.dice.sample(0..5, 5);
    for (account, &index) in all.iter().enumerate() {
        let op = Op::Try(Guess::Wrong);
        world.call(account, op, Manner::only_at(all[4]), seconds(1));
        let pause = world.dice.any_scale_up_to(millis(200));
        world.run_for(pause)?;
        world.kill(index);
        let hardware = &world.machines[index].hardware;
        hardware.cut_power(&mut world.dice);
    }
    if world.dice.chance(0.5) {
        let index = world.dice.pick(&all);
        if world.machines[index].hardware.spoil_final_marks() {
            world.machines[index].tampered = Some(Tampered::Damaged);
        }
    }
    all.iter().try_for_each(|it| world.start(*it))?;
    world.run_for(millis(500))?;

    let order = world.draft_honestly().map_err(|why| why.to_string())?;
    world.reopen();
    let signed = world.custodians.unspent().last().cloned().unwrap();
    let accepts = |it: &usize| {
        let status = world.status(*it).unwrap();
        vouch(&status.marks.logs, status.recall, &order.copies, false).is_ok()
    };
    // The last to die tend to have the freshest copies.
    let mut able = Vec::from_iter(all.iter().copied().filter(accepts));
    if world.dice.chance(0.3) {
        able = world.dice.sample(able, 3);
    }
    let mut victims = all.clone();
    victims.retain(|it| !able[..3].contains(it));
    let mut was_alone = false;
    // Stand-ins that have accepted a ballot with a substitute give none of its seats to another.
    for round in 0..if options.tpm { 3 } else { 1 } {
        let has_begun_all = |world: &World, index: &usize| {
            order.is_spent_by(&world.machines[*index].hardware.marks().logs)
        };
        if round == 0 && world.dice.chance(0.5) {
            let end = world.now() + seconds(3);
            while world.now() < end && !victims.iter().any(|it| has_begun_all(&world, it)) {
                world.run_for(millis(1))?;
            }
        } else {
            let pause = world.dice.any_scale_up_to(millis(1500));
            world.run_for(pause)?;
        }
        for &index in &victims {
            if world.dice.chance(0.6) {
                let has_begun = |index: usize, log: usize| {
                    world.machines[index].hardware.marks().logs[log].era() >= order.era
                };
                let is_its_own = |log| !able[..3].iter().any(|it| has_begun(*it, log));
                was_alone |= has_begun_all(&world, &index) && (0..LOGS).any(is_its_own);
                world.kill(index);
                world.start(index)?;
            }
        }
        // As `order submit` does.
        world.submit_order(signed.clone(), world.running());
    }
    for _ in 0..5 {
        world.run_for(millis(200))?;
        world.submit_order(signed.clone(), world.running());
    }
    if !world.run_until(seconds(40), World::all_ready)? {
        return Err(format!("it stays closed\n{}", world.describe_fleet()));
    }
    let tries = (0..ACCOUNTS).map(|account| (account, Op::Try(Guess::Right), 0));
    world.call_each_within(seconds(10), tries.collect(), true)?;
    let last = world.clients.calls.iter().rev().take(ACCOUNTS);
    assert!(last.into_iter().all(|it| it.result == Some(Got::Key)));
    let needed_another_era = world.statuses().iter().all(|it| it.era > order.era);
    world.check_history()?;
    Ok(was_alone && needed_another_era)
}

/// See `journal/bugs/second-signing.md`.
#[test]
#[ignore = "slow"]
fn one_signing_outlasts_restarts_of_any_minority_at_any_moment() {
    let outcome = |seed| try_out(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    let lone_openers = (0..100).into_par_iter().filter(|it| outcome(*it)).count();
    assert!(lone_openers > 0);
}

/// The vault serves under an order. Its host then cuts off three that it names, so that they seem to wait for it.
fn use_again(seed: u64) -> Checked {
    let tpm = seed % 2 == 1;
    let mut world = World::with_plan(seed, Options { tpm, ..FIVE }, |plan| {
        (plan.tuning, plan.faults_before_opening, plan.probe_at) = Default::default();
    });
    world.open_first()?;
    world.schedule_calls(12, millis(300));
    world.run_for(millis(300))?;
    (0..5).for_each(|index| world.kill(index));
    let old_disks = [3, 4].map(|index| (index, world.machines[index].hardware.image()));
    (0..5).try_for_each(|index| world.start(index))?;
    world.run_for(millis(500))?;
    assert!(world.reopen());
    let signed = world.custodians.unspent().last().cloned().unwrap();
    world.demand("the vault stayed closed", |it| it.all_ready())?;
    world.schedule_calls(12, millis(300));
    world.run_for(seconds(1))?;

    let submit = |world: &mut World, it| world.process(it).engine.vault.submit(signed.clone());
    for (index, image) in old_disks {
        world.kill(index);
        if seed % 4 < 2 {
            world.machines[index].hardware.restore(image);
            world.machines[index].tampered = Some(Tampered::SetBack);
        }
    }
    let ways = [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)];
    world.network.cut(&ways);
    world.run_for(seconds(5))?;
    for index in [3, 4] {
        world.start(index)?;
        assert_eq!(submit(&mut world, index), Err(OrderError::Spent));
    }
    let end = world.now() + seconds(2);
    while [3, 4].map(|index| submit(&mut world, index)) != [Ok(()); 2] {
        assert!(world.now() < end, "they never took it");
        world.run_for(millis(1))?;
    }
    assert!((0..3).all(|index| submit(&mut world, index) == Err(OrderError::Spent)));

    // The vault closes, while those two hold the order.
    world.kill(0);
    world.start(0)?;
    world.heal(&ways);
    let serves = |world: &World| world.statuses().iter().any(|it| it.ready);
    for _ in 0..25 {
        (0..5).for_each(|index| _ = submit(&mut world, index));
        assert!(!world.run_until(seconds(1), serves)?, "it opened again");
    }
    assert!(world.reopen());
    world.demand("a new order did not open it", |it| it.all_ready())?;
    world.check_history()
}

#[test]
fn boxes_that_take_a_spent_order_to_supply_a_copy_open_nothing_with_it() {
    let run = |seed| use_again(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    (0..4).into_par_iter().for_each(run);
}

/// See `journal/bugs/first-order-needs-its-founder.md`.
#[test]
fn before_the_first_opening_only_a_stand_in_founders_restart_needs_a_second_signing() {
    let outcome = |tpm: bool, victim: usize| -> Checked<(bool, bool)> {
        let mut world = World::with_plan(0, Options { tpm, ..FIVE }, |plan| {
            (plan.hostility, plan.faults_before_opening) = (0.0, true);
        });
        world.open_first()?;
        world.run_for(seconds(5))?;
        assert!(world.reopen());
        let signed = world.custodians.unspent().last().cloned().unwrap();
        world.kill(victim);
        world.start(victim)?;
        let is_excused = world.first_order_lacks_its_founder();
        for _ in 0..5 {
            world.run_for(millis(200))?;
            world.submit_order(signed.clone(), world.running());
        }
        let has_opened = world.run_until(seconds(30), World::all_ready)?;
        assert!(has_opened || (world.reopen() && world.run_until(seconds(30), World::all_ready)?));
        Ok((has_opened, is_excused))
    };
    assert_eq!(outcome(false, 0), Ok((false, true)));
    assert_eq!(outcome(false, 1), Ok((true, false)));
    assert_eq!(outcome(true, 0), Ok((true, false)));
}
