//! Loads an account's head from the tables, and stores what a command has made of it. Nothing here decides.

use hushvault_protocol::Version;

use super::budgets::Budgets;
use super::command::{Attempt, Milestone};
use super::head::{Head, LaneHead};
use super::record::{Locator, Record, Sealed};
use super::rulings::{Known, NoRecord};
use super::tallies::Tallies;
use super::{Fact, Ledger, Put, SlotChange};
use crate::keys::{AccountHash, Keys, TryId};

/// What storing a head needs, if its record may have changed.
pub(super) struct Records<'a> {
    /// The one that the command proposes, if it has one and that opens.
    pub proposed: Option<&'a Record>,
    pub keys: &'a Keys,
    pub puts: &'a mut Vec<Put>,
}

impl Ledger {
    pub(super) fn head_of(&self, account: AccountHash) -> Head {
        let (lane, tallies) = self.guesses.lane_head_and_tallies(account);
        Head {
            lane,
            tallies,
            record: self.stored(account).map(|at| at.version),
            past: self.accounts.past(account),
        }
    }

    /// Where the account's record is, whether or not that is in force.
    pub(super) fn stored(&self, account: AccountHash) -> Option<Locator> {
        self.locator(self.accounts.slot_of(account)?)
    }

    /// Every box rules on every attempt, so this reads only the one table that a lane needs.
    pub(super) fn with_lane_head<T>(
        &mut self,
        account: AccountHash,
        command: impl FnOnce(&mut LaneHead, Budgets) -> T,
    ) -> T {
        let mut head = self.guesses.lane_head(account);
        let ruling = command(&mut head, self.budgets());
        for fact in std::mem::take(&mut head.learnt) {
            self.learn(fact);
            let is_held = self.held(account) == head.held;
            assert!(is_held, "a wrong try that is not held is a free guess");
        }
        debug_assert_eq!(self.guesses.lane_head(account), head);
        ruling
    }

    pub(super) fn with_head<T>(
        &mut self,
        account: AccountHash,
        records: Records,
        command: impl FnOnce(&mut Head, Budgets) -> T,
    ) -> T {
        let Records {
            proposed,
            keys,
            puts,
        } = records;
        let mut head = self.head_of(account);
        let ruling = command(&mut head, self.budgets());
        for fact in std::mem::take(&mut head.lane.learnt) {
            let term = self.tip.through.term;
            let writes = matches!(fact, Fact::Enrolled(_) | Fact::Changed { .. });
            if writes && !self.accounts.writes_in(term) {
                self.learn(Fact::WritingIn(term));
            }
            match self.learn(fact) {
                Some(SlotChange::Filled(at)) => {
                    puts.extend(proposed.map(|it| (at.slot, at.seal(keys, it))))
                }
                Some(SlotChange::Freed(slot)) => puts.push((slot, Sealed::ERASED)),
                None => {}
            }
        }
        debug_assert_eq!(self.head_of(account), head);
        ruling
    }
}

/// What requests ask of a lane.
impl Ledger {
    pub(crate) fn held(&self, account: AccountHash) -> Option<TryId> {
        self.guesses.held_and_fence(account).0
    }

    pub(crate) fn fence(&self, account: AccountHash) -> Version {
        self.guesses.held_and_fence(account).1
    }

    pub(crate) fn is_charged(&self, account: AccountHash, id: TryId) -> bool {
        self.guesses.is_charged(account, id)
    }

    pub(crate) fn is_refundable(&self, account: AccountHash, id: TryId) -> bool {
        self.guesses
            .lane_head(account)
            .is_refundable(self.budgets(), id)
    }
}

/// What they ask of home. [`Head`] has the answers, under the same names.
impl Ledger {
    pub(crate) fn tallies(&self, account: AccountHash) -> Tallies {
        Tallies(self.guesses.tallied(account).collect())
    }

    /// Where the record in force is.
    pub(crate) fn locate(&self, account: AccountHash) -> Result<Locator, NoRecord> {
        self.head_of(account).in_force()?;
        self.stored(account).ok_or(NoRecord::NoAccount)
    }

    pub(crate) fn comparable(&self, account: AccountHash, id: TryId) -> Result<Version, Known> {
        self.head_of(account).comparable(id)
    }

    pub(crate) fn standing(&self, account: AccountHash) -> Result<u8, NoRecord> {
        self.head_of(account).standing()
    }

    pub(crate) fn guesses_left(&self, account: AccountHash) -> u8 {
        self.head_of(account).guesses_left()
    }

    pub(crate) fn vacant_version(&self, account: AccountHash) -> Version {
        self.head_of(account).vacant_version()
    }

    pub(crate) fn is_changing_by(&self, account: AccountHash, id: TryId) -> bool {
        self.head_of(account).is_changing_by(id)
    }

    pub(crate) fn lacks_cause_of(&self, fence: Milestone) -> bool {
        self.head_of(fence.account).lacks_cause_of(fence.version)
    }

    pub(crate) fn version_in_lanes(&self, attempt: &Attempt) -> Version {
        self.head_of(attempt.account).version_in_lanes(attempt)
    }

    pub(crate) fn review(&self, attempt: &Attempt) -> Result<u8, Known> {
        self.head_of(attempt.account)
            .review(attempt.version, attempt.try_id)
    }

    pub(crate) fn review_at(&self, of: Milestone, id: TryId) -> Result<u8, Known> {
        self.head_of(of.account).review(of.version, id)
    }

    pub(crate) fn review_until_settled(&self, attempt: &Attempt) -> Result<u8, Known> {
        self.head_of(attempt.account).review_until_settled(attempt)
    }
}
