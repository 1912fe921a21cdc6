//! Code that must not compile. It is built as a module of the kernel itself, where the tokens can be named.
//!
//! A line that ends in a comment must get that error, and no other line may get any.

use serde::{Deserializer, Serializer};

use crate::base::encode;
use crate::consensus::raft::commit::Majority;
use crate::governance::keys::{Keys, TryId};
use crate::ledger::budgets::Budgets;
use crate::ledger::command::{Attempt, Command, Matched, Refund};
use crate::ledger::head::Head;
use crate::ledger::lanes::LaneHead;
use crate::ledger::rule::{Here, Pardon};
use crate::ledger::tallies::Tallies;
use crate::ledger::{Closure, Committed, Ledger};

fn honest_use_compiles(
    head: &Head,
    (lane, budgets): (&mut LaneHead, Budgets),
    mut attempt: Attempt,
    committed: Committed<Attempt>,
    keys: &Keys,
) {
    attempt.pardon = head.pardon(0, |_| Default::default()).unwrap();
    lane.judge(budgets, committed, keys);
}

fn calling_an_attempt_committed(attempt: Attempt) {
    Committed(attempt); // E0423 cannot initialize a tuple struct which contains private fields
}

fn witnessing_a_commit(command: Command) {
    Committed::new(command, ()); // E0308 expected `Majority`, found `()`
    Majority(()); // E0423 cannot initialize a tuple struct which contains private fields
}

fn comparing_before_the_commit(
    attempt: Attempt,
    lane: &mut LaneHead,
    budgets: Budgets,
    keys: &Keys,
) {
    attempt.compare(keys); // E0599 no method named `compare`
    lane.judge(budgets, attempt, keys); // E0308 expected `Committed<Attempt>`, found `Attempt`
}

/// A head that is never stored would forget a wrong try.
fn judging_by_a_head_of_ones_own(lane: &Ledger, attempt: Attempt) {
    lane.lane_head(attempt.account); // E0624 method `lane_head` is private
}

fn comparing_outside_the_rule(attempt: Committed<Attempt>, keys: &Keys) {
    attempt.compare(keys); // E0624 method `compare` is private
}

fn reading_the_proofs(attempt: Attempt) {
    let _ = attempt.proofs; // E0616 field `proofs` of struct `Attempt` is private
    encode(&attempt); // E0277 `Attempt: serde::Serialize` is not satisfied
    format!("{attempt:?}"); // E0277 `Attempt` doesn't implement
}

fn using_the_codec_of_commands<'a>(
    attempt: Attempt,
    to: impl Serializer,
    from: impl Deserializer<'a>,
) {
    attempt.encode(to); // E0624 method `encode` is private
    Attempt::decode(from); // E0624 associated function `decode` is private
}

/// In an encoded command the expected proof is encrypted, so it would take this to compare the two.
fn encrypting_a_presented_proof(keys: &Keys) {
    keys.encrypt_proof([0; 16], ()); // E0308 expected `Here`, found `()`
    Here(()); // E0423 cannot initialize a tuple struct which contains private fields
    let _ = &keys.proofs; // E0616 field `proofs` of struct `governance::keys::Keys` is private
}

fn reading_the_seed(keys: &Keys) {
    let _ = &keys.seed; // E0616 field `seed` of struct `governance::keys::Keys` is private
}

fn decoding_a_token_from_zeros() {
    postcard::from_bytes::<Pardon>(&[0; 9]); // E0277 `Pardon: serde::Deserialize<'de>` is not satisfied
    postcard::from_bytes::<Matched>(&[]); // E0277 `Matched: serde::Deserialize<'de>` is not satisfied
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

fn closing_an_account_that_is_not_locked(attempt: Attempt) {
    Closure(attempt.account); // E0423 cannot initialize a tuple struct which contains private fields
}

fn making_up_tallies() {
    Tallies(Default::default()); // E0423 cannot initialize a tuple struct which contains private fields
}

fn moving_a_pardon_to_another_lane(mut pardon: Pardon) {
    pardon.1 = 4; // E0616 field `1` of struct `Pardon` is private
}
