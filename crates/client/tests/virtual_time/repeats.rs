//! A request that is made again after `unknown`, on the same account or after the app has restarted.

use hushvault_client::machine::AppRequest;
use hushvault_client::{BackupKey, Obstacle, Options, Outcome, Stretching};
use hushvault_protocol::wire::{Aim, Answer};

use crate::hostile::{at_finish, deliver_everything, is_unknown};
use crate::requests::{DEARER, change_to, key_of, reset_to};
use crate::vault::{KEY, PASSWORD, record};
use crate::world::{Conduct, NONE, World, at_home, credentials, honest, is_finish, ms, typed};

pub const NEW: &str = "quince-hedge-7";

type Write = fn() -> AppRequest;

const WRITES: [(Write, &str); 3] = [(change, "changed"), (replace, "changed"), (erase, "erased")];

pub fn change() -> AppRequest {
    change_to(NEW)
}

pub fn replace() -> AppRequest {
    AppRequest::ReplaceKey {
        password: typed(PASSWORD),
        key: BackupKey::new([6; 32]),
    }
}

pub fn reset() -> AppRequest {
    reset_to(NEW)
}

pub fn erase() -> AppRequest {
    let password = typed(PASSWORD);
    AppRequest::Erase { password }
}

fn enroll() -> AppRequest {
    let (password, key) = (typed(PASSWORD), BackupKey::new(KEY));
    AppRequest::Enroll { password, key }
}

pub fn resume(world: &mut World) -> Outcome {
    let receipt = world.receipt().unwrap();
    world.call(AppRequest::Resume { receipt })
}

/// The write takes effect or is counted, and its answer is lost.
pub fn lose_the_answer(world: &mut World, request: AppRequest) {
    let before = (world.vault.version, world.vault.guesses_left());
    world.conduct = at_finish(move |vault, call, _| {
        Some(vault.serve(call).1).filter(|_| (vault.version, vault.guesses_left()) == before)
    });
    assert_eq!(world.call(request).name(), "unknown");
    world.conduct = honest();
}

/// A gateway keeps the second half of a change of password, and gives the conduct that delivers it late: just
/// before the call of this number.
fn hold_back_a_change(world: &mut World) -> impl FnOnce(usize) -> Conduct + use<> {
    world.conduct = at_finish(|vault, call, earlier| (earlier == 0).then(|| vault.serve(call).1));
    assert_eq!(world.call(change()).name(), "unknown");
    world.conduct = honest();
    let held = world.seen.calls.last().unwrap().clone();
    |number| {
        let mut count = 0..;
        Box::new(move |vault, call| {
            if count.next() == Some(number) {
                vault.serve(&held);
            }
            vec![vault.serve(call)]
        })
    }
}

/// A try of `NEW` is counted on the first version, and its answer is lost. With `is_resent` that password then becomes
/// the right one, and another box has the try sent again under the second version.
fn count_and_then(is_resent: bool) -> Conduct {
    at_finish(move |vault, call, earlier| {
        vault.serve(call);
        (is_resent && earlier == 0).then(|| {
            vault.write(Some(record(NEW, Stretching::CHEAP, KEY)));
            vault.say = Some(Answer::Again);
            vault.serve(call).1
        })
    })
}

pub fn is_refused(outcome: &Outcome, expected: Obstacle) -> bool {
    matches!(outcome, Outcome::Refused { reason } if *reason == expected)
}

pub fn is_outdated(outcome: &Outcome) -> bool {
    matches!(
        outcome,
        Outcome::Wrong {
            is_outdated: true,
            ..
        }
    )
}

#[test]
fn a_write_that_is_repeated_with_new_credentials_or_at_a_new_cost_hears_its_result_for_nothing() {
    for (write, result) in WRITES {
        for (cost, prepares) in [(Stretching::CHEAP, false), (DEARER, false), (DEARER, true)] {
            let mut world = World::usual();
            world.vault.write(Some(record(PASSWORD, cost, KEY)));
            lose_the_answer(&mut world, write());
            world.session.renew(credentials()).unwrap();
            if prepares {
                world.prepare(ms(3000));
            }
            assert_eq!(world.call(write()).name(), result, "{cost:?}");
            assert_eq!((world.vault.version, world.vault.wrong.len()), (3, 0));
        }
    }
}

