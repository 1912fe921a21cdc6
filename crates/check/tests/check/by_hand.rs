//! For each rule, a history that breaks it, beside the nearest one that does not.

use hushvault_check::history::{Call, Got, Line};
use hushvault_check::{self as check, Rule};

use crate::model::call_mut;

pub const RIGHT: &str = "plum-tree-41";
pub const TYPO: &str = "plum-tree-14";
const KEY: &str = "c0ffee";

/// Every call lasts 5 µs unless it is given another end.
pub fn call(start_us: u64, result: Got, guesses_left: Option<u8>) -> Call {
    Call {
        account: "ana".into(),
        start_us,
        end_us: start_us + 5,
        result,
        guesses_left,
        ..Call::default()
    }
}

pub fn enroll(start: u64, password: &str, result: Got) -> Line {
    Line::Enroll(Call {
        password: Some(password.into()),
        key: Some(KEY.into()),
        ..call(start, result, None)
    })
}

pub fn recover(start: u64, password: &str, result: Got, left: Option<u8>) -> Line {
    let key = (result == Got::Key).then(|| KEY.into());
    Line::Recover(Call {
        password: Some(password.into()),
        key,
        ..call(start, result, left)
    })
}

pub fn status(start: u64, result: Got, left: Option<u8>) -> Line {
    Line::Status(call(start, result, left))
}

pub fn with(mut line: Line, change: impl FnOnce(&mut Call)) -> Line {
    change(call_mut(&mut line));
    line
}

/// An enrollment at 0, a wrong guess at each of 10, 20 and so on, and then `rest`.
pub fn after_wrong(guesses: u8, rest: impl IntoIterator<Item = Line>) -> Vec<Line> {
    let wrong = (1..=guesses).map(|n| recover(10 * u64::from(n), TYPO, Got::Wrong, Some(10 - n)));
    [enroll(0, RIGHT, Got::Enrolled)]
        .into_iter()
        .chain(wrong)
        .chain(rest)
        .collect()
}

#[track_caller]
pub fn passes(lines: impl IntoIterator<Item = Line>) {
    assert_eq!(check::lines(lines).violations, []);
}

#[track_caller]
pub fn breaks(rule: Rule, lines: impl IntoIterator<Item = Line>) {
    let findings = check::lines(lines);
    assert!(
        findings
            .violations
            .iter()
            .any(|violation| violation.rule == rule),
        "{findings}"
    );
}

#[test]
fn an_eleventh_verdict_fails_whatever_the_vault_counts() {
    let at_once = |count| after_wrong(0, vec![recover(10, TYPO, Got::Wrong, None); count]);
    passes(at_once(10));
    breaks(Rule::AtMostTenVerdicts, at_once(11));
    breaks(
        Rule::AtMostTenVerdicts,
        after_wrong(10, [recover(50, TYPO, Got::Wrong, Some(5))]),
    );
}

#[test]
fn two_wrong_tries_cannot_share_a_guess() {
    breaks(
        Rule::EveryWrongGuessCounts,
        after_wrong(1, [recover(10, TYPO, Got::Wrong, Some(9))]),
    );
    breaks(
        Rule::EveryWrongGuessCounts,
        after_wrong(0, [recover(10, TYPO, Got::Wrong, Some(10))]),
    );
}

#[test]
fn a_lockout_needs_ten_wrong_tries() {
    let locked_after = |tenth| after_wrong(9, [tenth, status(200, Got::Locked, None)]);
    passes(after_wrong(9, [recover(200, RIGHT, Got::Key, Some(1))]));
    passes(locked_after(recover(100, TYPO, Got::Unknown, None)));
    for tenth in [
        recover(100, RIGHT, Got::Unknown, None),
        recover(100, TYPO, Got::Refused, None),
        recover(100, TYPO, Got::Locked, None),
        recover(206, TYPO, Got::Unknown, None),
        with(recover(100, TYPO, Got::Unknown, None), |call| {
            call.forged = true
        }),
    ] {
        breaks(Rule::NotLockedBeforeTen, locked_after(tenth));
    }
}

