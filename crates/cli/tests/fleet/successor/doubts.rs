//! What an account remembers when a call is dropped between its fleets, or another screen has gone ahead.
//!
//! See journal/bugs/two-fleets-forget-a-doubt.md.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hushvault_client::transport::System;
use hushvault_client::{Account, Client, Options, Outcome, Password};
use hushvault_edge::packet::Packet;
use hushvault_protocol::envelope::Envelope;
use tokio::sync::Notify;

use super::{Fleets, key_of, typed};
use crate::by_hand::relay;
use crate::rig::*;

/// A way to the new fleet that loses each `Finish` of one call.
#[derive(Default)]
struct Trap {
    is_set: AtomicBool,
    sprung: Notify,
}

impl Trap {
    fn with_a_phone(fleets: &Fleets) -> (Arc<Self>, Account) {
        let (trap, new) = (
            Arc::<Self>::default(),
            fleets.new.folder().fleet_file().unwrap(),
        );
        let phone = fleets.phone_with(0, PATIENCE, |file| {
            let (trap, is_new) = (trap.clone(), file.fleet == new.fleet);
            let gateway = relay(
                file.sites[0][0].datagrams.take().unwrap(),
                move |bytes, from_phone| {
                    let call = Packet::decode(bytes).and_then(|it| Envelope::of(it.piece));
                    let is_finish = from_phone && matches!(call, Some(Envelope::Finish(_)));
                    let is_lost = is_new && is_finish && trap.is_set.load(Relaxed);
                    if is_lost {
                        trap.sprung.notify_one();
                    }
                    !is_lost
                },
            );
            file.sites = vec![vec![gateway]];
        });
        (trap, phone)
    }