#[test]
fn a_repeated_write_is_refused_for_nothing_if_another_device_has_changed_the_password() {
    for (write, _) in WRITES {
        let mut world = World::usual();
        world.conduct = at_finish(|_, _, _| None);
        assert_eq!(world.call(write()).name(), "unknown");
        let rivals = record("medlar-row-9", Stretching::CHEAP, KEY);
        world.vault.write(Some(rivals));
        world.conduct = honest();
        assert!(is_refused(&world.call(write()), Obstacle::Overtaken));
        deliver_everything(&mut world);
        assert_eq!((world.vault.version, world.vault.wrong.len()), (2, 0));
    }
}

#[test]
fn a_wrong_that_resume_has_reported_is_not_said_again_of_a_later_record() {
    let mut world = World::usual();
    let erase = || AppRequest::Erase {
        password: typed(NEW),
    };
    world.conduct = at_finish(|_, _, _| None);
    assert_eq!(world.call(erase()).name(), "unknown");
    world.conduct = honest();
    deliver_everything(&mut world);
    assert_eq!(resume(&mut world).name(), "wrong");
    world.vault.write(Some(record(NEW, Stretching::CHEAP, KEY)));
    assert_eq!(world.call(erase()).name(), "erased");
    assert_eq!(world.vault.wrong.len(), 1);
}

#[test]
fn a_right_try_names_a_typo_that_resume_has_reported() {
    let (mut world, password) = (World::usual(), typed(NEW));
    world.conduct = at_finish(|_, _, _| None);
    assert_eq!(world.call(AppRequest::Erase { password }).name(), "unknown");
    world.conduct = honest();
    deliver_everything(&mut world);
    assert_eq!(resume(&mut world).name(), "wrong");
    assert_eq!(world.call(erase()).name(), "erased");
    let named = world.vault.tries.last().unwrap().earlier.len();
    assert_eq!(named, 1, "the typo is not refunded");
}

#[test]
fn a_receipt_tells_a_new_process_what_became_of_a_write() {
    for (write, result) in WRITES {
        let mut world = World::usual();
        lose_the_answer(&mut world, write());
        assert_eq!(world.session.receipt(), world.receipt());
        world.restart(DEARER);
        assert_eq!(resume(&mut world).name(), result);
        assert!(world.session.receipt().is_none() && world.vault.wrong.is_empty());
    }
}

#[test]
fn a_receipt_that_is_damaged_is_invalid_and_one_that_gets_no_answer_is_unknown() {
    let mut world = World::usual();
    lose_the_answer(&mut world, erase());
    world.restart(Stretching::CHEAP);
    let good = world.receipt().unwrap();
    for receipt in ["", "zz", &good[2..], &good.replacen("80", "00", 1)].map(String::from) {
        assert_eq!(world.call(AppRequest::Resume { receipt }).name(), "invalid");
    }
    world.conduct = Box::new(|_, _| Vec::new());
    assert_eq!(resume(&mut world).name(), "unknown");
}

#[test]
fn a_cancel_that_loses_the_verdict_on_a_damaged_receipt_leaves_the_call_before_settled() {
    let mut world = World::usual();
    assert_eq!(world.call(replace()).name(), "changed");
    let receipt = "zz".into();
    assert_eq!(world.call(AppRequest::Resume { receipt }).name(), "invalid");
    world.session.outcome_arrived(false);
    assert_eq!(world.session.receipt(), None);
}

