//! Moves into a fleet on TPMs that then gives up exactness. See `journal/bugs/successor-is-rolled-back.md`.

use super::*;
use crate::successor::{Fleets, typed};

async fn move_in(fleets: &Fleets, person: usize) {
    let moved = fleets.phone(person).move_to_successor(typed(person)).await;
    assert_eq!(moved.name(), "active", "{moved}");
}

#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_key_that_has_moved_outlives_an_order_that_gives_up_exactness() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..1);
    new.people().enroll(1..2);
    let before = Machines::copy(new);
    move_in(fleets, 0).await;
    black_out(new, new.boxes());
    let latest = Machines::copy(new);

    // The operator gets as old a state as the chips allow.
    before.put_back(new).await;
    if force_reopening(new).await < 3 {
        latest.put_back(new).await;
        stdout_of(order(new, GIVING_UP, &FOUNDERS));
    }
    new.all_seated().await;
    let outcome = fleets.phone(0).recover(typed(0)).await;
    assert_ne!(outcome.name(), "invalid", "known issue: no fleet has it");
    assert_eq!(outcome.to_json(), key_answer(0, 10));
}

/// Or to move everyone would destroy the chips, and so every key.
#[tokio::test]
#[ignore = "slow"]
async fn moves_cost_a_tpm_no_write() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..10);
    let before = writes(new).await;
    for person in 0..10 {
        move_in(fleets, person).await;
    }
    assert_eq!(writes(new).await - before, 0);
}
