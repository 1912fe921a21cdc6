//! A box votes before it has read its disk, and nothing is given up for it. See `journal/presence.md`.

use hushvault_box::policy::{Job, Task};
use hushvault_kernel::{State, mark_of_doubt};

use super::wholeness::{keeping, new_chip, offer, seats, take_segments};
use super::*;

const ALL: [usize; 5] = [0, 1, 2, 3, 4];

fn are_present(world: &World, boxes: &[usize]) -> bool {
    (boxes.iter()).all(|it| says(world, *it).state == Some(State::Present))
}

fn recover_at(world: &mut World, accounts: &[usize], at: usize) -> Checked {
    let tries = accounts.iter().map(|it| (*it, Op::Try(Guess::Right), at));
    world.call_each(tries.collect(), true)
}

#[test]
#[ignore = "slow"]
fn spaced_restarts_of_every_box_within_one_reading_leave_the_vault_open() {
    in_calm_fleets(1, |world| {
        let (accounts, era) = (world.enroll_and_age()?, says(world, 0).era);
        world.restart_as_present(&ALL)?;
        recover_at(world, &accounts, 0)?;
        assert!(are_present(world, &ALL) && says(world, 0).era == era);
        world.release_checks();
        world.demand("a box stays present", World::all_ready)
    });
}

#[test]
#[ignore = "slow"]
fn a_bare_majority_reopens_the_vault_before_it_has_read_its_disks() {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_and_age()?;
        world.hold_checks(ALL, seconds(3600));
        world.cut_all_power();
        (3..5).for_each(|index| world.machines[index].retired = true);
        world.start_and_order()?;
        world.demand("the vault stays closed", |it| are_present(it, &ALL[..3]))?;
        recover_at(world, &accounts, 0)?;
        // Boxes that have read their disks and share a hole may retire a dead box's chip. These have read nothing.
        world.run_for(seconds(5))?;
        assert!(!offer(world, new_chip(4)));
        world.release_checks();
        world.run_for(seconds(5))?;
        assert!(offer(world, new_chip(4)));
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn a_new_chip_and_a_shrink_wait_for_the_check_whoever_leads() {
    for present in [[0, 1, 2], [1, 2, 3]] {
        in_fleets(1, true, |world| {
            let accounts = world.enroll_and_age()?;
            world.restart_as_present(&present)?;
            world.run_for(seconds(5))?;
            assert!(!offer(world, new_chip(4)));
            let is_taken = offer(world, keeping(world, [0, 1, 2]));
            assert!(!world.run_until(seconds(20), |world| seats(world) < 5)?);
            world.release_checks();
            world.run_for(seconds(5))?;
            assert!(is_taken || offer(world, keeping(world, [0, 1, 2])));
            world.demand("the seats are stuck", |world| seats(world) == 3)?;
            world.run_for(seconds(3))?;
            recover_at(world, &accounts, 1)
        });
    }
}

/// The sweep reads or rewrites all that a box stands on, which makes it whole. So one segment must also stay unswept.
#[test]
#[ignore = "slow"]
fn no_epoch_is_dropped_on_the_strength_of_present_boxes() {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_and_age()?;
        let before = says(world, 0).in_force.epochs.current.number();
        let is_dropped = |world: &World| says(world, 0).in_force.epochs.dropped > before;
        world.restart_as_present(&ALL)?;
        (3..5).for_each(|index| world.process(index).store_stalls = true);
        (0..3).for_each(|index| world.rot_unread(index));
        assert!(offer(world, Provision::Rotate));
        assert!(!world.run_until(seconds(30), is_dropped)?);
        (3..5).for_each(|index| world.process(index).store_stalls = false);
        world.release_checks();
        assert!(world.run_until(seconds(120), is_dropped)?);
        world.demand_keys(&accounts)
    });
}

#[test]
#[ignore = "slow"]
fn a_box_that_was_killed_in_mid_fetch_reads_everything_before_it_votes() {
    in_calm_fleets(1, |world| {
        world.enroll_and_age()?;
        world.kill(0);
        let mut taken = take_segments(world, 0);
        (1..5).for_each(|peer| world.process(peer).store_stalls = true);
        world.start(0)?;
        world.run_for(seconds(3))?;
        world.kill(0);
        (1..5).for_each(|peer| world.process(peer).store_stalls = false);
        let disk = &world.machines[0].hardware;
        assert!((0..LOGS).any(|log| disk.file(&mark_of_doubt(log)).is_some()));
        // Every file opens, as one does whose first and last pages have come.
        world.edit_disk(0, |image| image.append(&mut taken));
        world.hold_checks([0], seconds(3600));
        world.start(0)?;
        assert!(!world.run_until(seconds(20), |world| says(world, 0).ready)?);
        assert_eq!(says(world, 0).wholeness(), Some(Wholeness::Unchecked));
        world.release_checks();
        world.demand("it has no seat", World::all_ready)
    });
}