#[test]
fn a_change_that_is_made_again_after_a_restart_costs_no_guess_whenever_the_first_arrives() {
    for arrives_before in 0..6 {
        let mut world = World::usual();
        let deliver = hold_back_a_change(&mut world);
        world.restart(Stretching::CHEAP);
        assert!(is_unknown(&resume(&mut world), Obstacle::NotYet));
        world.conduct = deliver(arrives_before);
        let outcome = world.call(change());
        // The new process recalls, opens, recovers and changes.
        match arrives_before {
            0..3 => assert!(is_refused(&outcome, Obstacle::EarlierChange), "{outcome:?}"),
            3 => assert!(is_refused(&outcome, Obstacle::OwnChange), "{outcome:?}"),
            _ => assert_eq!(outcome.name(), "changed"),
        }
        assert_eq!(key_of(world.recover(NEW)), KEY);
        assert_eq!((world.vault.version, world.vault.wrong.len()), (2, 0));
    }
}

#[test]
fn a_receipt_keeps_the_earlier_of_two_changes_that_are_in_doubt() {
    let mut world = World::usual();
    let deliver = hold_back_a_change(&mut world);
    world.restart(Stretching::CHEAP);
    assert!(is_unknown(&resume(&mut world), Obstacle::NotYet));
    let _ = hold_back_a_change(&mut world);
    world.restart(Stretching::CHEAP);
    world.conduct = deliver(0);
    assert!(is_unknown(&resume(&mut world), Obstacle::OwnChange));
}

#[test]
fn a_receipt_does_not_answer_for_a_later_call_that_has_no_entry_in_it() {
    let delete = || AppRequest::Delete;
    for later in [|| change_to("medlar-row-9"), enroll, delete] {
        for has_arrived in [false, true] {
            let mut world = World::usual();
            let deliver = hold_back_a_change(&mut world);
            world.conduct = at_finish(|_, _, _| None);
            assert_eq!(world.call(later()).name(), "unknown");
            assert_eq!(world.session.receipt(), world.receipt());
            world.restart(Stretching::CHEAP);
            world.conduct = deliver(0);
            let reason = if has_arrived {
                Obstacle::OwnChange
            } else {
                world.vault.write(Some(record(NEW, Stretching::CHEAP, KEY)));
                Obstacle::Overtaken
            };
            assert!(is_unknown(&resume(&mut world), reason));
        }
    }
}

#[test]
fn a_receipt_answers_for_a_repeat_that_was_cut_off_only_if_no_other_call_came_between() {
    for is_followed in [false, true] {
        let mut world = World::usual();
        lose_the_answer(&mut world, replace());
        if is_followed {
            lose_the_answer(&mut world, erase());
        }
        world.conduct = Box::new(|_, _| Vec::new());
        assert_eq!(world.call(replace()).name(), "unknown");
        world.restart(Stretching::CHEAP);
        world.conduct = honest();
        match is_followed {
            true => assert!(is_unknown(&resume(&mut world), Obstacle::MaybeChanged)),
            false => assert_eq!(resume(&mut world).name(), "changed"),
        }
    }
}

#[test]
fn the_password_that_a_change_in_doubt_has_replaced_is_not_tried_but_the_new_one_is() {
    let mut world = World::usual();
    lose_the_answer(&mut world, change());
    assert_eq!(key_of(world.recover(NEW)), KEY);
    assert!(is_refused(&world.call(erase()), Obstacle::EarlierChange));
    assert_eq!(world.call(change()).name(), "changed");
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn a_write_whose_outcome_never_reached_the_app_gives_it_again_for_nothing() {
    for (write, result) in WRITES {
        let mut world = World::usual();
        assert_eq!(world.call(write()).name(), result);
        world.prepare(ms(100));
        world.session.outcome_arrived(false);
        assert_eq!(world.session.receipt(), world.receipt());
        assert_eq!(world.call(write()).name(), result);
        assert_eq!((world.vault.version, world.vault.wrong.len()), (2, 0));
    }
}

#[test]
fn a_typo_that_is_typed_again_hears_the_present_count() {
    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, _| Some(vault.serve(call)).and(None));
    assert_eq!(world.recover("first typo").name(), "unknown");
    // They are another device's, so this phone cannot know the count by itself.
    let mut other = World::new(2, NONE, at_home());
    std::mem::swap(&mut world.vault, &mut other.vault);
    (0..8).for_each(|n| assert_eq!(other.recover(&format!("typo {n}")).name(), "wrong"));
    (world.vault, world.conduct) = (other.vault, honest());
    let outcome = world.recover("first typo");
    assert!(
        matches!(
            outcome,
            Outcome::Wrong {
                guesses_left: 1,
                is_outdated: false
            }
        ),
        "{outcome:?}"
    );
}

