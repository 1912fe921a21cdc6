mod absences;
mod last_copies;
mod presence;
mod shared_damage;
mod tallies;
mod uneven_ledgers;
mod wholeness;

use hushvault_box::policy::Pages;
use hushvault_kernel::Stall;
use hushvault_ops::ceremony::draft;
use hushvault_twin::inside::proposals_of_an_upgrade;
use rayon::prelude::*;

use super::*;
use crate::Options;
use crate::clients::account_id;
use crate::tests::FIVE;

/// Tells a story to a few fleets that have just opened, and to which nothing else happens.
fn in_calm_fleets(block_facts: u32, story: impl Fn(&mut World) -> Checked + Sync) {
    in_fleets(block_facts, false, story);
}

fn in_fleets(block_facts: u32, resizes: bool, story: impl Fn(&mut World) -> Checked + Sync) {
    before_fleets_start(block_facts, resizes, |world| {
        world.open_first()?;
        story(world)
    });
}

fn before_fleets_start(
    block_facts: u32,
    resizes: bool,
    story: impl Fn(&mut World) -> Checked + Sync,
) {
    (0..6).into_par_iter().for_each(|seed| {
        let mut world = calm_fleet(seed, FIVE, block_facts, resizes);
        assert_eq!(story(&mut world), Ok(()), "seed {seed}");
    });
}

fn calm_fleet(seed: u64, options: Options, block_facts: u32, resizes: bool) -> World {
    World::with_plan(seed, options, |plan| {
        plan.tuning = Tuning {
            chunk_pages: 1,
            ..Tuning::default()
        };
        (plan.block_facts, plan.hostility, plan.resizes) = (block_facts, 0.0, resizes);
        (plan.faults_before_opening, plan.probe_at) = (false, None);
    })
}

fn says(world: &World, index: usize) -> Status {
    world.status(index).unwrap()
}

#[test]
#[ignore = "slow"]
fn boxes_that_rebuild_together_do_not_take_each_others_word_that_a_record_is_gone() {
    in_calm_fleets(2048, World::silence_the_holders);
    in_calm_fleets(1, World::silence_the_holders);
}

#[test]
#[ignore = "slow"]
fn a_box_acknowledges_no_snapshot_without_its_chain() {
    in_calm_fleets(2048, World::stall_the_holders);
    in_calm_fleets(1, World::stall_the_holders);
}

#[test]
#[ignore = "slow"]
fn a_file_that_a_peer_denies_is_fetched_all_the_same() {
    in_calm_fleets(2048, World::deny_everything);
    in_calm_fleets(1, World::deny_everything);
}

