//! A model of seats, marks, reopening and the count, checked exhaustively with three boxes.
//!
//! It shares no code with the box: it checks the rules, and the simulator checks the code. What it leaves
//! out is in `journal/model.md`. Run it with `--nocapture` for state counts and counterexamples, and with
//! `--release -- --ignored` for the larger scopes.

mod count;
mod fleet;
mod log;
mod properties;
mod raft;
mod reopening;
mod resizing;
mod scope;
mod steps;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

use crate::properties::*;
use crate::scope::{Flaw, Scope, Warrant};

const COUNT: Scope = Scope {
    limit: 2,
    tries: 3,
    every_kind_of_try: true,
    elections: 1,
    rounds: 2,
    ..Scope::CALM
};
const SWAP: Scope = Scope {
    elections: 1,
    rounds: 2,
    restarts: 1,
    swaps: 1,
    ..Scope::CALM
};
const REOPENING: Scope = Scope {
    elections: 1,
    restarts: 1,
    ballots: 1,
    ..Scope::CALM
};
const CONTESTED_REOPENING: Scope = Scope {
    elections: 2,
    rounds: 2,
    ballots: 1,
    ..Scope::CALM
};
const SWAP_AND_REOPENING: Scope = Scope {
    tries: 1,
    swaps: 1,
    ..REOPENING
};
const TWO_REOPENINGS: Scope = Scope {
    elections: 2,
    ballots: 2,
    ..Scope::CALM
};
const TWO_ORDERS_AND_A_RESTART: Scope = Scope {
    tries: 1,
    restarts: 1,
    ..TWO_REOPENINGS
};
const ONE_SIGNING: Scope = Scope {
    warrant: Warrant::OneOrder,
    ..TWO_REOPENINGS
};
const RIVAL_BALLOTS: Scope = Scope {
    one_era: true,
    restarts: 1,
    ..TWO_REOPENINGS
};
const RENEWAL: Scope = Scope {
    warrant: Warrant::Served,
    restarts: 2,
    ..REOPENING
};