#[test]
fn a_typo_that_is_typed_again_at_a_new_cost_is_the_same_guess() {
    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, _| Some(vault.serve(call)).and(None));
    assert_eq!(world.recover("typo").name(), "unknown");
    world.vault.write(Some(record(PASSWORD, DEARER, KEY)));
    world.conduct = honest();
    world.session.renew(credentials()).unwrap();
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.vault.wrong.len(), 1);
}

#[test]
fn a_repeat_does_not_call_a_password_wrong_that_has_become_right() {
    for is_resent in [false, true] {
        let mut world = World::usual();
        world.conduct = count_and_then(is_resent);
        assert_eq!(world.recover(NEW).name(), "unknown");
        if !is_resent {
            world.vault.write(Some(record(NEW, Stretching::CHEAP, KEY)));
        }
        world.conduct = honest();
        assert!(is_outdated(&world.recover(NEW)));
        assert_eq!(key_of(world.recover(NEW)), KEY);
        assert_eq!(world.vault.wrong.len(), 1);
    }
}

#[test]
fn neither_a_second_try_nor_a_second_stretch_gets_a_deadline_of_its_own() {
    for (cost, slow_call, stretches) in [(Stretching::CHEAP, 1, 2), (DEARER, 0, 4)] {
        let deadline = ms(4000);
        let mut world = World::new(
            1,
            NONE,
            Options {
                deadline,
                ..at_home()
            },
        );
        world.vault.write(Some(record(PASSWORD, cost, KEY)));
        world.stretching_takes = ms(100);
        // One call is answered after 3 s, and no call after it at all.
        let mut calls = Vec::new();
        world.conduct = Box::new(move |vault, call| {
            if !calls.contains(&call.to_vec()) {
                calls.push(call.to_vec());
            }
            match calls.len() - 1 {
                number if number == slow_call => vec![(ms(3000), vault.serve(call).1)],
                _ if is_finish(call) => Vec::new(),
                _ => vec![vault.serve(call)],
            }
        });
        assert_eq!(world.call(change()).name(), "unknown");
        assert_eq!(world.now, deadline + ms(100) * stretches);
    }
}

#[test]
fn an_erasure_stays_in_doubt_when_another_try_hears_that_there_is_no_account() {
    let mut world = World::usual();
    lose_the_answer(&mut world, erase());
    assert_eq!(world.recover(PASSWORD).name(), "no_account");
    assert_eq!(world.session.receipt(), world.receipt());
    assert_eq!(world.call(erase()).name(), "erased");
}

#[test]
fn a_change_that_is_found_to_have_taken_effect_leaves_no_receipt_for_the_writes_that_it_overtook() {
    let mut world = World::usual();
    world.conduct = at_finish(|_, _, _| None);
    assert_eq!(world.call(erase()).name(), "unknown");
    lose_the_answer(&mut world, change());
    assert!(is_refused(
        &world.recover(PASSWORD),
        Obstacle::EarlierChange
    ));
    assert_eq!(world.session.receipt(), None);
}

