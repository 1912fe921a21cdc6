//! Nearly half the fleet is lost on the world map, and the boxes that are left must carry the crowd.

use hushvault_map::Map;

use super::{Absence, BOXES, Outage};
use crate::Options;
use crate::agenda::{millis, seconds};
use crate::world::{Checked, World};

/// The crowd would need so much of nine boxes' workers.
fn crowded(percent: u32) -> Checked<World> {
    let options = Options {
        boxes: BOXES,
        load: true,
        map: Some(Box::leak(Box::new(Map::world()))),
        ..crate::tests::FIVE
    };
    let mut world = World::with_plan(0, options, |plan| {
        (plan.disk_latency, plan.hostility, plan.uplink_mb_s) = (millis(2), 0.0, 1000.0);
        plan.block_facts = 2048;
    });
    world.open_first()?;
    world.run_for(seconds(6))?;
    world.enroll_crowd()?;
    // Each of nine gets a try every 3 ms.
    world.crowd.work = millis(3) * percent / 100;
    world.crowd.defers_returns = true;
    world.run_for(seconds(2))?;
    Ok(world)
}

fn lose_two_sites(percent: u32) -> Checked {
    let mut world = crowded(percent)?;
    for machine in [1, 2].map(|site| world.boxes_in(site)).concat() {
        world.kill(machine);
    }
    world.run_for(seconds(15))?;
    world.disperse_crowd()
}

#[test]
#[ignore = "slow"]
fn two_sites_die_and_all_are_served_by_boxes_with_time_to_spare() {
    assert_eq!(lose_two_sites(90), Ok(()));
}

/// See `journal/bugs/deaths-in-a-world-storm.md`.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
fn two_sites_die_and_all_are_served_by_boxes_that_are_just_full() {
    assert_nobody_waits(&lose_two_sites(100));
}

fn wipe_seven_as_seven_return() -> Checked {
    let mut world = crowded(50)?;
    for (outage, boxes, span) in [(Outage::Cut, 0..7, 45), (Outage::Wipe, 8..BOXES, 10)] {
        let (boxes, span) = (boxes.collect(), world.now()..world.now() + seconds(span));
        world.lose_a_minority(outage, Absence { boxes, span })?;
    }
    world.disperse_crowd()
}

/// See `journal/bugs/seen-and-not-traced.md`.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
fn all_are_served_though_seven_boxes_are_wiped_as_seven_others_return() {
    assert_nobody_waits(&wipe_seven_as_seven_return());
}

fn assert_nobody_waits(outcome: &Checked) {
    let is_late = (outcome.as_ref()).is_err_and(|it| it.contains("left someone waiting"));
    assert!(!is_late, "known issue: those who were refused wait on");
    assert_eq!(*outcome, Ok(()));
}
