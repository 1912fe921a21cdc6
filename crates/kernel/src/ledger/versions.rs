//! How an account's record is changed or erased, while five lanes may be judging tries against it.
//!
//! A change takes three steps, and any box that finds one unfinished takes the rest (`requests::lanes::settle`).
//!
//! 1. The home log *changes* the record, if it is still the version whose password was proved. If home was
//!    the lane that proved it, one commit does both.
//! 2. Every lane is *fenced*: it compares nothing more against an older version.
//! 3. Once the tries that the lanes hold are tallied, the home log *settles* the change.
//!
//! The change takes effect at the third step. Between the first and the third no exchange begins and no answer
//! shows the new record. So every comparison with the old record comes before, and is on the count, and every
//! comparison with the new one comes after. No step touches the count, or what a lane holds.
//!
//! A reset is such a change, which the backup key earns in place of the password. A deletion is a change to the
//! version [`DELETED`], which has no record and no successor.
//!
//! Changes take effect one at a time. Rivals wait in [line](super::lines).
//!
//! Some minutes after an account is locked or deleted, every log is fenced at [`CLOSED`], and forgets all else of it.
//!
//! A rollback may undo a change at home, and leave its fence in a lane. Home then *skips* to that fence's version.

use hushvault_protocol::{GUESSES, Version};
use serde::{Deserialize, Serialize};

use super::Fact;
use super::budgets::Budgets;
use super::head::Head;
use super::rulings::{Enrolling, Known, NoRecord, Ruling};
use crate::charter::budget::Budget;
use crate::keys::{Keys, TryId};
use crate::ledger::Committed;
use crate::ledger::command::{
    Attempt, Change, Deletion, Enrollment, Milestone, Rewrite, Successor,
};
use crate::ledger::record::{Locator, NO_VERSION};

/// Above every version that a record can have, so a lane that is fenced at it compares nothing ever again.
pub(super) const DELETED: Version = CLOSED - 1;
/// A lane that is fenced here needs no hold to refuse the account, and a home log needs no tallies to call it locked.
pub(crate) const CLOSED: Version = Version::MAX;

/// What the home log remembers of an account that has been changed, erased or deleted.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Past {
    /// The latest. An erasure takes a version too, and after a skip this is above the record's own.
    pub version: Version,
    /// What made the latest version, until that is settled.
    pub unsettled: Option<Maker>,
    /// How many of its wrong tries its erasures have charged to the allowance.
    pub charged: u8,
    /// The changes that took effect, and the enrollments that were erased. A retry of one must be recognised
    /// however late it comes, or it would cost a guess or bring an old record back. `MAX_VERSION` bounds these.
    pub done: Vec<TryId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Maker {
    Change {
        by: TryId,
        /// The version of the record that is in force until then.
        from: Version,
    },
    Deletion,
}

impl Past {
    pub const NONE: Self = Self {
        version: 1,
        unsettled: None,
        charged: 0,
        done: Vec::new(),
    };

    pub fn next_version(&mut self) -> Version {
        self.version = self.version.saturating_add(1);
        self.version
    }

    pub fn charge(&mut self, tries: u8) {
        self.charged = self.charged.saturating_add(tries);
    }

    pub fn settle(&mut self) {
        if let Some(Maker::Change { by, .. }) = self.unsettled.take() {
            self.done.push(by);
        }
    }
}

impl Head {
    /// `id` names the enrollment. `stored` is only passed on, and says where the account's record is.
    pub(super) fn enroll(
        &mut self,
        budgets: Budgets,
        new: Committed<Enrollment>,
        id: TryId,
        stored: Option<Locator>,
    ) -> Enrolling {
        let version = self.vacant_version();
        let guesses_left = self.guesses_left();
        let was_erased = self.has_done(id);
        match self.in_force().and(stored.ok_or(NoRecord::NoAccount)) {
            // This comes first. An erasure that a lockout overtook is in `done` too, and `enrolled` would show
            // that its password was right.
            Err(why @ (NoRecord::Locked | NoRecord::Unsettled(_))) => Enrolling::Barred(why),
            _ if was_erased => Enrolling::Enrolled(guesses_left),
            Ok(first) => Enrolling::Taken(first, guesses_left),
            // An enrollment that lost its race long ago must not win after an erasure.
            Err(NoRecord::NoAccount) if new.version != version => Enrolling::Vacant(version),
            Err(NoRecord::NoAccount) if !self.can_write(budgets) => Enrolling::Full,
            // The lanes need no new fence, since no try was ever made against an erasure.
            Err(NoRecord::NoAccount) => {
                self.learn(Fact::Enrolled(new.account));
                self.learn(Fact::Wrote(new.record.digest()));
                Enrolling::Enrolled(guesses_left)
            }
        }
    }