#[test]
#[ignore = "slow"]
fn a_bad_page_is_mended_at_once_and_the_other_segments_are_read_at_leisure() {
    in_calm_fleets(1, |world| {
        let account = world.enroll_and_age()?[0];
        let log = world.keys.hash(&account_id(account)).home();
        world.hold_checks([0], seconds(3600));
        world.process(0).holes.are_excused = true;
        world.edit_disk(0, spoil_old_segments);
        let before = world.lacking(0, log).len();
        world.call_alone(account, Op::Try(Guess::Right), Manner::only_at(0))?;
        world.run_for(seconds(3))?;
        assert!(world.lacking(0, log).len() < before && are_present(world, &[0]));
        recover_at(world, &[account], 0)?;
        world.release_checks();
        world.run_for(seconds(30))?;
        assert!(world.all_ready() && lacks_nothing(world, 0));
        Ok(())
    });
}

/// See `journal/bugs/slow-pass-blocks-the-tidying.md`.
#[test]
#[ignore = "slow"]
fn damage_is_surveyed_while_a_step_of_the_slow_pass_waits() {
    in_calm_fleets(1, |world| {
        let account = world.enroll_and_age()?[0];
        let log = world.keys.hash(&account_id(account)).home();
        world.process(0).store_stalls = true;
        world.run_for(seconds(15))?;
        let surveys = |world: &mut World| {
            let jobs = world.process(0).store_jobs.iter();
            let is_one = |it: &&Job| it.log() == log && it.is_urgent() && it.may_make_room();
            jobs.filter(is_one).count()
        };
        assert_eq!(surveys(world), 0);
        world.process(0).holes.are_excused = true;
        world.edit_disk(0, spoil_old_segments);
        world.call_alone(account, Op::Try(Guess::Right), Manner::only_at(0))?;
        world.hand(0, Event::Stalled(Some(Stall::Full)));
        world.run_for(seconds(2))?;
        assert_eq!(surveys(world), 1);
        Ok(())
    });
}

/// No purge reaches such a file. See `journal/bugs/replaced-file-waits-for-the-check.md`.
#[test]
#[ignore = "slow"]
fn a_file_that_was_replaced_before_a_restart_waits_for_its_successor_to_be_read_and_no_other() {
    in_calm_fleets(1, |world| {
        let account = world.enroll_and_age()?[0];
        let log = world.keys.hash(&account_id(account)).home();
        let segments = |world: &mut World| {
            let files = world.process(0).engine.vault.with_files(log).2;
            Vec::from_iter(files.segments(Partition::ALL).iter().map(|it| it.name()))
        };
        let replaced = segments(world).into_iter().find(Name::is_old).unwrap();
        let (file, mut image) = (replaced.to_string(), world.machines[0].hardware.image());
        image.retain(|name, _| *name == file);
        world.enroll_and_age()?;
        // Its successor is then the last by its cut.
        for _ in 0..2 {
            world.call_alone(account, Op::Try(Guess::Wrong), Manner::only_at(0))?;
            world.run_for(seconds(2))?;
            let mut files = world.process(0).engine.vault.with_files(log).2;
            let (partition, through) = (Partition::ALL, files.through().index);
            files.cut_through(hushvault_kernel::Gap { partition, through });
            world.run_for(seconds(8))?;
        }
        world.kill(0);
        world.edit_disk(0, |it| it.append(&mut image));
        world.hold_checks([0], seconds(3600));
        world.start(0)?;
        world.run_for(seconds(5))?;
        let all = segments(world);
        assert!(!all.contains(&replaced) && all.iter().any(|it| it.after >= replaced.cut));
        let first = world.process(0).checks.iter().find_map(|it| match it {
            Job::Upkeep(of, Task::Check(check, _)) if *of == log => Some(check.name()),
            _ => None,
        });
        assert!(first.unwrap().after < replaced.cut, "{first:?} of {all:?}");
        Ok(())
    });
}
