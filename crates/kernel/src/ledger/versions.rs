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

use hushvault_protocol::Version;
use serde::{Deserialize, Serialize};

use super::rulings::{Enrolling, Known, NoRecord, Ruling};
use super::{Fact, Ledger, Put, SlotChange};
use crate::charter::budget::Budget;
use crate::keys::{AccountHash, Keys, TryId};
use crate::ledger::Committed;
use crate::ledger::command::{
    Attempt, Change, Deletion, Enrollment, Milestone, Rewrite, Successor,
};
use crate::ledger::record::{NO_VERSION, Record, Sealed};

/// Above every version that a record can have, so a lane that is fenced at it compares nothing ever again.
pub(super) const DELETED: Version = CLOSED - 1;
/// A lane that is fenced here needs no hold to refuse the account, and a home log needs no tallies to call it locked.
pub(crate) const CLOSED: Version = Version::MAX;

/// What the home log remembers of an account that has been changed, erased or deleted.
#[derive(Serialize, Deserialize)]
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

#[derive(Serialize, Deserialize)]
pub(super) enum Maker {
    Change {
        by: TryId,
        /// The version of the record that is in force until then.
        from: Version,
    },
    Deletion,
}

impl Past {
    pub fn settle(&mut self) {
        if let Some(Maker::Change { by, .. }) = self.unsettled.take() {
            self.done.push(by);
        }
    }
}

impl Ledger {
    pub(crate) fn enroll(
        &mut self,
        new: Committed<Enrollment>,
        keys: &Keys,
        puts: &mut Vec<Put>,
    ) -> Ruling {
        let Some(record) = new.record.open_proposed(keys, new.account) else {
            return Ruling::Enrollment(Enrolling::Unreadable);
        };
        let past = self.accounts.past(new.account);
        let id = keys.enrollment(new.account, &record.enrollment_id);
        let was_erased = past.as_ref().is_some_and(|past| past.done.contains(&id));
        let version = self.vacant_version(new.account);
        let guesses_left = self.guesses_left(new.account);
        Ruling::Enrollment(match self.locate(new.account) {
            // This comes first. An erasure that a lockout overtook is in `done` too, and `enrolled` would show
            // that its password was right.
            Err(why @ (NoRecord::Locked | NoRecord::Unsettled(_))) => Enrolling::Barred(why),
            _ if was_erased => Enrolling::Enrolled(guesses_left),
            Ok(first) => Enrolling::Taken(first, guesses_left),
            // An enrollment that lost its race long ago must not win after an erasure.
            Err(NoRecord::NoAccount) if new.version != version => Enrolling::Vacant(version),
            Err(NoRecord::NoAccount) if !self.can_write(new.account) => Enrolling::Full,
            // The lanes need no new fence, since no try was ever made against an erasure.
            Err(NoRecord::NoAccount) => {
                self.store(Fact::Enrolled(new.account), &record, keys, puts);
                self.learn(Fact::Wrote(new.record.digest()));
                Enrolling::Enrolled(guesses_left)
            }
        })
    }

    /// Step 1. Of two changes from one version, or two copies of one, only the first does anything.
    ///
    /// Nor does one that is done already. A reset that is retried under a new ticket names the version then in force.
    pub(crate) fn change(
        &mut self,
        change: Committed<Change>,
        keys: &Keys,
        puts: &mut Vec<Put>,
    ) -> Ruling {
        let (account, by) = (change.account, change.by);
        let old = match self.comparable(account, by) {
            Ok(old) if old.version == change.from => old,
            _ => return Ruling::Passed,
        };
        match &change.successor {
            successor if !self.can_afford(account, successor) => {}
            Successor::Record(sealed) => {
                if let Some(record) = sealed.open_proposed(keys, account) {
                    self.store(Fact::Changed { account, by }, &record, keys, puts);
                    self.learn(Fact::Wrote(sealed.digest()));
                }
            }
            &Successor::Nothing { enrollment } => {
                self.learn(Fact::Erased {
                    account,
                    by,
                    enrollment,
                });
                self.charge_erasure(account);
                puts.push((old.slot, Sealed::ERASED));
            }
        }
        Ruling::Passed
    }

    /// An attempt and, if it is right, step 1. Two commands in a row would do just the same.
    pub(crate) fn rewrite(
        &mut self,
        rewrite: Committed<Rewrite>,
        keys: &Keys,
        puts: &mut Vec<Put>,
    ) -> Ruling {
        let ruling = self.judge(rewrite.to_attempt(), keys);
        if let Ruling::Right(matched) = &ruling {
            self.change(rewrite.into_change(matched), keys, puts);
        }
        ruling
    }

    pub(crate) fn is_changing_by(&self, account: AccountHash, id: TryId) -> bool {
        let maker = self.accounts.past(account).and_then(|it| it.unsettled);
        matches!(maker, Some(Maker::Change { by, .. }) if by == id)
    }

    /// Whether this is the last change to have taken effect, and this the version of its record.
    pub(super) fn has_made(&self, account: AccountHash, id: TryId, version: Version) -> bool {
        self.accounts.past(account).is_some_and(|past| {
            let in_force = match past.unsettled {
                Some(Maker::Change { from, .. }) => Some(from),
                _ => self.locate(account).ok().map(|it| it.version),
            };
            past.done.last() == Some(&id) && in_force == Some(version)
        })
    }

