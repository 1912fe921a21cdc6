//! Histories with changes and erasures, made by hand.

use hushvault_check::history::{Call, Got, Line};
use hushvault_check::{self as check, Rule};

use crate::by_hand::{
    RIGHT, TYPO, after_wrong, breaks, call, enroll, passes, recover, status, with,
};

const NEW: &str = "quince-hedge-7";

fn change_password(start: u64, from: &str, to: &str, result: Got) -> Line {
    Line::Change(Call {
        password: Some(from.into()),
        new_password: Some(to.into()),
        ..call(start, result, None)
    })
}

fn erase(start: u64, password: &str, result: Got) -> Line {
    Line::Erase(Call {
        password: Some(password.into()),
        ..call(start, result, None)
    })
}

#[test]
fn a_change_needs_the_password_shows_at_once_and_keeps_the_count() {
    let then = |call| after_wrong(2, [change_password(100, RIGHT, NEW, Got::Changed), call]);
    passes(then(recover(110, NEW, Got::Key, Some(8))));
    passes(then(recover(110, RIGHT, Got::Wrong, Some(7))));
    passes(then(recover(103, RIGHT, Got::Key, Some(8))));
    for call in [
        recover(110, RIGHT, Got::Key, Some(8)),
        recover(110, NEW, Got::Wrong, Some(7)),
        recover(110, NEW, Got::Key, Some(10)),
        status(110, Got::Active, Some(7)),
        with(recover(110, NEW, Got::Key, Some(8)), |call| {
            call.key = Some("bad".into())
        }),
        erase(110, RIGHT, Got::Erased),
    ] {
        breaks(Rule::Linearizable, then(call));
    }
    breaks(
        Rule::Linearizable,
        after_wrong(10, [change_password(200, RIGHT, NEW, Got::Changed)]),
    );
}

#[test]
fn a_change_in_doubt_takes_effect_once_or_never() {
    let then = |calls: &[Line]| {
        after_wrong(
            0,
            [&[change_password(10, RIGHT, NEW, Got::Unknown)], calls].concat(),
        )
    };
    let (old, new) = (
        |at| recover(at, RIGHT, Got::Key, Some(10)),
        |at| recover(at, NEW, Got::Key, Some(10)),
    );
    passes(then(&[old(20), new(30)]));
    breaks(Rule::Linearizable, then(&[new(20), old(30)]));
    breaks(
        Rule::Linearizable,
        then(&[new(20), status(30, Got::Active, Some(9))]),
    );
    breaks(
        Rule::Linearizable,
        then(&[change_password(20, NEW, RIGHT, Got::Changed), new(30)]),
    );
}

#[test]
fn an_erased_account_may_enroll_again_with_the_guesses_it_had_left() {
    let then = |calls: &[Line]| after_wrong(3, [&[erase(100, RIGHT, Got::Erased)], calls].concat());
    passes(then(&[
        status(110, Got::NoAccount, None),
        enroll(120, NEW, Got::Enrolled),
        status(130, Got::Active, Some(7)),
    ]));
    breaks(
        Rule::Linearizable,
        then(&[
            enroll(120, NEW, Got::Enrolled),
            status(130, Got::Active, Some(10)),
        ]),
    );
    breaks(
        Rule::Linearizable,
        then(&[recover(110, RIGHT, Got::Key, Some(7))]),
    );
}

#[test]
fn an_enrollment_shows_the_guesses_that_were_left_at_some_moment_after_it_took_effect() {
    let enrolled = |start, end, left| {
        with(enroll(start, NEW, Got::Enrolled), |call| {
            call.end_us = end;
            call.guesses_left = Some(left);
        })
    };
    let erased =
        |calls: &[Line]| after_wrong(3, [&[erase(100, RIGHT, Got::Erased)], calls].concat());
    let typo = |left| recover(130, TYPO, Got::Wrong, Some(left));
    passes(erased(&[enrolled(120, 125, 7), typo(6)]));
    passes(erased(&[enrolled(120, 200, 6), typo(6)]));
    passes(erased(&[
        enrolled(120, 200, 7),
        erase(130, NEW, Got::Erased),
    ]));
    for left in [10, 8, 6] {
        breaks(
            Rule::Linearizable,
            erased(&[enrolled(120, 125, left), typo(6)]),
        );
    }
    // It began when all ten were left, and took effect when seven were.
    breaks(Rule::Linearizable, erased(&[enrolled(6, 125, 10)]));

    passes([enrolled(120, 125, 10), typo(9)]);
    passes([enrolled(120, 200, 9), typo(9)]);
    breaks(Rule::OnlyWrongTriesCost, [enrolled(120, 125, 9), typo(9)]);
    breaks(Rule::LockedForGood, [enrolled(120, 125, 0)]);
}

