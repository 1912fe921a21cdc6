//! A model of recovery in one round trip: lanes, tallies, copies, pardons and horizons, checked exhaustively.
//!
//! Each log is an atomic committed sequence, which is what `tests/model` checks. What else is left out is in
//! `journal/model-of-lanes.md`. Run it with `--nocapture` for state counts and counterexamples, and with
//! `--ignored` for the larger scopes.

mod changes;
mod forgetting;
mod properties;
mod refunds;
mod retyping;
mod rules;
mod scope;
mod steps;
mod world;

use std::fmt::Debug;
use std::hash::Hash;
use std::mem::discriminant;

use rand::prelude::*;
use stateright::{Checker, Expectation, HasDiscoveries, Model};

use crate::properties::*;
use crate::scope::{Flaw, Scope};
use crate::world::World;

const TWO_LANES: Scope = Scope::new(2, 3, 1);

fn assert_sound(scope: Scope) {
    let checker = scope.checker().threads(2).spawn_dfs().join();
    println!("{} states in {scope:?}", checker.unique_state_count());
    checker.assert_properties();
}

/// Finds a history in which `flaw` breaks `property`.
fn assert_broken(flaw: Flaw, property: &'static str) {
    assert_breaks(TWO_LANES.with(flaw), flaw, property);
}

/// The same for any of the models, which must have that flaw.
fn assert_breaks<M>(model: M, flaw: impl Debug, property: &'static str)
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyOf([property].into()));
    let steps = checker
        .spawn_bfs()
        .join()
        .assert_any_discovery(property)
        .into_actions();
    println!(
        "{flaw:?} breaks \"{property}\" in {} steps: {steps:?}",
        steps.len()
    );
}

#[test]
fn two_lanes_count_and_answer_exactly() {
    assert_sound(TWO_LANES);
}

#[test]
#[ignore = "slow"]
fn two_readers_at_once_are_answered_exactly() {
    assert_sound(Scope {
        readers: 2,
        ..TWO_LANES.without_stray_copies()
    });
}

#[test]
#[ignore = "slow"]
fn three_lanes_answer_exactly() {
    assert_sound(Scope::new(3, 3, 1).without_stray_copies());
}

#[test]
fn three_lanes_count_exactly_with_early_pardons() {
    assert_sound(Scope::new(3, 4, 0));
    assert_sound(Scope::new(3, 5, 0));
}

#[test]
#[ignore = "slow"]
fn several_early_pardons_keep_count_and_answers_exact() {
    assert_sound(Scope::new(2, 4, 1).without_stray_copies());
}

#[test]
fn four_lanes_count_exactly() {
    assert_sound(Scope::new(4, 4, 0).without_stray_copies());
}

/// The real size is too large to exhaust, so it is sampled. `stateright` 0.31 can walk at random too, but
/// panics when asked what it found.
fn first_broken_in_random_histories(scope: Scope) -> Option<(u64, &'static str)> {
    let mut invariants = scope.properties();
    invariants.retain(|property| property.expectation == Expectation::Always);
    for seed in 0..1000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut world = World::new(&scope);
        while world.highest_answered < scope.limit {
            let mut steps = scope.next_steps(&world);
            // Wrong attempts far outnumber the other steps, so the later seeds choose a kind of step first.
            if seed >= 500 {
                let mut kinds: Vec<_> = steps.iter().map(|(step, _)| discriminant(step)).collect();
                kinds.dedup();
                let kind = kinds.choose(&mut random).copied();
                steps.retain(|(step, _)| Some(discriminant(step)) == kind);
            }
            world = steps
                .choose(&mut random)
                .expect("a reader can always move")
                .1;
            if let Some(broken) = invariants
                .iter()
                .find(|invariant| !(invariant.condition)(&scope, &world))
            {
                return Some((seed, broken.name));
            }
        }
    }
    None
}

#[test]
fn random_histories_of_five_lanes_and_ten_guesses_break_nothing() {
    assert_eq!(first_broken_in_random_histories(Scope::new(5, 10, 1)), None);
}