    /// Step 1. Of two changes from one version, or two copies of one, only the first does anything.
    ///
    /// Nor does one that is done already. A reset that is retried under a new ticket names the version then in force.
    /// `opens` says whether the record that it proposes can be read.
    pub(super) fn change(&mut self, budgets: Budgets, change: Committed<Change>, opens: bool) {
        let (account, by) = (change.account, change.by);
        if self.comparable(by) != Ok(change.from) {
            return;
        }
        match &change.successor {
            successor if !self.can_afford(budgets, successor) => {}
            Successor::Record(_) if !opens => {}
            Successor::Record(sealed) => {
                self.learn(Fact::Changed { account, by });
                self.learn(Fact::Wrote(sealed.digest()));
            }
            &Successor::Nothing { enrollment } => {
                self.learn(Fact::Erased {
                    account,
                    by,
                    enrollment,
                });
                self.charge_erasure();
            }
        }
    }

    /// An attempt and, if it is right, step 1. Two commands in a row would do just the same.
    pub(super) fn rewrite(
        &mut self,
        budgets: Budgets,
        rewrite: Committed<Rewrite>,
        opens: bool,
        keys: &Keys,
    ) -> Ruling {
        let ruling = self.lane.judge(budgets, rewrite.to_attempt(), keys);
        if let Ruling::Right(matched) = &ruling {
            self.change(budgets, rewrite.into_change(matched), opens);
        }
        ruling
    }

    /// Step 1 of a deletion. It overtakes a change that is not yet settled, which then never takes effect.
    ///
    /// A name with no record is locked too, or an enrollment that is still on its way would outlive the deletion.
    pub(super) fn delete(&mut self, budgets: Budgets, deletion: Committed<Deletion>) {
        if !matches!(
            self.in_force(),
            Err(NoRecord::Locked | NoRecord::Unsettled(DELETED))
        ) && !budgets.is_spent(Budget::Deletions)
        {
            let Deletion(account) = *deletion;
            self.learn(Fact::Deleted(account));
        }
    }

    /// A fence is proposed only after home has committed its cause. So this does nothing unless a rollback has undone
    /// that cause and left the fence, which would decline every try.
    ///
    /// An account that was locked or deleted is deleted again. Any other passes the fence, and keeps its record and
    /// its count. Its next change takes a version above the fence, and so raises it as usual.
    pub(super) fn skip(&mut self, fence: Committed<Milestone>) {
        match fence.version {
            version if !self.lacks_cause_of(version) => {}
            DELETED.. => self.learn(Fact::Deleted(fence.account)),
            version => self.learn(Fact::Skipped(fence.account, version)),
        }
    }

    /// Step 2, in any log, as a lane.
    pub(super) fn raise_fence(&mut self, fence: Committed<Milestone>) {
        if self.lane.fence < fence.version {
            self.lane.count_writes_elsewhere(fence.version);
            self.learn(Fact::Fenced(fence.account, fence.version));
        }
    }

    /// Step 3, which says whether it was taken. If the last tallies locked the account, the change never takes effect.
    pub(super) fn settle(&mut self, change: &Committed<Milestone>) -> bool {
        let is_due = self.in_force() == Err(NoRecord::Unsettled(change.version));
        if is_due {
            self.learn(Fact::Settled(change.account));
            // Tries that raced an erasure were tallied after its first step.
            if self.in_force() == Err(NoRecord::NoAccount) {
                self.charge_erasure();
            }
        }
        is_due
    }