fn replace_key(start: u64, key: &str, result: Got) -> Line {
    Line::Change(Call {
        password: Some(RIGHT.into()),
        key: Some(key.into()),
        ..call(start, result, None)
    })
}

#[test]
fn no_kind_of_change_hides_an_eleventh_guess_an_early_lockout_a_reset_or_another_key() {
    for result in [Got::Refused, Got::Unknown, Got::Changed] {
        let erased = if result == Got::Changed {
            Got::Erased
        } else {
            result
        };
        for change in [
            change_password(200, RIGHT, NEW, result),
            replace_key(200, "decade", result),
            erase(200, RIGHT, erased),
        ] {
            let fails = |calls: &[Line]| {
                let lines =
                    after_wrong(9, [change.clone()].into_iter().chain(calls.iter().cloned()));
                assert_ne!(
                    check::lines(lines).violations,
                    [],
                    "{change:?}, then {calls:?}"
                );
            };
            fails(&[
                recover(300, TYPO, Got::Wrong, None),
                erase(300, TYPO, Got::Wrong),
            ]);
            fails(&[status(300, Got::Locked, None)]);
            fails(&[
                enroll(300, NEW, Got::Unknown),
                status(310, Got::Active, Some(2)),
            ]);
            fails(&[with(recover(300, RIGHT, Got::Key, None), |call| {
                call.key = Some("bad".into())
            })]);
        }
    }
}

#[test]
fn a_replaced_key_never_comes_back() {
    let new = with(recover(20, RIGHT, Got::Key, None), |call| {
        call.key = Some("decade".into())
    });
    let old = recover(30, RIGHT, Got::Key, None);
    passes(after_wrong(
        0,
        [replace_key(10, "decade", Got::Unknown), old.clone()],
    ));
    breaks(
        Rule::Linearizable,
        after_wrong(0, [replace_key(10, "decade", Got::Changed), old.clone()]),
    );
    breaks(
        Rule::Linearizable,
        after_wrong(0, [replace_key(10, "decade", Got::Unknown), new, old]),
    );
}

#[test]
fn a_change_must_say_what_it_stores() {
    for result in [Got::Changed, Got::Unknown] {
        breaks(
            Rule::WellFormed,
            after_wrong(
                0,
                [with(replace_key(10, "", result), |call| call.key = None)],
            ),
        );
    }
}

#[test]
fn a_right_try_whose_client_left_before_a_change_costs_nothing_after_it() {
    for result in [Got::Changed, Got::Unknown] {
        let leaving_at = |end_us| {
            let right = with(recover(100, RIGHT, Got::Unknown, None), |call| {
                call.end_us = end_us
            });
            after_wrong(
                9,
                [
                    right,
                    change_password(200, RIGHT, NEW, result),
                    status(300, Got::Locked, None),
                ],
            )
        };
        passes(leaving_at(200));
        breaks(Rule::Linearizable, leaving_at(199));
    }
}

#[test]
fn a_change_in_doubt_excuses_no_try_that_the_old_password_outlived() {
    let seen = |look| {
        let doubts = [
            change_password(100, RIGHT, NEW, Got::Unknown),
            recover(110, RIGHT, Got::Unknown, None),
        ];
        after_wrong(
            9,
            doubts
                .into_iter()
                .chain([look, status(300, Got::Locked, None)]),
        )
    };
    passes(seen(status(200, Got::Active, Some(1))));
    breaks(
        Rule::Linearizable,
        seen(recover(200, RIGHT, Got::Key, Some(1))),
    );
}

