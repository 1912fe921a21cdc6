//! Terms that boxes would carry out, and that are more likely a slip than a choice.

use hushvault_kernel::amendment::{Amendment, InForce, Provision};
use hushvault_kernel::budget::Budget;
use hushvault_kernel::governance::Charter;
use hushvault_kernel::hardware::Position;
use hushvault_kernel::order::Reopening;
use hushvault_kernel::{LOGS, Status};
use hushvault_protocol::fleet::Stretching;

use super::draft::{StaysClosed, check_history, reopened_seats};

/// A budget below this is spent in the first moments of real service.
const FEW: u64 = 10_000;

pub fn of_charter(charter: &Charter) -> Vec<String> {
    let mut warnings = Vec::new();
    let mut warn = |applies, warning: &str| {
        if applies {
            warnings.push(warning.to_owned());
        }
    };
    warn(
        charter.threshold == 1,
        "any one custodian can give any order alone",
    );
    warn(
        usize::from(charter.threshold) == charter.custodians.len(),
        "every custodian must sign, so after one lost key nobody can ever reopen the vault",
    );
    let mut issuers = charter.issuers.keys();
    warn(
        issuers.any(|issuer| charter.custodians.iter().any(|key| key.0 == issuer.0)),
        "a custodian's key is also an issuer's, and an issuer's key is always online",
    );
    for site in vital_sites(charter) {
        warn(true, &format!("if site {site} is lost, every key is lost"));
    }
    warn(
        charter.allowance < FEW,
        "the allowance is so small that every recovery will soon be refused",
    );
    warn(
        charter.deletions < FEW,
        "the budget for deletions is so small that they will soon be refused",
    );
    let cost = charter.stretching;
    warn(
        cost.memory_kib < Stretching::STANDARD.memory_kib
            || cost.passes < Stretching::STANDARD.passes,
        "passwords are stretched less than the standard 64 MiB and 3 passes, which suits only a test",
    );
    warn(charter.test_fleet, "the fleet's secrets will be public");
    warnings
}

/// Those without which there is no majority.
pub fn vital_sites(charter: &Charter) -> impl Iterator<Item = u8> {
    let elsewhere =
        move |site| (charter.all_seats()).filter(move |it| charter.site_of(*it) != Some(site));
    (0..charter.sites() as u8).filter(move |site| elsewhere(*site).count() < charter.majority())
}

/// Those of a charter before founding, when its budgets are still as they were typed.
pub fn of_founding(charter: &Charter) -> Vec<String> {
    let mut warnings = of_charter(charter);
    warnings.extend(too_many(
        charter.allowance,
        Charter::ALLOWANCE,
        "wrong guesses",
    ));
    warnings.extend(too_many(charter.deletions, Charter::DELETIONS, "deletions"));
    warnings.extend(too_many(charter.writes, Charter::WRITES, "writes"));
    if charter.writes < FEW {
        warnings
            .push("the budget for writes is so small that enrollments will soon be refused".into());
    }
    warnings
}

pub fn of_inexactness(order: &Reopening, charter: &Charter) -> Option<String> {
    let warning = "the chips cannot vouch for the last 25 minutes of service. If the files were put back, this order \
                   gives ten more guesses at any account, unlocks accounts, and loses enrollments and changes. \
                   The fleet's statement will count it for good";
    let of_copies = "the chips are copies, and cannot vouch for what their originals have acknowledged since. This order \
                     undoes all of that which these boxes lack. The fleet's statement will count it for good";
    (order.inexact).then(|| charter.tpm.as_ref().map_or(of_copies, |_| warning).into())
}

