//! One fleet's machines are put back, with their stand-ins, in the middle of a move.

use hushvault_protocol::exchange::Binding;
use hushvault_protocol::moving::{Destination, Move, RecordName, Whereabouts};

use super::forgeries::{park_by_version, take};
use super::*;
use crate::rollbacks::Machines;

/// See journal/bugs/successor-is-rolled-back.md. It is a limit of stand-ins.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_key_outlives_a_rollback_of_the_successor_to_before_its_move() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..1);
    let before = Machines::copy(new).await;
    assert_is(
        fleets.phone(0).move_to_successor(typed(0)).await,
        "active",
        10,
    );
    before.put_back(new).await;
    let outcome = fleets.phone(0).recover(typed(0)).await;
    assert!(["key", "invalid"].contains(&outcome.name()), "{outcome}");
    // A kept copy is all that it lacks.
    assert!(park_by_version(fleets).await);
    assert_eq!(
        fleets.phone(0).recover(typed(0)).await.to_json(),
        key_answer(0, 10)
    );
    assert_eq!(
        outcome.name(),
        "key",
        "known issue: the old fleet has erased its record"
    );
}

/// See journal/bugs/vouchers-outlive-a-rollback.md. It is a limit of stand-ins too.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_rollback_of_the_predecessor_to_before_a_move_leaves_no_account_in_both() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..1);
    let before = Machines::copy(old).await;
    let moved = fleets.phone(0).move_to_successor(typed(0)).await;
    assert_is(moved, "active", 10);
    before.put_back(old).await;
    assert_eq!(guess_at(new, 0, 0, 11).await, 10);
    let more = guess_at(old, 0, 0, 11).await;
    assert_eq!(more, 0, "known issue: the old fleet judges guesses too");
}

#[tokio::test]
#[ignore = "slow"]
async fn the_phone_that_made_a_move_finishes_it_again_after_a_rollback_of_its_arrival() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..1);
    assert!(park_by_version(fleets).await);
    let parked = Machines::copy(new).await;
    let mut phone = fleets.phone(0);
    assert_is(phone.move_to_successor(typed(0)).await, "active", 10);
    parked.put_back(new).await;
    assert_eq!(phone.recover(typed(0)).await.to_json(), key_answer(0, 10));
}

/// See journal/bugs/stale-copy-arrives.md.
#[tokio::test]
#[ignore = "slow"]
async fn a_move_that_began_before_a_rollback_of_the_old_fleet_undoes_no_later_change() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    let change_to = async |person| {
        let reset = fleets
            .phone(0)
            .reset_password(&key_of(0), typed(person))
            .await;
        assert_eq!(reset.name(), "changed");
    };
    old.people().enroll(0..1);
    let before = Machines::copy(old).await;
    change_to(1).await;
    let Ok(Whereabouts::Identified(undone)) = take(old, Move::Identify(RecordName::NONE)).await
    else {
        panic!("there is no identity")
    };
    before.put_back(old).await;
    change_to(2).await;

    // The paused phone goes on. Era, version and key are as they were.
    let [in_old, in_new] = [old, new].map(|it| Binding {
        fleet: it.folder().fleet_file().unwrap().fleet,
        account: account(0),
    });
    let leave = Move::LeaveAs {
        version: undone.version,
        record: undone.record,
        to: Destination::new(
            &in_new.fleet,
            Some(&key_of(0).parking_id(&in_new, undone.version)),
        ),
        secret: key_of(0).reset_secret(&in_old),
    };
    assert_eq!(
        take(old, leave).await,
        Ok(Whereabouts::Here(undone.version))
    );
    assert_is(
        fleets.phone(0).move_to_successor(typed(2)).await,
        "active",
        10,
    );
}

/// See journal/bugs/backup-confirms-an-undone-record.md.
#[tokio::test]
#[ignore = "slow"]
async fn after_a_rollback_a_backup_confirms_no_key_and_no_password_that_was_undone() {
    let fleets @ Fleets { new, .. } = &Fleets::start().await;
    let [first, second, third] = [(); 3].map(|()| Keychain::default());
    let device = |person, keychain| fleets.backup(person, keychain);
    let (own, other) = (
        || Password::new("plum-tree-41"),
        || Password::new("pear-tree-52"),
    );
    let key = device(0, &first).turn_on(typed(0)).await.unwrap().key;
    device(2, &first).turn_on(own()).await.unwrap();
    let before = Machines::copy(new).await;
    device(0, &first).change_password(own()).await.unwrap();
    device(0, &first).check_password(own()).await.unwrap();
    device(1, &second).turn_on(own()).await.unwrap();
    before.put_back(new).await;

    // Each account gets the version that it had.
    assert_eq!(
        fleets.phone(0).reset_password(&key, other()).await.name(),
        "changed"
    );
    device(1, &third).turn_on(own()).await.unwrap();
    let password = device(0, &first).check_password(own()).await;
    let key = device(1, &second).status().await.map(drop);
    assert_eq!(
        [password, key].map(|it| it.err().map(|it| it.code)),
        [Some("changed_elsewhere"); 2]
    );
    device(2, &first).check_password(own()).await.unwrap();
}