/// Visits every state of the scope. No safety property may fail, and all of `reached` must happen.
fn assert_safe(scope: Scope, reached: &[&'static str]) {
    let checker = scope.checker().spawn_dfs().join();
    println!("{} states in {scope:?}", checker.unique_state_count());
    for property in scope
        .properties()
        .iter()
        .filter(|property| property.expectation == Expectation::Always)
    {
        checker.assert_no_discovery(property.name);
    }
    for name in reached {
        checker.assert_any_discovery(name);
    }
}

/// Finds a shortest history that breaks `property`.
fn assert_broken(scope: Scope, property: &'static str) {
    let checker = scope
        .checker()
        .finish_when(HasDiscoveries::AnyOf([property].into()))
        .spawn_bfs()
        .join();
    let steps = checker.assert_any_discovery(property).into_actions();
    println!(
        "{:?} breaks \"{property}\" in {} steps: {steps:?}",
        scope.flaw,
        steps.len()
    );
}

#[test]
fn the_count_is_exact_across_retries_and_a_change_of_leader() {
    assert_safe(COUNT, &[LOCKED, RETRY_ANSWERED, KEY_AFTER_A_WRONG_TRY]);
}

#[test]
#[ignore = "slow"]
fn swapping_in_a_restarted_box_loses_nothing() {
    assert_safe(SWAP, &[SWAPPED, NEWCOMER_LEADS, LOCKED]);
}

#[test]
#[ignore = "slow"]
fn a_reopening_loses_nothing_whatever_is_on_the_disks() {
    assert_safe(REOPENING, &[HONEST_REOPENING, TAMPERED_REOPENING, LOCKED]);
}

#[test]
#[ignore = "slow"]
fn rival_openers_of_one_era_lose_nothing() {
    assert_safe(CONTESTED_REOPENING, &[TWO_OPENERS, HONEST_REOPENING]);
}

#[test]
#[ignore = "slow"]
fn a_reopening_before_during_or_after_a_swap_loses_nothing() {
    assert_safe(
        SWAP_AND_REOPENING,
        &[SWAPPED, REOPENED_MID_SWAP, SWAPPED_AFTER_REOPENING],
    );
}

#[test]
#[ignore = "slow"]
fn two_reopenings_in_any_order_lose_nothing() {
    assert_safe(
        TWO_REOPENINGS,
        &[REOPENED_TWICE, HONEST_REOPENING, TAMPERED_REOPENING],
    );
}

#[test]
#[ignore = "slow"]
fn two_orders_and_a_restart_lose_nothing() {
    assert_safe(TWO_ORDERS_AND_A_RESTART, &[TAMPERED_REOPENING]);
}

#[test]
#[ignore = "slow"]
fn one_order_outlasts_a_failed_ballot_and_opens_the_vault_once() {
    assert_safe(
        ONE_SIGNING,
        &[SECOND_BALLOT, HONEST_REOPENING, SPENT_BOX_SUPPLIES],
    );
}

#[test]
#[ignore = "slow"]
fn rival_ballots_of_one_era_lose_nothing_across_a_restart() {
    assert_safe(RIVAL_BALLOTS, &[TWO_OPENERS, HONEST_REOPENING]);
}

#[test]
#[ignore = "slow"]
fn boxes_that_have_served_begin_an_era_with_no_order_and_no_others_can() {
    assert_safe(RENEWAL, &[HONEST_REOPENING]);
}

#[test]
#[ignore = "slow"]
fn a_chip_that_accepts_two_ballots_of_an_era_lets_logs_diverge() {
    assert_broken(RIVAL_BALLOTS.with(Flaw::AcceptsTwice), NEVER_DIVERGES);
}

#[test]
#[ignore = "slow"]
fn a_promise_that_outlives_a_restart_lets_logs_diverge() {
    assert_broken(
        RIVAL_BALLOTS.with(Flaw::PromiseOutlivesRestart),
        NEVER_DIVERGES,
    );
}

#[test]
#[ignore = "slow"]
fn an_order_that_is_never_spent_opens_the_vault_again() {
    assert_broken(ONE_SIGNING.with(Flaw::OrderNeverSpent), OPENS_ONCE);
}

#[test]
fn if_restarted_boxes_could_renew_an_era_the_vault_would_open_by_itself() {
    assert_broken(RENEWAL.with(Flaw::RestartedBoxRenews), STAYS_CLOSED);
}

#[test]
fn without_marks_an_old_disk_buys_another_guess() {
    assert_broken(REOPENING.with(Flaw::NoMarks), WITHIN_THE_LIMIT);
}

#[test]
fn acknowledging_before_the_mark_buys_another_guess() {
    assert_broken(REOPENING.with(Flaw::AckBeforeMark), WITHIN_THE_LIMIT);
}

#[test]
#[ignore = "slow"]
fn without_the_era_promise_the_commits_of_an_overtaken_era_vanish() {
    assert_broken(
        TWO_ORDERS_AND_A_RESTART.with(Flaw::NoEraPromise),
        NEVER_VANISHES,
    );
}

#[test]
fn keeping_the_raft_id_across_a_restart_buys_another_guess() {
    assert_broken(SWAP.with(Flaw::SameIdAfterRestart), WITHIN_THE_LIMIT);
}

#[test]
#[ignore = "slow"]
fn without_the_campaign_rule_a_prefix_of_the_copy_wins_and_commits_vanish() {
    assert_broken(
        CONTESTED_REOPENING.with(Flaw::NoCampaignRule),
        NEVER_VANISHES,
    );
}

#[test]
#[ignore = "slow"]
fn resetting_raft_on_a_late_acceptance_forgets_a_vote_and_logs_diverge() {
    assert_broken(
        CONTESTED_REOPENING.with(Flaw::AcceptingAlwaysResetsRaft),
        NEVER_DIVERGES,
    );
}

#[test]
fn overwriting_the_freshest_copy_leaves_a_mark_that_no_disk_satisfies() {
    assert_broken(REOPENING.with(Flaw::FreshestCopyOverwritten), CAN_REOPEN);
}

#[test]
fn charging_a_retry_locks_the_account_early() {
    assert_broken(COUNT.with(Flaw::RetryCharged), NEVER_LOCKED_EARLY);
}

mod larger {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn the_count_is_exact_across_a_reopening() {
        let scope = Scope {
            tries: 4,
            rounds: 1,
            ballots: 1,
            ..COUNT
        };
        assert_safe(
            scope,
            &[
                LOCKED,
                RETRY_ANSWERED,
                KEY_AFTER_A_WRONG_TRY,
                TAMPERED_REOPENING,
            ],
        );
    }

    #[test]
    #[ignore = "takes minutes"]
    fn two_swaps_and_three_leaders_lose_nothing() {
        let scope = Scope {
            tries: 1,
            elections: 2,
            rounds: 3,
            restarts: 2,
            swaps: 2,
            ..SWAP
        };
        assert_safe(scope, &[SWAPPED, NEWCOMER_LEADS]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn rival_openers_lose_nothing_of_a_longer_log() {
        assert_safe(
            Scope {
                tries: 3,
                ..CONTESTED_REOPENING
            },
            &[TWO_OPENERS, HONEST_REOPENING],
        );
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_swap_and_a_reopening_with_three_leaders_lose_nothing() {
        let scope = Scope {
            elections: 2,
            rounds: 2,
            ..SWAP_AND_REOPENING
        };
        assert_safe(scope, &[REOPENED_MID_SWAP, SWAPPED_AFTER_REOPENING]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn two_reopenings_and_a_restart_lose_nothing() {
        assert_safe(
            Scope {
                restarts: 1,
                ..TWO_REOPENINGS
            },
            &[REOPENED_TWICE, HONEST_REOPENING],
        );
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_box_that_opened_a_copy_and_restarted_may_open_it_again_under_that_order() {
        let scope = Scope {
            restarts: 1,
            ..ONE_SIGNING
        };
        assert_safe(scope, &[SECOND_BALLOT, SPENT_BOX_SUPPLIES]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn two_reopenings_and_a_swap_lose_nothing() {
        let scope = Scope {
            tries: 1,
            swaps: 1,
            ..TWO_REOPENINGS
        };
        assert_safe(scope, &[REOPENED_TWICE, SWAPPED_AFTER_REOPENING]);
    }
}
