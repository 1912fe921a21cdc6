//! Writes that home has begun and not yet settled. From format 6 on, the fleet answers for those, and not their callers.
//!
//! Step 1 leaves a row in home's own lane, by which `calls/requests/forgetting.rs` finds the write and finishes it, whatever
//! has died or restarted meanwhile. The feed tells of the write at step 3, when no lane compares with the old record any
//! more, and every guess at it has been told.

use super::Ledger;
use super::command::Command;
use super::feed::Kind;
use super::head::{Fact, Head};
use super::rulings::NoRecord;
use crate::governance::formats::AFTER_0_2_0;

/// The events that an account's settling will make, as bits. A deletion may overtake a write whose caller has had its
/// answer, and that write then counts as just before it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Untold(pub u8);

impl Untold {
    const KINDS: [Kind; 3] = [Kind::Changed, Kind::Erased, Kind::Deleted];

    pub fn begun_by(fact: &Fact) -> Self {
        Self(match fact {
            Fact::Changed { .. } => 1,
            Fact::Erased { .. } => 2,
            Fact::Deleted => 4,
            _ => 0,
        })
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn kinds(self) -> impl Iterator<Item = Kind> {
        let numbered = Self::KINDS.into_iter().enumerate();
        numbered.filter_map(move |(bit, kind)| (self.0 >> bit & 1 == 1).then_some(kind))
    }
}

impl Ledger {
    fn finishes_writes(&self) -> bool {
        self.in_force.format >= AFTER_0_2_0
    }

    /// Whether it could take step 1, and this lane has no room for its row. An attempt is declined by itself.
    pub(super) fn has_no_room_for(&self, command: &Command) -> bool {
        let may_begin = matches!(
            command,
            Command::Change(_) | Command::Delete(_) | Command::DeleteIn(..) | Command::Move(_)
        );
        may_begin && self.finishes_writes() && self.is_crowded()
    }

    /// Comes after each command that has changed this head, and before that is stored.
    pub(super) fn tell_of(&mut self, head: &mut Head) {
        self.feed.note_facts(head, self.in_force.format);
        let begun = (head.learnt.iter()).fold(0, |all, fact| all | Untold::begun_by(fact).0);
        let mut told = Untold::default();
        if head.learnt.contains(&Fact::Settled) {
            told = std::mem::take(&mut head.untold);
        }
        if !self.finishes_writes() {
            told.0 |= begun;
        } else if begun != 0 {
            head.untold.0 |= begun;
            self.renew_lane_head(head.account);
        }
        told.kinds().for_each(|kind| self.feed.note(head, kind));
        self.note_if_untold(head);
    }

    pub(super) fn note_if_untold(&mut self, head: &Head) {
        let now = self.through();
        match head.in_force() {
            Err(NoRecord::Unsettled(_)) if !head.untold.is_empty() => {
                self.untold.entry(head.account).or_insert(now);
            }
            _ => _ = self.untold.remove(&head.account),
        }
    }

    /// A box that has skipped some blocks may have missed a settling. The lane forgets no row before that.
    pub(super) fn forget_the_told(&mut self) {
        (self.untold).retain(|account, _| self.lanes.get(*account).is_some());
    }

    /// Whether the feed has yet to tell of a write that began in this entry or before. Its caller may have heard of it.
    pub(crate) fn owes_events_through(&self, index: u64) -> bool {
        let mut untold = self.untold.iter();
        untold.any(|(account, began)| *began <= index && self.lanes.get(*account).is_some())
    }
}
