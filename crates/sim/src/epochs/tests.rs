use hushvault_kernel::Tuning;
use hushvault_kernel::amendment::Provision;
use hushvault_kernel::epochs::Epochs;
use rayon::prelude::*;

use super::*;
use crate::Options;
use crate::agenda::{millis, seconds};
use crate::clients::{Guess, Op};
use crate::hardware::Image;
use crate::machine::Tampered;
use crate::tests::FIVE;

/// Each fleet has a few accounts, and has been through one rotation. Every other is on TPMs.
fn in_rotated_fleets(seeds: u64, story: impl Fn(&mut World, u64) -> Checked + Sync) {
    let run = |seed: u64| {
        let tpm = seed % 2 == 1;
        let mut world = World::with_plan(seed, Options { tpm, ..FIVE }, |plan| {
            plan.tuning.sweep = Tuning::default().sweep;
            (plan.block_facts, plan.hostility) = (plan.block_facts.min(16), 0.0);
            (plan.faults_before_opening, plan.probe_at) = (false, None);
        });
        world.open_first()?;
        world.at_every_box(0..6, Op::Enroll)?;
        world.at_every_box(0..1, Op::Try(Guess::Wrong))?;
        world.rotate()?;
        story(&mut world, seed)?;
        world.check_history()
    };
    let failures = (0..seeds).into_par_iter();
    let failures = failures.filter_map(|seed| Some(format!("seed {seed}: {}", run(seed).err()?)));
    let failures: Vec<_> = failures.collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

impl World {
    fn epochs(&self) -> Epochs {
        let known = self.statuses().into_iter().map(|it| it.in_force);
        known.max_by_key(|it| it.revision).unwrap().epochs
    }

    /// But an account is enrolled at only one.
    fn at_every_box(&mut self, accounts: std::ops::Range<usize>, op: Op) -> Checked {
        let mut boxes = self.running();
        boxes.truncate(if op == Op::Enroll { 1 } else { usize::MAX });
        let calls = accounts.flat_map(|it| boxes.iter().map(move |at| (it, op, at.machine)));
        self.call_each(calls.collect(), true)
    }

    fn rotate(&mut self) -> Checked {
        let before = self.epochs().begun.number();
        self.sign_amendment(Provision::Rotate);
        self.demand("no majority has swept", |it| it.epochs().dropped > before)
    }

    fn holders_of(&self, epoch: u32) -> Vec<usize> {
        let holds = |at: &usize| {
            let keyring = self.machines[*at].hardware.keyring();
            keyring.keys.keys().any(|it| it.number() == epoch)
        };
        (0..self.machines.len()).filter(holds).collect()
    }

    fn take_away(&mut self, boxes: &[usize]) {
        for &index in boxes {
            self.kill(index);
            self.machines[index].retired = true;
        }
    }

    fn bring_back(&mut self, boxes: &[usize]) -> Checked {
        (boxes.iter()).for_each(|it| self.machines[*it].retired = false);
        boxes.iter().try_for_each(|it| self.start(*it))
    }

    fn demand_that_one_key_is_left(&mut self) -> Checked {
        self.demand("some old key is not gone", |world| {
            let epochs = world.epochs();
            let mut held = world.statuses().into_iter().map(|it| it.epochs.held);
            let is_swept = epochs.dropped >= epochs.wanted.max(epochs.begun.number());
            world.all_ready() && is_swept && held.all(|it| it == [epochs.gone])
        })
    }
}

/// The boxes that are lost are those that have come furthest.
fn lose_a_minority_and_all_power(world: &mut World, seed: u64) -> Checked {
    let steps: [fn(&World) -> bool; 7] = [
        |it| it.epochs().wanted == 2,
        |it| it.epochs().begun.number() == 2,
        |it| !it.holders_of(2).is_empty(),
        |it| it.holders_of(2).len() >= 3,
        |it| it.epochs().current.number() == 2,
        |it| it.epochs().dropped == 2,
        |it| it.holders_of(1).len() < 5,
    ];
    // Or else they leave only one box that has seen any of it.
    let away = &[3, 4][..usize::from(world.dice.chance(0.5)) * 2];
    world.take_away(away);
    world.at_every_box(6..8, Op::Enroll)?;
    world.sign_amendment(Provision::Rotate);
    let limit = world.now() + seconds(30);
    while !steps[seed as usize % steps.len()](world) {
        assert!(world.now() < limit, "seed {seed} never came to its step");
        world.run_for(millis(2))?;
    }
    let delay = world.dice.any_scale_up_to(millis(500));
    world.run_for(delay)?;

    let mut lost = world.dice.sample(0..5 - away.len(), 5);
    let (old, new) = (world.holders_of(1), world.holders_of(2));
    lost.sort_by_key(|it| (old.contains(it), !new.contains(it)));
    lost.truncate(2);
    world.take_away(&lost);
    for index in 0..5 {
        world.kill(index);
        world.machines[index].hardware.cut_power(&mut world.dice);
    }
    world.bring_back(&Vec::from_iter((0..5).filter(|it| !lost.contains(it))))?;
    world.run_for(millis(200))?;
    world.reopen_honestly(true)?;
    world.at_every_box(0..8, Op::Try(Guess::Right))?;
    world.demand("the rotation does not end", |it| it.epochs().dropped >= 2)?;
    world.bring_back(&lost)?;
    world.demand_that_one_key_is_left()?;
    world.at_every_box(0..8, Op::Try(Guess::Right))
}

#[test]
#[ignore = "slow"]
fn a_rotation_outlives_the_loss_of_a_minority_and_of_all_power_at_each_step() {
    in_rotated_fleets(56, lose_a_minority_and_all_power);
}

#[test]
#[ignore = "slow"]
fn boxes_that_were_off_or_cut_off_for_three_epochs_hold_the_erasure_up_and_then_catch_up() {
    in_rotated_fleets(4, |world, _| {
        world.demand_that_one_key_is_left()?;
        let ways = world.ways_around(&[3]);
        world.take_away(&[4]);
        world.network.cut(&ways);
        world.run_for(seconds(5))?;
        for account in 6..9 {
            world.at_every_box(account..account + 1, Op::Enroll)?;
            world.rotate()?;
        }
        world.run_for(seconds(10))?;
        assert_eq!(world.holders_of(1), [3, 4]);
        assert_eq!((world.holders_of(2), world.epochs().gone), (vec![], 1));
        assert_eq!(world.status(0).unwrap().epochs.unerased, [3, 4]);
        world.heal(&ways);
        world.bring_back(&[4])?;
        world.demand_that_one_key_is_left()?;
        world.at_every_box(0..9, Op::Try(Guess::Right))
    });
}

#[test]
#[ignore = "slow"]
fn a_box_whose_disk_is_put_back_to_an_erased_epoch_rebuilds() {
    in_rotated_fleets(4, |world, _| {
        let old: Image = world.machines[0].hardware.image();
        world.rotate()?;
        world.demand_that_one_key_is_left()?;
        world.kill(0);
        world.machines[0].hardware.restore(old);
        world.machines[0].tampered = Some(Tampered::SetBack);
        world.start(0)?;
        world.demand("it is never ready", World::all_ready)?;
        world.rotate()?;
        world.demand_that_one_key_is_left()?;
        world.at_every_box(0..6, Op::Try(Guess::Right))
    });
}

#[test]
#[ignore = "slow"]
fn a_box_whose_merges_lag_keeps_the_key_of_its_own_files() {
    in_rotated_fleets(4, |world, _| {
        world.plan.tuning.backlog_bytes = Tuning::default().backlog_bytes;
        world.kill(4);
        world.start(4)?;
        world.demand_that_one_key_is_left()?;
        world.process(4).store_stalls = true;
        world.rotate()?;
        world.run_for(seconds(10))?;
        assert_eq!(world.holders_of(1), [4]);
        world.process(4).store_stalls = false;
        world.demand_that_one_key_is_left()
    });
}

#[test]
fn a_fleet_rotates_by_itself_after_so_many_sweeps() {
    let mut world = World::with_plan(0, FIVE, |plan| {
        (plan.tuning, plan.block_facts) = (Tuning::default(), 1);
        (plan.tuning.sweep, plan.tuning.sweeps_per_epoch) = (seconds(8), 6);
        plan.faults_before_opening = false;
    });
    world.open_first().unwrap();
    world.run_for(seconds(40)).unwrap();
    assert_eq!(world.epochs(), Epochs::default());
    let has_rotated_twice = world.run_until(seconds(120), |it| it.epochs().gone == 2);
    assert_eq!(has_rotated_twice, Ok(true));
}

/// See `journal/bugs/two-peers-are-too-few-to-reload.md`. Rotations are the quickest way to expire blocks.
#[test]
#[ignore = "slow"]
fn a_box_that_is_far_behind_catches_up_though_only_two_of_its_linked_peers_answer() {
    in_rotated_fleets(1, |world, _| {
        let ways = world.ways_around(&[4]);
        world.network.cut(&ways);
        world.run_for(seconds(5))?;
        (0..2).try_for_each(|_| world.rotate())?;
        (0..2).for_each(|index| world.process(index).backlog = Some(Vec::new()));
        world.heal(&ways);
        let has_caught_up = |it: Status| it.ready && it.in_force.epochs.dropped == 3;
        world.demand("it never does", |it| {
            it.status(4).is_some_and(has_caught_up)
        })
    });
}

/// See `journal/bugs/returned-key-opens-nothing.md`.
#[test]
#[ignore = "slow"]
fn boxes_that_get_a_lost_key_back_reopen_from_their_own_disks() {
    in_rotated_fleets(4, |world, _| {
        world.demand_that_one_key_is_left()?;
        world.take_away(&[3, 4]);
        world.at_every_box(6..8, Op::Enroll)?;
        // Their ledgers are then further than any block that the others have.
        let readers = Vec::new();
        world.sign_amendment(Provision::Readers { readers });
        world.run_for(seconds(5))?;
        world.take_away(&[0, 1, 2]);
        for machine in &mut world.machines[..3] {
            machine.hardware.keep(&Default::default()).unwrap();
            (machine.copied, machine.tampered) = (true, Some(Tampered::SetBack));
        }
        world.bring_back(&[0, 1, 2, 3, 4])?;
        world.demand("no peer gives the key", |it| it.holders_of(1).len() == 5)?;
        world.run_for(seconds(1))?;
        world.reopen_honestly(true)?;
        world.at_every_box(0..8, Op::Try(Guess::Right))
    });
}

/// See `journal/bugs/a-month-in-epoch-0.md`.
#[test]
fn a_new_fleet_leaves_epoch_0_with_no_order() {
    let mut world = World::with_plan(0, FIVE, |plan| {
        (plan.tuning, plan.faults_before_opening) = (Tuning::default(), false);
        plan.block_facts = 2048;
    });
    world.open_first().unwrap();
    let has_left = world.run_until(seconds(600), |it| it.epochs().current.number() == 1);
    assert!(has_left.unwrap());
}