    async fn drop_at_its_finish(&self, call: impl Future<Output = Outcome>) {
        self.is_set.store(true, Relaxed);
        tokio::select! {
            outcome = call => panic!("it ended first: {outcome}"),
            () = self.sprung.notified() => self.is_set.store(false, Relaxed),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn an_erasure_that_is_dropped_between_the_fleets_gives_its_result_when_repeated() {
    let fleets = Fleets::start().await;
    fleets.old.people().enroll(0..1);
    let (trap, mut phone) = Trap::with_a_phone(&fleets);
    let watch = phone.watch();
    trap.drop_at_its_finish(phone.erase(typed(0))).await;
    assert!(watch.may_be_committed() && watch.receipt().is_some() && phone.receipt().is_some());
    assert_eq!(phone.erase(typed(0)).await.name(), "erased");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn a_screen_that_still_faces_the_old_fleet_keeps_a_receipt_of_the_new() {
    let (fleets, folder) = (Fleets::start().await, tempfile::tempdir().unwrap());
    fleets.old.people().enroll(0..1);
    let (mut stale, (trap, mut other)) = (fleets.phone(0), Trap::with_a_phone(&fleets));
    for phone in [&mut stale, &mut other] {
        phone.keep_receipts_in(folder.path()).unwrap();
    }
    assert_eq!(stale.status().await.name(), "active");
    assert_eq!(other.move_to_successor(typed(0)).await.name(), "active");
    trap.drop_at_its_finish(other.replace_key(typed(0), &key_of(1)))
        .await;
    assert_eq!(stale.erase(Password::new("typo")).await.name(), "wrong");
    assert_eq!(stale.recover(typed(0)).await.name(), "key");
    assert!(stale.receipt().is_some());
}

/// See `journal/bugs/typo-costs-again-after-a-move.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn a_known_typo_costs_no_second_guess_after_a_move() {
    let fleets = Fleets::start().await;
    fleets.old.people().enroll(0..1);
    let mut phone = fleets.phone_with(0, PATIENCE, |_| ());
    let mistype = async |phone: &mut Account| match phone.recover(Password::new("typo")).await {
        Outcome::Wrong { guesses_left, .. } => guesses_left,
        other => panic!("{other}"),
    };
    assert_eq!(mistype(&mut phone).await, 9);
    assert_eq!(phone.move_to_successor(typed(0)).await.name(), "active");
    assert_eq!(fleets.new.people().ask_one(status(0))["guesses_left"], 9);
    assert_eq!(mistype(&mut phone).await, 9, "it is counted again");
}

/// See `journal/bugs/a-new-process-forgets.md`.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn an_unseen_typo_costs_no_second_guess_after_another_devices_move() {
    let (fleets, folder) = (Fleets::start().await, tempfile::tempdir().unwrap());
    fleets.old.people().enroll(0..1);
    let mistype = async || {
        let mut phone = fleets.phone(0);
        phone.keep_receipts_in(folder.path()).unwrap();
        phone.recover(Password::new("typo")).await.to_json()["guesses_left"].take()
    };
    assert_eq!([mistype().await, mistype().await], [9, 9]);
    assert_eq!(
        fleets.phone(0).move_to_successor(typed(0)).await.name(),
        "active"
    );
    assert_eq!(mistype().await, 9, "known issue");
}

/// Its file is this fleet's own.
fn phone_of(rig: &Rig, folder: &Path) -> Account {
    let client = Client::allowing_test_fleets(rig.folder().fleet_file().unwrap(), System).unwrap();
    let options = Options {
        deadline: PATIENCE,
        ..Options::default()
    };
    let mut phone = (client.account(account(0).as_str(), rig.credentials(0), options)).unwrap();
    phone.keep_receipts_in(folder).unwrap();
    phone
}

/// Whether the old password is spared, if an app with the old fleet's own file has left a receipt.
async fn is_spared_by_the_successors_own_file(has_named_both: bool) -> bool {
    let (fleets, folder) = (Fleets::start().await, tempfile::tempdir().unwrap());
    fleets.old.people().enroll(0..1);
    let mut phone = phone_of(&fleets.old, folder.path());
    let reset = phone.reset_password(&key_of(0), typed(1)).await;
    assert_eq!(reset.name(), "changed");
    let moved = fleets.phone(0).move_to_successor(typed(1)).await;
    assert_eq!(moved.name(), "active");
    if has_named_both {
        fleets.phone(0).keep_receipts_in(folder.path()).unwrap();
    }
    phone = phone_of(&fleets.new, folder.path());
    let first = phone.recover(typed(0)).await;
    phone.acknowledge();
    phone = phone_of(&fleets.new, folder.path());
    assert_eq!(phone.recover(typed(1)).await.name(), "key");
    first.name() == "refused"
}

/// See `journal/bugs/receipt-of-a-dropped-fleet.md`.
#[tokio::test]
#[ignore = "slow"]
async fn a_receipt_guards_the_password_after_the_file_has_dropped_its_fleet() {
    assert!(is_spared_by_the_successors_own_file(true).await);
}

#[tokio::test]
#[ignore = "slow"]
async fn a_receipt_guards_the_password_though_no_file_has_named_both_fleets() {
    assert!(is_spared_by_the_successors_own_file(false).await);
}

/// See `journal/bugs/account-clings-to-a-dead-fleet.md`.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_try_that_went_to_a_dead_predecessor_goes_on_in_the_successor() {
    let fleets = Fleets::start().await;
    fleets.old.people().enroll(0..1);
    let mut phone = fleets.phone_with(0, Duration::from_secs(5), |_| ());
    // It keeps the ticket for its next try.
    eventually("the old fleet serves", async || {
        phone.recover(typed(0)).await.name() == "key"
    })
    .await;
    assert_eq!(
        fleets.phone(0).move_to_successor(typed(0)).await.name(),
        "active"
    );
    futures_util::future::join_all(fleets.old.boxes().iter().map(|it| it.stop())).await;
    let results = [
        phone.recover(typed(0)).await.name(),
        phone.recover(typed(0)).await.name(),
    ];
    assert_ne!(results, ["unknown"; 2], "known issue");
}

/// See `journal/bugs/third-fleet-meets-a-parked-copy.md`. The first fleet plays the third too.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_key_that_is_parked_for_a_lost_fleet_enrolls_with_a_third_fleets_file() {
    let fleets = Fleets::start().await;
    assert!(super::forgeries::park_by_version(&fleets).await);
    fleets.name(super::as_predecessor(&fleets.old), true).await;
    let onwards = Fleets {
        old: fleets.new,
        new: fleets.old,
    };
    assert_eq!(onwards.phone(0).status().await.name(), "no_account");
    let outcome = onwards.phone(0).enroll(typed(0), &key_of(0)).await;
    assert_eq!(outcome.name(), "enrolled", "known issue");
}
