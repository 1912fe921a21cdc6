//! No box passes for a copy that it is not. See `journal/wholeness.md`.

use std::sync::atomic::{AtomicBool, Ordering};

use hushvault_kernel::amendment::Provision;
use hushvault_kernel::seating::Target;
use hushvault_ops::ceremony::Custodian;

use super::*;
use crate::hardware::Hardware;

const CRAWL: u64 = 100;

pub(super) fn take_segments(world: &mut World, index: usize) -> Image {
    let mut taken = Image::new();
    world.edit_disk(index, |image| {
        taken.extend(image.extract_if(.., |name, _| name.starts_with("segment")))
    });
    taken
}

/// These boxes have lost their segments, and fetch next to nothing. The others reopen the vault.
fn reopen_with_hollow(world: &mut World, hollow: &[usize]) -> Checked {
    world.cut_all_power();
    for index in 0..5 {
        world.plan.tuning.rebuild_bytes_per_s = Tuning::default().rebuild_bytes_per_s;
        if hollow.contains(&index) {
            take_segments(world, index);
            world.plan.tuning.rebuild_bytes_per_s = CRAWL;
        }
        world.start(index)?;
    }
    world.plan.tuning.rebuild_bytes_per_s = Tuning::default().rebuild_bytes_per_s;
    world.run_for(millis(200))?;
    world.reopen();
    world.run_for(seconds(10))
}

pub(super) fn keeping<const N: usize>(world: &World, seats: [Seat; N]) -> Provision {
    let all = (0..).zip(&world.charter.seats);
    Provision::Seats(Target(
        all.map(|(seat, it)| seats.contains(&seat).then_some(*it))
            .collect(),
    ))
}

pub(super) fn seats(world: &World) -> usize {
    says(world, 0).in_force.charter.size()
}

pub(super) fn new_chip(seat: Seat) -> Provision {
    let chip = Custodian::generate().public_key();
    Provision::NewChip { seat, chip }
}

/// Whether box 0 takes it. Nobody offers it again.
pub(super) fn offer(world: &mut World, change: Provision) -> bool {
    let order = world.next_amendment(change);
    let signed = hushvault_ops::ceremony::sign(order, &world.custodians.keys);
    let is_taken = world.process(0).engine.vault.amend(signed.clone()).is_ok();
    world.amendments.genuine.extend(is_taken.then_some(signed));
    is_taken
}

#[test]
#[ignore = "slow"]
fn an_empty_box_gets_no_seat_while_its_peers_cannot_read_their_segments() {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_and_age()?;
        world.kill(0);
        world.empty_disk(0);
        for peer in 1..5 {
            world.process(peer).holes.are_excused = true;
            world.machines[peer].hardware.fail_to_read_segments(true);
        }
        world.start(0)?;
        let passes = |world: &World| says(world, 0).ready;
        assert!(!world.run_until(seconds(30), passes)?);
        (1..5).for_each(|peer| world.machines[peer].hardware.fail_to_read_segments(false));
        world.demand("it has no seat", passes)?;
        assert!(lacks_nothing(world, 0));
        world.demand_keys(&accounts)
    });
}

#[test]
#[ignore = "slow"]
fn files_that_vanish_at_every_peer_make_no_box_whole() {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_and_age()?;
        world.kill(0);
        world.empty_disk(0);
        (1..5).for_each(|peer| world.process(peer).holes.are_excused = true);
        let taken = [1, 2, 3, 4].map(|peer| (peer, take_segments(world, peer)));
        world.start(0)?;
        let passes = |world: &World| says(world, 0).ready && says(world, 0).whole;
        assert!(!world.run_until(seconds(30), passes)?);
        assert!(
            says(world, 0).ready,
            "files that are gone for good would close the vault"
        );
        for (peer, files) in taken {
            world.edit_disk(peer, |image| image.extend(files));
        }
        world.demand("it is not whole", passes)?;
        assert!(lacks_nothing(world, 0));
        world.demand_keys(&accounts)
    });
}

