//! The rest that an account's writes take, so that recoveries which have lost to them can win.
//!
//! It ends when those recoveries have their verdicts. A phone may be gone, so it also has a limit for each version.

use std::collections::VecDeque;

use hushvault_protocol::Version;

use crate::base::tuning::MAX_IN_LINE;
use crate::governance::keys::TryId;

#[derive(Default)]
pub(super) struct Rest {
    /// Writes rest after each version up to this one.
    through: Version,
    /// It was asked for while no write was under way.
    was_settled: bool,
    /// In ticks.
    since: u64,
    /// The rest just before this one ended with a recovery still waiting.
    pub is_repeated: bool,
    /// The latest to have asked, each with the version that it asked for. One that has had its verdict has none, so
    /// its copies get no rest.
    recoveries: VecDeque<(TryId, Option<Version>)>,
}

impl Rest {
    /// A recovery that asked during a write may have had its ticket before that, and so may ask again after it.
    pub fn ask(&mut self, id: TryId, through: Version, is_settled: bool, now: u64) {
        if !self.recoveries.contains(&(id, None)) {
            if (through, is_settled) > (self.through, self.was_settled) {
                self.is_repeated = self.since().is_some() && through - self.through <= 2;
                (self.through, self.was_settled, self.since) = (through, is_settled, now);
            }
            self.note(id, Some(through));
        }
    }

    pub fn end(&mut self, id: TryId) {
        self.note(id, None);
    }

    pub fn settled(&mut self, version: Version, now: u64) {
        if version <= self.through {
            self.since = now;
        }
    }

    pub fn is_due_after(&self, version: Version) -> bool {
        version <= self.through && self.since().is_some()
    }

    /// When it began, if a recovery still needs it. Each asks for two versions.
    pub fn since(&self) -> Option<u64> {
        let mut asked = self.recoveries.iter().filter_map(|(_, through)| *through);
        (asked.any(|it| self.through - it < 2)).then_some(self.since)
    }

    fn note(&mut self, id: TryId, through: Option<Version>) {
        self.recoveries.retain(|(it, _)| *it != id);
        self.recoveries.push_front((id, through));
        self.recoveries.truncate(MAX_IN_LINE);
    }
}
