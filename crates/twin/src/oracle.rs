//! For the simulator: every head that each account has ever had, to check what commands carry and what lanes forget.
//!
//! Its ledger must keep all its rows in memory, so that no carried head has a say in it.

use std::collections::{BTreeMap, BTreeSet};

use hushvault_protocol::Version;

use super::Ledger;
use super::head::Head;
use super::lanes::LaneHead;
use super::rulings::NoRecord;
use super::stamps::{Carried, Stamp};
use crate::governance::keys::{AccountHash, TryId};

/// One log's.
#[derive(Default)]
pub(crate) struct Oracle {
    /// Each with the entry that made it, the oldest first.
    heads: BTreeMap<AccountHash, Vec<(u64, Head)>>,
    /// Rows of any lane for this log's accounts, each with the floor that it was forgotten under.
    forgotten: Vec<(Stamp, LaneHead)>,
}

impl Ledger {
    pub(crate) fn head_of(&self, account: AccountHash) -> Head {
        (self.recent_head(account)).unwrap_or(Head::vacant(account, self.stamp()))
    }

    /// How many versions the account has taken, if more than one.
    pub(crate) fn writes(&self, account: AccountHash) -> Option<Version> {
        self.head_of(account).past.map(|past| past.version)
    }
}

impl Oracle {
    /// After any command that may have changed the account.
    pub fn note(&mut self, ledger: &Ledger, account: AccountHash) {
        let (heads, head) = (
            self.heads.entry(account).or_default(),
            ledger.head_of(account),
        );
        if (heads.last()).is_none_or(|(_, last)| last.to_bytes() != head.to_bytes()) {
            heads.push((ledger.through(), head));
        }
    }

    /// The head that was in force after this entry, and all before it.
    pub fn until(&self, account: AccountHash, index: u64) -> &[(u64, Head)] {
        let all = self.heads.get(&account).map_or(&[][..], Vec::as_slice);
        &all[..all.partition_point(|(made, _)| *made <= index)]
    }

    /// Before a command that was not void. A box that keeps no more than it must has to reach the same head.
    pub fn check_carried(
        &self,
        ledger: &Ledger,
        (account, write): (AccountHash, Option<TryId>),
        carried: Carried,
    ) -> Result<(), &'static str> {
        let stamp = ledger.batch.stamps[ledger.log()].index;
        let (old, all) = (self.until(account, stamp), self.until(account, u64::MAX));
        let vacant = Head::vacant(account, Stamp::default());
        let since = old.last().map_or(&vacant, |(_, head)| head);
        let later = &all[old.len()..];
        let mut true_since = later.iter().map(|(_, head)| head).chain([since]);
        if !true_since.any(|head| *head.to_bytes() == *carried.head) {
            return Err("a command carried a head that was not true at its stamp, or since");
        }
        if (later.first()).is_some_and(|(made, _)| made + ledger.window() < ledger.through()) {
            return Err("a command was ruled on a head whose changes a box may have dropped");
        }
        let listed = old.iter().flat_map(|(_, head)| &head.past);
        let done = BTreeSet::from_iter(listed.flat_map(|past| past.done).flatten().map(|id| id.0));
        let has_row = write.filter(|id| done.contains(&id.0) && !since.has_done(*id));
        let is_closed = all.last().is_some_and(|(_, head)| head.is_closed);
        if has_row.is_some() && carried.older_write != write && !is_closed {
            return Err("a command did not know that its write was done");
        }
        Ok(())
    }

    pub fn note_forgotten(&mut self, floor: Stamp, row: LaneHead) {
        self.forgotten.push((floor, row));
    }

    /// Once this log has reached a floor, it must have needed nothing of the rows that were forgotten under it.
    pub fn check_forgotten(&mut self, ledger: &Ledger) -> Result<(), &'static str> {
        let due = (self.forgotten).extract_if(.., |(floor, _)| *floor <= ledger.stamp());
        for (floor, row) in due.collect::<Vec<_>>() {
            let Some((_, head)) = self.until(row.account, floor.index).last() else {
                return Err("a lane forgot a row of an account that home had yet to hear of");
            };
            if head.in_force() == Err(NoRecord::Locked) {
                continue;
            }
            if row.guess().is_some_and(|it| head.tallies.lacks(it)) {
                return Err("a lane forgot a try that was not tallied by its floor");
            }
            if usize::from(row.log) == ledger.log() && !head.untold.is_empty() {
                return Err("home forgot a write that was not settled by its floor");
            }
            if head.lacks_cause_of(row.fence)
                || head.in_force() == Err(NoRecord::Unsettled(row.fence))
            {
                return Err("a lane forgot a fence whose change was not settled by its floor");
            }
        }
        Ok(())
    }
}