#[test]
fn a_slow_disk_builds_no_queue_of_jobs() {
    in_calm_fleets(1, |world| {
        world.run_for(seconds(3))?;
        world.process(0).store_stalls = true;
        for account in ACCOUNTS {
            world.call_alone(account, Op::Enroll, Manner::default())?;
            world.run_for(BETWEEN_CHECKS)?;
        }
        // A flush, a merge, a step of the scrub and a listing.
        assert!(world.process(0).store_jobs.len() <= 4 * LOGS);
        world.process(0).store_stalls = false;
        world.run_for(2 * BETWEEN_CHECKS)?;
        assert!((0..LOGS).all(|log| world.lacking(0, log).is_empty()));
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn a_slow_and_damaged_disk_delays_no_other_boxs_calls() {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_and_age()?;
        let waits_of_40_calls = |world: &mut World| {
            let (mut total, mut longest) = (Duration::ZERO, Duration::ZERO);
            for (account, at) in accounts.iter().cycle().zip((1..5).cycle()).take(40) {
                let (began, right) = (world.now(), Op::Try(Guess::Right));
                world.gateway.travel = Duration::ZERO;
                let call = world.call(*account, right, Manner::only_at(at), seconds(3));
                while world.clients.calls[call].result.is_none() {
                    world.run_for(millis(1))?;
                }
                assert_eq!(world.clients.calls[call].result, Some(Got::Key));
                // The phone's own way takes up to 160 ms by chance, whatever the boxes do.
                let wait = world.now() - began - world.gateway.travel;
                total += wait;
                longest = longest.max(wait);
            }
            Checked::Ok((total, longest))
        };
        let calm = waits_of_40_calls(world)?;
        world.process(0).holes.are_excused = true;
        world.edit_disk(0, spoil_old_segments);
        world.process(0).store_stalls = true;
        let waits = waits_of_40_calls(world)?;
        let is_as_quick = waits.0 < calm.0 * 5 / 4 && waits.1 < calm.1 * 3 / 2;
        assert!(is_as_quick, "{calm:?} became {waits:?}");
        Ok(())
    });
}

#[test]
fn a_record_that_waits_for_its_write_is_read_from_memory_and_is_no_damage() {
    in_calm_fleets(2048, |world| {
        world.run_for(seconds(3))?;
        (0..5).for_each(|index| world.process(index).store_stalls = true);
        let at_box_0 = |world: &mut World, account, op| {
            let call = world.call(account, op, Manner::only_at(0), seconds(3));
            while world.clients.calls[call].result.is_none() {
                world.run_for(millis(1))?;
                assert!(says(world, 0).whole, "it has met damage");
            }
            Checked::Ok(world.clients.calls[call].result)
        };
        for account in ACCOUNTS {
            assert_eq!(at_box_0(world, account, Op::Enroll)?, Some(Got::Enrolled));
            assert_eq!(
                at_box_0(world, account, Op::Try(Guess::Right))?,
                Some(Got::Key)
            );
        }
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn in_a_reopening_a_snapshot_does_not_displace_the_journal() {
    for delay in Delay::ALL {
        in_calm_fleets(2048, |it| it.offer_a_snapshot_before_the_copy_opens(delay));
    }
}

/// The frames that waited for it make it seem in touch. It leads a log, and appends beyond the order's copy.
#[test]
fn a_box_that_has_just_resumed_opens_the_copy_that_only_it_has() {
    in_calm_fleets(2048, |world| {
        let era = says(world, 0).era;
        world.enroll_some()?;
        world.process(0).backlog = Some(Vec::new());
        world.run_for(millis(100))?;
        (1..5).for_each(|index| world.kill(index));
        (1..5).try_for_each(|index| world.start(index))?;
        world.run_for(seconds(3))?;
        world.resume(0);
        let append = |world: &mut World| {
            for account in 60..80 {
                world.call(account, Op::Status, Manner::only_at(0), millis(100));
            }
            world.run_for(millis(150))
        };
        append(world)?;
        let order = draft(
            world.keys.fleet(),
            &world.charter,
            &world.statuses(),
            &[].into(),
            true,
        );
        append(world)?;
        world.sign_and_submit(order.unwrap(), world.running());
        let is_open = |world: &World| says(world, 1).ready && says(world, 1).era == era + 1;
        world.demand("one order is not enough", is_open)
    });
}

/// A reopening seats it at once, and whoever sees it ready may take the next disk away.
#[test]
fn a_box_with_an_emptied_disk_is_not_ready_until_its_journal_has_caught_up_too() {
    in_calm_fleets(2048, |world| {
        let era = says(world, 0).era;
        world.enroll_some()?;
        world.cut_all_power();
        world.empty_disk(0);
        world.start_and_order()?;
        world.process(0).journal_stalls_in = Some(era + 1);
        world.demand("the vault stays closed", |world| says(world, 1).ready)?;
        assert!(!world.run_until(seconds(10), |world| says(world, 0).ready)?);
        world.process(0).journal_stalls_in = None;
        world.demand("it is never ready", World::all_ready)
    });
}

#[test]
#[ignore = "slow"]
fn records_that_are_only_in_the_journals_of_boxes_that_miss_a_reopening_survive_it() {
    in_calm_fleets(1, |world| {
        world.plan.tuning.segment_bytes = 300;
        world.restart(0)?;
        (3..5).for_each(|index| world.kill(index));
        (1..3).for_each(|index| world.process(index).store_stalls = true);
        world.run_for(seconds(3))?;
        let accounts = world.enroll_some()?;
        world.cut_all_power();
        world.edit_disk(0, |image| image.retain(|it, _| !it.starts_with("segment")));
        (1..3).for_each(|index| world.machines[index].retired = true);
        world.start_and_order()?;
        world.demand("the vault stays closed", |world| says(world, 0).ready)?;
        (1..3).for_each(|index| world.machines[index].retired = false);
        (1..3).try_for_each(|index| world.start(index))?;
        world.demand("the late boxes have no seats", World::all_ready)?;
        world.run_for(seconds(5))?;
        let lost = says(world, 0).total(|log| log.unavailable_records);
        assert_eq!(lost, 0, "records are lost with one disk");
        world.demand_keys(&accounts)
    });
}

#[test]
#[ignore = "slow"]
fn records_that_are_only_in_the_journals_of_boxes_that_restart_survive_with_no_reopening() {
    for block_facts in [1, 2048] {
        in_calm_fleets(block_facts, |world| {
            let era = says(world, 0).era;
            (0..2).for_each(|index| world.process(index).store_stalls = true);
            let accounts = world.enroll_some()?;
            world.run_for(seconds(1))?;
            (0..2).for_each(|index| world.kill(index));
            for index in 2..5 {
                world.process(index).holes.are_excused = true;
                world.remove_records(index);
            }
            (0..2).try_for_each(|index| world.start(index))?;
            world.demand("they have no seats", World::all_ready)?;
            assert!((0..LOGS).all(|log| world.lacking(0, log).is_empty()));
            assert_eq!(says(world, 0).era, era);
            world.demand_keys(&accounts)
        });
    }
}

/// Box 0 loses power at ever later moments of its catching up, and ends its segments as often as it can.
#[test]
#[ignore = "slow"]
fn records_that_are_only_in_one_journal_survive_power_cuts_while_its_box_catches_up() {
    for block_facts in [1, 2048] {
        in_calm_fleets(block_facts, |world| {
            world.plan.tuning.segment_bytes = 300;
            world.restart(0)?;
            world.process(0).store_stalls = true;
            let accounts = world.enroll_some()?;
            let (locked, kept) = accounts.split_at(2);
            lock(world, locked, 1)?;
            world.run_for(seconds(1))?;
            for index in 1..5 {
                world.process(index).holes.are_excused = true;
                world.remove_records(index);
            }
            let mut life = millis(50);
            loop {
                world.kill(0);
                world.cut_power(0);
                world.start(0)?;
                if world.run_until(life, |world| says(world, 0).ready)? {
                    break;
                }
                life += life / 8;
                assert!(life < seconds(60), "it has no seat");
            }
            assert!((0..LOGS).all(|log| world.lacking(0, log).is_empty()));
            world.demand_keys(kept)?;
            world.demand_tallies()
        });
    }
}

#[test]
fn a_box_takes_its_seat_only_when_it_has_read_its_oldest_record() {
    in_calm_fleets(1, World::damage_the_oldest_records);
}

#[test]
fn after_a_failed_sync_a_box_does_not_vouch_for_what_is_only_in_the_cache() {
    in_calm_fleets(2048, World::restart_after_a_failed_sync);
}

fn stop_box_0_with_damage(world: &mut World) {
    world.kill(0);
    world.edit_disk(0, spoil_old_segments);
}

fn lacks_nothing(world: &mut World, index: usize) -> bool {
    (0..LOGS).all(|log| world.lacking(index, log).is_empty())
}

fn borrow_a_page(world: &mut World, lender: usize, asker: Seat, log: usize) {
    let mut files = world.machines[lender].hardware.image().into_keys();
    let file = files.rfind(|it| is_of_log(it, log)).unwrap();
    let (first, count) = (0, 1);
    let request = Message::Log(log as u8, LogMessage::Get(Pages { file, first, count }));
    world.hand(lender, Event::Frame(asker, Wire::of_host(&request)));
}

#[test]
#[ignore = "slow"]
fn a_peer_that_is_too_busy_to_lend_a_page_does_not_count_as_lacking_it() {
    in_calm_fleets(1, |world| {
        world.enroll_and_age()?;
        // What a peer lends is limited in proportion, so a few requests leave it busy for a while.
        world.plan.tuning.rebuild_bytes_per_s = 40_000;
        (1..5).try_for_each(|peer| world.restart(peer))?;
        world.plan.tuning.rebuild_bytes_per_s = Tuning::default().rebuild_bytes_per_s;
        stop_box_0_with_damage(world);
        for peer in 1..5 {
            for log in (0..LOGS).cycle().take(20 * LOGS) {
                borrow_a_page(world, peer, 0, log);
                world.run_for(millis(1))?;
            }
        }
        world.start(0)?;
        let serves = world.run_until(seconds(600), |world| says(world, 0).ready)?;
        assert!(serves && lacks_nothing(world, 0));
        Ok(())
    });
}

/// It leads, and its followers answer, but nothing commits until both have fetched what only it can lend.
#[test]
#[ignore = "slow"]
fn a_sole_lender_does_not_hold_back_while_its_log_waits_for_the_borrowers() {
    before_fleets_start(1, false, |world| {
        // Box 0 has this rate from its first start. A restart would make it fetch blocks, at 200 seconds a page.
        let usual = world.plan.tuning;
        world.plan.tuning.rebuild_bytes_per_s = 100;
        (
            world.plan.tuning.memory_log_bytes,
            world.plan.tuning.segment_bytes,
        ) = (100, 300);
        world.start(0)?;
        world.plan.tuning = usual;
        world.open_first()?;
        world.run_for(seconds(1))?;
        world.demand("a box has no seat", World::all_ready)?;
        let ways = world.ways_around(&[1, 2]);
        world.network.cut(&ways);
        world.run_for(seconds(5))?;
        let calls = |op| Vec::from_iter(ACCOUNTS.map(|it| (it, op, 0)));
        world.call_each(calls(Op::Enroll), true)?;
        world.call_each(calls(Op::Try(Guess::Wrong)), true)?;
        world.run_for(seconds(1))?;
        // These ledgers are lent in one piece, so a request stands for the first pieces of a long one.
        for log in 0..LOGS {
            borrow_a_page(world, 0, 3, log);
        }
        (3..5).for_each(|index| world.kill(index));
        world.heal(&ways);
        world.run_for(seconds(10))?;
        world.call_each(calls(Op::Try(Guess::Right)), true)
    });
}

#[test]
#[ignore = "slow"]
fn a_box_that_lacks_a_page_is_not_whole_while_an_absent_box_might_have_it() {
    in_calm_fleets(1, |world| {
        world.enroll_and_age()?;
        stop_box_0_with_damage(world);
        world.kill(4);
        for peer in 1..4 {
            world.process(peer).holes.are_excused = true;
            world.edit_disk(peer, spoil_old_segments);
        }
        world.start(0)?;
        world.demand("it has no seat", |world| says(world, 0).ready)?;
        world.run_for(seconds(5))?;
        assert!(!says(world, 0).whole);
        world.start(4)?;
        world.demand("it is not whole", |world| says(world, 0).whole)?;
        world.demand("it is not mended", |world| {
            says(world, 0).total(|log| log.missing_records) == 0
        })?;
        assert!(lacks_nothing(world, 0));
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn a_box_with_a_damaged_segment_takes_no_seat_while_its_peers_are_slow_to_lend() {
    in_calm_fleets(1, |world| {
        world.enroll_and_age()?;
        stop_box_0_with_damage(world);
        (1..5).for_each(|peer| world.process(peer).store_stalls = true);
        world.start(0)?;
        world.run_for(seconds(5))?;
        let status = says(world, 0);
        assert!(!status.ready && status.total(|log| log.missing_records) > 0);
        (1..5).for_each(|peer| world.process(peer).store_stalls = false);
        world.demand("it has no seat", |world| says(world, 0).ready)?;
        assert!(lacks_nothing(world, 0));
        Ok(())
    });
}

/// No box has a sound copy of any segment, but each page is sound somewhere.
#[test]
#[ignore = "slow"]
fn boxes_mend_each_other_page_by_page() {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_and_age()?;
        for index in 0..5 {
            world.process(index).holes.are_excused = true;
            world.edit_disk(index, |image| {
                let segments = image.iter_mut().filter(|it| it.0.starts_with("segment"));
                segments.for_each(|(_, file)| file[index % 2 * PAGE] ^= 1);
            });
        }
        world.run_for(seconds(30))?;
        assert!((0..5).all(|index| lacks_nothing(world, index)));
        world.demand_keys(&accounts)
    });
}

#[test]
#[ignore = "slow"]
fn a_chain_that_rots_on_every_running_box_is_written_again_before_the_power_fails() {
    for block_facts in [1, 2048] {
        in_calm_fleets(block_facts, |world| {
            let accounts = world.enroll_some()?;
            lock(world, &accounts[..1], 1)?;
            (0..5).try_for_each(|index| world.restart(index))?;
            for index in 0..5 {
                world.process(index).holes.are_excused = true;
                world.edit_disk(index, |image| {
                    image.retain(|it, _| !it.starts_with("block"))
                });
            }
            world.run_for(seconds(30))?;
            world.cut_all_power();
            world.start_and_order()?;
            world.demand_keys(&accounts[1..])?;
            world.demand_tallies()
        });
    }
}

#[test]
#[ignore = "slow"]
fn a_record_that_only_an_absent_box_has_stops_nothing_and_is_reported_until_that_box_is_back() {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_and_age()?;
        (0..5).for_each(|index| world.kill(index));
        (0..3).for_each(|index| world.edit_disk(index, spoil_old_segments));
        world.machines[3..]
            .iter_mut()
            .for_each(|it| it.retired = true);
        world.start_and_order()?;
        for _ in 0..200 {
            // However often a peer answers, it counts once.
            world.deny_unasked(0, 1);
            world.run_for(millis(100))?;
        }
        for status in world.statuses() {
            assert!(status.ready && !status.whole);
            assert!(status.total(|log| log.unavailable_records) > 0);
        }
        world.machines[3..]
            .iter_mut()
            .for_each(|it| it.retired = false);
        (3..5).try_for_each(|index| world.start(index))?;
        world.demand_keys(&accounts)?;
        assert!((0..5).all(|index| says(world, index).total(|log| log.missing_records) == 0));
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn a_record_that_is_gone_everywhere_keeps_no_box_from_its_seat_and_is_reported_for_good() {
    in_calm_fleets(1, |world| {
        world.enroll_and_age()?;
        (0..5).for_each(|index| world.kill(index));
        (0..5).for_each(|index| world.edit_disk(index, spoil_old_segments));
        world.start_and_order()?;
        world.demand("the vault stays closed", World::all_ready)?;

        [0, 1].into_iter().for_each(|index| world.kill(index));
        world.empty_disk(0);
        world.start(0)?;
        world.demand("it has no seat", |world| says(world, 0).ready)?;
        assert!(!says(world, 0).whole, "box 1 might have the records");
        world.restart(1)?;
        world.run_for(seconds(30))?;
        assert!(world.totals.notices.contains_key("records_unavailable"));
        for index in 0..5 {
            let status = says(world, index);
            let lacks = status.total(|log| log.missing_records);
            assert!(lacks > 0 && !lacks_nothing(world, index) && status.whole);
            assert_eq!(status.total(|log| log.unavailable_records), lacks);
        }
        Ok(())
    });
}

/// Its count is gone with its record. To take it for absent would give its name ten more guesses.
#[test]
#[ignore = "slow"]
fn an_account_whose_page_is_gone_everywhere_is_refused_and_never_enrolled_anew() {
    in_calm_fleets(1, |world| {
        let account = world.enroll_and_age()?[0];
        (0..5).for_each(|index| world.kill(index));
        (0..5).for_each(|index| world.edit_disk(index, spoil_old_segments));
        world.start_and_order()?;
        world.demand("the vault stays closed", World::all_ready)?;
        let all_report = |world: &World| {
            (0..5).all(|index| says(world, index).total(|log| log.unavailable_records) > 0)
        };
        world.demand("nobody reports it", all_report)?;
        for op in [Op::Try(Guess::Wrong), Op::Status, Op::Enroll, Op::Delete] {
            let got = world.call_alone(account, op, Manner::default())?;
            assert!(matches!(got, Some(Got::Refused | Got::Unknown)), "{got:?}");
        }
        assert!(all_report(world));
        Ok(())
    });
}

/// Box 0's scrub may be anywhere in its pass, which takes a day at full size.
#[test]
#[ignore = "slow"]
fn a_box_that_meets_damage_is_not_whole_until_it_has_read_every_record_again() {
    for (idle, client_meets_it) in [(0, true), (8, false), (14, false)] {
        in_calm_fleets(1, |world| {
            let accounts = world.enroll_and_age()?;
            world.run_for(seconds(1 + idle))?;
            let log = world.keys.hash(&account_id(accounts[0])).home();
            world.process(0).holes.are_excused = true;
            world.edit_disk(0, spoil_old_segments);
            if client_meets_it {
                world.call_alone(accounts[0], Op::Try(Guess::Right), Manner::only_at(0))?;
            }
            let limit = world.now() + seconds(120);
            let all = world.lacking(0, log).len();
            while world.lacking(0, log).len() >= all.max(1) || !says(world, 0).whole {
                assert!(world.now() < limit);
                world.run_for(millis(20))?;
            }
            assert_eq!(world.lacking(0, log), [], "{idle} s, {client_meets_it}");
            Ok(())
        });
    }
}

/// Without the mark, a start would trust cached pages that a repair had not synced.
#[test]
#[ignore = "slow"]
fn a_disk_is_marked_as_in_doubt_through_a_power_cut_until_it_is_mended() {
    in_calm_fleets(1, |world| {
        let marks = |world: &World| {
            let files = world.machines[0].hardware.image().into_keys();
            files.filter(|it| it.starts_with("doubt-")).count()
        };
        world.enroll_and_age()?;
        assert_eq!(marks(world), 0);
        stop_box_0_with_damage(world);
        (1..5).for_each(|peer| world.process(peer).store_stalls = true);
        for _ in 0..2 {
            world.start(0)?;
            world.run_for(seconds(3))?;
            let damaged = (0..LOGS).filter(|log| !world.lacking(0, *log).is_empty());
            let damaged = damaged.count();
            world.kill(0);
            world.machines[0].hardware.cut_power(&mut world.dice);
            assert!(damaged > 0 && marks(world) == damaged);
        }
        (1..5).for_each(|peer| world.process(peer).store_stalls = false);
        world.start(0)?;
        world.demand("the marks stay", |world| marks(world) == 0)?;
        assert!(lacks_nothing(world, 0));
        Ok(())
    });
}

fn lock(world: &mut World, accounts: &[usize], at: usize) -> Checked {
    let wrong = |it: &usize| (*it, Op::Try(Guess::Wrong), at);
    (0..10).try_for_each(|_| world.call_each(accounts.iter().map(wrong).collect(), true))
}

#[test]
#[ignore = "slow"]
fn a_leader_whose_store_hangs_keeps_no_box_from_its_seat() {
    seat_a_box_while_a_leaders_store_waits(Some(Stall::Hung));
}

/// One job may last minutes, though no read in it is slow enough for a stall.
#[test]
#[ignore = "slow"]
fn a_leader_whose_store_is_slow_keeps_no_box_from_its_seat() {
    seat_a_box_while_a_leaders_store_waits(None);
}

fn seat_a_box_while_a_leaders_store_waits(stall: Option<Stall>) {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_some()?;
        world.run_for(seconds(10))?;
        let log = world.keys.hash(&account_id(accounts[0])).home();
        let hung = usize::from(says(world, 0).logs[log].leader.unwrap());
        world.process(hung).store_stalls = true;
        world.hand(hung, Event::Stalled(stall));
        let (newcomer, other) = ((hung + 1) % 5, (hung + 2) % 5);
        world.kill(newcomer);
        world.empty_disk(newcomer);
        world.start(newcomer)?;
        world.process(newcomer).store_stalls = true;
        world.run_for(seconds(3))?;
        lock(world, &accounts, other)?;
        world.run_for(seconds(1))?;
        world.process(newcomer).store_stalls = false;
        world.demand("it has no seat", |world| says(world, newcomer).ready)
    });
}

#[test]
#[ignore = "slow"]
fn a_box_that_is_catching_up_does_not_report_erased_records_as_unavailable() {
    catch_up_past_erased_records(None);
}

/// A lender whose store is busy lends nothing.
#[test]
#[ignore = "slow"]
fn nor_does_it_if_a_peer_is_too_busy_to_lend() {
    (1..5).for_each(|busy| catch_up_past_erased_records(Some(busy)));
}

fn catch_up_past_erased_records(busy: Option<usize>) {
    in_calm_fleets(1, |world| {
        let accounts = world.enroll_and_age()?;
        world.kill(0);
        world.empty_disk(0);
        world.start(0)?;
        world.process(0).store_stalls = true;
        world.run_for(seconds(3))?;
        lock(world, &accounts, 1)?;
        world.process(0).journal_stalls_in = Some(says(world, 0).era);
        world.process(0).store_stalls = false;
        busy.into_iter()
            .for_each(|it| world.process(it).store_stalls = true);
        world.run_for(seconds(6))?;
        busy.into_iter()
            .for_each(|it| world.process(it).store_stalls = false);
        world.process(0).journal_stalls_in = None;
        world.demand("it has no seat", World::all_ready)?;
        assert!(!world.totals.notices.contains_key("records_unavailable"));
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn a_box_gets_its_seat_though_its_snapshot_names_erased_records_and_a_route_is_down() {
    let story = |world: &mut World, hung: Option<usize>| {
        let accounts = world.enroll_some()?;
        world.kill(0);
        world.empty_disk(0);
        let log = world.keys.hash(&account_id(accounts[0])).home();
        world.run_for(seconds(5))?;
        let leader = usize::from(says(world, 1).logs[log].leader.unwrap());
        world.network.cut(&[(0, leader), (leader, 0)]);
        world.start(0)?;
        world.process(0).store_stalls = true;
        world.run_for(seconds(5))?;
        let Some(hung) = hung.filter(|it| *it != leader) else {
            lock(world, &accounts, 1)?;
            world.process(0).store_stalls = false;
            return world.demand("it has no seat", World::all_ready);
        };
        lock(world, &accounts[..1], 1)?;
        world.process(0).store_stalls = false;
        world.process(hung).store_stalls = true;
        let has_caught_up = |world: &World| says(world, 0).logs[log].applied > 0;
        world.run_for(seconds(1))?;
        world.demand("it waits for a hung box between", has_caught_up)
    };
    for hung in [None, Some(1), Some(2), Some(3), Some(4)] {
        in_calm_fleets(2048, |world| story(world, hung));
    }
}

/// Box 0 keeps one link, to `hub`. The other routes fall silent, or close.
fn leave_box_0_one_link(world: &mut World, hub: usize, links_close: bool) {
    let mut ways = world.ways_around(&[0]);
    ways.retain(|&(from, to)| from != hub && to != hub);
    world.network.cut(&ways);
    if links_close {
        world.relink();
    }
}

/// It can ask no majority about those records.
#[test]
#[ignore = "slow"]
fn a_box_with_one_link_gets_its_seat_though_its_snapshot_names_erased_records() {
    for links_close in [false, true] {
        in_calm_fleets(2048, |world| {
            let accounts = world.enroll_some()?;
            world.kill(0);
            world.empty_disk(0);
            world.start(0)?;
            world.process(0).store_stalls = true;
            world.run_for(seconds(1))?;
            leave_box_0_one_link(world, 1, links_close);
            world.run_for(seconds(8))?;
            lock(world, &accounts, 1)?;
            world.process(0).store_stalls = false;
            world.demand("it has no seat", World::all_ready)
        });
    }
}

/// The copies stand on records that their own entries have erased.
#[test]
#[ignore = "slow"]
fn three_boxes_in_a_chain_reopen_though_their_copies_name_erased_records() {
    for block_facts in [1, 2048] {
        in_calm_fleets(block_facts, |world| {
            let accounts = world.enroll_some()?;
            (0..5).try_for_each(|index| world.restart(index))?;
            let (locked, kept) = accounts.split_at(4);
            lock(world, locked, 1)?;
            world.run_for(seconds(1))?;
            world.cut_all_power();
            (3..5).for_each(|index| world.machines[index].retired = true);
            leave_box_0_one_link(world, 1, true);
            world.start_and_order()?;
            let is_open = |world: &World| (0..3).all(|index| says(world, index).ready);
            world.demand("the vault stays closed", is_open)?;
            let tries = kept.iter().map(|it| (*it, Op::Try(Guess::Right), 0));
            world.call_each(tries.collect(), true)
        });
    }
}

/// Boxes 1 and 2 miss these calls, and need snapshots for them. They answer heartbeats, but their stores hang, and
/// box 0 needs both for a commit.
fn rebuild_for_ever(world: &mut World, kept: usize, calls: &[Vec<(usize, Op, usize)>]) -> Checked {
    world.plan.tuning.memory_log_bytes = kept;
    world.plan.tuning.segment_bytes = 300;
    (0..5).try_for_each(|index| world.restart(index))?;
    let ways = world.ways_around(&[1, 2]);
    world.network.cut(&ways);
    world.run_for(seconds(5))?;
    (calls.iter()).try_for_each(|calls| world.call_each(calls.clone(), true))?;
    world.run_for(seconds(1))?;
    (1..3).for_each(|index| world.process(index).store_stalls = true);
    (3..5).for_each(|index| world.kill(index));
    world.heal(&ways);
    world.run_for(seconds(10))
}

#[test]
#[ignore = "slow"]
fn a_box_takes_calls_while_only_one_log_cannot_commit() {
    in_calm_fleets(1, |world| {
        let in_log_0 = |it: &usize| world.keys.hash(&account_id(*it)).home() == 0;
        let calls = Vec::from_iter((10..100).filter(in_log_0).map(|it| (it, Op::Enroll, 0)));
        rebuild_for_ever(world, 1500, std::slice::from_ref(&calls))?;
        world.call(calls[0].0, Op::Status, Manner::only_at(0), seconds(1));
        world.run_for(seconds(5))?;
        assert!((1..3).all(|index| !says(world, index).whole));
        assert!(world.process(0).engine.pressure().serving);
        Ok(())
    });
}

#[test]
#[ignore = "slow"]
fn a_leader_that_cannot_commit_refuses_calls_until_it_can() {
    in_calm_fleets(1, |world| {
        let calls = |op| Vec::from_iter(ACCOUNTS.map(|it| (it, op, 0)));
        rebuild_for_ever(world, 100, &[Op::Enroll, Op::Try(Guess::Wrong)].map(calls))?;
        assert!(says(world, 0).ready, "it does not lead");
        assert!(!world.process(0).engine.pressure().serving);
        // So `fleet restart` does not count on them.
        assert!((1..3).all(|index| !says(world, index).whole));
        (1..3).for_each(|index| world.process(index).store_stalls = false);
        world.run_for(seconds(10))?;
        world.call_each(calls(Op::Try(Guess::Right)), true)
    });
}

/// See `journal/bugs/whole-latecomer-waits.md`.
#[test]
#[ignore = "slow"]
fn a_leader_that_cannot_commit_takes_up_an_order() {
    in_calm_fleets(1, |world| {
        let calls = |op| Vec::from_iter(ACCOUNTS.map(|it| (it, op, 0)));
        rebuild_for_ever(world, 100, &[Op::Enroll, Op::Try(Guess::Wrong)].map(calls))?;
        world.call(ACCOUNTS.end, Op::Enroll, Manner::only_at(0), seconds(1));
        world.run_for(seconds(12))?;
        assert!(says(world, 0).ready && world.reopen());
        world.demand("the order is ignored", |world| says(world, 0).era > 1)
    });
}

/// Three boxes commit what two miss, and only the log's leader stores it. If `is_damaged`, those files are
/// then removed. The other two restart with their disks as they are, and the two that lag come back.
fn leave_a_block_to_the_leader(world: &mut World, is_damaged: bool) -> Checked<Vec<usize>> {
    world.plan.tuning.memory_log_bytes = 500;
    world.plan.tuning.segment_bytes = 300;
    (0..5).try_for_each(|index| world.restart(index))?;
    world.run_for(seconds(10))?;
    let log = world.keys.hash(&account_id(ACCOUNTS.start)).home();
    let leader = usize::from(says(world, 0).logs[log].leader.unwrap());
    let others = [1, 2, 3, 4].map(|step| (leader + step) % 5);
    let (restarting, lagging) = others.split_at(2);
    let before = says(world, leader).logs[log].ledger_digest.0;

    let mut ways = world.ways_out_of(lagging);
    ways.extend(ways.clone().into_iter().map(|(from, to)| (to, from)));
    world.network.cut(&ways);
    world.run_for(seconds(5))?;
    (restarting.iter()).for_each(|it| world.process(*it).store_stalls = true);
    let accounts = Vec::from_iter(ACCOUNTS);
    for op in [Op::Enroll, Op::Try(Guess::Wrong), Op::Try(Guess::Right)] {
        world.call_each(accounts.iter().map(|it| (*it, op, leader)).collect(), true)?;
    }
    world.run_for(seconds(1))?;
    assert!(world.lacking(leader, log).is_empty());

    if is_damaged {
        world.process(leader).holes.are_excused = true;
        world.edit_disk(leader, |image| {
            let is_new = |name: Name| usize::from(name.log) == log && name.cut.index > before;
            image.retain(|name, _| !Name::parse(name).is_some_and(is_new))
        });
    }
    restarting.iter().for_each(|it| world.kill(*it));
    restarting.iter().try_for_each(|it| world.start(*it))?;
    world.heal(&ways);
    Ok(accounts)
}

#[test]
#[ignore = "slow"]
fn a_log_goes_on_if_only_its_leader_has_a_block() {
    in_calm_fleets(1, |world| {
        let accounts = leave_a_block_to_the_leader(world, false)?;
        world.demand("the log stands still", World::all_ready)?;
        world.demand_keys(&accounts)
    });
}

#[test]
#[ignore = "slow"]
fn a_log_goes_on_if_only_its_leader_had_a_block_and_its_disk_has_lost_it() {
    in_calm_fleets(1, |world| {
        let accounts = leave_a_block_to_the_leader(world, true)?;
        let goes_on = world.run_until(seconds(60), World::all_ready)?;
        assert!(goes_on, "one damaged disk stops a log");
        world.demand_keys(&accounts)
    });
}

/// The first order may name the leader's copy, which stands on the lost block. The next names another.
#[test]
#[ignore = "slow"]
fn a_reopening_brings_back_a_block_that_only_the_leader_had() {
    // Boxes that can reach the leader get its entries, and write the block before the power goes.
    for is_cut_off in [false, true] {
        in_calm_fleets(1, |world| {
            let accounts = leave_a_block_to_the_leader(world, true)?;
            let lags = |it: &usize| {
                says(world, *it).logs[0].seated && !world.process(*it).holes.are_excused
            };
            let lagging = Vec::from_iter((0..5).filter(|_| is_cut_off).filter(lags));
            let ways = world.ways_out_of(&lagging);
            world.network.cut(&ways);
            world.run_for(seconds(30))?;
            assert!(!is_cut_off || !world.all_ready());
            world.cut_all_power();
            world.heal(&ways);
            world.start_and_order()?;
            if !world.run_until(seconds(30), World::all_ready)? {
                world.reopen();
            }
            world.demand("the vault stays closed", World::all_ready)?;
            world.demand_keys(&accounts)?;
            assert!((0..5).all(|index| says(world, index).total(|log| log.missing_records) == 0));
            world.demand_tallies()
        });
    }
}

/// See `journal/bugs/takeover-too-large.md`.
#[test]
#[ignore = "slow"]
fn the_largest_takeover_commits_and_the_fleet_serves_after_it_and_after_a_power_cut() {
    in_calm_fleets(2048, |world| {
        let accounts = world.enroll_some()?;
        world.run_for(seconds(5))?;
        let (log, status) = (
            world.keys.hash(&account_id(accounts[0])).home(),
            says(world, 0),
        );
        let leader = status.logs[log].leader.unwrap();
        let propose = |world: &mut World, rows| {
            for frame in proposals_of_an_upgrade(&status.incarnation, (status.era, log as u8), rows)
            {
                let frame = Wire::received(&world.keys, frame.into());
                world.hand(leader.into(), Event::Frame((leader + 1) % 5, frame));
            }
        };
        // After a real upgrade the leader has applied all of them before it acts. So it hears of their commits at once.
        let followers = (0..5).filter(|it| *it != usize::from(leader));
        followers
            .clone()
            .for_each(|it| world.process(it).backlog = Some(Vec::new()));
        propose(world, 4000);
        world.run_for(millis(50))?;
        world.process(leader.into()).backlog = Some(Vec::new());
        followers.for_each(|it| world.resume(it));
        world.run_for(millis(250))?;
        // A follower may have synced the first entry alone, so its last acknowledgement must be read first.
        let unread = world.process(leader.into()).backlog.as_mut().unwrap();
        unread.reverse();
        world.resume(leader.into());
        world.demand("the log is not taken over, with all its rows", |world| {
            world.wiretap.replay.takeover(log) == (false, 37_888)
        })?;
        let tries = |guess| Vec::from_iter((0..5).map(|at| (accounts[0], Op::Try(guess), at)));
        world.call_each(tries(Guess::Wrong), true)?;
        world.cut_all_power();
        world.start_and_order()?;
        world.demand("the vault stays closed", World::all_ready)?;
        world.call_each(tries(Guess::Right), true)?;
        // Only a leader's own batch may exceed an entry.
        propose(world, 10_000);
        assert!(
            world
                .run_for(seconds(1))
                .unwrap_err()
                .contains("sent a frame that")
        );
        Ok(())
    });
}
