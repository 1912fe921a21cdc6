//! A rollback hands out eras and versions again. What a phone has kept from before must not pass for what came after.

use std::sync::{Arc, Mutex};

use hushvault_client::{Account, BackupKey, Outcome};
use hushvault_lab::local::{Image, LocalBox};
use tokio::sync::Notify;

use crate::chips::Copied;
use crate::rig::*;
use crate::successor::typed;

pub struct Machines(Vec<(Image, Copied)>);

impl Machines {
    /// A rollback to this undoes a reopening, so the era is used again.
    pub async fn copy(rig: &Rig) -> Self {
        stop(rig).await;
        let copy = |it: &LocalBox| (it.image().unwrap(), Copied::chip(rig.folder(), it.number));
        let machines = Self(rig.boxes().iter().map(copy).collect());
        reopen(rig).await;
        machines
    }

    pub async fn put_back(&self, rig: &Rig) {
        stop(rig).await;
        for (one, (disk, chip)) in rig.boxes().iter().zip(&self.0) {
            one.restore(disk).unwrap();
            chip.put(rig.folder(), one.number);
        }
        reopen(rig).await;
    }
}

async fn stop(rig: &Rig) {
    futures_util::future::join_all(rig.boxes().iter().map(|it| it.stop())).await;
}

async fn reopen(rig: &Rig) {
    rig.boxes().iter().for_each(|it| it.restart().unwrap());
    rig.reopen().await.unwrap();
    rig.all_seated().await;
}

fn phone(rig: &Rig) -> Account {
    let mut phone = rig.phone(0, rig.token(0), 0);
    phone.on_receipt(|_| ());
    phone
}

fn backup_key(byte: u8) -> BackupKey {
    BackupKey::new([byte; 32])
}

async fn replace_the_key(phone: &mut Account, byte: u8) {
    let outcome = phone.replace_key(typed(0), &backup_key(byte)).await;
    assert_eq!(outcome.name(), "changed");
}

async fn assert_recovers(phone: &mut Account, byte: u8) {
    let answer = phone.recover(typed(0)).await.to_json();
    assert_eq!(
        answer,
        with(key_answer(0, 10), "key", hex::encode([byte; 32]))
    );
}

async fn with_a_key() -> (Rig, Machines) {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    replace_the_key(&mut phone(&rig), 1).await;
    let before = Machines::copy(&rig).await;
    (rig, before)
}

/// See journal/bugs/app-outlives-a-rollback.md.
#[tokio::test]
#[ignore = "slow"]
async fn an_app_that_has_seen_an_undone_version_is_served_without_a_restart() {
    let (rig, before) = with_a_key().await;
    let mut phone = phone(&rig);
    replace_the_key(&mut phone, 2).await;
    assert_recovers(&mut phone, 2).await;
    before.put_back(&rig).await;
    assert_recovers(&mut phone, 1).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn no_ticket_receipt_or_reset_secret_passes_for_another_record_of_its_version() {
    let (rig, before) = with_a_key().await;
    let (mut writer, receipts) = (phone(&rig), Arc::new(Mutex::new(Vec::new())));
    let kept = receipts.clone();
    writer.on_receipt(move |it| kept.lock().unwrap().push(it.to_owned()));
    replace_the_key(&mut writer, 2).await;
    let receipt = receipts.lock().unwrap()[0].clone();
    let (mut recovering, mut resetting) = (phone(&rig), phone(&rig));
    recovering.prepare().await;
    resetting.prepare().await;

    before.put_back(&rig).await;
    replace_the_key(&mut phone(&rig), 3).await;
    let reset = resetting.reset_password(&backup_key(2), typed(1)).await;
    assert_eq!(reset.name(), "invalid", "{reset}");
    let resumed = phone(&rig).resume(&receipt).await;
    assert!(matches!(resumed, Outcome::Refused { .. }), "{resumed}");
    assert_recovers(&mut recovering, 3).await;
}

/// Abandons a change of password as its second half leaves.
async fn begin_a_change(rig: &Rig) -> Account {
    let (mut phone, leaves) = (phone(rig), Arc::new(Notify::new()));
    let saved = leaves.clone();
    phone.on_receipt(move |_| saved.notify_one());
    tokio::select! {
        biased;
        () = leaves.notified() => {}
        outcome = phone.change_password(typed(0), typed(1)) => panic!("{outcome}"),
    }
    phone
}

/// See journal/bugs/change-outlives-a-rollback.md.
#[tokio::test]
#[ignore = "slow"]
async fn a_change_of_password_does_not_bring_back_an_undone_key() {
    let (rig, before) = with_a_key().await;
    replace_the_key(&mut phone(&rig), 2).await;
    let mut changing = begin_a_change(&rig).await;

    before.put_back(&rig).await;
    replace_the_key(&mut phone(&rig), 3).await;
    let repeated = changing.change_password(typed(0), typed(1)).await;
    assert_eq!(repeated.name(), "changed", "{repeated}");
    assert_eq!(
        phone(&rig).recover(typed(1)).await.to_json(),
        with(key_answer(0, 10), "key", hex::encode([3; 32]))
    );
}