#[test]
fn neither_a_right_password_nor_a_retry_costs_a_guess() {
    breaks(
        Rule::OnlyWrongTriesCost,
        after_wrong(0, [recover(10, RIGHT, Got::Key, Some(9))]),
    );
    breaks(
        Rule::OnlyWrongTriesCost,
        after_wrong(0, [recover(10, TYPO, Got::Wrong, Some(8))]),
    );
    let after_vanishing = |password| {
        [
            recover(10, password, Got::Unknown, None),
            status(20, Got::Active, Some(9)),
        ]
    };
    passes(after_wrong(0, after_vanishing(TYPO)));
    breaks(
        Rule::OnlyWrongTriesCost,
        after_wrong(0, after_vanishing(RIGHT)),
    );
}

#[test]
fn a_try_in_doubt_may_count_long_after_its_end_but_cannot_be_taken_back() {
    let seen = |first, second| {
        let looks = [
            status(100, Got::Active, Some(first)),
            status(200, Got::Active, Some(second)),
        ];
        after_wrong(
            0,
            looks
                .into_iter()
                .chain([recover(10, TYPO, Got::Unknown, None)]),
        )
    };
    passes(seen(10, 10));
    passes(seen(10, 9));
    breaks(Rule::AcknowledgedShows, seen(9, 10));
}

#[test]
fn a_wrong_try_cannot_take_a_guess_that_was_already_gone() {
    let gone = [
        recover(10, TYPO, Got::Unknown, None),
        status(20, Got::Active, Some(9)),
    ];
    let then_wrong = |left| {
        gone.clone()
            .into_iter()
            .chain([recover(30, TYPO, Got::Wrong, Some(left))])
    };
    passes(after_wrong(0, then_wrong(8)));
    breaks(Rule::AcknowledgedShows, after_wrong(0, then_wrong(9)));
}

#[test]
fn locked_is_for_good() {
    passes(after_wrong(
        10,
        [
            enroll(200, TYPO, Got::Locked),
            enroll(210, TYPO, Got::Exists),
        ],
    ));
    passes(after_wrong(10, [recover(105, RIGHT, Got::Key, Some(1))]));
    breaks(
        Rule::LockedForGood,
        after_wrong(10, [recover(106, RIGHT, Got::Key, Some(1))]),
    );
    breaks(
        Rule::LockedForGood,
        after_wrong(10, [status(200, Got::NoAccount, None)]),
    );
    breaks(
        Rule::LockedForGood,
        after_wrong(10, [enroll(200, TYPO, Got::Enrolled)]),
    );
}

#[test]
fn what_was_acknowledged_shows_at_once_give_or_take_the_slack() {
    breaks(
        Rule::AcknowledgedShows,
        after_wrong(0, [status(6, Got::NoAccount, None)]),
    );
    let stale = |slack_us| {
        let clocks = [Line::Clock { slack_us }, Line::Clock { slack_us: 0 }];
        after_wrong(
            3,
            clocks.into_iter().chain([status(40, Got::Active, Some(8))]),
        )
    };
    passes(stale(5));
    breaks(Rule::AcknowledgedShows, stale(4));
}

#[test]
fn only_the_enrolled_password_gets_only_the_enrolled_key() {
    let got_key = |key: &str| {
        with(recover(10, RIGHT, Got::Key, Some(10)), |call| {
            call.key = Some(key.into())
        })
    };
    passes(after_wrong(0, [got_key("C0FFEE")]));
    for line in [
        got_key("decade"),
        recover(10, TYPO, Got::Key, Some(10)),
        recover(10, RIGHT, Got::Wrong, Some(9)),
        with(recover(10, TYPO, Got::Wrong, Some(9)), |call| {
            call.key = Some(KEY.into())
        }),
    ] {
        breaks(Rule::ExactKeyToItsOwner, after_wrong(0, [line]));
    }
}

#[test]
fn one_enrollment_wins() {
    breaks(
        Rule::OneEnrollmentWins,
        after_wrong(0, [enroll(0, TYPO, Got::Enrolled)]),
    );
    breaks(
        Rule::OneEnrollmentWins,
        [
            enroll(0, RIGHT, Got::Refused),
            enroll(10, TYPO, Got::Exists),
        ],
    );
    let rivals = [
        enroll(0, RIGHT, Got::Unknown),
        enroll(0, TYPO, Got::Unknown),
        recover(10, TYPO, Got::Key, None),
    ];
    passes(rivals.clone());
    breaks(
        Rule::ExactKeyToItsOwner,
        rivals
            .into_iter()
            .chain([recover(10, RIGHT, Got::Key, None)]),
    );
}

