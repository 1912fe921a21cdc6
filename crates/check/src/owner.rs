//! Which enrollment won, and with it which passwords are wrong.

use std::collections::BTreeSet;

use super::account::Account;
use super::entry::{Entry, Op};
use super::findings::{Rule, Violation};
use crate::history::Got;

/// The enrollments that fit every verdict, earliest first. There are several only if none was acknowledged.
/// Of those with one password only the earliest is kept, since it can do whatever a later one can.
pub fn candidates<'a>(account: &Account<'a>) -> Result<Vec<&'a Entry>, Violation> {
    let mut owners: Vec<_> = account.that_got(Got::Enrolled).collect();
    if owners.len() > 1 {
        let what = format!(
            "{} enrollments were each acknowledged as the first",
            owners.len()
        );
        return Err(account.violation(Rule::OneEnrollmentWins, what, owners));
    }
    if owners.is_empty() {
        // An enrollment can be committed, lose its answer, and find on its retry that guesses have locked it.
        let overtaken =
            |call: &Entry| call.op == Op::Enroll && call.result == Got::Locked && !call.forged;
        owners.extend(
            account
                .calls
                .iter()
                .filter(|call| call.is_in_doubt(Op::Enroll) || overtaken(call)),
        );
    }
    fit_to_keys(account, &mut owners)?;
    fit_to_wrong_verdicts(account, &mut owners)?;
    if owners.len() > 1 {
        let mut seen = BTreeSet::new();
        owners.retain(|owner| seen.insert(owner.password));
    }
    Ok(owners)
}

fn fit_to_keys<'a>(account: &Account<'a>, owners: &mut Vec<&'a Entry>) -> Result<(), Violation> {
    let mut previous = None;
    for call in account.that_got(Got::Key) {
        let same_password = owners
            .iter()
            .find(|owner| owner.password == call.password)
            .copied();
        let shown = same_password.or(owners.first().copied());
        owners.retain(|owner| (owner.password, owner.key) == (call.password, call.key));
        owners.truncate(1);
        if owners.is_empty() {
            let what = match same_password {
                Some(_) => "a key came back that is not the one enrolled",
                None => "a key came back for a password that is not the one enrolled",
            };
            let calls = [shown, previous, Some(call)].into_iter().flatten();
            return Err(account.violation(Rule::ExactKeyToItsOwner, what, calls));
        }
        previous = Some(call);
    }
    Ok(())
}

fn fit_to_wrong_verdicts<'a>(
    account: &Account<'a>,
    owners: &mut Vec<&'a Entry>,
) -> Result<(), Violation> {
    let Some(&first) = owners.first() else {
        return Ok(());
    };
    let called_wrong: BTreeSet<_> = account
        .that_got(Got::Wrong)
        .map(|call| call.password)
        .collect();
    owners.retain(|owner| !called_wrong.contains(&owner.password));
    if owners.is_empty() {
        let verdicts = account
            .that_got(Got::Wrong)
            .filter(|call| call.password == first.password);
        let what = "the enrolled password was called wrong";
        return Err(account.violation(
            Rule::ExactKeyToItsOwner,
            what,
            [first].into_iter().chain(verdicts),
        ));
    }
    Ok(())
}