    /// Step 1 of a deletion. It overtakes a change that is not yet settled, which then never takes effect.
    ///
    /// A name with no record is locked too, or an enrollment that is still on its way would outlive the deletion.
    pub(crate) fn delete(&mut self, deletion: Committed<Deletion>, puts: &mut Vec<Put>) -> Ruling {
        let Deletion(account) = *deletion;
        if !matches!(
            self.locate(account),
            Err(NoRecord::Locked | NoRecord::Unsettled(DELETED))
        ) && !self.is_spent(Budget::Deletions)
        {
            self.begin_deletion(account, puts);
        }
        Ruling::Passed
    }

    fn begin_deletion(&mut self, account: AccountHash, puts: &mut Vec<Put>) {
        if let Some(SlotChange::Freed(slot)) = self.learn(Fact::Deleted(account)) {
            puts.push((slot, Sealed::ERASED));
        }
    }

    /// A fence is proposed only after home has committed its cause. So this does nothing unless a rollback has undone
    /// that cause and left the fence, which would decline every try.
    ///
    /// An account that was locked or deleted is deleted again. Any other passes the fence, and keeps its record and
    /// its count. Its next change takes a version above the fence, and so raises it as usual.
    pub(crate) fn skip(&mut self, fence: Committed<Milestone>, puts: &mut Vec<Put>) -> Ruling {
        match fence.version {
            _ if !self.lacks_cause_of(*fence) => {}
            DELETED.. => self.begin_deletion(fence.account, puts),
            version => _ = self.learn(Fact::Skipped(fence.account, version)),
        }
        Ruling::Passed
    }

    /// Asked of the home ledger: does it know of nothing that would have raised this fence?
    pub(crate) fn lacks_cause_of(&self, Milestone { account, version }: Milestone) -> bool {
        self.latest_version(account) < version.min(DELETED)
            && self.locate(account) != Err(NoRecord::Locked)
    }

    pub(super) fn latest_version(&self, account: AccountHash) -> Version {
        self.accounts.past(account).map_or(1, |past| past.version)
    }

    /// Asked of the home ledger: the version by which lanes know the attempt's record. It is the record's own,
    /// unless that record is in force and has skipped.
    pub(crate) fn version_in_lanes(&self, attempt: &Attempt) -> Version {
        match self.review(attempt) {
            Ok(_) => self.latest_version(attempt.account),
            Err(_) => attempt.version,
        }
    }

    /// Step 2, in any log, as a lane.
    pub(crate) fn raise_fence(&mut self, fence: Committed<Milestone>) -> Ruling {
        if self.fence(fence.account) < fence.version {
            self.count_writes_elsewhere(*fence);
            self.learn(Fact::Fenced(fence.account, fence.version));
        }
        Ruling::Passed
    }

    /// Step 3. If the last tallies locked the account, the change never takes effect.
    pub(crate) fn settle(&mut self, change: Committed<Milestone>) -> Ruling {
        if matches!(self.locate(change.account), Err(NoRecord::Unsettled(version)) if version == change.version)
        {
            self.learn(Fact::Settled(change.account));
            self.move_line(*change);
            // Tries that raced an erasure were tallied after its first step.
            if self.locate(change.account) == Err(NoRecord::NoAccount) {
                self.charge_erasure(change.account);
            }
        }
        Ruling::Passed
    }

    /// The version of an account that has no record: that of its erasure, if it ever had one.
    pub(crate) fn vacant_version(&self, account: AccountHash) -> Version {
        let past = self.accounts.past(account);
        past.map_or(NO_VERSION, |past| past.version)
    }

    /// The oldest version that this lane still compares with.
    pub(crate) fn fence(&self, account: AccountHash) -> Version {
        self.guesses.held_and_fence(account).1
    }

    /// How many guesses are left, if the attempt's record is still in force. Otherwise, the attempt's answer.
    pub(crate) fn review(&self, attempt: &Attempt) -> Result<u8, Known> {
        self.review_at(
            Milestone {
                account: attempt.account,
                version: attempt.version,
            },
            attempt.try_id,
        )
    }

    /// The same, but a record stays in force until the change that replaces it is settled. A lane compares with it
    /// only before its fence, and so before anybody can have heard of that change.
    pub(crate) fn review_until_settled(&self, attempt: &Attempt) -> Result<u8, Known> {
        self.review(attempt).or_else(|known| {
            let maker = self
                .accounts
                .past(attempt.account)
                .and_then(|it| it.unsettled);
            match (known, maker) {
                (Known::NoRecord(NoRecord::Unsettled(_)), Some(Maker::Change { from, .. }))
                    if from == attempt.version =>
                {
                    Ok(self.guesses_left(attempt.account))
                }
                (known, _) => Err(known),
            }
        })
    }

    /// The same as `review`, for any try or reset that was made against this version.
    pub(crate) fn review_at(
        &self,
        Milestone { account, version }: Milestone,
        id: TryId,
    ) -> Result<u8, Known> {
        match self.comparable(account, id) {
            Ok(record) if record.version == version => Ok(self.guesses_left(account)),
            // A later version is settled, and this try is neither tallied nor done. So it never will be.
            Ok(_) | Err(Known::NoRecord(NoRecord::NoAccount)) => Err(Known::Superseded),
            Err(other) => Err(other),
        }
    }

    fn store(&mut self, fact: Fact, record: &Record, keys: &Keys, puts: &mut Vec<Put>) {
        if !self.accounts.writes_in(self.tip.through.term) {
            self.learn(Fact::WritingIn(self.tip.through.term));
        }
        if let Some(SlotChange::Filled(at)) = self.learn(fact) {
            puts.push((at.slot, at.seal(keys, record)));
        }
    }
}