#[test]
fn an_enrollment_whose_retry_finds_the_account_locked_may_have_made_it() {
    let with_enrollment = |start, end_us| {
        let mut lines = after_wrong(10, []);
        lines[0] = with(enroll(start, RIGHT, Got::Locked), |call| {
            call.end_us = end_us
        });
        lines
    };
    passes(with_enrollment(0, 200));
    breaks(Rule::OneEnrollmentWins, with_enrollment(150, 200));
    breaks(Rule::NotLockedBeforeTen, with_enrollment(0, 50));
}

#[test]
fn only_a_bad_request_is_invalid() {
    let invalid = |malformed| {
        let mut line = status(100, Got::Invalid, None);
        crate::model::call_mut(&mut line).malformed = malformed;
        let outage = Line::NoMajority {
            start_us: 50,
            end_us: 200,
        };
        after_wrong(0, [outage, line])
    };
    passes(invalid(true));
    breaks(Rule::GoodRequestsAreValid, invalid(false));
}

#[test]
fn a_call_wholly_without_a_majority_gets_no_answer() {
    let span = |start_us, end_us| Line::NoMajority { start_us, end_us };
    let answer = || status(100, Got::Active, Some(10));
    for result in [Got::Refused, Got::Unknown, Got::Denied] {
        passes(after_wrong(0, [span(50, 200), status(100, result, None)]));
    }
    passes(after_wrong(0, [span(50, 104), span(105, 200), answer()]));
    passes(after_wrong(
        0,
        [span(100, 200), Line::Clock { slack_us: 1 }, answer()],
    ));
    passes(after_wrong(
        0,
        [span(50, 105), Line::Clock { slack_us: 1 }, answer()],
    ));
    for spans in [
        [span(100, 105), span(300, 400)],
        [span(102, 200), span(50, 102)],
        [span(50, 200), span(60, 70)],
    ] {
        breaks(
            Rule::NoMajorityNoAnswer,
            after_wrong(0, spans.into_iter().chain([answer()])),
        );
    }
}

#[test]
fn a_forged_token_gets_nothing() {
    let forged = |result| [with(status(10, result, None), |call| call.forged = true)];
    passes(forged(Got::Denied));
    breaks(Rule::ForgedGetsNothing, forged(Got::NoAccount));
}

/// The slow verdict says that it was the second guess, so only the try in doubt can be the first.
#[test]
fn answers_that_fit_in_pairs_but_not_together_are_not_linearizable() {
    let with_doubt_at = |start| {
        let slow = with(recover(10, TYPO, Got::Wrong, Some(8)), |call| {
            call.end_us = 100
        });
        after_wrong(
            0,
            [
                slow,
                status(20, Got::Active, Some(9)),
                recover(start, TYPO, Got::Unknown, None),
            ],
        )
    };
    passes(with_doubt_at(25));
    breaks(Rule::Linearizable, with_doubt_at(26));
}

#[test]
fn a_malformed_or_empty_history_fails() {
    breaks(Rule::WellFormed, []);
    breaks(Rule::WellFormed, [Line::Clock { slack_us: 0 }]);
    for line in [
        with(status(10, Got::Active, None), |call| call.end_us = 9),
        with(recover(10, TYPO, Got::Unknown, None), |call| {
            call.password = None
        }),
        with(recover(10, RIGHT, Got::Key, None), |call| call.key = None),
        status(10, Got::Exists, None),
        Line::NoMajority {
            start_us: 2,
            end_us: 1,
        },
    ] {
        breaks(Rule::WellFormed, after_wrong(0, [line]));
    }
}

#[test]
fn a_violation_names_the_promise_the_account_and_the_calls() {
    let findings = check::lines(after_wrong(0, [status(6, Got::NoAccount, None)]));
    let expected = r#"promise 5 (acknowledged means safe) is broken on account "ana": a call that began after the enrollment did not find it
  line 1: an enrollment from 0 to 5 µs got "enrolled"
  line 2: a status request from 6 to 11 µs got "no_account"
2 calls (2 answered) on 1 accounts (0 locked): 1 violation"#;
    assert_eq!(findings.to_string(), expected);
}
