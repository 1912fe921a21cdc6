//! A box drops nothing until it holds what replaces it.

use hushvault_box::policy::tuning::SCRUB_PASS_TICKS;
use hushvault_kernel::Gap;
use hushvault_kernel::hardware::Chip;

use super::*;

fn blocks(world: &mut World, index: usize, log: usize) -> Vec<Name> {
    let files = world.process(index).engine.vault.with_files(log).2;
    files.blocks().collect()
}

/// See `journal/bugs/long-absence-discards-a-copy.md`.
#[test]
#[ignore = "slow"]
fn records_in_a_journal_behind_a_missing_block_are_kept_and_are_served_once_that_is_back() {
    in_calm_fleets(1, |world| {
        (world.plan.tuning.segment_bytes, world.plan.tuning.sweep) = (300, seconds(4));
        world.plan.tuning.sweeps_per_epoch = 1000;
        (0..5).try_for_each(|index| world.restart(index))?;
        world.run_for(seconds(15))?;
        world.process(0).store_stalls = true;
        let accounts = world.enroll_some()?;
        // The others keep those rows in segments alone, and then lose them.
        world.run_for(seconds(25))?;
        for index in 1..5 {
            world.process(index).holes.are_excused = true;
            world.edit_disk(index, |it| {
                it.retain(|name, _| !name.starts_with("segment"))
            });
        }
        world.run_for(seconds(1))?;
        world.kill(0);
        let mut hidden = Image::new();
        world.edit_disk(0, |image| {
            for log in 0..LOGS as u8 {
                let mut names = Vec::from_iter(image.keys().filter_map(|it| Name::parse(it)));
                names.retain(|it| it.log == log && it.partition.is_none());
                names.sort();
                let last = names.iter().rev().take(5);
                hidden.extend(last.filter_map(|it| image.remove_entry(&it.to_string())));
            }
        });
        world.run_for(seconds(30))?;
        let before = world.machines[0].hardware.marks().logs;
        world.start(0)?;
        world.run_for(seconds(30))?;
        assert!((0..LOGS).all(|log| blocks(world, 0, log)[0].after > before[log]));

        world.kill(0);
        world.edit_disk(0, |image| image.extend(hidden));
        world.start(0)?;
        let are_whole = |world: &World| (0..5).all(|index| says(world, index).whole);
        world.demand("the records are lost", are_whole)?;
        world.demand_keys(&accounts)
    });
}

/// At full size the scrub would come to it within a day. See `journal/bugs/spoiled-block-is-lent-in-vain.md`.
#[test]
fn a_wiped_box_does_not_wait_for_the_scrub_if_a_block_is_spoiled_on_every_peer() {
    in_calm_fleets(2048, |world| {
        let accounts = world.enroll_some()?;
        world.cut_all_power();
        let first_scrub = world.now() + world.plan.tuning.tick * SCRUB_PASS_TICKS;
        world.start_and_order()?;
        world.demand("the vault stays closed", World::all_ready)?;
        world.kill(0);
        world.empty_disk(0);
        for index in 1..5 {
            world.process(index).holes.are_excused = true;
            world.edit_disk(index, |image| {
                let blocks = image.iter_mut().filter(|(it, _)| it.starts_with("block"));
                blocks.for_each(|(_, file)| file[0] ^= 1);
            });
        }
        world.start(0)?;
        let left = first_scrub - world.now();
        assert!(world.run_until(left, |world| says(world, 0).ready)?);
        world.demand_keys(&accounts)
    });
}

#[test]
fn the_scrub_finds_damage_to_rows_that_memory_still_has() {
    in_calm_fleets(2048, |world| {
        let account = world.enroll_some()?[0];
        let (log, partition) = (world.keys.hash(&account_id(account)).home(), Partition::ALL);
        world.run_for(seconds(5))?;
        let applied = |world: &World, index| says(world, index).logs[log].applied;
        world.demand("some box lags", |world| {
            (1..5).all(|it| applied(world, it) == applied(world, 0))
        })?;
        for index in 0..5 {
            let mut files = world.process(index).engine.vault.with_files(log).2;
            let through = files.through().index;
            files.cut_through(Gap { partition, through });
        }
        // The files that it has replaced go.
        world.run_for(seconds(12))?;
        let files = world.process(0).engine.vault.with_files(log).2;
        let segment = files.segments(partition).remove(0);
        world.process(0).holes.are_excused = true;
        world.edit_disk(0, spoil_old_segments);
        assert!(segment.summary().rows > 0 && !world.lacking(0, log).is_empty());
        world.run_for(seconds(30))?;
        assert!(lacks_nothing(world, 0));
        assert!(says(world, 0).logs[log].memory_bytes > 0);
        Ok(())
    });
}

/// See `journal/bugs/journal-keeps-erased-records.md`.
#[test]
#[ignore = "slow"]
fn a_box_that_is_cut_off_goes_on_renewing_its_journal_and_keeps_its_copy() {
    let mut world = crate::ailments::tests::calm_with(0, 3, |it| it.tuning = Tuning::default());
    let accounts = world.enroll_some().unwrap();
    (1..3).for_each(|index| world.kill(index));
    world.run_for(seconds(5)).unwrap();
    let copies = |world: &World| says(world, 0).logs.map(|log| log.copy);
    let before = copies(&world);
    for _ in 0..2 {
        let mut journal = world.machines[0].hardware.image();
        journal.retain(|name, _| name.starts_with("journal"));
        world.run_for(seconds(300)).unwrap();
        let is_gone = |name: &String| world.machines[0].hardware.file(name).is_none();
        assert!(!journal.is_empty() && journal.keys().all(is_gone));
    }
    world.kill(0);
    world.start(0).unwrap();
    assert_eq!(copies(&world), before);
    world.cut_all_power();
    world.start_and_order().unwrap();
    (world.demand("the vault stays closed", World::all_ready)).unwrap();
    let tries = accounts.iter().map(|it| (*it, Op::Try(Guess::Right), 0));
    world.call_each(tries.collect(), true).unwrap();
}

/// See `journal/bugs/closed-vault-keeps-its-journal.md`.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
fn a_box_that_has_restarted_into_a_closed_vault_renews_its_journal() {
    let mut world = crate::ailments::tests::calm_with(0, 3, |it| it.tuning = Tuning::default());
    world.enroll_some().unwrap();
    world.cut_all_power();
    let mut journal = world.machines[0].hardware.image();
    journal.retain(|name, _| name.starts_with("journal"));
    assert!(!journal.is_empty());
    world.start(0).unwrap();
    world.run_for(seconds(660)).unwrap();
    let is_gone = |name: &String| world.machines[0].hardware.file(name).is_none();
    assert!(journal.keys().all(is_gone), "known issue");
}
