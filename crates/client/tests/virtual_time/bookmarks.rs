//! What one bookmark says of many writes, receipts of version 4, and passwords that are typed again after `wrong`.

use hushvault_client::machine::AppRequest;
use hushvault_client::{BackupKey, Obstacle, Outcome, Stretching};
use hushvault_protocol::exchange::Share;
use sha2::{Digest, Sha256};

use crate::hostile::{at_finish, is_unknown};
use crate::repeats::{
    NEW, change, erase, hold_back_and_restart, is_refused, lose_the_answer, replace, reset, resume,
};
use crate::requests::{change_to, key_of, reset_to};
use crate::vault::{FLEET, KEY, PASSWORD, record};
use crate::world::{World, credentials, honest, ms, typed};

/// See journal/bugs/an-eleventh-write-in-doubt.md.
#[test]
fn whichever_of_twelve_resets_in_doubt_arrives_the_old_password_is_not_tried() {
    for (arrives, resumes) in [(0, true), (0, false), (5, false), (11, true), (11, false)] {
        let mut world = World::usual();
        let hold = |_| (hold_back_and_restart(&mut world, reset()), world.date);
        let (held, dates): (Vec<_>, Vec<_>) = (0..12).map(hold).unzip();
        assert!(is_unknown(&resume(&mut world), Obstacle::NotYet));
        world.vault.serve(&held[arrives]);
        world.restart(Stretching::CHEAP);
        assert!(match (arrives, resumes) {
            (11, true) => resume(&mut world).name() == "changed",
            (11, false) => is_refused(&world.recover(PASSWORD), Obstacle::EarlierChange),
            (_, true) => is_unknown(&resume(&mut world), Obstacle::OwnChange),
            (_, false) => is_refused(&world.recover(PASSWORD), Obstacle::OwnChange),
        });
        let date = (arrives < 11).then_some(dates[arrives]);
        assert_eq!(world.session.password_set_at(), date);
        assert_eq!(key_of(world.recover(NEW)), KEY);
        assert!(world.session.receipt().is_none() && world.vault.wrong.is_empty());
    }
}

#[test]
fn an_app_is_not_sent_to_the_password_of_a_change_that_never_left() {
    for resumes in [false, true] {
        let mut world = World::usual();
        lose_the_answer(&mut world, change());
        world.conduct = Box::new(|_, _| Vec::new());
        assert_eq!(world.call(reset_to("medlar-row-9")).name(), "refused");
        world.conduct = honest();
        world.restart(Stretching::CHEAP);
        assert!(match resumes {
            true => is_unknown(&resume(&mut world), Obstacle::OwnChange),
            false => is_refused(&world.recover(PASSWORD), Obstacle::OwnChange),
        });
    }
}

#[test]
fn the_result_of_the_latest_write_does_not_hide_a_new_password_before_it() {
    for (password, result) in [(NEW, "changed"), ("typo", "unknown")] {
        let mut world = World::usual();
        let held = hold_back_and_restart(&mut world, change_to("medlar-row-9"));
        if password == NEW {
            lose_the_answer(&mut world, change());
        }
        let (password, key) = (typed(password), BackupKey::new([7; 32]));
        lose_the_answer(&mut world, AppRequest::ReplaceKey { password, key });
        world.vault.serve(&held);
        world.restart(Stretching::CHEAP);
        assert_eq!(world.recover(PASSWORD).name(), "refused");
        world.restart(Stretching::CHEAP);
        assert_eq!(resume(&mut world).name(), result);
    }
}

#[test]
fn a_stored_receipt_that_is_damaged_still_stops_the_first_try() {
    let mut world = World::usual();
    lose_the_answer(&mut world, change());
    world.stored.lock().unwrap().as_mut().unwrap().truncate(40);
    world.restart(Stretching::CHEAP);
    assert!(is_refused(&world.call(change()), Obstacle::MaybeChanged));
    assert_eq!(key_of(world.recover(NEW)), KEY);
}