#[test]
fn random_histories_find_broken_rules() {
    use Flaw::*;
    for flaw in [
        IdsNotBoundToPasswords,
        OnePardonTooMany,
        NoAfterCheck,
        PardonBeforeTheLaneIsShut,
        NoCopies,
        NoWaitBeforeAnswering,
    ] {
        assert!(
            first_broken_in_random_histories(Scope::new(5, 10, 1).with(flaw)).is_some(),
            "{flaw:?}"
        );
    }
}

#[test]
fn an_id_that_can_carry_two_passwords_buys_another_guess() {
    assert_broken(Flaw::IdsNotBoundToPasswords, WITHIN_THE_LIMIT);
}

#[test]
fn pardoning_one_tally_too_many_buys_another_guess() {
    assert_broken(Flaw::OnePardonTooMany, WITHIN_THE_LIMIT);
}

#[test]
fn a_pardon_before_every_named_lane_is_shut_buys_another_guess() {
    assert_broken(Flaw::PardonBeforeTheLaneIsShut, WITHIN_THE_LIMIT);
    assert_broken(Flaw::AnyHoldShuts, WITHIN_THE_LIMIT);
    assert_broken(Flaw::EarlierTryShuts, WITHIN_THE_LIMIT);
}

#[test]
fn naming_a_lane_twice_buys_another_guess() {
    let flaw = Flaw::LaneNamedTwice;
    assert_breaks(Scope::new(3, 3, 0).with(flaw), flaw, WITHIN_THE_LIMIT);
}

#[test]
fn a_copy_that_replaces_any_but_an_earlier_try_buys_another_guess() {
    assert_broken(Flaw::CopyOverAnUntalliedTry, WITHIN_THE_LIMIT);
    assert_broken(Flaw::CopyOverALaterTry, WITHIN_THE_LIMIT);
}

#[test]
fn without_copies_a_lane_that_holds_nothing_strands_a_guess() {
    assert_broken(Flaw::NoCopies, NO_DEAD_END);
}

#[test]
fn without_the_after_check_a_stale_box_buys_another_guess() {
    assert_broken(Flaw::NoAfterCheck, WITHIN_THE_LIMIT);
}

#[test]
fn tallying_a_retry_costs_a_guess_and_locks_the_account_early() {
    assert_broken(Flaw::RetryTallied, ONLY_WRONG_TRIES_COST);
    assert_broken(Flaw::RetryTallied, NEVER_LOCKED_EARLY);
}

#[test]
fn erasing_the_ids_with_the_record_tells_a_counted_try_that_it_came_too_late() {
    assert_broken(Flaw::IdsErasedWithTheRecord, LINEARIZABLE);
}

#[test]
fn reading_before_the_horizon_gives_back_a_spent_guess() {
    assert_broken(Flaw::NoWaitBeforeReading, LINEARIZABLE);
}

#[test]
fn answering_before_the_horizons_gives_back_a_spent_guess() {
    assert_broken(Flaw::NoWaitBeforeAnswering, LINEARIZABLE);
}

#[test]
fn missing_a_hold_whose_tally_has_been_answered_gives_back_a_spent_guess() {
    assert_broken(Flaw::HoldsNotRead, LINEARIZABLE);
}

mod larger {
    use super::*;

    #[test]
    #[ignore = "millions of states"]
    fn three_lanes_answer_exactly_with_an_early_pardon() {
        assert_sound(Scope::new(3, 4, 1).without_stray_copies());
    }

    #[test]
    #[ignore = "millions of states"]
    fn four_lanes_count_exactly_with_an_early_pardon() {
        assert_sound(Scope::new(4, 5, 0).without_stray_copies());
    }

    #[test]
    #[ignore = "millions of states"]
    fn five_lanes_count_exactly() {
        assert_sound(Scope::new(5, 5, 0).without_stray_copies());
    }
}
