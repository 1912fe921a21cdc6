//! How an account's record is changed or erased, while five lanes may be judging tries against it.
//!
//! A change takes three steps, and any box that finds one unfinished takes the rest (`requests::lanes::settle`).
//!
//! 1. The home log *changes* the record, if it is still the version whose password was proved. If home was
//!    the lane that proved it, one commit does both.
//! 2. Every lane is *fenced*: it compares nothing more against an older version.
//! 3. Once the tries that the lanes hold are tallied, the home log *settles* the change.
//!
//! Until the third step nothing is compared with the new record, and reads wait. The write itself need not: see
//! `requests::settling`. So every comparison with the old record comes before, and is on the count, and every
//! comparison with the new one comes after. No step touches the count, or what a lane holds.
//!
//! A reset is such a change, which the backup key earns in place of the password. A deletion is a change to the
//! version [`DELETED`], which has no record and no successor.
//!
//! Changes take effect one at a time. Rivals wait in [line](super::lines).
//!
//! Some minutes after an account is locked or deleted, home *closes* it, and forgets all else of it.
//!
//! A rollback may undo a change at home, and leave its fence in a lane. Home then *skips* to that fence's version.

use hushvault_protocol::{GUESSES, Version};
use serde::{Deserialize, Serialize};

use super::budgets::Budgets;
use super::head::{Fact, Head};
use super::rulings::{Enrolling, Known, NoRecord};
use crate::governance::budget::Budget;
use crate::governance::keys::{AccountHash, TryId};
use crate::ledger::Committed;
use crate::ledger::command::{Attempt, Change, Deletion, Enrollment, Fence, Milestone, Successor};
use crate::ledger::record::NO_VERSION;

/// Above every version that a record can have, so a lane that is fenced at it compares nothing ever again.
pub(crate) const DELETED: Version = Version::MAX - 1;

/// Evidence that an account is locked for good. Closing any other would destroy its key.
#[derive(Serialize, Deserialize)]
pub(crate) struct Closure(pub(super) AccountHash);

impl Closure {
    pub fn account(&self) -> AccountHash {
        self.0
    }
}

/// What the home log remembers of an account that has been changed, erased or deleted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Past {
    /// The latest. An erasure takes a version too, and after a skip this is above the record's own.
    pub version: Version,
    /// The last that was settled, and so the last for which every lane was fenced.
    pub fenced: Version,
    /// What made the latest version, until that is settled.
    pub unsettled: Option<Maker>,
    /// How many of its wrong tries its erasures have charged to the allowance.
    pub charged: u8,
    /// The changes that took effect, and the enrollments that were erased. A retry of one must be recognised
    /// however late it comes, or it would cost a guess or bring an old record back. These are the last two, the last first.
    pub done: [Option<TryId>; 2],
    /// Each has a row of its own. `MAX_VERSION` bounds them.
    pub has_older_writes: bool,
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
        fenced: 0,
        unsettled: None,
        charged: 0,
        done: [None; 2],
        has_older_writes: false,
    };

    pub fn next_version(&mut self) -> Version {
        self.version = self.version.saturating_add(1);
        self.version
    }
}

impl Head {
    pub(super) fn enroll(&mut self, budgets: Budgets, new: Committed<Enrollment>) -> Enrolling {
        let version = self.vacant_version();
        let guesses_left = self.guesses_left();
        let was_erased = self.has_done(new.id);
        match self.in_force() {
            // This comes first. An erasure that a lockout overtook is in `done` too, and `enrolled` would show
            // that its password was right.
            Err(why @ (NoRecord::Locked | NoRecord::Unsettled(_))) => Enrolling::Barred(why),
            _ if was_erased => Enrolling::Enrolled(guesses_left),
            Ok(first) => Enrolling::Taken(first, guesses_left),
            Err(NoRecord::NoAccount) if self.has_left() => Enrolling::Left,
            Err(NoRecord::NoAccount) if self.is_parked() && !new.may_evict => Enrolling::Parked,
            // An enrollment that lost its race long ago must not win after an erasure.
            Err(NoRecord::NoAccount) if new.version != version => Enrolling::Vacant(version),
            Err(NoRecord::NoAccount) if !self.can_write(budgets) => Enrolling::Full,
            // The lanes need no new fence, since no try was ever made against an erasure.
            Err(NoRecord::NoAccount) => {
                self.occupy(Fact::Enrolled);
                Enrolling::Enrolled(guesses_left)
            }
        }
    }

