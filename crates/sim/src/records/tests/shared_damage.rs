//! Several boxes have the same spoiled pages, one in each segment of one log.

use std::borrow::Borrow;

use hushvault_box::policy::{Job, Policy, Task};

use super::*;
use crate::process::Input;

/// Its records are in old segments.
fn aged_fleet(boxes: usize) -> Checked<World> {
    let mut world = calm_fleet(0, Options { boxes, ..FIVE }, 1, false);
    world.plan.tuning.sweep = seconds(4);
    world.open_first()?;
    world.enroll_some()?;
    world.run_for(seconds(6))?;
    (0..boxes).for_each(|index| world.kill(index));
    world.plan.tuning.sweep = Tuning::default().sweep;
    world.start_and_order()?;
    // The files that the last sweep has replaced go too.
    world.run_for(seconds(15))?;
    assert!((0..boxes).all(|index| says(&world, index).whole));
    Ok(world)
}

fn home(world: &World, account: usize) -> usize {
    world.keys.hash(&account_id(account)).home()
}

fn spoil_the_first_accounts_log(world: &mut World, index: usize) {
    let log = home(world, ACCOUNTS.start);
    world.edit_disk(index, |image| {
        let mut files = Image::from_iter(image.extract_if(.., |it, _| is_of_log(it, log)));
        spoil_old_segments(&mut files);
        image.append(&mut files);
    });
}

/// Runs the jobs that wait at a stalled store, and drops those that `ends` refuses.
fn run_store(world: &mut World, index: usize, mut ends: impl FnMut(&Job) -> bool) -> Checked {
    let (address, process) = (world.address(index).unwrap(), world.process(index));
    let jobs = process.store_jobs.drain(..).chain(process.checks.drain(..));
    for job in Vec::from_iter(jobs.filter(|it| ends(it))) {
        let done = job.run(&mut world.process(index).store);
        world.input(address, Input::Done(done.into()))?;
    }
    Ok(())
}

/// The segments that this job reads in full, to mend them.
fn readings(job: &Job) -> Vec<Name> {
    let Job::Upkeep(_, Task::Finish(names)) = job else {
        return Vec::new();
    };
    Vec::from_iter(names.iter().copied().filter(|it| it.partition.is_some()))
}

/// So many of five boxes meet the damage, and the readings that would mend it outlast the test. Some box must still
/// serve an account of another log.
fn call_while_boxes_mend(damaged: usize) -> Checked {
    let (mut world, right) = (aged_fleet(5)?, Op::Try(Guess::Right));
    for index in 0..damaged {
        let process = world.process(index);
        (process.holes.are_excused, process.store_stalls) = (true, true);
        spoil_the_first_accounts_log(&mut world, index);
        world.call(ACCOUNTS.start, right, Manner::only_at(index), seconds(1));
    }
    for _ in 0..300 {
        world.run_for(millis(10))?;
        (0..damaged).try_for_each(|at| run_store(&mut world, at, |it| readings(it).is_empty()))?;
    }
    assert!((0..5).all(|index| says(&world, index).ready));
    assert!((0..damaged).all(|index| says(&world, index).total(|log| log.missing_records) > 0));
    let Some(at) = (0..5).find(|it| world.process(*it).engine.pressure().serving) else {
        for index in 0..5 {
            let vault = &world.process(index).engine.vault;
            let why = Policy::hindrance(vault.host().borrow(), vault.situation());
            assert_eq!(why, Some("it has yet to fetch most of a log's segments"));
        }
        return Err("known issue: every box leaves its calls to the others".into());
    };
    let is_elsewhere = |it: &usize| home(&world, *it) != home(&world, ACCOUNTS.start);
    let account = ACCOUNTS.into_iter().find(is_elsewhere).unwrap();
    let got = world.call_alone(account, right, Manner::only_at(at))?;
    assert_eq!(got, Some(Got::Key));
    Ok(())
}

#[test]
fn other_logs_are_served_while_all_boxes_but_one_mend_the_same_pages() {
    assert_eq!(call_while_boxes_mend(4), Ok(()));
}

/// See `journal/bugs/shared-damage-stops-every-box.md`.
#[test]
#[should_panic(expected = "known issue")]
fn other_logs_are_served_while_every_box_mends_the_same_pages() {
    assert_eq!(call_while_boxes_mend(5), Ok(()));
}

/// Box 0 of 11 restarts with the damage. These boxes have it too, and do not know. Its neighbours are 1 and 2.
/// Returns how often it reads one segment, at most, until it is mended.
fn readings_to_mend_beside(also_damaged: &[usize]) -> Checked<usize> {
    let mut world = aged_fleet(11)?;
    for &index in also_damaged {
        world.hold_checks([index], seconds(3600));
        world.process(index).holes.are_excused = true;
        spoil_the_first_accounts_log(&mut world, index);
    }
    world.kill(0);
    spoil_the_first_accounts_log(&mut world, 0);
    world.start(0)?;
    world.process(0).store_stalls = true;
    let (mut read, limit) = (Vec::new(), world.now() + seconds(10));
    while !says(&world, 0).ready || !lacks_nothing(&mut world, 0) {
        assert!(world.now() < limit, "it is not mended");
        world.run_for(millis(10))?;
        run_store(&mut world, 0, |job| {
            read.extend(readings(job));
            true
        })?;
    }
    read.sort_unstable();
    let of_each = read.chunk_by(Name::eq).map(<[Name]>::len);
    Ok(of_each.max().expect("no segment was spoiled"))
}

/// Two for a neighbour that fails it, and two for a box that has the page.
const MOST_READINGS: usize = 4;

#[test]
fn a_box_mends_a_page_in_few_readings_if_one_neighbour_lacks_it_too() {
    assert!(readings_to_mend_beside(&[1]).unwrap() <= MOST_READINGS);
}

/// See `journal/bugs/mending-asks-every-neighbour.md`.
#[test]
#[should_panic(expected = "known issue")]
fn a_box_mends_a_page_in_few_readings_if_its_whole_site_lacks_it() {
    let count = readings_to_mend_beside(&[1, 2]).unwrap();
    assert!(count <= MOST_READINGS, "known issue: {count} readings");
}
