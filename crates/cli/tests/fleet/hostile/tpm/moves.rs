//! Moves between fleets on TPMs that give up exactness. See `journal/bugs/successor-is-rolled-back.md`.

use hushvault_client::{Account, BackupKey, Obstacle, Outcome};
use hushvault_kernel::amendment::Provision;
use hushvault_kernel::governance::Charter;
use hushvault_protocol::moving::{Move, RecordName, Voucher, Whereabouts};
use hushvault_protocol::wire::Answer;

use super::limit::hurry;
use super::*;
use crate::successor::forgeries::{
    answer_to, for_anything, leave_as, leave_by_version, park_by_version, take,
};
use crate::successor::{Fleets, Keychain, as_predecessor, guess_at, key_of, typed};

async fn fleets() -> Fleets {
    let (old, new) = Rig::two(true).await;
    old.people().enroll(0..10);
    Fleets { old, new }
}

/// Whether it has left the old fleet. It may only have parked a copy.
async fn has_moved(fleets: &Fleets, person: usize) -> bool {
    match fleets.phone(person).move_to_successor(typed(person)).await {
        Outcome::Active { guesses_left: 10 } => true,
        Outcome::Unknown {
            reason: Obstacle::Moving,
        } => true,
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

/// See `journal/bugs/a-second-park-ends-the-wait.md`.
#[tokio::test]
#[ignore = "slow"]
async fn so_does_one_that_an_older_app_tries_to_move_twice() {
    let fleets @ Fleets { old, new } = &fleets().await;
    let before = Machines::copy(new);
    assert!(!park_by_version(fleets).await);
    if park_by_version(fleets).await {
        leave_by_version(fleets).await;
    }
    assert_eq!(go_back(new, &[before]).await, 0);
    go_back(old, &[]).await;
    assert_has_the_key(fleets, 0).await;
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
        leave_by_version(fleets).await;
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
    let fleets @ Fleets { old, new } = &Fleets { old, new };
    let before = Machines::copy(new);
    eventually("the released app may leave", async || {
        park_by_version(fleets).await
    })
    .await;
    leave_by_version(fleets).await;
    eventually("the move ends", async || has_moved(fleets, 1).await).await;
    fleets.count([8, 0, 2]).await;
    go_back(old, &[]).await;
    assert_eq!(go_back(new, &[before]).await, 1);
    assert_has_the_key(fleets, 0).await;
    assert_has_the_key(fleets, 1).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn a_move_is_finished_again_after_an_order_that_undoes_its_arrival() {
    let fleets @ Fleets { old, new } = &fleets().await;
    assert!(!has_moved(fleets, 0).await);
    // A reopening puts all before it below the floor.
    go_back(new, &[]).await;
    let parked = Machines::copy(new);
    assert!(has_moved(fleets, 0).await);
    go_back(old, &[]).await;
    assert_has_the_key(fleets, 0).await;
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
    go_back(old, &[]).await;
    assert_has_the_key(fleets, 0).await;
}

/// Every box has the records by then.
fn copy_the_old(Fleets { old, .. }: &Fleets) -> Machines {
    (0..5).for_each(|number| old.people().recover(0..1, 10, Some(number)));
    Machines::copy(old)
}

/// Person 0's move, as far as its leaving, and any voucher that the old fleet then gives.
async fn park_and_leave(fleets: &Fleets) -> Option<Voucher> {
    assert!(!has_moved(fleets, 0).await);
    go_back(&fleets.new, &[]).await;
    let heard = take(&fleets.old, Move::Identify(RecordName::NONE)).await;
    let Ok(Whereabouts::Identified(identity)) = heard else {
        panic!("{heard:?}")
    };
    let voucher = leave_as(Some(identity.record), fleets).await;
    fleets.count([9, 0, 1]).await;
    voucher
}

fn is_moving(outcome: &Outcome) -> bool {
    outcome.code() == "moving"
}

/// See `journal/bugs/vouchers-outlive-a-rollback.md`, for the next five as well.
#[tokio::test]
#[ignore = "slow"]
async fn an_order_in_the_old_fleet_leaves_no_account_in_both() {
    let fleets @ Fleets { old, new } = &fleets().await;
    let before = copy_the_old(fleets);
    park_and_leave(fleets).await;
    let meanwhile = [
        fleets.phone(0).recover(typed(0)).await,
        fleets.phone(0).status().await,
        fleets.phone(0).enroll(typed(1), &key_of(1)).await,
        fleets.phone(0).delete().await,
    ];
    assert_eq!(go_back(old, &[before]).await, 0);
    assert_has_the_key(fleets, 0).await;
    let verdicts = guess_at(new, 0, 0, 11).await + guess_at(old, 0, 0, 11).await;
    assert_eq!(verdicts, 10);
    assert!(meanwhile.iter().all(is_moving), "{meanwhile:?}");
}

#[tokio::test]
#[ignore = "slow"]
async fn an_order_in_the_old_fleet_brings_back_no_replaced_key() {
    let fleets @ Fleets { old, new } = &fleets().await;
    let before = copy_the_old(fleets);
    let (from, voucher) = (as_predecessor(old), park_and_leave(fleets).await);
    assert_eq!(go_back(old, &[before]).await, 0);
    let later = BackupKey::new([7; 32]);
    let replaced = fleets.phone(0).replace_key(typed(0), &later).await;
    assert_eq!(replaced.name(), "changed");
    if let Some(voucher) = voucher {
        take(new, Move::Arrive { from, voucher }).await.unwrap();
    }
    let heard = fleets.phone(0).recover(typed(0)).await.to_json();
    assert_eq!(heard["key"], hex::encode([7; 32]));
}

#[tokio::test]
#[ignore = "slow"]
async fn a_lockout_that_an_order_has_undone_loses_no_key_that_moves_later() {
    let fleets @ Fleets { old, new } = &fleets().await;
    let before = copy_the_old(fleets);
    old.people().lock(0);
    let kept = answer_to(old, for_anything(old), Move::Ask).await;
    assert_eq!(go_back(old, &[before]).await, 0);
    park_and_leave(fleets).await;
    go_back(old, &[]).await;
    if let Answer::Whereabouts(Whereabouts::Stayed(notice)) = kept {
        let from = as_predecessor(old);
        answer_to(new, for_anything(new), Move::Tell { from, notice }).await;
    }
    assert_has_the_key(fleets, 0).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn once_a_key_has_arrived_no_order_undoes_its_leaving() {
    let Fleets { old, new } = fleets().await;
    let old = hurry(old).await;
    let fleets @ Fleets { old, .. } = &Fleets { old, new };
    let before = copy_the_old(fleets);
    park_and_leave(fleets).await;
    let has_arrived = async || !is_moving(&fleets.phone(0).status().await);
    eventually("the old fleet vouches", has_arrived).await;
    assert_eq!(go_back(old, &[before]).await, 1);
    assert_has_the_key(fleets, 0).await;
    fleets.count([9, 1, 0]).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn a_lockout_ends_a_copy_at_once_and_is_handed_on_once_no_order_can_undo_it() {
    let fleets @ Fleets { old, new } = &fleets().await;
    assert!(!has_moved(fleets, 0).await);
    fleets.count([10, 0, 1]).await;
    old.people().lock(0);
    let here = async || new.phone(0, new.token(0), 0).status().await.name();
    assert_eq!(fleets.phone(0).status().await.name(), "locked");
    fleets.count([9, 0, 0]).await;
    assert_eq!(here().await, "no_account");
    go_back(old, &[]).await;
    assert_eq!(fleets.phone(0).status().await.name(), "locked");
    assert_eq!(here().await, "locked");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_first_enrollment_does_not_wait_and_no_order_frees_its_name_in_the_old_fleet() {
    let fleets @ Fleets { old, new } = &fleets().await;
    let enroll = async |mut phone: Account| phone.enroll(typed(10), &key_of(10)).await;
    let fleet = new.folder().fleet_file().unwrap().fleet;
    assert!(is_moving(&enroll(fleets.phone(11)).await));
    (old.folder().amend(Provision::Successor { fleet }).await).unwrap();
    let before = copy_the_old(fleets);
    assert_eq!(enroll(fleets.phone(10)).await.name(), "enrolled");
    assert_eq!(go_back(old, &[before]).await, 0);
    assert_eq!(
        enroll(old.phone(10, old.token(10), 0)).await.code(),
        "moved"
    );
    assert_eq!(enroll(fleets.phone(12)).await.name(), "enrolled");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_backup_finishes_its_move_with_no_password() {
    let fleets @ Fleets { old, new } = &fleets().await;
    let keychain = Keychain::default();
    let status = async || fleets.backup(0, &keychain).status().await;
    fleets.backup(0, &keychain).restore(typed(0)).await.unwrap();
    status().await.unwrap();
    fleets.count([10, 0, 1]).await;
    go_back(new, &[]).await;
    status().await.unwrap();
    fleets.count([9, 0, 1]).await;
    assert_eq!(status().await.unwrap_err().code, "moving");
    go_back(old, &[]).await;
    assert_eq!(status().await.unwrap().key.expose(), key_of(0).expose());
    fleets.count([9, 1, 0]).await;
    let checked = fleets.backup(0, &keychain).check_password(typed(0)).await;
    checked.unwrap();
}

/// Or to move everyone would destroy the chips, and so every key.
#[tokio::test]
#[ignore = "slow"]
async fn moves_cost_a_tpm_no_write() {
    let fleets @ Fleets { old, new } = &fleets().await;
    let all_writes = async || writes(old).await + writes(new).await;
    for may_leave in [false, true] {
        let before = all_writes().await;
        for person in 0..10 {
            assert_eq!(has_moved(fleets, person).await, may_leave);
        }
        assert_eq!(all_writes().await - before, 0);
        if !may_leave {
            go_back(new, &[]).await;
        }
    }
    go_back(old, &[]).await;
    let before = all_writes().await;
    for person in 0..10 {
        assert_has_the_key(fleets, person).await;
    }
    assert_eq!(all_writes().await - before, 0);
}