    /// Step 1. Of two changes from one version, or two copies of one, only the first does anything.
    ///
    /// Nor does one that is done already. A reset that is retried under a new ticket names the version then in force.
    /// `opens` says whether the record that it proposes can be read.
    pub(super) fn change(&mut self, budgets: Budgets, change: Committed<Change>, opens: bool) {
        let by = change.by;
        if self.comparable(by) != Ok(change.from) {
            return;
        }
        match &change.successor {
            _ if self.announced().is_some() => {}
            successor if !self.can_afford(budgets, successor) => {}
            Successor::Record(_) if !opens => {}
            Successor::Record(_) => self.learn(Fact::Changed { by }),
            &Successor::Nothing { enrollment } => {
                self.learn(Fact::Erased { by, enrollment });
                self.charge_erasure();
            }
        }
    }

    /// Step 1 of a deletion. It overtakes a change that is not yet settled, which then never takes effect.
    ///
    /// A name with no record is locked too, or an enrollment that is still on its way would outlive the deletion.
    /// One that has left is not, since its key may live on in the successor.
    pub(super) fn delete(&mut self, budgets: Budgets, _: Committed<Deletion>) {
        if !matches!(
            self.in_force(),
            Err(NoRecord::Locked | NoRecord::Unsettled(DELETED))
        ) && !budgets.is_spent(Budget::Deletions)
            && !self.has_left()
        {
            self.learn(Fact::Deleted);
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
            DELETED.. => self.learn(Fact::Deleted),
            version => self.learn(Fact::Skipped(version)),
        }
    }

    /// Asks a lane for step 2 of the change to this version.
    pub fn fence(&self, version: Version) -> Fence {
        let (account, after) = (self.account, self.past.as_ref().map_or(0, |it| it.fenced));
        let change = Milestone { account, version };
        Fence { change, after }
    }

    /// One that has come from a predecessor stays open, or an app could not tell its lock from a stranger's doing.
    pub fn closure(&self) -> Option<Closure> {
        let is_due = self.in_force() == Err(NoRecord::Locked) && !self.is_closed;
        (is_due && self.origin().is_none()).then_some(Closure(self.account))
    }

    /// Step 3, which says whether it was taken. If the last tallies locked the account, the change never takes effect.
    pub(super) fn settle(&mut self, change: &Committed<Milestone>) -> bool {
        let is_due = self.in_force() == Err(NoRecord::Unsettled(change.version));
        if is_due {
            self.learn(Fact::Settled);
            // Tries that raced an erasure were tallied after its first step.
            if self.in_force() == Err(NoRecord::NoAccount) {
                self.charge_erasure();
            }
        }
        is_due
    }

    /// The version of the record that a try may be compared with, or the answer that it gets with no comparison.
    pub fn comparable(&self, id: TryId) -> Result<Version, Known> {
        match self.tallies.position(id) {
            Some(earlier) => Err(Known::Wrong {
                guesses_left: GUESSES - earlier as u8 - 1,
            }),
            None if self.has_done(id) => Err(Known::Changed),
            None => self.in_force().map_err(Known::NoRecord),
        }
    }

    /// How many guesses the account has left, or why it has none.
    pub fn standing(&self) -> Result<u8, NoRecord> {
        self.in_force().map(|_| self.guesses_left())
    }

