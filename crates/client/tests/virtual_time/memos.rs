//! A try is in doubt when the app's process ends.

use std::sync::{Arc, Mutex};

use hushvault_client::machine::{AppRequest, MemoStore};
use hushvault_client::{Outcome, Stretching};
use hushvault_protocol::wire::{Answer, Objection};

use crate::hostile::{at_finish, deliver_everything};
use crate::vault::PASSWORD;
use crate::world::*;

#[derive(Clone, Default)]
struct Disk(Arc<Mutex<Vec<Vec<u8>>>>);

impl MemoStore for Disk {
    fn load(&mut self) -> Vec<Vec<u8>> {
        self.0.lock().unwrap().clone()
    }

    fn save(&mut self, memo: &[u8]) {
        self.0.lock().unwrap().push(memo.to_vec());
    }

    fn remove(&mut self, memo: &[u8]) {
        self.0.lock().unwrap().retain(|it| it != memo);
    }
}

fn restarted_after(typed: &str) -> (World, Disk) {
    let (mut world, disk) = (World::usual(), Disk::default());
    world.session.keep_memos_in(disk.clone());
    world.conduct = at_finish(|_, _, _| None);
    assert_eq!(world.recover(typed).name(), "unknown");
    world.conduct = honest();
    world.restart(Stretching::CHEAP);
    world.session.keep_memos_in(disk.clone());
    (world, disk)
}

/// See `journal/bugs/a-new-process-forgets.md`.
#[test]
fn a_typo_that_is_held_back_and_typed_again_in_a_new_process_is_one_guess() {
    let (mut world, mut disk) = restarted_after("typo");
    let status = world.call(AppRequest::Status);
    assert!(matches!(status, Outcome::Active { guesses_left: 10 }));
    for _ in 0..2 {
        assert_eq!(world.recover("typo").name(), "wrong");
        assert!(!disk.load().is_empty());
        world.session.acknowledge();
        assert!(disk.load().is_empty());
        assert_eq!(world.recover(PASSWORD).name(), "key");
    }
    deliver_everything(&mut world);
    assert_eq!(world.vault.wrong.len(), 1);
}

#[test]
fn a_box_that_knows_no_memos_still_gives_the_key() {
    let (mut world, mut disk) = restarted_after(PASSWORD);
    world.prepare(ms(100));
    world.vault.say = Some(Answer::Invalid(Objection::Malformed));
    assert_eq!(world.recover(PASSWORD).name(), "key");
    assert!(disk.load().is_empty());
}

/// See `journal/bugs/retyped-try-is-said-to-be-free.md`.
#[test]
fn a_try_that_may_be_counted_under_a_memo_is_neither_made_anew_nor_said_to_be_free() {
    for is_erased in [false, true] {
        let (mut world, _) = restarted_after("typo");
        world.conduct = at_finish(|vault, call, _| {
            vault.serve(call);
            None
        });
        assert_eq!(world.recover("typo").name(), "unknown");
        world.conduct = honest();
        (world.vault).write(world.vault.record.clone().filter(|_| !is_erased));
        assert_eq!(world.recover("typo").name(), "unknown");
        assert_eq!(world.vault.wrong.len(), 1);
        let next = if is_erased { "no_account" } else { "key" };
        assert_eq!(world.recover(PASSWORD).name(), next);
    }
}

/// See `journal/bugs/memos-stay-on-the-phone.md`.
#[test]
fn a_deletion_removes_the_memos_of_an_earlier_process() {
    let (mut world, mut disk) = restarted_after("typo");
    assert_eq!(world.call(AppRequest::Delete).name(), "locked");
    assert!(disk.load().is_empty());
}

/// See `journal/bugs/a-new-process-forgets.md`.
#[test]
#[should_panic(expected = "known issue")]
fn a_typo_whose_memo_was_not_kept_is_one_guess_too() {
    let (mut world, disk) = restarted_after("typo");
    disk.0.lock().unwrap().clear();
    assert_eq!(world.recover("typo").name(), "wrong");
    deliver_everything(&mut world);
    assert_eq!(world.vault.wrong.len(), 1, "known issue");
}

#[test]
fn a_memo_that_is_left_after_the_account_was_made_spares_the_guess_too() {
    let (mut world, mut earlier) = restarted_after("typo");
    let mut disk = Disk::default();
    world.session.keep_memos_in(disk.clone());
    disk.save(&earlier.load()[0]);
    assert_eq!(world.recover("typo").name(), "wrong");
    deliver_everything(&mut world);
    assert_eq!(world.vault.wrong.len(), 1);
}

/// See `journal/bugs/a-new-process-forgets.md`.
#[test]
#[should_panic(expected = "known issue")]
fn a_typo_that_lost_a_race_and_then_got_no_answer_is_one_guess_after_a_restart() {
    let (mut world, disk) = (World::usual(), Disk::default());
    world.session.keep_memos_in(disk.clone());
    let mut lost = None;
    world.conduct = at_finish(move |vault, call, _| {
        if lost.is_none() {
            vault.write(vault.record.clone());
        }
        let is_the_first = lost.get_or_insert_with(|| call.to_vec()) == call;
        let (_, reply) = vault.serve(call);
        is_the_first.then_some(reply)
    });
    assert_eq!(world.recover("typo").name(), "unknown");
    assert_eq!(world.vault.wrong.len(), 1);
    // The first memo is for the version that is gone. This vault would heed it, and a box does not.
    disk.0.lock().unwrap().remove(0);
    world.conduct = honest();
    world.restart(Stretching::CHEAP);
    world.session.keep_memos_in(disk);
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.vault.wrong.len(), 1, "known issue");
}