#[test]
fn a_delayed_enrollment_does_not_undo_an_erasure() {
    let sent_at = |start| {
        let erased = erase(20, RIGHT, Got::Erased);
        after_wrong(
            0,
            [
                enroll(start, NEW, Got::Unknown),
                erased,
                status(30, Got::Active, None),
            ],
        )
    };
    passes(sent_at(15));
    breaks(Rule::Linearizable, sent_at(14));
}

#[test]
fn a_delayed_change_does_not_undo_a_later_one() {
    let changes = [
        replace_key(10, "decade", Got::Unknown),
        replace_key(20, "facade", Got::Changed),
    ];
    let then = |key: &str| {
        let recovered = with(recover(30, RIGHT, Got::Key, None), |call| {
            call.key = Some(key.into())
        });
        after_wrong(0, changes.iter().cloned().chain([recovered]))
    };
    passes(then("facade"));
    breaks(Rule::Linearizable, then("decade"));
}

fn reset(start: u64, key: &str, result: Got) -> Line {
    Line::Reset(Call {
        key: Some(key.into()),
        new_password: Some(NEW.into()),
        ..call(start, result, None)
    })
}

#[test]
fn a_reset_needs_the_key_gives_no_guess_back_and_opens_no_locked_account() {
    let then = |call| after_wrong(2, [reset(100, "c0ffee", Got::Changed), call]);
    passes(then(recover(110, NEW, Got::Key, Some(8))));
    breaks(
        Rule::Linearizable,
        then(recover(110, NEW, Got::Key, Some(10))),
    );
    breaks(
        Rule::Linearizable,
        then(recover(110, RIGHT, Got::Key, Some(8))),
    );
    breaks(
        Rule::Linearizable,
        after_wrong(2, [reset(100, "decade", Got::Changed)]),
    );
    breaks(
        Rule::Linearizable,
        after_wrong(10, [reset(200, "c0ffee", Got::Changed)]),
    );
    breaks(
        Rule::Linearizable,
        after_wrong(
            9,
            [
                reset(200, "decade", Got::Unknown),
                status(300, Got::Locked, None),
            ],
        ),
    );
}

#[test]
fn a_reset_is_invalid_only_while_the_account_holds_another_key() {
    passes(after_wrong(2, [reset(100, "decade", Got::Invalid)]));
    for (wrong, key) in [(2, "c0ffee"), (10, "decade")] {
        let history = after_wrong(wrong, [reset(200, key, Got::Invalid)]);
        breaks(Rule::Linearizable, history);
    }
}

#[test]
fn a_reset_that_hears_locked_may_have_taken_effect_but_only_with_the_key_and_before_a_real_lock() {
    let story = |key, deletion| {
        let slow = Call {
            key: Some(String::from(key)),
            new_password: Some(NEW.into()),
            end_us: call(300, Got::Locked, None).end_us,
            ..call(100, Got::Locked, None)
        };
        after_wrong(
            2,
            [
                Line::Reset(slow),
                recover(110, NEW, Got::Key, Some(8)),
                Line::Delete(call(deletion, Got::Locked, None)),
            ],
        )
    };
    passes(story("c0ffee", 200));
    breaks(Rule::Linearizable, story("decade", 200));
    breaks(Rule::Linearizable, story("c0ffee", 101));
    breaks(Rule::Linearizable, story("c0ffee", 400));
}

#[test]
fn a_deletion_locks_at_once_and_for_good_and_one_in_doubt_may_come_at_any_time() {
    let delete = |result| Line::Delete(call(100, result, None));
    passes(after_wrong(
        2,
        [delete(Got::Locked), recover(103, RIGHT, Got::Key, Some(8))],
    ));
    passes([delete(Got::Locked), enroll(110, NEW, Got::Locked)]);
    for late in [
        recover(110, RIGHT, Got::Key, Some(8)),
        enroll(110, NEW, Got::Enrolled),
        reset(110, "c0ffee", Got::Changed),
    ] {
        breaks(
            Rule::Linearizable,
            after_wrong(2, [delete(Got::Locked), late]),
        );
    }
    let then = |result| {
        after_wrong(
            2,
            [
                delete(result),
                change_password(200, RIGHT, NEW, Got::Changed),
                status(300, Got::Locked, None),
            ],
        )
    };
    passes(then(Got::Unknown));
    breaks(Rule::Linearizable, then(Got::Refused));
}