/// Only what the amendment would add to the fleet's present warnings.
pub fn of_amendment(amendment: &Amendment, now: &Status) -> Vec<String> {
    let next = match now.in_force.preview(amendment) {
        Ok(next) => next,
        Err(error) => return vec![format!("the boxes will refuse it: {error}")],
    };
    let known = of_charter(&now.in_force.charter);
    let mut warnings = of_charter(&next.charter);
    warnings.retain(|warning| !known.contains(warning));
    if now.in_force.is_postdated(amendment) {
        warnings.push(
            "it is dated ahead, as by the tool of release 0.2.0, and may never expire".into(),
        );
    }
    match amendment.change {
        Provision::TopUp { guesses } => {
            warnings.extend(too_many(guesses, Charter::ALLOWANCE, "wrong guesses"))
        }
        Provision::TopUpDeletions { deletions } => {
            warnings.extend(too_many(deletions, Charter::DELETIONS, "deletions"))
        }
        Provision::WriteBudget { writes } => {
            let left = writes.saturating_sub(now.spent(Budget::Writes));
            if left < FEW {
                warnings.push(format!(
                    "it leaves room for only {left} more enrollments and changes"
                ));
            }
            warnings.extend(too_many(left, Charter::WRITES, "writes"));
        }
        _ => {}
    }
    warnings
}

/// Nobody can tell a true term or proof by reading it, so each must come from a box's report.
pub fn of_reopening(order: &Reopening, witnesses: &[Status]) -> Vec<String> {
    let is_reported = |shows: &dyn Fn(&Status) -> bool| witnesses.iter().any(shows);
    let has_copy = |(log, copy): (usize, &_)| is_reported(&|it| it.logs[log].copy == *copy);
    let follows =
        |it: &Status| it.era.checked_add(1) == Some(order.era) && it.era_proof == order.previous;
    let gave_roster = |it: &Status| order.roster.as_ref() == Some(&it.roster);
    let has_reported = |one: &_| is_reported(&|it| it.incarnation == *one);
    [
        (order.incarnations.iter().all(has_reported), "list of boxes"),
        (order.copies.iter().enumerate().all(has_copy), "copies"),
        (is_reported(&follows), "era"),
        (is_reported(&gave_roster), "list of custodians"),
    ]
    .into_iter()
    .filter(|(is_reported, _)| !is_reported)
    .map(|(_, what)| {
        format!("the boxes' reports do not bear out the order's {what}, so it was edited")
    })
    .collect()
}

/// A few boxes that only missed a reopening report the same as those that serve beside an abandoned, later era.
pub fn of_history(order: &Reopening, charter: &Charter, witnesses: &[Status]) -> Option<String> {
    let missed = |log| {
        reopened_seats(charter, witnesses, log, |it| {
            it.era < order.copies[log].era()
        })
    };
    let missed = (0..LOGS).map(missed).find(|seats| !seats.is_empty());
    let why = check_history(charter, witnesses).err();
    (why.or(missed.map(StaysClosed::OtherHistory))).map(|why| why.to_string())
}

/// A box that was cut off or lost power just then cannot know that its last entries were committed. Sound chips would
/// refuse the order if they were, so this matters only if machines were put back, which no report can show.
pub fn of_tails(order: &Reopening, witnesses: &[Status]) -> Option<String> {
    let is_ahead = |it: &&Status| {
        let is_past = |log: usize, at| at > order.copies[log] && at != Position::UNKNOWN;
        (0..LOGS).any(|log| is_past(log, it.logs[log].copy) || is_past(log, it.marks.logs[log]))
    };
    let ahead = witnesses.iter().filter(is_ahead);
    let seats = Vec::from_iter(ahead.map(|it| it.incarnation.seat()));
    (!seats.is_empty()).then(|| {
        format!(
            "it discards entries that boxes {seats:?} have acknowledged. If any other machine was restored from an \
             image, those may be people's keys and guesses"
        )
    })
}

/// A succession reads the same whoever has signed it.
pub fn of_successions(order: &Reopening, in_force: &InForce) -> Option<String> {
    let after = |count| in_force.after(order.roster.as_ref(), &order.successions[..count]);
    let idle = (0..order.successions.len()).find(|&at| after(at) == after(at + 1))?;
    Some(format!(
        "amendment {} lacks signatures or changes no custodians, so the boxes will pass over it",
        order.successions[idle].order.serial
    ))
}

/// One digit too many takes away the bound on an insider, and no order takes a top-up back.
fn too_many(count: u64, usual: u64, what: &str) -> Option<String> {
    (count > usual)
        .then(|| format!("{count} {what} are more than the usual {usual}; count the digits"))
}
