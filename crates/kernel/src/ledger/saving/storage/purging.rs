//! When a log's files are purged. After a quiet time that is at once, and then at intervals.

use std::time::Duration;

use super::Storage;
use crate::base::tuning::PURGE_TIME;
use crate::ledger::Ledger;
use crate::ledger::saving::purge::{Purge, Purged};
use crate::store::segments::Heads;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purging {
    /// Until then, or until a record ends.
    Idle(Duration),
    Resting(Duration),
    /// A merge could copy a record just before it is blanked, so the two take turns.
    AwaitsAMerge,
    UnderWay,
}

impl Default for Purging {
    fn default() -> Self {
        Self::Idle(Duration::ZERO)
    }
}

impl Purging {
    pub fn has_the_turn(self) -> bool {
        matches!(self, Self::AwaitsAMerge | Self::UnderWay)
    }
}

impl Storage {
    /// A flush is then due, and must be queued first. So a disk that has a blank also has the row that ended the record.
    /// A ledger that is not `in_the_log` may be of a history in which a record ended that lives in this one.
    pub fn purge_if_due(
        &mut self,
        ledger: &mut Ledger,
        in_the_log: bool,
        now: Duration,
        heads: &impl Heads,
    ) -> Option<Purge> {
        let is_due = match self.purging {
            Purging::Idle(until) => now >= until || ledger.store.has_unpurged_rows(),
            Purging::Resting(until) => now >= until,
            Purging::AwaitsAMerge => true,
            Purging::UnderWay => false,
        };
        if !is_due {
            return None;
        } else if !in_the_log || self.is_loading {
            self.purging = Purging::Idle(now);
            return None;
        } else if self.is_merging || self.flushing.is_some() {
            self.purging = Purging::AwaitsAMerge;
            return None;
        }
        let purge = Purge::begin(ledger, heads);
        self.is_overdue |= purge.is_some() && !self.holds(ledger.tip());
        self.purging = match purge {
            Some(_) => Purging::UnderWay,
            None if ledger.store.has_unpurged_rows() => Purging::Resting(now + PURGE_TIME),
            None => Purging::Idle(now + PURGE_TIME),
        };
        purge
    }

    pub fn purged(&mut self, ledger: &mut Ledger, mut done: Purged, now: Duration) {
        // Nothing would ever mend a loose one.
        done.unread_blocks.retain(|it| ledger.chain.has(it));
        self.purging = Purging::Resting(now + PURGE_TIME);
        if done.unread_blocks.is_empty() && !done.is_partial {
            ledger.store.end_purge(&done.successors);
        }
        self.doubted_blocks.extend(done.unread_blocks);
    }
}