#[test]
#[ignore = "slow"]
fn no_seat_or_chip_is_ordered_away_on_the_strength_of_boxes_that_rebuild() {
    in_fleets(1, true, |world| {
        world.enroll_and_age()?;
        reopen_with_hollow(world, &[1, 2])?;
        assert!(says(world, 0).ready);
        assert!(!offer(world, new_chip(4)) && offer(world, keeping(world, [0, 1, 2])));
        assert!(!world.run_until(seconds(20), |world| seats(world) < 5)?);
        Ok(())
    });
}

/// They have been whole, so they keep their votes.
#[test]
#[ignore = "slow"]
fn a_shrink_waits_while_the_boxes_that_stay_mend_their_disks() {
    in_fleets(1, true, |world| {
        let accounts = world.enroll_and_age()?;
        for index in 1..3 {
            world.process(index).holes.are_excused = true;
            world.machines[index].hardware.fail_to_read_segments(true);
        }
        world.run_for(seconds(15))?;
        assert!((1..3).all(|it| says(world, it).ready && !says(world, it).whole));
        assert!(!offer(world, new_chip(4)) && offer(world, keeping(world, [0, 1, 2])));
        assert!(!world.run_until(seconds(20), |world| seats(world) < 5)?);
        (1..3).for_each(|it| world.machines[it].hardware.fail_to_read_segments(false));
        world.demand("the seats are stuck", |world| seats(world) == 3)?;
        world.run_for(seconds(3))?;
        let tries = accounts.iter().map(|it| (*it, Op::Try(Guess::Right), 1));
        world.call_each(tries.collect(), true)
    });
}

/// Box 0 alone has the records, and at first cannot lend them.
#[test]
#[ignore = "slow"]
fn a_bare_majority_commits_nothing_until_its_boxes_have_rebuilt_and_then_serves() {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_and_age()?;
        let era = says(world, 0).era;
        world.cut_all_power();
        (3..5).for_each(|index| world.machines[index].retired = true);
        (1..3).for_each(|index| drop(take_segments(world, index)));
        world.plan.tuning.rebuild_bytes_per_s = 1000;
        world.start(0)?;
        world.demand("it checks for ever", |world| says(world, 0).whole)?;
        world.process(0).holes.are_excused = true;
        world.machines[0].hardware.fail_to_read_segments(true);
        world.start_and_order()?;
        let has_committed = |world: &World| {
            (0..3).any(|it| {
                says(world, it)
                    .logs
                    .iter()
                    .all(|log| log.last_commit.era() > era)
            })
        };
        assert!(!world.run_until(seconds(40), has_committed)?);
        world.machines[0].hardware.fail_to_read_segments(false);
        let serve = |world: &World| (0..3).all(|it| says(world, it).ready);
        world.demand("the vault stays closed", serve)?;
        assert!((1..3).all(|index| lacks_nothing(world, index)));
        assert_eq!(says(world, 0).era, era + 1, "the wait has used up eras");
        for guess in [Guess::Wrong, Guess::Right] {
            let tries = accounts.iter().map(|it| (*it, Op::Try(guess), 0));
            world.call_each(tries.collect(), true)?;
        }
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn a_bare_majority_with_different_holes_mends_itself_and_reopens() {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_and_age()?;
        world.cut_all_power();
        (3..5).for_each(|index| world.machines[index].retired = true);
        for index in 0..3 {
            world.edit_disk(index, |image| {
                image.retain(|name, _| !(name.starts_with("segment") && is_of_log(name, index)))
            });
        }
        world.start_and_order()?;
        let serve = |world: &World| (0..3).all(|it| says(world, it).ready);
        world.demand("the vault stays closed", serve)?;
        assert!((0..3).all(|index| lacks_nothing(world, index)));
        let tries = accounts.iter().map(|it| (*it, Op::Try(Guess::Right), 0));
        world.call_each(tries.collect(), true)
    });
}

