//! Moves between fleets on TPMs that give up exactness. See `journal/bugs/successor-is-rolled-back.md`.

use hushvault_client::{Obstacle, Outcome};

use super::limit::hurry;
use super::*;
use crate::successor::forgeries::{leave_by_version, park_by_version};
use crate::successor::{Fleets, typed};

async fn fleets() -> Fleets {
    let (old, new) = Rig::two(true).await;
    old.people().enroll(0..10);
    Fleets { old, new }
}

/// It may only have parked a copy.
async fn has_moved(fleets: &Fleets, person: usize) -> bool {
    match fleets.phone(person).move_to_successor(typed(person)).await {
        Outcome::Active { guesses_left: 10 } => true,
        Outcome::Unknown {
            reason: Obstacle::NotYet,
        } => false,
        other => panic!("{other}"),
    }
}

/// The operator gets the oldest of these states that the chips allow, or else the latest. Returns its place.
async fn go_back(rig: &Rig, states: &[Machines]) -> usize {
    black_out(rig, rig.boxes());
    let latest = Machines::copy(rig);
    for (place, state) in states.iter().chain([&latest]).enumerate() {
        state.put_back(rig).await;
        if force_reopening(rig).await >= 3 {
            rig.all_seated().await;
            return place;
        }
    }
    panic!("the vault stays closed")
}

async fn assert_has_the_key(fleets: &Fleets, person: usize) {
    let outcome = fleets.phone(person).recover(typed(person)).await;
    assert_eq!(outcome.to_json(), key_answer(person, 10));
}

#[tokio::test]
#[ignore = "slow"]
async fn a_key_that_is_moving_outlives_an_order_that_undoes_its_copy() {
    let fleets @ Fleets { new, .. } = &fleets().await;
    let before = Machines::copy(new);
    if park_by_version(fleets).await {
        leave_by_version(fleets).await;
    }
    has_moved(fleets, 1).await;
    assert_eq!(go_back(new, &[before]).await, 0);
    assert_has_the_key(fleets, 0).await;
    assert_has_the_key(fleets, 1).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn once_a_key_has_left_no_order_undoes_its_copy() {
    let Fleets { old, new } = fleets().await;
    let new = hurry(new).await;
    let fleets @ Fleets { new, .. } = &Fleets { old, new };
    let before = Machines::copy(new);
    eventually("the released app may leave", async || {
        park_by_version(fleets).await
    })
    .await;
    assert!(leave_by_version(fleets).await);
    eventually("the move ends", async || has_moved(fleets, 1).await).await;
    assert_eq!(go_back(new, &[before]).await, 1);
    assert_has_the_key(fleets, 0).await;
    assert_has_the_key(fleets, 1).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn a_move_is_finished_again_after_an_order_that_undoes_its_arrival() {
    let fleets @ Fleets { new, .. } = &fleets().await;
    assert!(!has_moved(fleets, 0).await);
    // A reopening puts all before it below the floor.
    go_back(new, &[]).await;
    let parked = Machines::copy(new);
    assert!(has_moved(fleets, 0).await);
    assert_eq!(go_back(new, &[parked]).await, 0);
    fleets.count([9, 0, 1]).await;
    assert_has_the_key(fleets, 0).await;
    fleets.count([9, 1, 0]).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn after_such_an_order_in_the_old_fleet_a_record_leaves_only_by_its_name() {
    let fleets @ Fleets { old, new } = &fleets().await;
    assert!(!park_by_version(fleets).await);
    go_back(old, &[]).await;
    assert!(!leave_by_version(fleets).await);
    assert!(!has_moved(fleets, 0).await);
    go_back(new, &[]).await;
    assert!(has_moved(fleets, 0).await);
    assert_has_the_key(fleets, 0).await;
}

/// Or to move everyone would destroy the chips, and so every key.
#[tokio::test]
#[ignore = "slow"]
async fn moves_cost_a_tpm_no_write() {
    let fleets @ Fleets { new, .. } = &fleets().await;
    for may_leave in [false, true] {
        let before = writes(new).await;
        for person in 0..10 {
            assert_eq!(has_moved(fleets, person).await, may_leave);
        }
        assert_eq!(writes(new).await - before, 0);
        if !may_leave {
            go_back(new, &[]).await;
        }
    }
}