#[test]
fn a_change_that_a_later_write_has_followed_is_never_made_anew() {
    let mut world = World::usual();
    lose_the_answer(&mut world, change());
    let password = typed(NEW);
    lose_the_answer(
        &mut world,
        AppRequest::ReplaceKey {
            password,
            key: BackupKey::new(KEY),
        },
    );
    assert!(is_unknown(&world.call(change()), Obstacle::OwnChange));
    for _ in 0..2 {
        assert!(is_unknown(&world.call(change()), Obstacle::MaybeChanged));
    }
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn a_write_that_was_proved_against_two_versions_is_followed_by_one_to_the_second() {
    let mut world = World::usual();
    // It takes effect, another box says `again`, and its second `Finish` gets no answer.
    world.conduct = at_finish(|vault, call, earlier| {
        vault.serve(call);
        vault.say = (earlier == 0).then_some(Answer::Again);
        (earlier == 0).then(|| vault.serve(call).1)
    });
    assert_eq!(world.call(replace()).name(), "unknown");
    lose_the_answer(&mut world, erase());
    assert!(is_unknown(&world.call(replace()), Obstacle::MaybeChanged));
}

#[test]
fn the_password_that_a_reset_in_doubt_may_have_replaced_is_not_tried_before_the_app_is_warned() {
    let mut world = World::usual();
    lose_the_answer(&mut world, reset());
    assert_eq!(key_of(world.recover(NEW)), KEY);
    assert!(is_refused(
        &world.recover(PASSWORD),
        Obstacle::EarlierChange
    ));
    assert_eq!(world.call(reset()).name(), "changed");
    assert_eq!(world.vault.version, 2);
    assert!(world.vault.wrong.is_empty());

    // Here the reset is lost, and the new version is another device's.
    let mut world = World::usual();
    world.conduct = at_finish(|_, _, _| None);
    assert_eq!(world.call(reset()).name(), "unknown");
    world
        .vault
        .write(Some(record(PASSWORD, Stretching::CHEAP, KEY)));
    world.conduct = honest();
    assert!(is_refused(&world.recover(PASSWORD), Obstacle::Overtaken));
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    assert!(world.session.receipt().is_none());
}

#[test]
fn a_new_process_does_not_try_the_password_that_a_reset_in_doubt_has_replaced() {
    let mut world = World::usual();
    lose_the_answer(&mut world, reset());
    world.restart(Stretching::CHEAP);
    assert_eq!(resume(&mut world).name(), "changed");

    let mut world = World::usual();
    let held = resume_too_early(&mut world, reset());
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    world.vault.serve(&held);
    assert!(is_refused(
        &world.recover(PASSWORD),
        Obstacle::EarlierChange
    ));
    assert_eq!(key_of(world.recover(NEW)), KEY);
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn a_reset_that_the_app_has_heard_of_does_not_answer_for_a_later_one() {
    let mut world = World::usual();
    lose_the_answer(&mut world, reset());
    assert!(is_refused(
        &world.recover(PASSWORD),
        Obstacle::EarlierChange
    ));
    let rivals = record("medlar-row-9", Stretching::CHEAP, KEY);
    world.vault.write(Some(rivals));
    assert!(is_unknown(&world.call(reset()), Obstacle::MaybeChanged));
    assert_eq!(world.call(reset()).name(), "changed");
    assert_eq!(key_of(world.recover(NEW)), KEY);
}

#[test]
fn a_write_that_is_made_again_after_another_call_does_not_claim_a_record_that_is_gone() {
    for (write, result) in WRITES.into_iter().chain([(reset as Write, "changed")]) {
        for is_replaced in [false, true] {
            let mut world = World::usual();
            lose_the_answer(&mut world, write());
            if is_replaced {
                let rivals = record("medlar-row-9", Stretching::CHEAP, KEY);
                world.vault.write((result == "erased").then_some(rivals));
            }
            let _ = world.call(AppRequest::Status);
            let outcome = world.call(write());
            match is_replaced {
                true => assert!(is_unknown(&outcome, Obstacle::MaybeChanged), "{outcome:?}"),
                false => assert_eq!(outcome.name(), result),
            }
            assert!(world.vault.wrong.is_empty());
        }
    }
}

#[test]
fn an_enrollment_that_is_made_again_after_no_account_is_enrolled_only_if_the_key_is_stored() {
    for was_erased in [false, true] {
        let mut world = World::usual();
        world.vault.write(None);
        if was_erased {
            lose_the_answer(&mut world, enroll());
            world.vault.write(None);
        } else {
            world.conduct = at_finish(|_, _, _| None);
            assert_eq!(world.call(enroll()).name(), "unknown");
            world.conduct = honest();
        }
        assert_eq!(world.call(AppRequest::Status).name(), "no_account");
        if was_erased {
            assert!(is_unknown(&world.call(enroll()), Obstacle::MaybeChanged));
        }
        assert_eq!(world.call(enroll()).name(), "enrolled");
        assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    }
}

/// Racing resets take effect together, and make one version.
#[test]
fn a_reset_whose_password_was_found_wrong_does_not_answer_for_a_later_one() {
    let mut world = World::usual();
    lose_the_answer(&mut world, reset());
    world.vault.record = Some(record("medlar-row-9", Stretching::CHEAP, KEY));
    assert_eq!(world.recover(NEW).name(), "wrong");
    assert!(is_unknown(&world.call(reset()), Obstacle::MaybeChanged));
    assert_eq!(world.call(reset()).name(), "changed");
    assert_eq!(key_of(world.recover(NEW)), KEY);
}

/// One copy takes effect, and another is answered after a reopening. The next `Finish` gets no answer.
fn send_a_reset_under_the_version_that_it_made(world: &mut World) {
    world.conduct = at_finish(|vault, call, _| {
        (vault.version == 1).then(|| {
            vault.serve(call);
            vault.say = Some(Answer::Again);
            vault.serve(call).1
        })
    });
    assert_eq!(world.call(reset()).name(), "unknown");
}

#[test]
fn hearing_of_a_reset_leaves_a_change_of_the_version_that_it_made_in_doubt() {
    let mut world = World::usual();
    send_a_reset_under_the_version_that_it_made(&mut world);
    let (current, new) = (typed(NEW), typed("medlar-row-9"));
    let held = hold_back_and_restart(&mut world, AppRequest::ChangePassword { current, new });
    assert!(is_refused(&world.recover(NEW), Obstacle::OwnChange));
    assert!(world.session.receipt().is_some());
    world.vault.serve(&held);
    assert!(is_refused(&world.recover(NEW), Obstacle::EarlierChange));
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn a_reset_that_was_sent_again_under_the_version_that_it_made_is_recalled_too() {
    for restarts in [false, true] {
        let mut world = World::usual();
        send_a_reset_under_the_version_that_it_made(&mut world);
        if restarts {
            world.restart(Stretching::CHEAP);
            world.conduct = Box::new(|_, _| Vec::new());
            assert_eq!(resume(&mut world).name(), "unknown");
        }
        world.conduct = honest();
        assert!(is_refused(
            &world.recover(PASSWORD),
            Obstacle::EarlierChange
        ));
    }
}

/// A gateway keeps the write. Gives the call that is kept.
pub fn hold_back_and_restart(world: &mut World, request: AppRequest) -> Vec<u8> {
    world.conduct = at_finish(|vault, call, _| {
        let recovers = matches!(vault.try_in(call)??.aim, Aim::Recover | Aim::RecoverAgain);
        recovers.then(|| vault.serve(call).1)
    });
    assert_eq!(world.call(request).name(), "unknown");
    let held = world.seen.calls.last().unwrap().clone();
    world.conduct = honest();
    world.restart(Stretching::CHEAP);
    held
}

/// The same, and the new process hears that it has not taken effect.
fn resume_too_early(world: &mut World, request: AppRequest) -> Vec<u8> {
    let held = hold_back_and_restart(world, request);
    assert!(is_unknown(&resume(world), Obstacle::NotYet));
    held
}

#[test]
fn a_write_that_is_made_again_after_a_restart_is_refused_once_if_another_has_got_there_first() {
    for (write, _) in WRITES {
        let mut world = World::usual();
        resume_too_early(&mut world, write());
        world.vault.write(Some(record(NEW, Stretching::CHEAP, KEY)));
        let outcome = world.call(write());
        assert!(is_refused(&outcome, Obstacle::Overtaken), "{outcome:?}");
        assert_eq!(key_of(world.recover(NEW)), KEY);
        assert!(world.session.receipt().is_none() && world.vault.wrong.is_empty());
    }
}

#[test]
fn a_refusal_that_never_reached_the_app_is_given_again() {
    for (has_arrived, reason) in [(false, Obstacle::Overtaken), (true, Obstacle::MaybeChanged)] {
        let mut world = World::usual();
        let held = resume_too_early(&mut world, replace());
        if has_arrived {
            world.vault.serve(&held);
        }
        world.vault.write(Some(record(NEW, Stretching::CHEAP, KEY)));
        assert!(is_refused(&world.call(replace()), reason));
        world.session.outcome_arrived(false);
        assert_eq!(world.call(replace()).name(), "refused");
        assert!(world.vault.wrong.is_empty());
    }
}

/// A reset is held back, and the app then repeats an earlier write without a network. A new process resumes.
fn resume_behind_a_live_reset(world: &mut World, repeated: Option<AppRequest>) -> Outcome {
    world.conduct = at_finish(|_, _, _| None);
    assert_eq!(world.call(reset_to("medlar-row-9")).name(), "unknown");
    world.conduct = Box::new(|_, _| Vec::new());
    if let Some(repeated) = repeated {
        assert_eq!(world.call(repeated).name(), "unknown");
    }
    world.conduct = honest();
    world.restart(Stretching::CHEAP);
    resume(world)
}

#[test]
fn a_write_that_may_yet_arrive_does_not_hide_an_earlier_one_that_has() {
    for write in [change, replace] {
        for is_repeated in [false, true] {
            let mut world = World::usual();
            lose_the_answer(&mut world, write());
            let outcome = resume_behind_a_live_reset(&mut world, is_repeated.then(write));
            assert!(is_unknown(&outcome, Obstacle::OwnChange), "{outcome}");
            world.acknowledge();
            assert!(is_unknown(&resume(&mut world), Obstacle::NotYet));
        }
    }
}

#[test]
fn a_change_that_may_yet_arrive_is_still_in_doubt_after_word_of_an_earlier_one() {
    let mut world = World::usual();
    lose_the_answer(&mut world, replace());
    hold_back_and_restart(&mut world, change());
    assert!(is_unknown(&resume(&mut world), Obstacle::OwnChange));
    assert_eq!(key_of(world.recover(PASSWORD)), [6; 32]);
    world.acknowledge();
    world.restart(Stretching::CHEAP);
    assert!(is_unknown(&resume(&mut world), Obstacle::NotYet));
    assert_eq!(key_of(world.recover(PASSWORD)), [6; 32]);
}

#[test]
fn a_new_key_that_arrives_after_a_try_was_refused_is_reported() {
    let mut world = World::usual();
    lose_the_answer(&mut world, reset());
    let (password, key) = (typed(NEW), BackupKey::new([6; 32]));
    let held = hold_back_and_restart(&mut world, AppRequest::ReplaceKey { password, key });
    assert!(is_refused(&world.recover(PASSWORD), Obstacle::OwnChange));
    world.vault.serve(&held);
    let (current, new) = (typed(NEW), typed("medlar-row-9"));
    let outcome = world.call(AppRequest::ChangePassword { current, new });
    assert!(is_refused(&outcome, Obstacle::EarlierChange), "{outcome}");
    assert_eq!(key_of(world.recover(NEW)), [6; 32]);
}

#[test]
fn an_erasure_that_came_last_is_the_result_of_the_writes_before_it() {
    let mut world = World::usual();
    lose_the_answer(&mut world, replace());
    lose_the_answer(&mut world, change());
    let password = typed(NEW);
    lose_the_answer(&mut world, AppRequest::Erase { password });
    world.restart(Stretching::CHEAP);
    assert_eq!(resume(&mut world).name(), "erased");
    assert_eq!(world.session.receipt(), None);
}

#[test]
fn a_repeat_does_not_end_the_receipt_of_a_later_write_that_may_yet_arrive() {
    let (mut world, reason) = (World::usual(), Obstacle::OwnChange);
    lose_the_answer(&mut world, replace());
    world.session.renew(credentials()).unwrap();
    let deliver_before = hold_back_a_change(&mut world);
    assert!(is_unknown(&world.call(replace()), reason));
    world.conduct = deliver_before(0);
    assert!(is_refused(&world.recover(PASSWORD), reason));
}

#[test]
fn a_change_that_is_made_again_after_not_yet_is_not_taken_for_another_devices() {
    let mut world = World::usual();
    resume_too_early(&mut world, change());
    lose_the_answer(&mut world, change());
    assert!(is_refused(
        &world.recover(PASSWORD),
        Obstacle::EarlierChange
    ));
    assert_eq!(key_of(world.recover(NEW)), KEY);
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn resume_does_not_call_a_password_wrong_that_has_become_right() {
    for (is_resent, is_replaced) in [(false, false), (false, true), (true, false)] {
        let mut world = World::usual();
        world.conduct = count_and_then(is_resent);
        let password = typed(NEW);
        assert_eq!(world.call(AppRequest::Erase { password }).name(), "unknown");
        if is_replaced {
            world.vault.write(Some(record(NEW, Stretching::CHEAP, KEY)));
        }
        world.conduct = honest();
        world.restart(Stretching::CHEAP);
        let outcome = resume(&mut world);
        assert_eq!(outcome.name(), "wrong");
        assert_eq!(is_outdated(&outcome), is_resent || is_replaced);
        assert!(world.session.receipt().is_none());
    }
}

#[test]
fn a_write_that_may_yet_arrive_does_not_vouch_for_the_password_of_an_earlier_one_that_is_dead() {
    let mut world = World::usual();
    let _ = hold_back_a_change(&mut world);
    let rivals = record("oak-leaf-74", Stretching::CHEAP, KEY);
    world.vault.write(Some(rivals));
    let outcome = resume_behind_a_live_reset(&mut world, Some(change()));
    assert!(is_unknown(&outcome, Obstacle::MaybeChanged), "{outcome}");
    world.restart(Stretching::CHEAP);
    assert!(is_refused(&world.call(change()), Obstacle::MaybeChanged));
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn a_write_whose_outcome_never_reached_the_app_leaves_the_other_doubts_as_they_were() {
    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, _| Some(vault.serve(call)).and(None));
    assert_eq!(world.recover("typo").name(), "unknown");
    world.conduct = honest();
    assert_eq!(world.call(replace()).name(), "changed");
    world.session.outcome_arrived(false);
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.vault.wrong.len(), 1);
}

/// An app that heard `overtaken` would keep the old key.
#[test]
fn a_new_key_that_arrives_after_a_restart_is_not_taken_for_another_devices() {
    let mut world = World::usual();
    let held = resume_too_early(&mut world, replace());
    world.vault.serve(&held);
    assert_eq!(world.recover("typo").name(), "wrong");
    assert!(world.session.receipt().is_some());
    assert_eq!(key_of(world.recover(PASSWORD)), [6; 32]);
    assert!(world.session.receipt().is_none());
}

/// See `journal/bugs/a-new-process-forgets.md`.
#[test]
#[should_panic(expected = "known issue")]
fn a_change_that_a_new_process_repeats_without_its_receipt_costs_no_guess() {
    let mut world = World::usual();
    lose_the_answer(&mut world, change());
    *world.stored.lock().unwrap() = None;
    world.restart(Stretching::CHEAP);
    let _ = world.call(change());
    assert!(world.vault.wrong.is_empty(), "known issue: it cost a guess");
}
