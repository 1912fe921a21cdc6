//! Rival writes by the real client, while one site lags and a majority's disks are slow. See
//! journal/bugs/a-reset-among-rivals-timed-out.md.

use std::time::Duration;

use hushvault_check::history::Got;
use rayon::prelude::*;

use super::Options;
use super::agenda::{millis, seconds};
use super::changers::Deed;
use super::clients::{Manner, Op, RIGHT};
use super::tests::FIVE;
use super::world::{Checked, World};

const BOXES: usize = 15;
const ACCOUNTS: std::ops::Range<usize> = 110..122;

enum Step {
    /// With the key of this call, if any.
    Call(usize, Op, Option<usize>),
    Lag(Vec<usize>, Duration),
    LagTheLeaders,
    Syncs(Vec<usize>, Duration),
}

fn fleet(seed: u64) -> Checked<World> {
    let options = Options {
        boxes: BOXES,
        ..FIVE
    };
    let mut world = World::with_plan(seed, options, |plan| {
        (plan.tuning, plan.block_facts) = (Default::default(), 2048);
        (plan.latency, plan.disk_latency) = (millis(40), millis(4));
        (plan.hostility, plan.faults_before_opening) = (0.0, false);
    });
    world.open_first()?;
    world.run_for(seconds(5))?;
    world.apps.give_each_site_a_gateway();
    Ok(world)
}

/// The scene `sent_twice` of `verification/faults`, and its story `resetting` on each account.
fn timetable(world: &mut World, syncs: Duration) -> Checked<Vec<(Duration, Step)>> {
    let (site, disks) = (world.boxes_in(0), world.dice.sample(0..BOXES, 8));
    let mut steps = vec![
        (seconds(0), Step::Lag(site.clone(), millis(300))),
        (seconds(8), Step::Lag(site, Duration::ZERO)),
        (seconds(2), Step::Syncs(disks.clone(), syncs)),
        (seconds(9), Step::Syncs(disks, Duration::ZERO)),
        (seconds(10), Step::LagTheLeaders),
        (seconds(15), Step::Lag((0..BOXES).collect(), Duration::ZERO)),
    ];
    let enrollments = Vec::from_iter(
        ACCOUNTS.map(|it| world.call(it, Op::Enroll, Manner::default(), seconds(3))),
    );
    for typo in 1..=8 {
        world.run_until(seconds(4), |it| it.clients.all_concluded())?;
        for account in ACCOUNTS.filter(|it| it % 8 >= typo) {
            let op = Op::Owner(100 + typo as u32, Deed::Recover);
            world.call(account, op, Manner::default(), seconds(3));
        }
    }
    for (account, key) in ACCOUNTS.zip(enrollments) {
        let dice = &mut world.dice;
        let start = seconds(1) + dice.up_to(seconds(5));
        let rival = dice.pick(&[
            (Op::Reset(1), Some(key)),
            (Op::Owner(RIGHT, Deed::Change(RIGHT)), None),
            (Op::Owner(RIGHT, Deed::Change(1)), Some(key)),
            (Op::Owner(RIGHT, Deed::Erase), None),
        ]);
        let mut calls = vec![
            (
                start - seconds(1) + dice.up_to(seconds(2)),
                (Op::Reset(2), None),
            ),
            (start - millis(300) + dice.up_to(millis(600)), rival),
            (start, (Op::Reset(3), Some(key))),
            (start, (Op::Owner(RIGHT, Deed::Recover), None)),
            (start + millis(1500), (Op::Owner(3, Deed::Recover), None)),
            (start + seconds(3), (Op::Reset(4), Some(key))),
        ];
        let typos = 0..dice.below(3) as u32;
        calls.extend(typos.map(|it| (start, (Op::Owner(200 + it, Deed::Recover), None))));
        steps.extend(
            calls
                .into_iter()
                .map(|(at, (op, key))| (at, Step::Call(account, op, key))),
        );
    }
    steps.sort_by_key(|(at, _)| *at);
    Ok(steps)
}

fn take(world: &mut World, step: Step) {
    match step {
        Step::Call(account, op, key) => {
            let options = &mut world.apps.sites.as_mut().unwrap().options;
            (options.site, options.https_only) =
                (Some(world.dice.below(5)), world.dice.chance(0.5));
            let mut manner = Manner::default();
            manner.real = true;
            let call = world.call(account, op, manner, seconds(10));
            world.clients.calls[call].key = world.clients.calls[key.unwrap_or(call)].key;
        }
        Step::Lag(boxes, lag) => boxes.iter().for_each(|it| world.network.lags[*it] = lag),
        Step::LagTheLeaders => {
            let leaders = world
                .status(0)
                .unwrap()
                .logs
                .into_iter()
                .filter_map(|it| it.leader);
            let three = world.dice.sample(leaders.map(usize::from), 3);
            take(world, Step::Lag(three, millis(400)));
        }
        Step::Syncs(boxes, time) => boxes
            .iter()
            .for_each(|it| world.machines[*it].sync_time = time),
    }
}

/// Gives a call that was not served. `syncs` is what a slow box takes over each acknowledgement.
fn race(seed: u64, syncs: Duration) -> Checked<Option<(u64, Op)>> {
    let mut world = fleet(seed)?;
    let (steps, start) = (timetable(&mut world, syncs)?, world.now());
    for (at, step) in steps {
        world.run_for(start + at - world.now())?;
        take(&mut world, step);
    }
    world.run_until(seconds(10), |it| it.clients.all_concluded())?;
    let mut calls = world.clients.calls.iter();
    let unserved = calls.find(|it| matches!(it.result, None | Some(Got::Unknown | Got::Refused)));
    Ok(unserved.map(|it| (seed, it.op)))
}

/// A box syncs its journal, and then each of two copies of its marks.
fn unserved(seeds: impl IntoParallelIterator<Item = u64>) -> Vec<(u64, Op)> {
    let race =
        |seed| race(seed, 3 * millis(200)).unwrap_or_else(|it| panic!("seed {seed} FAILED: {it}"));
    seeds.into_par_iter().filter_map(race).collect()
}

#[test]
#[ignore = "slow"]
fn rivals_are_all_served_while_a_site_lags_and_most_disks_are_slow() {
    assert_eq!(unserved(0..200), []);
}
