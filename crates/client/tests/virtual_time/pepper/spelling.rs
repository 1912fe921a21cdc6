//! No spelling costs a right password a guess, whichever the record has and whenever it changes.

use hushvault_client::machine::AppRequest;
use hushvault_client::pepper::Checks;
use hushvault_client::{BackupKey, Password, Spelling, Stretched, Stretching};
use hushvault_edge::password::NewRecordExt;
use hushvault_protocol::wire::NewRecord;

use crate::repeats::lose_the_answer;
use crate::requests::key_of;
use crate::vault::{FLEET, KEY, PASSWORD, binding, pepper};
use crate::world::{World, honest, is_finish, ms, typed};

const PERSIAN: &str = "۸۳۰۲۹۱۷";
const ASCII: &str = "8302917";
const BOTH: [Spelling; 2] = [Spelling::Nfkc, Spelling::Folded];

fn stretched(spelling: Spelling, text: &str, cost: Stretching) -> Stretched {
    (Password::new(text).stretch_as(spelling, &FLEET, &binding().account, Some(&pepper()), cost))
        .unwrap()
}

fn record_in(spelling: Spelling, text: &str, cost: Stretching) -> NewRecord {
    let check = Checks::new(Some(&pepper()), &binding()).of(spelling);
    NewRecord::new(
        &binding(),
        &stretched(spelling, text, cost),
        cost,
        check,
        &BackupKey::new(KEY),
    )
}

fn world_with(spelling: Spelling, text: &str) -> World {
    let mut world = World::usual();
    world
        .vault
        .write(Some(record_in(spelling, text, Stretching::CHEAP)));
    world
}