/// Holds back these writes, and stores the list that version 4 made of them. Gives the calls that are held.
fn as_version_4(world: &mut World, writes: &[fn() -> AppRequest]) -> Vec<Vec<u8>> {
    let (mut entries, mut held) = (Vec::new(), Vec::new());
    for write in writes {
        held.push(hold_back_and_restart(world, write()));
        let new = hex::decode(world.receipt().unwrap()).unwrap();
        entries.push(new[6] + 128 * u8::from(held.len() == writes.len()));
        entries.extend([&new[11..47], &1_800_000_000_000_u64.to_be_bytes()].concat());
    }
    let check = Sha256::digest([&b"hushvault v4 receipt"[..], &FLEET.0, &entries, b"ana"].concat());
    *world.stored.lock().unwrap() = Some(hex::encode(entries) + &hex::encode(&check[..4]) + "\r\n");
    world.restart(Stretching::CHEAP);
    held
}

#[test]
fn a_receipt_of_version_4_gives_the_result_of_its_write() {
    for (write, result) in [change, reset, replace, erase]
        .into_iter()
        .zip(["changed", "changed", "changed", "erased"])
    {
        let mut world = World::usual();
        let held = as_version_4(&mut world, &[write]);
        assert!(is_unknown(&resume(&mut world), Obstacle::NotYet));
        assert_eq!(key_of(world.recover(PASSWORD)), KEY);
        world.vault.serve(&held[0]);
        assert_eq!(resume(&mut world).name(), result);
    }
}

#[test]
fn a_receipt_of_version_4_covers_every_write_in_its_list() {
    for (arrives, reason) in [(0, Obstacle::OwnChange), (2, Obstacle::EarlierChange)] {
        let mut world = World::usual();
        let held = as_version_4(&mut world, &[reset, replace, change]);
        world.vault.serve(&held[arrives]);
        assert!(is_refused(&world.recover(PASSWORD), reason));
        assert_eq!(key_of(world.recover(NEW)), KEY);
    }
}

/// See journal/bugs/a-retyped-typo-costs-again.md.
#[test]
fn a_password_that_was_called_wrong_costs_no_second_guess_while_the_record_is_the_same() {
    let mut world = World::usual();
    for password in [NEW, "typo", NEW, "typo"] {
        assert_eq!(world.recover(password).name(), "wrong");
    }
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    world.vault.count(Share([1; 32]));
    let outcome = world.call(AppRequest::Erase {
        password: typed(NEW),
    });
    assert!(
        matches!(
            outcome,
            Outcome::Wrong {
                guesses_left: 7,
                is_outdated: false
            }
        ),
        "{outcome}"
    );
    world.vault.write(Some(record(NEW, Stretching::CHEAP, KEY)));
    assert_eq!(key_of(world.recover(NEW)), KEY);
}

#[test]
fn the_tenth_wrong_password_is_locked_when_it_is_typed_again() {
    let mut world = World::usual();
    (0..9).for_each(|spent| world.vault.count(Share([spent; 32])));
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.recover("typo").name(), "locked");
}

/// See journal/bugs/a-preparation-ends-a-doubt.md.
#[test]
fn a_preparation_that_hears_locked_leaves_the_tenth_try_in_doubt() {
    let (mut world, password) = (World::usual(), typed("typo"));
    (0..9).for_each(|spent| world.vault.count(Share([spent; 32])));
    lose_the_answer(&mut world, AppRequest::Recover { password });
    world.session.renew(credentials()).unwrap();
    world.prepare(ms(1000));
    world.conduct = Box::new(|_, _| Vec::new());
    assert_eq!(world.recover("typo").name(), "unknown");
}

/// See journal/bugs/a-bookmark-names-one-write.md.
#[test]
fn a_person_with_no_key_learns_which_of_two_changes_in_doubt_took_effect() {
    let typo = AppRequest::Erase {
        password: typed("typo"),
    };
    let is_told = |later: AppRequest| {
        let mut world = World::usual();
        let held = hold_back_and_restart(&mut world, change());
        match later {
            AppRequest::Erase { .. } => assert_eq!(world.call(later).name(), "wrong"),
            _ => drop(hold_back_and_restart(&mut world, later)),
        }
        world.vault.serve(&held);
        let outcome = world.recover(PASSWORD);
        assert_eq!(outcome.name(), "refused");
        !is_refused(&outcome, Obstacle::MaybeChanged)
    };
    assert_eq!(
        [change_to("medlar-row-9"), typo].map(is_told),
        [true; 2],
        "the bookmark has lost the first one's name"
    );
}

