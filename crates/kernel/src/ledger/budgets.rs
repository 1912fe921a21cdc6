//! This log's part of each [`Budget`], and the rules that only the allowance has.
//!
//! A lane charges each try that it finds wrong. Most of those are typos, so a right try lists the wrong ones that
//! the same phone made before it, and their charges are refunded. Nobody else knows their shares, and an insider has
//! no right try for a stranger, so his guesses stay charged. A refund gives the account no guess back.
//!
//! He does have a right try for a name that he enrolls before its owner does. But she gets the name only after he
//! has erased it, so an erasure charges the account's wrong tries again, and nothing refunds that.
//!
//! Strangers can guess at accounts of their own, so the allowance also refills, a step at a time, up to the founders'
//! figure. `requests/refilling.rs` paces the steps.
//!
//! Accounts can be picked for one log, so the extra writes are not divided. A change needs a fence in every lane, and
//! by those each log knows what the others have spent.

use std::time::Duration;

use hushvault_protocol::Version;

use super::rule::Tallies;
use super::rulings::Ruling;
use super::versions::DELETED;
use super::{Fact, Ledger};
use crate::base::LOGS;
use crate::base::tuning::{REFILL_STEPS, REFILL_TIME};
use crate::charter::budget::Budget;
use crate::keys::{AccountHash, Keys, TryId};
use crate::ledger::Committed;
use crate::ledger::command::{Milestone, Refund, Successor};

/// An account's writes up to this version draw on `Budget::Writes`, and later ones on `Budget::ExtraWrites`.
const ORDINARY_VERSIONS: Version = 8;
/// No account gets more than one in so many of its log's extra writes. In a large fleet `MAX_VERSION` comes first.
const EXTRA_SHARES: u64 = 75;

impl Tallies {
    /// Every lane may compare a try that is retried, but it is one guess, and stays charged once: in the lane that
    /// reported it. A box that lags may report it from a lane that has only a copy, and then nothing is refunded.
    pub fn refund_of_a_retry(
        &self,
        account: AccountHash,
        lane: usize,
        id: TryId,
        is_charged: impl Fn(usize) -> bool,
    ) -> Option<Refund> {
        let reporter = usize::from(self.iter().find(|tally| tally.id == id)?.lane);
        (reporter != lane && is_charged(reporter)).then(|| Refund::of_a_retry(account, id))
    }
}

impl Ledger {
    /// Each log has a fifth, so that it need ask no other.
    pub(crate) fn granted(&self, budget: Budget) -> u64 {
        self.in_force.charter.granted(budget) / LOGS as u64
    }

    pub(crate) fn is_spent(&self, budget: Budget) -> bool {
        let spent = self.totals.spent[budget as usize];
        match budget {
            Budget::ExtraWrites => {
                spent + self.totals.extra_writes_elsewhere >= self.in_force.charter.granted(budget)
            }
            _ => spent >= self.granted(budget),
        }
    }

    pub(super) fn spend(&mut self, budget: Budget, amount: i64) {
        let spent = &mut self.totals.spent[budget as usize];
        *spent = spent.saturating_add_signed(amount);
    }

    /// What the account's next enrollment, change or reset draws on.
    pub(super) fn write_budget(&self, account: AccountHash) -> Budget {
        match self.accounts.past(account) {
            Some(past) if past.version >= ORDINARY_VERSIONS => Budget::ExtraWrites,
            _ => Budget::Writes,
        }
    }

    /// Call before the fence is raised. An enrollment shows only at the account's next fence.
    pub(super) fn count_writes_elsewhere(&mut self, Milestone { account, version }: Milestone) {
        let counted = self.fence(account).max(ORDINARY_VERSIONS);
        if account.home() != self.log() && counted < version && version < DELETED {
            self.learn(Fact::WrittenElsewhere(version - counted));
        }
    }

    /// An erasure needs the allowance. Otherwise an insider would go on, in another lane, with names whose home
    /// has none left to charge.
    pub(crate) fn can_afford(&self, account: AccountHash, successor: &Successor) -> bool {
        match successor {
            Successor::Record(_) => self.can_write(account),
            Successor::Nothing { .. } => !self.is_spent(Budget::Allowance),
        }
    }

    pub(super) fn can_write(&self, account: AccountHash) -> bool {
        let writes = self.accounts.past(account).map_or(0, |past| past.version);
        let most = u64::from(ORDINARY_VERSIONS) + self.granted(Budget::ExtraWrites) / EXTRA_SHARES;
        u64::from(writes) < most && !self.is_spent(self.write_budget(account))
    }

    /// For the tallied tries that no earlier erasure charged, whether or not their lanes have refunded them.
    pub(super) fn charge_erasure(&mut self, account: AccountHash) {
        let tallied = self.guesses.tallied(account).count() as u8;
        let charged = self.accounts.past(account).map_or(0, |past| past.charged);
        if tallied > charged {
            self.learn(Fact::Charged(account, tallied - charged));
        }
    }

    /// A refill does not say whose charges it takes off. Without a limit on refunds from then on, an insider could
    /// save up typos of his own for a year, and have them all refunded in one burst.
    pub(crate) fn is_refundable(&self, account: AccountHash, try_id: TryId) -> bool {
        self.totals.refunds_left != Some(0)
            && self.totals.spent[Budget::Allowance as usize] > 0
            && self.guesses.is_charged(account, try_id)
    }

    /// Whether this lane has compared the try, and not refunded it since.
    pub(crate) fn is_charged(&self, account: AccountHash, try_id: TryId) -> bool {
        self.guesses.is_charged(account, try_id)
    }

    /// Only what this lane charged, and only once, or right tries on his own account would pay for an insider's guesses.
    pub(crate) fn refund(&mut self, refund: Committed<Refund>) -> Ruling {
        let (account, try_id) = refund.of();
        if self.is_refundable(account, try_id) {
            self.learn(Fact::Refunded(account, try_id));
        }
        Ruling::Passed
    }

    /// If a refill would change anything: how long it must come after the last, and what it does.
    pub(crate) fn next_refill(&self, keys: &Keys) -> Option<(Duration, Fact)> {
        let full = keys.founding().charter.allowance / LOGS as u64;
        let step = full.div_ceil(REFILL_STEPS);
        // A top-up is for once, and does not come back.
        let topped_up = self.granted(Budget::Allowance).saturating_sub(full);
        let fits = self.totals.spent[Budget::Allowance as usize].saturating_sub(topped_up) >= step;
        let has_refunded = self.totals.refunds_left.is_some_and(|left| left < step);
        (full > 0 && (fits || has_refunded)).then(|| {
            let guesses = if fits { step } else { 0 };
            let wait = REFILL_TIME.mul_f64(step as f64 / full as f64);
            (
                wait,
                Fact::Refilled {
                    guesses,
                    refunds: step,
                },
            )
        })
    }

    /// The number makes a copy, or one that a host has held back, worth nothing.
    pub(crate) fn refill(&mut self, number: Committed<u64>, keys: &Keys) -> Ruling {
        if *number == self.totals.refills
            && let Some((_, refill)) = self.next_refill(keys)
        {
            self.learn(refill);
        }
        Ruling::Passed
    }
}