fn tries(text: &str) -> [(AppRequest, &'static str); 4] {
    let key = BackupKey::new(KEY);
    [
        (
            AppRequest::Recover {
                password: typed(text),
            },
            "key",
        ),
        (
            AppRequest::ChangePassword {
                current: typed(text),
                new: typed(text),
            },
            "changed",
        ),
        (
            AppRequest::ReplaceKey {
                password: typed(text),
                key,
            },
            "changed",
        ),
        (
            AppRequest::Erase {
                password: typed(text),
            },
            "erased",
        ),
    ]
}

#[test]
fn a_pin_opens_from_any_keypad_and_with_whatever_a_paste_adds() {
    let mut world = World::usual();
    world.vault.write(None);
    let (password, key) = (typed(PERSIAN), BackupKey::new(KEY));
    assert_eq!(
        world.call(AppRequest::Enroll { password, key }).name(),
        "enrolled"
    );
    for text in [
        PERSIAN,
        ASCII,
        "٨٣٠٢٩١٧",
        "\u{feff}\u{202a}८३०२९१७\u{202c} \n",
    ] {
        assert_eq!(key_of(world.recover(text)), KEY);
    }
    assert_eq!(world.recover("۸۳۰۲۹۱۸").name(), "wrong");
}

#[test]
fn a_record_of_either_spelling_takes_the_password_as_it_was_typed() {
    for spelling in BOTH {
        for text in [PASSWORD, PERSIAN, "\u{feff}plum tree "] {
            for (request, expected) in tries(text) {
                assert_eq!(world_with(spelling, text).call(request).name(), expected);
            }
        }
    }
}

#[test]
fn a_spelling_that_changes_between_open_and_finish_costs_no_guess() {
    for (before, after) in [(BOTH[0], BOTH[1]), (BOTH[1], BOTH[0])] {
        for (text, is_prepared) in [(PERSIAN, false), (PERSIAN, true), (PASSWORD, true)] {
            for (request, expected) in tries(text) {
                let (mut world, mut serve) = (world_with(before, text), honest());
                world.conduct = Box::new(move |vault, call| {
                    if is_finish(call) && vault.version == 2 {
                        vault.write(Some(record_in(after, text, Stretching::CHEAP)));
                    }
                    serve(vault, call)
                });
                if is_prepared {
                    world.prepare(ms(3000));
                }
                assert_eq!(world.call(request).name(), expected);
                assert!(world.vault.wrong.is_empty());
            }
        }
    }
}

/// A spelling that followed the text would tell a box something about it.
#[test]
fn a_new_password_is_folded_and_a_new_key_keeps_the_spelling_whatever_the_text() {
    for text in [PERSIAN, ASCII] {
        let [_, (change, _), (replace, _), _] = tries(text);
        let reset = AppRequest::ResetPassword {
            key: BackupKey::new(KEY),
            new: typed(text),
        };
        for (request, spelling) in [
            (change, Spelling::Folded),
            (reset, Spelling::Folded),
            (replace, Spelling::Nfkc),
        ] {
            let mut world = world_with(Spelling::Nfkc, text);
            assert_eq!(world.call(request).name(), "changed");
            let expected = record_in(spelling, text, Stretching::CHEAP);
            assert_eq!(
                serde_json::json!(world.vault.record),
                serde_json::json!(expected)
            );
        }
    }
}

#[test]
fn only_an_unprepared_password_that_folding_changes_is_stretched_twice() {
    for (text, is_prepared, stretches) in [
        (PASSWORD, false, 1),
        (PERSIAN, true, 1),
        (PERSIAN, false, 2),
    ] {
        let mut world = world_with(Spelling::Nfkc, text);
        world.stretching_takes = ms(1000);
        if is_prepared {
            world.prepare(ms(3000));
        }
        let start = world.now;
        assert_eq!(key_of(world.recover(text)), KEY);
        assert_eq!((world.now - start).as_secs(), stretches);
    }
}

#[test]
fn what_cannot_be_spelt_as_the_record_is_never_tried() {
    let marked = || {
        Password::new("\u{feff}8302917")
            .only_if_folded("a mark")
            .into()
    };
    let ahead = |spelling, text| stretched(spelling, text, Stretching::CHEAP).into();
    for (spelling, enrolled, password, expected) in [
        (Spelling::Nfkc, ASCII, marked(), "invalid"),
        (Spelling::Folded, ASCII, marked(), "key"),
        (Spelling::Folded, ASCII, typed("\u{200e} "), "invalid"),
        (Spelling::Nfkc, "\u{200e} ", typed("\u{200e} "), "key"),
        (
            Spelling::Nfkc,
            PERSIAN,
            ahead(Spelling::Folded, PERSIAN),
            "refused",
        ),
        (
            Spelling::Folded,
            PERSIAN,
            ahead(Spelling::Nfkc, PERSIAN),
            "refused",
        ),
        (Spelling::Nfkc, ASCII, ahead(Spelling::Folded, ASCII), "key"),
    ] {
        let mut world = world_with(spelling, enrolled);
        assert_eq!(
            world.call(AppRequest::Recover { password }).name(),
            expected
        );
        assert_eq!(world.vault.tries.is_empty(), expected != "key");
    }
}

/// See journal/bugs/another-keypad-is-another-guess.md.
#[test]
fn a_typo_from_another_keypad_is_the_same_guess_only_where_it_is_the_same_password() {
    for is_lost in [false, true] {
        for (spelling, enrolled, expected) in [
            (Spelling::Folded, PASSWORD, "wrong"),
            (Spelling::Nfkc, PERSIAN, "key"),
        ] {
            let (mut world, password) = (world_with(spelling, enrolled), typed(ASCII));
            match is_lost {
                true => lose_the_answer(&mut world, AppRequest::Recover { password }),
                false => assert_eq!(world.recover(ASCII).name(), "wrong"),
            }
            world.conduct = honest();
            assert_eq!(world.recover(PERSIAN).name(), expected);
            assert_eq!(world.vault.guesses_left(), 9);
        }
    }
}

/// See journal/bugs/digits-of-another-keypad.md.
#[test]
#[should_panic(expected = "known issue")]
fn a_pin_of_the_first_release_costs_no_guess_from_another_keypad() {
    let mut world = world_with(Spelling::Nfkc, PERSIAN);
    assert_eq!(key_of(world.recover(PERSIAN)), KEY);
    assert_ne!(world.recover(ASCII).name(), "wrong", "known issue");
}

/// See journal/bugs/digits-of-another-keypad.md.
#[test]
#[should_panic(expected = "known issue")]
fn a_new_record_shows_the_check_that_the_first_release_knows() {
    let mut world = world_with(Spelling::Nfkc, PASSWORD);
    let known = world.vault.record.as_ref().unwrap().pepper_check;
    let (key, new) = (BackupKey::new(KEY), typed(PASSWORD));
    let outcome = world.call(AppRequest::ResetPassword { key, new });
    assert_eq!(outcome.name(), "changed");
    assert!(
        world.vault.record.unwrap().pepper_check == known,
        "known issue"
    );
}