/// A call has no time to recall so many. Each goes on where the last stopped, even in a new process.
#[test]
fn the_first_of_a_hundred_resets_in_doubt_is_named_by_its_date() {
    let mut world = World::usual();
    let (first, date) = (hold_back_and_restart(&mut world, reset()), world.date);
    for _ in 1..100 {
        hold_back_and_restart(&mut world, reset_to("medlar-row-9"));
    }
    world.vault.serve(&first);
    world.conduct = Box::new(|vault, call| vec![(ms(300), vault.serve(call).1)]);
    let calls = (1..10).find(|_| {
        world.restart(Stretching::CHEAP);
        assert_eq!(world.recover(PASSWORD).name(), "refused");
        world.acknowledge();
        world.session.password_set_at() == Some(date)
    });
    assert!(calls > Some(1), "{calls:?}");
    assert_eq!(key_of(world.recover(NEW)), KEY);
    assert!(world.session.password_set_at().is_none() && world.vault.wrong.is_empty());
}

#[test]
fn a_new_key_that_arrives_in_place_of_a_new_password_leaves_the_password_as_it_was() {
    let mut world = World::usual();
    let held = hold_back_and_restart(&mut world, replace());
    hold_back_and_restart(&mut world, change());
    world.vault.serve(&held);
    assert!(is_refused(&world.recover(NEW), Obstacle::OwnChange));
    assert_eq!(world.session.password_set_at(), None);
    assert_eq!(world.recover(PASSWORD).name(), "key");
}

/// See journal/bugs/no-password-is-named.md.
#[test]
fn once_another_device_has_written_only_a_password_that_took_effect_is_named() {
    for (arrives, reason) in [(false, Obstacle::Overtaken), (true, Obstacle::MaybeChanged)] {
        let mut world = World::usual();
        let (held, date) = (hold_back_and_restart(&mut world, change()), world.date);
        hold_back_and_restart(&mut world, reset());
        if arrives {
            world.vault.serve(&held);
        }
        (world.vault).write(Some(record("medlar-row-9", Stretching::CHEAP, KEY)));
        assert!(is_refused(&world.recover(NEW), reason));
        assert_eq!(world.session.password_set_at(), arrives.then_some(date));
    }
}

/// See journal/bugs/a-damaged-receipt-ends-a-doubt.md.
#[test]
fn a_damaged_receipt_lasts_until_its_write_can_no_longer_arrive() {
    let mut world = World::usual();
    let held = hold_back_and_restart(&mut world, change());
    world.stored.lock().unwrap().as_mut().unwrap().truncate(40);
    world.restart(Stretching::CHEAP);
    assert!(is_refused(&world.recover(PASSWORD), Obstacle::MaybeChanged));
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    world.acknowledge();
    world.vault.serve(&held);
    world.restart(Stretching::CHEAP);
    assert!(is_refused(&world.recover(PASSWORD), Obstacle::MaybeChanged));
    assert_eq!(world.session.receipt(), None);
}

/// See journal/bugs/a-receipt-refuses-every-change.md.
#[test]
fn a_reset_that_was_sent_again_under_its_own_version_refuses_one_change_and_not_all() {
    let mut world = World::usual();
    hold_back_and_restart(&mut world, reset_to("medlar-row-9"));
    world.conduct = at_finish(|_, _, _| None);
    assert_eq!(world.call(reset()).name(), "unknown");
    let first_copy = world.seen.calls.last().unwrap().clone();
    world.conduct = Box::new(move |vault, call| {
        let reply = vault.purpose_of(call).map(|_| vault.serve(call));
        vault.serve(&first_copy);
        Vec::from_iter(reply)
    });
    assert_eq!(world.call(reset()).name(), "unknown");
    world.conduct = honest();
    for result in ["refused", "erased"] {
        world.restart(Stretching::CHEAP);
        let password = typed(NEW);
        assert_eq!(world.call(AppRequest::Erase { password }).name(), result);
        world.acknowledge();
    }
}

/// See journal/bugs/a-known-typo-costs-again.md.
#[test]
fn a_known_typo_costs_no_second_guess_though_an_earlier_try_of_it_is_in_doubt() {
    for is_dead in [false, true] {
        let (mut world, password) = (World::usual(), typed("typo"));
        world.conduct = at_finish(|_, _, _| None);
        assert_eq!(world.recover("typo").name(), "unknown");
        world.conduct = honest();
        if is_dead {
            world.vault.write(Some(record(NEW, Stretching::CHEAP, KEY)));
        }
        assert_eq!(world.call(AppRequest::Erase { password }).name(), "wrong");
        assert_eq!(world.recover("typo").name(), "wrong");
        assert_eq!(world.vault.guesses_left(), 9);
    }
}

