//! Moves between fleets on TPMs that give up exactness. See `journal/bugs/successor-is-rolled-back.md`.

use hushvault_client::{BackupKey, Obstacle, Outcome};
use hushvault_kernel::governance::Charter;
use hushvault_protocol::moving::{Move, RecordName, Voucher, Whereabouts};

use super::limit::hurry;
use super::*;
use crate::successor::forgeries::{
    answer_to, for_anything, leave_as, leave_by_version, park_by_version, take,
};
use crate::successor::{Fleets, as_predecessor, guess_at, typed};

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
#[should_panic(expected = "known issue")]
async fn so_does_one_that_moves_to_a_fleet_in_format_6() {
    let (old, new) = Rig::two_on_tpms_with(|it| Charter { format: 6, ..it }).await;
    let fleets @ Fleets { old, new } = &Fleets { old, new };
    old.people().enroll(0..1);
    let before = Machines::copy(new);
    if park_by_version(fleets).await {
        assert!(leave_by_version(fleets).await);
    }
    assert_eq!(go_back(new, &[before]).await, 0);
    let heard = fleets.phone(0).recover(typed(0)).await;
    assert_eq!(heard.name(), "key", "known issue: {heard}");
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

/// Every box has the records by then.
fn copy_the_old(Fleets { old, .. }: &Fleets) -> Machines {
    (0..5).for_each(|number| old.people().recover(0..1, 10, Some(number)));
    Machines::copy(old)
}

/// Person 0's move, as far as its voucher.
async fn park_and_leave(fleets: &Fleets) -> Voucher {
    assert!(!has_moved(fleets, 0).await);
    go_back(&fleets.new, &[]).await;
    let heard = take(&fleets.old, Move::Identify(RecordName::NONE)).await;
    let Ok(Whereabouts::Identified(identity)) = heard else {
        panic!("{heard:?}")
    };
    leave_as(Some(identity.record), fleets).await.unwrap()
}

/// See `journal/bugs/vouchers-outlive-a-rollback.md`, for the next two as well.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn an_order_in_the_old_fleet_leaves_no_account_in_both() {
    let fleets @ Fleets { old, new } = &fleets().await;
    let before = copy_the_old(fleets);
    park_and_leave(fleets).await;
    assert_has_the_key(fleets, 0).await;
    assert_eq!(go_back(old, &[before]).await, 0);
    let verdicts = guess_at(new, 0, 0, 11).await + guess_at(old, 0, 0, 11).await;
    assert_eq!(verdicts, 10, "known issue: each fleet has the record");
}

#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_voucher_that_an_order_has_undone_brings_back_no_replaced_key() {
    let fleets @ Fleets { old, new } = &fleets().await;
    let before = copy_the_old(fleets);
    let (from, voucher) = (as_predecessor(old), park_and_leave(fleets).await);
    assert_eq!(go_back(old, &[before]).await, 0);
    let later = BackupKey::new([7; 32]);
    let replaced = fleets.phone(0).replace_key(typed(0), &later).await;
    assert_eq!(replaced.name(), "changed");
    take(new, Move::Arrive { from, voucher }).await.unwrap();
    let heard = fleets.phone(0).recover(typed(0)).await.to_json();
    assert_eq!(heard["result"], "key");
    assert_eq!(heard["key"], hex::encode([7; 32]), "known issue");
}

#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_lockout_that_an_order_has_undone_loses_no_key_that_moves_later() {
    let fleets @ Fleets { old, new } = &fleets().await;
    let before = copy_the_old(fleets);
    old.people().lock(0);
    let Ok(Whereabouts::Stayed(notice)) = take(old, Move::Ask).await else {
        panic!("there is no notice")
    };
    assert_eq!(go_back(old, &[before]).await, 0);
    park_and_leave(fleets).await;
    let from = as_predecessor(old);
    answer_to(new, for_anything(new), Move::Tell { from, notice }).await;
    let heard = fleets.phone(0).recover(typed(0)).await;
    assert_eq!(heard.name(), "key", "known issue: {heard}");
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