#[test]
#[ignore = "slow"]
fn a_page_that_all_running_boxes_lack_does_not_keep_a_dead_box_from_being_replaced() {
    in_calm_fleets(1, |world| {
        world.enroll_and_age()?;
        world.cut_all_power();
        (0..5).for_each(|index| world.edit_disk(index, spoil_old_segments));
        world.machines[4].retired = true;
        world.start_and_order()?;
        // Each takes every remnant that any has, a page at a time.
        let serve = |world: &World| (0..4).all(|it| says(world, it).ready);
        assert!(world.run_until(seconds(120), serve)?);
        world.run_for(seconds(5))?;
        assert!(!says(world, 0).whole);
        assert!(!offer(world, new_chip(3)) && offer(world, new_chip(4)));
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn files_that_only_a_dead_box_may_have_close_the_vault_for_ten_minutes_and_no_longer() {
    let mut world = crate::ailments::tests::calm_with(0, 3, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    world.enroll_and_age().unwrap();
    world.cut_all_power();
    (0..2).for_each(|index| drop(take_segments(&mut world, index)));
    world.machines[2].retired = true;
    world.start_and_order().unwrap();
    let serves = |world: &World| says(world, 0).ready;
    assert_eq!(world.run_until(seconds(590), serves), Ok(false));
    assert_eq!(world.run_until(seconds(60), serves), Ok(true));
    assert!(!says(&world, 0).whole);
}

#[test]
fn no_chip_is_retired_on_the_vote_of_a_box_that_has_just_died() {
    in_calm_fleets(2048, |world| {
        world.kill(4);
        world.run_for(seconds(5))?;
        let leader = says(world, 0).logs[0].leader;
        let dying = if leader == Some(3) { 2 } else { 3 };
        world.process(dying).backlog = Some(Vec::new());
        world.run_for(millis(50))?;
        offer(world, new_chip(1));
        world.run_for(seconds(4))?;
        assert_eq!(says(world, 0).in_force.retired, []);
        assert!(!offer(world, new_chip(1)));
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn a_voter_that_catches_up_by_blocks_never_says_that_it_has_no_vote() {
    in_calm_fleets(1, |world| {
        let calls = |op| Vec::from_iter(ACCOUNTS.map(|it| (it, op, 0)));
        rebuild_for_ever(world, 100, &[Op::Enroll, Op::Try(Guess::Wrong)].map(calls))?;
        (1..3).for_each(|index| world.process(index).store_stalls = false);
        for _ in 0..5000 {
            world.run_for(millis(1))?;
            assert!(says(world, 1).logs.iter().all(|log| log.seated));
        }
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn a_rotation_ends_though_a_page_is_on_no_box() {
    let mut world = crate::ailments::tests::calm_with(0, 3, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    let accounts = world.enroll_and_age().unwrap();
    world.cut_all_power();
    (0..3).for_each(|index| world.edit_disk(index, spoil_old_segments));
    world.start_and_order().unwrap();
    assert_eq!(world.run_until(seconds(120), World::all_ready), Ok(true));
    // The second takes the copy on, out of an epoch whose key is really erased.
    for _ in 0..2 {
        let before = says(&world, 0).in_force.epochs.current.number();
        assert!(offer(&mut world, Provision::Rotate));
        let has_ended = |world: &World| says(world, 0).in_force.epochs.dropped > before;
        let ends = world.run_until(seconds(60), has_ended).unwrap();
        assert!(ends, "a lost page stalls a rotation");
        let is_erased = |world: &World| says(world, 0).in_force.epochs.gone > before;
        assert_eq!(world.run_until(seconds(60), is_erased), Ok(true));
    }
    (0..3).try_for_each(|index| world.restart(index)).unwrap();
    for account in accounts {
        let got = world.call_alone(account, Op::Status, Manner::default());
        assert_eq!(got, Ok(Some(Got::Refused)), "the name must not be free");
    }
}

/// See `journal/bugs/lost-page-keeps-every-key.md`.
#[test]
#[ignore = "slow"]
fn an_epoch_is_erased_though_a_lately_written_page_is_on_no_box() {
    assert!(erases_an_epoch_after(|page| page[0] ^= 1));
}

#[test]
#[ignore = "slow"]
fn an_epoch_is_erased_if_that_page_is_sound() {
    assert!(erases_an_epoch_after(|_| ()));
}

/// Treats one page on every running box. Its segment overlaps blocks that are still on the disk.
fn erases_an_epoch_after(treat: fn(&mut [u8])) -> bool {
    let mut world = crate::ailments::tests::calm_with(0, 3, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    let accounts = world.enroll_and_age().unwrap();
    let rotate = |world: &mut World| {
        let before = says(world, 0).in_force.epochs.current.number();
        assert!(offer(world, Provision::Rotate));
        let has_ended = |world: &World| says(world, 0).in_force.epochs.dropped > before;
        assert_eq!(world.run_until(seconds(60), has_ended), Ok(true));
        let is_erased = |world: &World| says(world, 0).in_force.epochs.gone > before;
        world.run_until(seconds(120), is_erased).unwrap()
    };
    // The founding epoch's key cannot be erased anyway.
    assert!(rotate(&mut world));
    for _ in 0..3 {
        let tries = accounts.iter().map(|it| (*it, Op::Try(Guess::Wrong), 0));
        world.call_each(tries.collect(), true).unwrap();
    }
    world.run_for(seconds(15)).unwrap();

    let files = |world: &World| {
        let image = world.machines[0].hardware.image();
        Vec::from_iter(image.keys().filter_map(|it| Name::parse(it)))
    };
    let is_block_under = |it: &Name, segment: &Name| {
        (it.partition, it.log) == (None, segment.log)
            && it.after < segment.cut
            && segment.after < it.cut
    };
    let all = files(&world);
    let blocks_under =
        |segment: &&Name| all.iter().filter(|it| is_block_under(it, segment)).count();
    let old = (all.iter()).filter(|it| it.partition.is_some() && it.is_old());
    let segment = old.max_by_key(blocks_under).unwrap();
    assert!(blocks_under(&segment) > 0);
    for index in 0..3 {
        world.process(index).holes.are_excused = true;
        world.edit_disk(index, |image| {
            treat(&mut image.get_mut(&segment.to_string()).unwrap()[PAGE..][..PAGE])
        });
    }

    let is_erased = rotate(&mut world) || rotate(&mut world);
    let mut left = files(&world);
    left.retain(|it| it.epoch <= segment.epoch);
    assert!(left.iter().all(|it| is_block_under(it, segment)));
    assert_eq!(is_erased, left.is_empty(), "something else keeps the key");
    is_erased
}

/// See `journal/bugs/bad-sector-stalls-a-rotation.md`.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
fn a_rotation_ends_though_a_page_that_is_on_no_box_lies_in_a_bad_sector_of_one() {
    let mut world = crate::ailments::tests::calm_with(0, 3, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    world.enroll_and_age().unwrap();
    world.cut_all_power();
    (0..3).for_each(|index| world.edit_disk(index, spoil_old_segments));
    let disk = &world.machines[0].hardware;
    let is_old = |it: &String| it.starts_with("segment") && Name::parse(it).unwrap().is_old();
    disk.get_bad_sectors(disk.image().into_keys().filter(is_old).collect());
    world.start_and_order().unwrap();
    let serve = |world: &World| (0..3).all(|it| says(world, it).ready);
    assert_eq!(world.run_until(seconds(180), serve), Ok(true));
    let before = says(&world, 0).in_force.epochs.current.number();
    assert!(offer(&mut world, Provision::Rotate));
    let has_ended = |world: &World| says(world, 0).in_force.epochs.dropped > before;
    let ends = world.run_until(seconds(120), has_ended).unwrap();
    assert!(ends, "known issue");
}

#[test]
#[ignore = "slow"]
fn files_that_are_known_to_be_lost_keep_no_box_from_its_seat_while_another_is_down() {
    in_calm_fleets(1, |world| {
        world.enroll_and_age()?;
        world.cut_all_power();
        (0..5).for_each(|index| drop(take_segments(world, index)));
        world.start_and_order()?;
        world.demand("the vault stays closed", World::all_ready)?;
        [0, 4].into_iter().for_each(|index| world.kill(index));
        world.start(0)?;
        world.demand("it has no seat", |world| says(world, 0).ready)
    });
}

#[test]
#[ignore = "slow"]
fn a_bad_sector_in_the_last_copy_does_not_keep_the_vault_closed_and_proves_no_loss() {
    in_calm_fleets(1, |world| {
        world.enroll_and_age()?;
        world.cut_all_power();
        (1..5).for_each(|index| drop(take_segments(world, index)));
        let disk = &world.machines[0].hardware;
        let is_old = |it: &String| it.starts_with("segment") && Name::parse(it).unwrap().is_old();
        disk.get_bad_sectors(disk.image().into_keys().filter(is_old).collect());
        world.start_and_order()?;
        let serve = |world: &World| (0..5).all(|it| says(world, it).ready);
        assert!(world.run_until(seconds(180), serve)?);
        assert!((0..5).all(|it| !says(world, it).whole));
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn a_whole_box_that_misses_the_reopening_takes_the_place_of_a_slow_one() {
    let mut world = crate::ailments::tests::calm_with(0, 3, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    world.enroll_and_age().unwrap();
    world.cut_all_power();
    world.machines[1].hardware.fail_to_read_segments(true);
    world.machines[2].retired = true;
    world.start_and_order().unwrap();
    world.run_for(seconds(5)).unwrap();
    world.machines[2].retired = false;
    world.start(2).unwrap();
    let serves = world.run_until(seconds(30), |world| says(world, 2).ready);
    assert!(serves.unwrap());
}

/// See `journal/bugs/last-copy-never-offered.md`.
#[test]
#[ignore = "slow"]
fn a_box_offers_its_peers_a_segment_that_it_cannot_open_itself() {
    in_calm_fleets(1, |world| {
        world.enroll_and_age()?;
        world.cut_all_power();
        (1..5).for_each(|index| drop(take_segments(world, index)));
        let mut remnants = take_segments(world, 0);
        // Without its last page of rows, no first page can be made anew.
        remnants.retain(|name, _| Name::parse(name).unwrap().is_old());
        for file in remnants.values_mut() {
            file.chunks_mut(PAGE).for_each(|page| page[0] ^= 1);
        }
        world.edit_disk(0, |image| image.extend(remnants.clone()));
        world.start_and_order()?;
        let has_come = |world: &World| {
            let disk = &world.machines[1].hardware;
            remnants.keys().any(|name| disk.file(name).is_some())
        };
        assert!(world.run_until(seconds(60), has_come)?);
        Ok(())
    });
}

/// See `journal/bugs/hung-box-claims-to-be-whole.md`.
#[test]
#[ignore = "slow"]
fn pages_that_only_a_hung_disk_has_do_not_keep_the_other_boxes_from_serving() {
    let mut world = crate::ailments::tests::calm_with(0, 3, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    world.enroll_and_age().unwrap();
    world.process(2).store_stalls = true;
    world.hand(2, Event::Stalled(Some(Stall::Hung)));
    for index in 0..2 {
        world.kill(index);
        world.edit_disk(index, spoil_old_segments);
    }
    (0..2).try_for_each(|index| world.start(index)).unwrap();
    world.run_for(seconds(5)).unwrap();
    world.reopen();
    let serve = |world: &World| (0..2).all(|it| says(world, it).ready);
    assert_eq!(world.run_until(seconds(180), serve), Ok(true));
    assert!(!says(&world, 0).whole);

    world.process(2).store_stalls = false;
    world.hand(2, Event::Stalled(None));
    let are_whole = |world: &World| (0..3).all(|it| says(world, it).whole);
    assert_eq!(world.run_until(seconds(180), are_whole), Ok(true));
}

/// See `journal/bugs/full-disk-halts-or-waits-for-itself.md`.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
fn a_box_that_is_short_of_room_removes_an_abandoned_part() {
    let has_gone = AtomicBool::new(false);
    abandon_a_part(true, |it| has_gone.store(it, Ordering::Relaxed));
    assert!(has_gone.into_inner(), "known issue");
}

#[test]
#[ignore = "slow"]
fn a_box_that_is_short_of_room_keeps_a_part_while_no_peer_is_whole() {
    abandon_a_part(false, |has_gone| assert!(!has_gone));
}

fn abandon_a_part(peers_are_whole: bool, judge: impl Fn(bool) + Sync) {
    in_calm_fleets(1, |world| {
        world.enroll_and_age()?;
        world.cut_all_power();
        for peer in (1..5).filter(|_| !peers_are_whole) {
            world.machines[peer].hardware.fail_to_read_segments(true);
        }
        let mut part = String::new();
        world.edit_disk(0, |image| {
            let file = image.keys().find(|it| it.starts_with("segment")).unwrap();
            let mut name = Name::parse(file).unwrap();
            name.cut.index += 1_000_000;
            part = name.to_string();
            image.insert(part.clone(), [[0; PAGE], [7; PAGE]].concat());
        });
        world.start_and_order()?;
        let no_room = hushvault_box::policy::Event::Room(Some(0));
        world.process(0).engine.handle(no_room);
        let is_gone = |world: &World| world.machines[0].hardware.file(&part).is_none();
        judge(world.run_until(seconds(30), is_gone)?);
        Ok(())
    });
}

/// See `journal/bugs/retirement-erases-the-last-copy.md`.
#[test]
#[ignore = "slow"]
fn a_retirement_drops_no_epoch_while_a_page_is_lacking_until_custodians_order_a_rotation() {
    [false, true]
        .into_iter()
        .for_each(retire_beside_a_lacking_page);
}

fn retire_beside_a_lacking_page(seats_follow: bool) {
    let mut world = crate::ailments::tests::calm_with(0, 3, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    world.enroll_and_age().unwrap();
    world.cut_all_power();
    (0..2).for_each(|index| world.edit_disk(index, spoil_old_segments));
    world.machines[2].retired = true;
    world.start_and_order().unwrap();
    let serve = |world: &World| (0..2).all(|it| says(world, it).ready);
    assert_eq!(world.run_until(seconds(120), serve), Ok(true));
    world.run_for(seconds(5)).unwrap();
    let its_last = says(&world, 0).in_force.epochs.dropped;
    let hardware = Hardware::new(&mut world.dice);
    let (seat, chip) = (2, hardware.public_key());
    assert!(offer(&mut world, Provision::NewChip { seat, chip }));
    world.run_for(seconds(5)).unwrap();
    world.install(seat, 1, hardware).unwrap();
    let are_on_no_box = |world: &World| says(world, 0).whole;
    assert_eq!(world.run_until(seconds(180), are_on_no_box), Ok(true));
    stays_until_an_order(&mut world, its_last, seats_follow);
}

fn stays_until_an_order(world: &mut World, epoch: u32, seats_follow: bool) {
    let is_dropped = |world: &World| says(world, 0).in_force.epochs.dropped > epoch;
    assert_eq!(world.run_until(seconds(60), is_dropped), Ok(false));
    assert!(offer(world, Provision::Rotate));
    // An order that retires no chip takes nothing back.
    if seats_follow {
        let serial = says(world, 0).in_force.serial();
        // The custodians, who draft the next order, hear of it only at an inspection.
        let is_in_force = |world: &World| {
            says(world, 0).in_force.serial() > serial && world.amendments.latest.serial() > serial
        };
        assert_eq!(world.run_until(seconds(5), is_in_force), Ok(true));
        let same_seats = Provision::Seats(says(world, 0).in_force.target);
        assert!(offer(world, same_seats));
    }
    assert_eq!(world.run_until(seconds(60), is_dropped), Ok(true));
}

/// The boxes that stay cannot know what a removed one's disk has by now.
#[test]
#[ignore = "slow"]
fn a_removal_drops_no_epoch_while_a_page_is_lacking_either() {
    [false, true]
        .into_iter()
        .for_each(remove_beside_a_lacking_page);
}

fn remove_beside_a_lacking_page(seats_follow: bool) {
    let mut world = crate::ailments::tests::calm_with(0, 5, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    world.enroll_and_age().unwrap();
    world.cut_all_power();
    (0..5).for_each(|index| world.edit_disk(index, spoil_old_segments));
    world.start_and_order().unwrap();
    assert_eq!(world.run_until(seconds(120), World::all_ready), Ok(true));
    let are_whole = |world: &World| (0..5).all(|it| says(world, it).whole);
    assert_eq!(world.run_until(seconds(180), are_whole), Ok(true));
    world.run_for(seconds(5)).unwrap();
    let their_last = says(&world, 0).in_force.epochs.dropped;
    let shrink = keeping(&world, [0, 1, 2]);
    assert!(offer(&mut world, shrink));
    let has_shrunk = |world: &World| seats(world) == 3;
    assert_eq!(world.run_until(seconds(120), has_shrunk), Ok(true));
    stays_until_an_order(&mut world, their_last, seats_follow);
}

/// Box 2 has missed a rotation, so only its chip has the key of its disk.
fn with_a_box_in_a_dropped_epoch() -> (World, Vec<usize>) {
    let mut world = crate::ailments::tests::calm_with(0, 3, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    let accounts = world.enroll_and_age().unwrap();
    world.kill(2);
    world.machines[2].retired = true;
    world.run_for(seconds(5)).unwrap();
    let its_last = says(&world, 0).in_force.epochs.current.number();
    assert!(offer(&mut world, Provision::Rotate));
    let is_dropped = |world: &World| says(world, 0).in_force.epochs.dropped > its_last;
    assert_eq!(world.run_until(seconds(120), is_dropped), Ok(true));
    (world, accounts)
}

/// Then a page goes bad on both others.
fn with_the_last_copy_in_a_dropped_epoch() -> (World, Vec<usize>) {
    let (mut world, accounts) = with_a_box_in_a_dropped_epoch();
    world.cut_all_power();
    (0..2).for_each(|index| world.edit_disk(index, spoil_old_segments));
    world.start_and_order().unwrap();
    let serve = |world: &World| (0..2).all(|it| says(world, it).ready);
    assert_eq!(world.run_until(seconds(120), serve), Ok(true));
    world.run_for(seconds(5)).unwrap();
    assert!(!says(&world, 0).whole);
    (world, accounts)
}

#[test]
#[ignore = "slow"]
fn a_box_that_missed_a_rotation_is_not_retired_with_the_last_copy() {
    let (mut world, accounts) = with_the_last_copy_in_a_dropped_epoch();
    assert!(!offer(&mut world, new_chip(2)));
    world.machines[2].retired = false;
    world.start(2).unwrap();
    let are_whole = |world: &World| (0..3).all(|it| says(world, it).whole);
    assert_eq!(world.run_until(seconds(180), are_whole), Ok(true));
    world.demand_keys(&accounts).unwrap();
}

/// See `journal/bugs/retirement-erases-the-last-copy.md`.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
fn nor_is_it_if_the_others_have_yet_to_notice_their_damage() {
    let (mut world, _) = with_a_box_in_a_dropped_epoch();
    world.run_for(seconds(15)).unwrap();
    (0..2).for_each(|index| world.edit_disk(index, spoil_old_segments));
    assert!(!offer(&mut world, new_chip(2)), "known issue");
}

/// See `journal/bugs/lacking-page-blocks-a-removal.md`.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
fn a_stolen_boxs_seat_is_removed_though_the_others_lack_a_page() {
    let mut world = crate::ailments::tests::calm_with(0, 5, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    world.enroll_and_age().unwrap();
    world.cut_all_power();
    world.machines[4].retired = true;
    (0..4).for_each(|index| world.edit_disk(index, spoil_old_segments));
    world.start_and_order().unwrap();
    let serve = |world: &World| (0..4).all(|it| says(world, it).ready);
    assert_eq!(world.run_until(seconds(120), serve), Ok(true));
    world.run_for(seconds(5)).unwrap();
    assert!(offer(&mut world, Provision::Rotate));
    world.run_for(seconds(30)).unwrap();
    let removal = keeping(&world, [0, 1, 2, 3]);
    assert!(offer(&mut world, removal), "known issue");
}

/// It may have been stolen.
#[test]
#[ignore = "slow"]
fn such_a_box_is_retired_once_custodians_have_given_its_disk_up() {
    let (mut world, _) = with_the_last_copy_in_a_dropped_epoch();
    assert!(offer(&mut world, Provision::TopUp { guesses: 1 }));
    world.run_for(seconds(5)).unwrap();
    assert!(!offer(&mut world, new_chip(2)));
    assert!(offer(&mut world, Provision::Rotate));
    world.run_for(seconds(30)).unwrap();
    let (seat, chip) = (2, Hardware::new(&mut world.dice).public_key());
    assert!(offer(&mut world, Provision::NewChip { seat, chip }));
    let is_retired = |world: &World| says(world, 0).in_force.retired.len() == 1;
    assert_eq!(world.run_until(seconds(10), is_retired), Ok(true));
}
