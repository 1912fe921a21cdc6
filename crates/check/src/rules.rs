//! The promises, one function each. They say in plain words what went wrong; whatever they let through must
//! still be linearizable.
//!
//! Guesses are counted from the tries that clients made. `guesses_left` is a claim to be held against that
//! count, and never excuses anything.

use super::account::Account;
use super::entry::{Entry, FRESH, GUESSES, LOCKED, Op};
use super::findings::{Rule, Violation};
use super::{changes, linearize, owner};
use crate::history::Got;

/// Each rule reports its first offence on the account.
pub fn check(account: &Account) -> Vec<Violation> {
    let mut violations = Vec::new();
    violations.extend(well_formed(account));
    violations.extend(forged_gets_nothing(account));
    violations.extend(good_requests_are_valid(account));
    violations.extend(no_majority_no_answer(account));
    violations.extend(keys_come_only_as_verdicts(account));
    violations.extend(at_most_ten_verdicts(account));
    violations.extend(every_wrong_guess_counts(account));
    violations.extend(counts_are_possible(account));
    // The rest take it that an account has one record for life.
    if changes::may_have_changed(account) {
        violations.extend(changes::check(account));
        return violations;
    }
    violations.extend(nothing_is_forgotten(account));
    match owner::candidates(account) {
        Err(violation) => violations.push(violation),
        Ok(owners) => {
            violations.extend(nothing_is_invented(account, &owners));
            if violations.is_empty() {
                violations.extend(linearize::check(account, &owners));
            }
        }
    }
    violations
}

fn well_formed(account: &Account) -> Option<Violation> {
    account
        .calls
        .iter()
        .find_map(|call| Some(account.violation(Rule::WellFormed, flaw(call)?, [call])))
}

fn flaw(call: &Entry) -> Option<&'static str> {
    let is_try = matches!(call.op, Op::Recover | Op::Change | Op::Erase);
    let fits_op = match call.result {
        Got::Enrolled | Got::Exists => call.op == Op::Enroll,
        Got::Key => call.op == Op::Recover,
        Got::Wrong => is_try,
        Got::Changed => matches!(call.op, Op::Change | Op::Reset),
        Got::Erased => call.op == Op::Erase,
        Got::Active => matches!(call.op, Op::Status | Op::Count),
        Got::NoAccount => !matches!(call.op, Op::Enroll | Op::Delete),
        Got::Locked | Got::Refused | Got::Unknown | Got::Denied | Got::Invalid => true,
    };
    let needs_key = matches!(call.result, Got::Enrolled | Got::Key) || call.is_in_doubt(Op::Enroll);
    let needs_password = needs_key
        || (is_try
            && (matches!(call.result, Got::Wrong | Got::Changed | Got::Erased)
                || call.is_in_doubt(call.op)));
    if call.end < call.start {
        Some("a call ends before it starts")
    } else if !fits_op {
        Some("a call has a result that its kind of request cannot have")
    } else if needs_password && call.password.is_none() {
        Some("a call lacks its password")
    } else if needs_key && call.key.is_none() {
        Some("a call lacks its key")
    } else if call.op == Op::Change && call.may_write() && call.new_password.or(call.key).is_none()
    {
        Some("a change has neither a new password nor a key")
    } else if call.op == Op::Reset && call.may_write() && call.new_password.and(call.key).is_none()
    {
        Some("a reset lacks its new password or its key")
    } else {
        None
    }
}

fn forged_gets_nothing(account: &Account) -> Option<Violation> {
    let call = account
        .calls
        .iter()
        .find(|call| call.forged && call.is_answered())?;
    Some(account.violation(
        Rule::ForgedGetsNothing,
        "a forged token got an answer",
        [call],
    ))
}

/// A reset's `invalid` is an answer, and is held against the account's key like any other.
fn good_requests_are_valid(account: &Account) -> Option<Violation> {
    let call = account
        .that_got(Got::Invalid)
        .find(|call| call.op != Op::Reset && !call.malformed && !call.forged)?;
    let what = "a good request was called invalid";
    Some(account.violation(Rule::GoodRequestsAreValid, what, [call]))
}

fn no_majority_no_answer(account: &Account) -> Option<Violation> {
    account
        .calls
        .iter()
        .filter(|call| call.is_answered())
        .find_map(|call| {
            let line = account.conditions.outage_around(call)?;
            let what = format!(
                "a call was answered within the span without a majority that begins on line {line}"
            );
            Some(account.violation(Rule::NoMajorityNoAnswer, what, [call]))
        })
}