/// See journal/bugs/a-receipt-keeps-its-mark.md.
#[test]
fn a_change_that_is_invalid_or_finds_no_room_does_not_get_the_result_of_the_one_before() {
    for (new, result) in [("1234", "invalid"), ("medlar-row-9", "refused")] {
        let mut world = World::usual();
        lose_the_answer(&mut world, change());
        world.session.on_receipt(|_| false);
        assert_eq!(world.call(reset_to(new)).name(), result);
        assert!(is_unknown(&resume(&mut world), Obstacle::OwnChange));
    }
}

/// See journal/bugs/a-known-typo-costs-again.md.
#[test]
fn a_typo_that_began_under_an_old_ticket_is_known_too() {
    let mut world = World::usual();
    world.prepare(ms(1000));
    world.vault.write(Some(record(NEW, Stretching::CHEAP, KEY)));
    for _ in 0..3 {
        assert_eq!(
            world.recover("typo").to_string(),
            "Wrong password. Guesses left: 9."
        );
    }
}

/// See journal/bugs/an-erased-account-has-a-password.md.
#[test]
fn no_password_is_named_after_an_erasure() {
    let mut world = World::usual();
    lose_the_answer(&mut world, reset());
    lose_the_answer(
        &mut world,
        AppRequest::Erase {
            password: typed(NEW),
        },
    );
    assert_eq!(world.call(reset_to("1234")).name(), "invalid");
    assert!(is_unknown(&resume(&mut world), Obstacle::MaybeChanged));
    assert_eq!(world.session.password_set_at(), None);
}

/// See journal/bugs/erased-before-an-enrollment.md.
#[test]
fn a_repeat_does_not_say_erased_while_an_enrollment_can_still_arrive() {
    let mut world = World::usual();
    lose_the_answer(&mut world, erase());
    world.conduct = at_finish(|vault, call, earlier| (earlier == 0).then(|| vault.serve(call).1));
    let (password, key) = (typed(PASSWORD), BackupKey::new(KEY));
    assert_eq!(
        world.call(AppRequest::Enroll { password, key }).name(),
        "unknown"
    );
    world.conduct = honest();
    assert!(is_unknown(&world.call(erase()), Obstacle::MaybeChanged));
}

/// See journal/bugs/a-hopeless-change-costs-a-guess.md.
#[test]
fn a_typo_in_a_change_that_no_record_can_follow_costs_no_guess() {
    for (version, result) in [(998, "wrong"), (999, "invalid")] {
        let mut world = World::usual();
        world.vault.version = version;
        let (current, new) = (typed("typo"), typed(NEW));
        assert_eq!(
            world
                .call(AppRequest::ChangePassword { current, new })
                .name(),
            result
        );
    }
}

/// See journal/bugs/a-known-typo-costs-again.md.
#[test]
fn a_typo_stays_known_when_an_earlier_write_is_repeated() {
    let mut world = World::usual();
    lose_the_answer(&mut world, replace());
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.call(replace()).name(), "changed");
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.vault.guesses_left(), 9);
}

/// See journal/bugs/doubts-beside-a-second-write.md.
#[test]
fn a_typo_in_doubt_is_one_guess_though_an_earlier_write_is_repeated() {
    let mut world = World::usual();
    lose_the_answer(&mut world, replace());
    let password = typed("typo");
    lose_the_answer(&mut world, AppRequest::Recover { password });
    assert_eq!(world.vault.guesses_left(), 9);
    assert_eq!(world.call(replace()).name(), "changed");
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.vault.guesses_left(), 9, "it cost two");
}

/// See journal/bugs/doubts-beside-a-second-write.md.
#[test]
fn an_account_that_is_reset_and_erased_unheard_names_no_password() {
    let mut world = World::usual();
    lose_the_answer(&mut world, reset());
    let password = typed(NEW);
    lose_the_answer(&mut world, AppRequest::Erase { password });
    let outcome = world.recover(NEW);
    assert_eq!(world.call(AppRequest::Status).name(), "no_account");
    assert!(!is_refused(&outcome, Obstacle::EarlierChange), "{outcome}");
}
