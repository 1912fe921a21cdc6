//! A try is in doubt when the app's process ends. See `journal/one-anchor.md`.

use std::sync::{Arc, Mutex};

use hushvault_client::machine::{AnchorStore, AppRequest};
use hushvault_client::{Outcome, Stretching};
use hushvault_protocol::wire::Aim;

use crate::hostile::{at_finish, deliver_everything};
use crate::vault::{KEY, PASSWORD, record};
use crate::world::*;

#[derive(Clone, Default)]
struct Disk(Arc<Mutex<Option<[u8; 32]>>>);

impl AnchorStore for Disk {
    fn get(&mut self) -> [u8; 32] {
        *self.0.lock().unwrap().get_or_insert_with(rand::random)
    }

    fn release(&mut self) {
        self.remove();
    }

    fn remove(&mut self) {
        *self.0.lock().unwrap() = None;
    }
}

impl Disk {
    fn is_empty(&self) -> bool {
        self.0.lock().unwrap().is_none()
    }

    fn restart(&self, world: &mut World) {
        world.conduct = honest();
        world.restart(Stretching::CHEAP);
        world.session.keep_anchor_in(self.clone());
    }
}

fn restarted_after(typed: &str) -> (World, Disk) {
    let (mut world, disk) = (World::usual(), Disk::default());
    world.session.keep_anchor_in(disk.clone());
    world.conduct = at_finish(|_, _, _| None);
    assert_eq!(world.recover(typed).name(), "unknown");
    disk.restart(&mut world);
    (world, disk)
}

fn lose_the_answer(world: &mut World, typed: &str) {
    world.conduct = at_finish(|vault, call, _| {
        vault.serve(call);
        None
    });
    assert_eq!(world.recover(typed).name(), "unknown");
    world.conduct = honest();
}

#[test]
fn a_typo_that_is_held_back_and_typed_again_in_a_new_process_is_one_guess() {
    let (mut world, disk) = restarted_after("typo");
    let status = world.call(AppRequest::Status);
    assert!(matches!(status, Outcome::Active { guesses_left: 10 }));
    assert_eq!(world.recover("typo").name(), "wrong");
    assert!(!disk.is_empty());
    for _ in 0..2 {
        world.session.acknowledge();
        assert!(disk.is_empty());
        assert_eq!(world.recover(PASSWORD).name(), "key");
        assert_eq!(world.recover("typo").name(), "wrong");
    }
    deliver_everything(&mut world);
    assert_eq!(world.vault.wrong.len(), 1);
}

#[test]
fn nine_typos_that_get_no_answer_are_nine_guesses_however_often_each_is_typed() {
    let (mut world, disk) = restarted_after(PASSWORD);
    for number in (0..9).cycle().take(27) {
        lose_the_answer(&mut world, &format!("typo {number}"));
        disk.restart(&mut world);
    }
    assert!(matches!(
        world.recover(PASSWORD),
        Outcome::Key {
            guesses_left: 1,
            ..
        }
    ));
}

#[test]
fn a_typo_that_was_heard_to_be_a_repeat_stays_known_under_the_next_anchor() {
    let (mut world, _) = restarted_after("typo");
    deliver_everything(&mut world);
    for _ in 0..3 {
        assert!(matches!(
            world.recover("typo"),
            Outcome::Wrong {
                guesses_left: 9,
                ..
            }
        ));
        world.session.acknowledge();
    }
}

#[test]
fn a_repeat_is_not_called_wrong_once_a_rollback_has_given_its_version_that_password() {
    let (mut world, _) = restarted_after("another-tree-52");
    deliver_everything(&mut world);
    assert_eq!(world.recover("another-tree-52").name(), "wrong");
    world.vault.record = Some(record("another-tree-52", Stretching::CHEAP, KEY));
    world.vault.era += 1;
    assert_eq!(world.recover("another-tree-52").name(), "key");
}

#[test]
fn a_person_who_sees_each_verdict_locks_the_account_with_one_wrong_password() {
    let (mut world, disk) = restarted_after(PASSWORD);
    for left in (0..10).rev() {
        let outcome = world.recover("typo");
        assert!(matches!(outcome, Outcome::Wrong { guesses_left, .. } if guesses_left == left));
        world.session.acknowledge();
        disk.restart(&mut world);
    }
    assert_eq!(world.recover(PASSWORD).name(), "locked");
}

#[test]
fn a_verdict_that_a_cancel_has_kept_from_the_app_keeps_the_anchor() {
    let (mut world, disk) = restarted_after(PASSWORD);
    assert_eq!(world.recover("typo").name(), "wrong");
    world.session.outcome_arrived(false);
    world.session.acknowledge();
    disk.restart(&mut world);
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.vault.wrong.len(), 1);
}

#[test]
fn a_box_that_knows_no_anchors_judges_the_same_try_without() {
    let (mut world, _) = restarted_after(PASSWORD);
    world.vault.knows_no_anchors = true;
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.recover(PASSWORD).name(), "key");
    assert!((world.vault.tries.iter()).all(|it| matches!(it.aim, Aim::Recover)));
    // The two forms of one try put nothing in doubt.
    world.vault.write(None);
    assert_eq!(world.recover(PASSWORD).name(), "no_account");
    assert_eq!(world.vault.wrong.len(), 1);
}

#[test]
fn a_repeat_that_got_no_answer_has_cost_nothing_when_its_record_goes() {
    for (is_erased, outcome, count) in [(false, "wrong", 2), (true, "no_account", 1)] {
        let (mut world, _) = restarted_after("typo");
        deliver_everything(&mut world);
        lose_the_answer(&mut world, "typo");
        assert_eq!(world.vault.wrong.len(), 1);
        (world.vault).write(world.vault.record.clone().filter(|_| !is_erased));
        assert_eq!(world.recover("typo").name(), outcome);
        assert_eq!(world.vault.wrong.len(), count);
    }
}

/// See `journal/bugs/memos-stay-on-the-phone.md`.
#[test]
fn a_deletion_removes_the_anchor_of_an_earlier_process() {
    let (mut world, disk) = restarted_after("typo");
    assert_eq!(world.call(AppRequest::Delete).name(), "locked");
    assert!(disk.is_empty());
}

#[test]
fn a_typo_that_lost_a_race_and_then_got_no_answer_is_one_guess_after_a_restart() {
    let (mut world, disk) = (World::usual(), Disk::default());
    world.session.keep_anchor_in(disk.clone());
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
    disk.restart(&mut world);
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.vault.wrong.len(), 1);
}