fn keys_come_only_as_verdicts(account: &Account) -> Option<Violation> {
    let leaks = |call: &&Entry| {
        !matches!(call.op, Op::Enroll | Op::Change | Op::Reset)
            && call.result != Got::Key
            && call.key.is_some()
    };
    let call = account.calls.iter().find(leaks)?;
    Some(account.violation(
        Rule::ExactKeyToItsOwner,
        "a key came back with another result",
        [call],
    ))
}

fn at_most_ten_verdicts(account: &Account) -> Option<Violation> {
    let verdicts = account.that_got(Got::Wrong).count();
    (verdicts > GUESSES).then(|| {
        let what = format!("{verdicts} tries were told that their password is wrong");
        account.violation(Rule::AtMostTenVerdicts, what, account.that_got(Got::Wrong))
    })
}

fn every_wrong_guess_counts(account: &Account) -> Option<Violation> {
    let mut counted_as = [None; GUESSES];
    account.that_got(Got::Wrong).find_map(|call| {
        let earlier = counted_as
            .get_mut(usize::from(call.guesses_left?))?
            .replace(call)?;
        let what = "two wrong tries were counted as the same guess";
        Some(account.violation(Rule::EveryWrongGuessCounts, what, [earlier, call]))
    })
}

fn counts_are_possible(account: &Account) -> Option<Violation> {
    let call = account
        .calls
        .iter()
        .find(|call| call.is_answered() && call.claim().is_none())?;
    let rule = if call.guesses_left == Some(0) {
        Rule::LockedForGood
    } else {
        Rule::EveryWrongGuessCounts
    };
    Some(account.violation(
        rule,
        "an answer has a number of guesses left that its result rules out",
        [call],
    ))
}

/// No call finds the account short of where it was known to be before the call began.
fn nothing_is_forgotten(account: &Account) -> Option<Violation> {
    let mut verdicts: Vec<_> = account.that_got(Got::Wrong).collect();
    verdicts.sort_by_key(|call| call.end);
    let (first_to_show, last_to_miss) = (account.first_to_show(), account.last_to_miss());
    (FRESH..=LOCKED).rev().find_map(|stage| {
        let late = last_to_miss[stage]?;
        let are_over = |calls: &&[&Entry]| {
            calls
                .last()
                .is_some_and(|last| account.over(last) < late.start)
        };
        let by_count = verdicts.get(..stage - FRESH).filter(are_over);
        let evidence = by_count.or(Some(first_to_show[stage].as_slice()).filter(are_over))?;
        let (rule, what) = match stage {
            LOCKED => (
                Rule::LockedForGood,
                "a call that began after the lockout did not find it locked".into(),
            ),
            FRESH => (
                Rule::AcknowledgedShows,
                "a call that began after the enrollment did not find it".into(),
            ),
            _ => {
                let spent = stage - FRESH;
                (
                    Rule::AcknowledgedShows,
                    format!("a call that began after wrong guess {spent} did not find it"),
                )
            }
        };
        Some(account.violation(rule, what, evidence.iter().copied().chain([late])))
    })
}

/// No answer shows an enrollment, or more wrong guesses, than clients had begun to send by then.
fn nothing_is_invented<'a>(account: &Account<'a>, owners: &[&'a Entry]) -> Option<Violation> {
    let first_to_show = account.first_to_show();
    let shows_account = first_to_show[FRESH]?;
    if owners
        .first()
        .is_none_or(|owner| account.over(shows_account) < owner.start)
    {
        let what = "the account was there before any enrollment that could have made it";
        return Some(account.violation(Rule::OneEnrollmentWins, what, [shows_account]));
    }
    let may_be_wrong = |call: &Entry| owners.iter().any(|owner| owner.password != call.password);
    let may_cost = |call: &&Entry| {
        call.result == Got::Wrong || (call.is_in_doubt(Op::Recover) && may_be_wrong(call))
    };
    let tries: Vec<_> = account
        .calls
        .iter()
        .filter(may_cost)
        .take(GUESSES)
        .collect();
    (1..=GUESSES).rev().find_map(|spent| {
        let call = first_to_show[FRESH + spent]?;
        let sent = tries.partition_point(|tried| tried.start <= account.over(call));
        (sent < spent).then(|| {
            let (rule, state) = match spent {
                GUESSES => (Rule::NotLockedBeforeTen, "was locked".into()),
                _ => (
                    Rule::OnlyWrongTriesCost,
                    format!("had lost {spent} of its guesses"),
                ),
            };
            let what =
                format!("the account {state} when clients had sent at most {sent} wrong tries");
            account.violation(rule, what, tries[..sent].iter().copied().chain([call]))
        })
    })
}
