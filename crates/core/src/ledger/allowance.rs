//! The allowance: how many wrong guesses the whole fleet will judge. It stops an insider who has tokens for everyone.
//!
//! A lane charges each try that it finds wrong. Most of those are typos, so a right try lists the wrong ones that
//! the same phone made before it, and their charges are refunded. Nobody else knows their shares, and an insider has
//! no right try for a stranger, so his guesses stay charged. A refund gives the account no guess back.

use super::rulings::Ruling;
use super::{Fact, Ledger};
use crate::base::LOGS;
use crate::keys::{AccountHash, TryId};
use crate::ledger::Committed;
use crate::ledger::command::Refund;

impl Ledger {
    /// How many charges this lane may carry. Each has a fifth, so that it need ask no other.
    pub(crate) fn allowance(&self) -> u64 {
        self.in_force.charter.allowance / LOGS as u64
    }

    /// Deletions have a budget of their own, so that its end refuses nothing else. Each home log has a fifth.
    pub(crate) fn deletions_granted(&self) -> u64 {
        self.in_force.charter.deletions / LOGS as u64
    }

    /// So have writes, or an insider could enroll names and change records until every box was out of memory.
    pub(crate) fn writes_granted(&self) -> u64 {
        self.in_force.write_budget / LOGS as u64
    }

    /// Enrollments, changes and resets. An erasure needs no budget, since each follows an enrollment.
    pub(crate) fn writes(&self) -> u64 {
        self.totals.enrollments + self.totals.changes
    }

    pub(crate) fn is_full(&self) -> bool {
        self.writes() >= self.writes_granted()
    }

    pub(crate) fn allowance_spent(&self) -> u64 {
        self.totals.held.saturating_sub(self.totals.refunded)
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.allowance_spent() >= self.allowance()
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