    /// The version of the record that a try may be compared with, or the answer that it gets with no comparison.
    pub(super) fn comparable(&self, id: TryId) -> Result<Version, Known> {
        match self.tallies.position(id) {
            Some(earlier) => Err(Known::Wrong {
                guesses_left: GUESSES - earlier as u8 - 1,
            }),
            None if self.has_done(id) => Err(Known::Changed),
            None => self.in_force().map_err(Known::NoRecord),
        }
    }

    /// How many guesses the account has left, or why it has none.
    pub(super) fn standing(&self) -> Result<u8, NoRecord> {
        self.in_force().map(|_| self.guesses_left())
    }

    /// The version of the record that is in force.
    pub(super) fn in_force(&self) -> Result<Version, NoRecord> {
        match &self.past {
            _ if self.record.is_none() && self.guesses_left() == 0 => Err(NoRecord::Locked),
            Some(past) if past.unsettled.is_some() => Err(NoRecord::Unsettled(past.version)),
            Some(past) if past.version == DELETED => Err(NoRecord::Locked),
            _ => self.record.ok_or(NoRecord::NoAccount),
        }
    }

    fn maker(&self) -> Option<Maker> {
        self.past.as_ref()?.unsettled
    }

    /// Whether this change has taken effect, or this enrollment has been erased.
    pub(super) fn has_done(&self, id: TryId) -> bool {
        self.past.iter().any(|past| past.done.contains(&id))
    }

    pub(super) fn is_changing_by(&self, id: TryId) -> bool {
        matches!(self.maker(), Some(Maker::Change { by, .. }) if by == id)
    }

    /// Whether this is the last change to have taken effect, and this the version of its record.
    pub(super) fn has_made(&self, id: TryId, version: Version) -> bool {
        let in_force = match self.maker() {
            Some(Maker::Change { from, .. }) => Some(from),
            _ => self.in_force().ok(),
        };
        self.past.iter().any(|past| past.done.last() == Some(&id)) && in_force == Some(version)
    }

    /// Whether home knows of nothing that would have raised this fence.
    pub(super) fn lacks_cause_of(&self, fence: Version) -> bool {
        self.latest_version() < fence.min(DELETED) && self.in_force() != Err(NoRecord::Locked)
    }

    pub(super) fn latest_version(&self) -> Version {
        self.past.as_ref().map_or(1, |past| past.version)
    }

    /// The version of an account that has no record: that of its erasure, if it ever had one.
    pub(super) fn vacant_version(&self) -> Version {
        self.past.as_ref().map_or(NO_VERSION, |past| past.version)
    }

    /// The version by which lanes know the attempt's record. It is the record's own, unless that record is in force
    /// and has skipped.
    pub(super) fn version_in_lanes(&self, attempt: &Attempt) -> Version {
        match self.review(attempt.version, attempt.try_id) {
            Ok(_) => self.latest_version(),
            Err(_) => attempt.version,
        }
    }

    /// How many guesses are left, if the record that a try or reset was made against is still in force. Otherwise,
    /// its answer.
    pub(super) fn review(&self, version: Version, id: TryId) -> Result<u8, Known> {
        match self.comparable(id) {
            Ok(in_force) if in_force == version => Ok(self.guesses_left()),
            // A later version is settled, and this try is neither tallied nor done. So it never will be.
            Ok(_) | Err(Known::NoRecord(NoRecord::NoAccount)) => Err(Known::Superseded),
            Err(other) => Err(other),
        }
    }

    /// The same, but a record stays in force until the change that replaces it is settled. A lane compares with it
    /// only before its fence, and so before anybody can have heard of that change.
    pub(super) fn review_until_settled(&self, attempt: &Attempt) -> Result<u8, Known> {
        match (self.review(attempt.version, attempt.try_id), self.maker()) {
            (Err(Known::NoRecord(NoRecord::Unsettled(_))), Some(Maker::Change { from, .. }))
                if from == attempt.version =>
            {
                Ok(self.guesses_left())
            }
            (reviewed, _) => reviewed,
        }
    }
}
