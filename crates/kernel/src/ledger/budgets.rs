//! This log's part of each [`Budget`], and the two rules that only the allowance has.
//!
//! A lane charges each try that it finds wrong. Most of those are typos, so a right try lists the wrong ones that
//! the same phone made before it, and their charges are refunded. Nobody else knows their shares, and an insider has
//! no right try for a stranger, so his guesses stay charged. A refund gives the account no guess back.
//!
//! He does have a right try for a name that he enrolls before its owner does. But she gets the name only after he
//! has erased it, so an erasure charges the account's wrong tries again, and nothing refunds that.

use hushvault_protocol::Version;

use super::rulings::Ruling;
use super::{Fact, Ledger};
use crate::base::LOGS;
use crate::charter::budget::Budget;
use crate::keys::{AccountHash, TryId};
use crate::ledger::Committed;
use crate::ledger::command::{Refund, Successor};

/// An account's writes up to this version draw on `Budget::Writes`, and later ones on `Budget::ExtraWrites`.
const ORDINARY_VERSIONS: Version = 8;

impl Ledger {
    /// Each log has a fifth, so that it need ask no other.
    pub(crate) fn granted(&self, budget: Budget) -> u64 {
        self.in_force.charter.granted(budget) / LOGS as u64
    }

    pub(crate) fn is_spent(&self, budget: Budget) -> bool {
        self.totals.spent[budget as usize] >= self.granted(budget)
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

    /// An erasure needs the allowance. Otherwise an insider would go on, in another lane, with names whose home
    /// has none left to charge.
    pub(crate) fn can_afford(&self, account: AccountHash, successor: &Successor) -> bool {
        !self.is_spent(match successor {
            Successor::Record(_) => self.write_budget(account),
            Successor::Nothing { .. } => Budget::Allowance,
        })
    }

    /// For the tallied tries that no earlier erasure charged, whether or not their lanes have refunded them.
    pub(super) fn charge_erasure(&mut self, account: AccountHash) {
        let tallied = self.guesses.tallied(account).count() as u8;
        let charged = self.accounts.past(account).map_or(0, |past| past.charged);
        if tallied > charged {
            self.learn(Fact::Charged(account, tallied - charged));
        }
    }

    pub(crate) fn is_charged(&self, account: AccountHash, try_id: TryId) -> bool {
        self.guesses.is_charged(account, try_id)
    }

    /// Only what this lane charged, and only once, or right tries on his own account would pay for an insider's guesses.
    pub(crate) fn refund(&mut self, refund: Committed<Refund>) -> Ruling {
        let (account, try_id) = refund.of();
        if self.is_charged(account, try_id) {
            self.learn(Fact::Refunded(account, try_id));
        }
        Ruling::Passed
    }
}