    /// The version of the record that is in force.
    pub fn in_force(&self) -> Result<Version, NoRecord> {
        match &self.past {
            _ if self.record.is_none() && self.guesses_left() == 0 => Err(NoRecord::Locked),
            Some(past) if past.unsettled.is_some() => Err(NoRecord::Unsettled(past.version)),
            Some(past) if past.version == DELETED => Err(NoRecord::Locked),
            _ if self.is_parked() => Err(NoRecord::NoAccount),
            _ => self.record.ok_or(NoRecord::NoAccount),
        }
    }

    fn maker(&self) -> Option<Maker> {
        self.past.as_ref()?.unsettled
    }

    /// Whether this change has taken effect, or this enrollment has been erased. Only of the write that the head was
    /// loaded for is a no certain.
    pub(super) fn has_done(&self, id: TryId) -> bool {
        self.older_write == Some(id) || self.past.iter().any(|past| past.done.contains(&Some(id)))
    }

    pub(super) fn has_older_writes(&self) -> bool {
        self.past.iter().any(|past| past.has_older_writes)
    }

    pub fn is_changing_by(&self, id: TryId) -> bool {
        matches!(self.maker(), Some(Maker::Change { by, .. }) if by == id)
    }

    pub fn is_being_deleted(&self) -> bool {
        self.maker() == Some(Maker::Deletion)
    }

    /// Whether this is the last change to have taken effect, and this the version of its record.
    pub fn has_made(&self, id: TryId, version: Version) -> bool {
        let in_force = match self.maker() {
            Some(Maker::Change { from, .. }) => Some(from),
            _ => self.in_force().ok(),
        };
        self.past.iter().any(|past| past.done[0] == Some(id)) && in_force == Some(version)
    }

    /// The change that made the record in force, unless that is as it was enrolled or parked.
    pub fn change_in_force(&self) -> Option<&TryId> {
        let past = (self.past.as_ref()).filter(|it| self.record == Some(it.fenced))?;
        past.done[0].as_ref()
    }

    /// Whether home knows of nothing that would have raised this fence.
    pub fn lacks_cause_of(&self, fence: Version) -> bool {
        self.latest_version() < fence.min(DELETED) && self.in_force() != Err(NoRecord::Locked)
    }

    pub fn latest_version(&self) -> Version {
        self.past.as_ref().map_or(1, |past| past.version)
    }

    /// The version of an account that has no record: that of its erasure, if it ever had one.
    pub fn vacant_version(&self) -> Version {
        self.past.as_ref().map_or(NO_VERSION, |past| past.version)
    }

    /// The version by which lanes know the attempt's record. It is the record's own, unless that record is in force
    /// and has skipped.
    pub fn version_in_lanes(&self, attempt: &Attempt) -> Version {
        match self.review(attempt.version, attempt.try_id) {
            Ok(_) => self.latest_version(),
            Err(_) => attempt.version,
        }
    }

    /// How many guesses are left, if the record that a try or reset was made against is still in force. Otherwise,
    /// its answer.
    pub fn review(&self, version: Version, id: TryId) -> Result<u8, Known> {
        match self.comparable(id) {
            Ok(in_force) if in_force == version => Ok(self.guesses_left()),
            // A later version is settled, and this try is neither tallied nor done. So it never will be.
            Ok(_) | Err(Known::NoRecord(NoRecord::NoAccount)) => Err(Known::Superseded),
            Err(other) => Err(other),
        }
    }

    /// The same, but a record stays in force until the change that replaces it is settled. A lane compares with it
    /// only before its fence, and so before anybody can have heard of that change. That is not so of one that
    /// began in format 5, of which the feed has told already.
    pub fn review_until_settled(&self, attempt: &Attempt) -> Result<u8, Known> {
        match (self.review(attempt.version, attempt.try_id), self.maker()) {
            (Err(Known::NoRecord(NoRecord::Unsettled(_))), Some(Maker::Change { from, .. }))
                if from == attempt.version && !self.untold.is_empty() =>
            {
                Ok(self.guesses_left())
            }
            (reviewed, _) => reviewed,
        }
    }
}
