//! Code that must not compile. It is built as a module of the core itself, where the tokens can be named.
//!
//! A line that ends in a comment must get that error, and no other line may get any.

use crate::consensus::Majority;
use crate::keys::TryId;
use crate::ledger::command::{Attempt, Command, Matched, Refund};
use crate::ledger::rule::Pardon;
use crate::ledger::{Committed, Ledger};

fn honest_use_compiles(
    home: &Ledger,
    mut attempt: Attempt,
    committed: Committed<Attempt>,
    held: TryId,
) {
    attempt.pardon = home.pardon(attempt.account, 0, held).ok();
    let _: Option<Matched> = committed.compare();
}

fn calling_an_attempt_committed(attempt: Attempt) {
    Committed(attempt); // E0423 cannot initialize a tuple struct which contains private fields
}

fn witnessing_a_commit(command: Command) {
    Committed::new(command, ()); // E0308 expected `Majority`, found `()`
    Majority(()); // E0423 cannot initialize a tuple struct which contains private fields
}

fn comparing_before_the_commit(attempt: Attempt, lane: &mut Ledger) {
    attempt.compare(); // E0599 no method named `compare`
    let _ = attempt.expected; // E0616 field `expected` of struct `Attempt` is private
    lane.judge(attempt); // E0308 expected `Committed<Attempt>`, found `Attempt`
}

fn calling_a_password_right() {
    Matched(()); // E0423 cannot initialize a tuple struct which contains private fields
}

fn using_a_match_twice(matched: Matched) {
    matched.clone(); // E0599 no method named `clone`
}

fn refunding_without_a_match(attempt: Attempt, earlier: TryId) {
    Refund(attempt.account, earlier); // E0423 cannot initialize a tuple struct which contains private fields
}

fn pardoning_what_home_has_not(mut attempt: Attempt, held: TryId) {
    Pardon(held, 0); // E0423 cannot initialize a tuple struct which contains private fields
    attempt.pardon = Some(held); // E0308 expected `Pardon`, found `TryId`
}

fn moving_a_pardon_to_another_lane(mut pardon: Pardon) {
    pardon.1 = 4; // E0616 field `1` of struct `Pardon` is private
}
