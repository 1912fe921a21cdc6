//! What has lately happened to accounts in this log, for the account service. No ruling depends on it.
//!
//! Events follow from committed entries alone, so every box that applies an entry makes the same. They stay in memory,
//! and the oldest make room for the newest. From format 6 on the blocks have them too, so a restart finds the latest.
//! `calls/events.rs` serves them.

use std::collections::VecDeque;

use hushvault_protocol::Version;
use serde::{Deserialize, Serialize};

use super::command::Attempt;
use super::head::{Fact, Head};
use super::lanes::LaneChange;
use super::moves::Transit;
use super::rulings::Ruling;
use super::{Committed, Ledger};
use crate::base::hardware::Position;
use crate::base::tuning::{FEED_BYTES, FEED_PAGE_EVENTS};
use crate::governance::formats::AFTER_0_3_0;
use crate::governance::keys::{AccountHash, Keys, TryId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Enrolled,
    Wrong,
    /// A try for the key had the right password. The answer may yet have been lost.
    Recovered,
    /// By the password, or by a reset.
    Changed,
    Erased,
    Locked,
    Deleted,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Happening {
    pub account: AccountHash,
    pub kind: Kind,
    /// Zero for a recovery, since a lane does not know the count.
    pub guesses_left: u8,
    /// Half of a recovery's try id. With all of it, a reader could look among his own tries for two shares with one id.
    /// The record's version is added, since the same try may be sent again for a later key.
    try_id: [u8; 4],
}

/// The events of one entry.
pub(crate) type Entry = (Position, Vec<Happening>);

/// An allocation for each entry would leave the heap full of holes.
const STRETCH_BYTES: usize = FEED_BYTES / 64;

#[derive(Default)]
pub(crate) struct Feed {
    /// The oldest first. Entries that the ledger has skipped, or learnt from blocks of format 5, lie between two.
    stretches: VecDeque<Stretch>,
    /// Of all but the last.
    bytes: usize,
}

/// The events of all entries after one, and through another.
#[derive(Default)]
struct Stretch {
    after: Position,
    through: Position,
    events: Vec<Happening>,
    /// Those that have any, each with where its events end.
    entries: Vec<(Position, usize)>,
}

/// One log's events after a reader's cursor, and through an entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part<T> {
    /// Some events up to this entry may be missing: this box does not have them, or a rollback has undone the cursor's entry.
    pub gap: Option<Position>,
    pub events: Vec<T>,
    pub through: Position,
    pub has_more: bool,
}

impl Feed {
    pub(super) fn note_recovery(&mut self, account: AccountHash, id: TryId, version: Version) {
        let half = u32::from_le_bytes(std::array::from_fn(|at| id.0[at]));
        self.push(Happening {
            account,
            kind: Kind::Recovered,
            guesses_left: 0,
            try_id: half.wrapping_add(version.into()).to_le_bytes(),
        });
    }

    /// All but the writes that take three steps, which are in [`super::untold`].
    pub(super) fn note_facts(&mut self, head: &Head, format: u16) {
        let kinds = head.learnt.iter().filter_map(|fact| match fact {
            Fact::Enrolled | Fact::Moved(Transit::Arrived(_)) if head.in_force().is_ok() => {
                Some(Kind::Enrolled)
            }
            Fact::Reserved if head.has_inherited_a_lock() => Some(Kind::Locked),
            Fact::Reserved if head.learnt.iter().any(|it| matches!(it, Fact::Carried(_))) => {
                Some(Kind::Wrong)
            }
            Fact::Wrong(_) => Some(Kind::Wrong),
            Fact::Locked => Some(Kind::Locked),
            // A copy was never reported as enrolled, and its key may be alive.
            Fact::Evicted if format < AFTER_0_3_0 => Some(Kind::Erased),
            _ => None,
        });
        kinds.for_each(|kind| self.note(head, kind));
    }

    pub(super) fn note(&mut self, head: &Head, kind: Kind) {
        self.push(Happening {
            account: head.account,
            kind,
            guesses_left: head.guesses_left()
                * u8::from(!matches!(kind, Kind::Deleted | Kind::Locked)),
            try_id: [0; _],
        });
    }

    fn push(&mut self, event: Happening) {
        if let Some(last) = self.stretches.back_mut() {
            last.events.push(event);
            last.entries.pop_if(|(at, _)| *at == last.through);
            last.entries.push((last.through, last.events.len()));
        }
    }

    pub(super) fn begin_entry(&mut self, after: Position, at: Position) {
        if self.stretches.back().is_none_or(|it| it.through != after) {
            self.begin_stretch(after);
        }
        (self.stretches.back_mut().into_iter()).for_each(|last| last.through = at);
    }

    /// The events of the entry that is being applied, for its block.
    pub(super) fn of_this_entry(&self) -> Vec<LaneChange> {
        let Some(last) = self.stretches.back() else {
            return Vec::new();
        };
        let from = match last.entries[..] {
            [.., (_, from), (at, _)] if at == last.through => from,
            [(at, _)] if at == last.through => 0,
            _ => return Vec::new(),
        };
        changes(last.through, &last.events[from..]).collect()
    }

    /// From a block that has every event after one entry, and through another.
    pub(super) fn learn(&mut self, changes: &[LaneChange], after: Position, through: Position) {
        let mut at = after;
        for change in changes {
            match *change {
                LaneChange::Entry(next) if next > at => {
                    self.end_entry();
                    self.begin_entry(std::mem::replace(&mut at, next), next);
                }
                LaneChange::Event(event) if at > after => self.push(event),
                _ => {}
            }
        }
        if at < through {
            self.begin_entry(at, through);
        }
        self.end_entry();
    }

    fn learn_from(&mut self, other: &Self, after: Position) {
        for stretch in other.stretches.iter().filter(|it| it.through > after) {
            let entries = stretch.entries_after(after);
            let changes = Vec::from_iter(entries.flat_map(|(at, events)| changes(at, events)));
            self.learn(&changes, stretch.after.max(after), stretch.through);
        }
    }

    pub(super) fn end_entry(&mut self) {
        if let Some(full) = (self.stretches.back()).filter(|it| it.bytes() >= STRETCH_BYTES) {
            self.begin_stretch(full.through);
        }
    }

    fn begin_stretch(&mut self, after: Position) {
        if let Some(last) = self.stretches.back_mut() {
            last.events.shrink_to_fit();
            last.entries.shrink_to_fit();
            self.bytes += last.bytes();
        }
        // The last may have twice the room that it uses.
        while self.bytes + 2 * STRETCH_BYTES > FEED_BYTES
            && let Some(dropped) = self.stretches.pop_front()
        {
            self.bytes -= dropped.bytes();
        }
        self.stretches.push_back(Stretch {
            after,
            through: after,
            ..Stretch::default()
        });
    }

    /// The size of each.
    #[cfg(test)]
    pub(super) fn allocations(&self) -> impl Iterator<Item = usize> {
        self.stretches.iter().flat_map(|it| {
            let entries = it.entries.capacity() * size_of::<(Position, usize)>();
            [entries, it.events.capacity() * size_of::<Happening>()]
        })
    }
}

fn changes(at: Position, events: &[Happening]) -> impl Iterator<Item = LaneChange> {
    std::iter::once(LaneChange::Entry(at)).chain(events.iter().copied().map(LaneChange::Event))
}

impl Stretch {
    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.events) + size_of_val(&*self.entries)
    }

    fn entries_after(&self, cursor: Position) -> impl Iterator<Item = (Position, &[Happening])> {
        let (read, unread) =
            (self.entries).split_at(self.entries.partition_point(|(at, _)| *at <= cursor));
        let mut from = read.last().map_or(0, |(_, end)| *end);
        (unread.iter())
            .map(move |&(at, end)| (at, &self.events[std::mem::replace(&mut from, end)..end]))
    }
}

impl Ledger {
    /// Of the feed and the last tallies, which take up to hours to reach their bounds.
    pub(crate) fn table_bytes(&self) -> usize {
        self.feed.bytes + self.last_tallies.bytes()
    }

    /// For a ledger that has been loaded in place of this one, which may have older events.
    pub(crate) fn keep_the_events_of(&mut self, earlier: Self) {
        let loaded = std::mem::replace(&mut self.feed, earlier.feed);
        self.feed.learn_from(&loaded, earlier.tip.through);
    }

    /// Call after learning blocks from this entry on. Those of format 5 have no events, and the feed must not take that
    /// to mean that nothing happened.
    pub(super) fn disown_unstored_events(&mut self, learnt_after: Position) {
        let Some((index, first)) = self.last_in_format_5().zip(self.feed.stretches.front()) else {
            return;
        };
        if learnt_after.index.max(first.after.index) < index {
            let last = self.tip.term_at(index).map(|term| Position { term, index });
            let all = std::mem::take(&mut self.feed);
            self.feed.learn_from(&all, last.unwrap_or(self.tip.through));
        }
    }

    /// An attempt that releases the key if it is right.
    pub(super) fn recovery(&mut self, attempt: Committed<Attempt>, keys: &Keys) -> Option<Ruling> {
        let (account, id, version) = (attempt.account, attempt.try_id, attempt.version);
        let ruling = self.attempt(attempt, keys)?;
        if let Ruling::Right(_) = ruling {
            self.feed.note_recovery(account, id, version);
        }
        Some(ruling)
    }

    /// It ends before any entries whose events this box lacks, so that the reader can ask another for those.
    pub(crate) fn events_after(&self, cursor: Position) -> Part<Entry> {
        let (latest, stretches) = (self.tip.through, &self.feed.stretches);
        let first = stretches.partition_point(|it| it.through <= cursor);
        let kept_after = stretches.get(first).map_or(latest, |it| it.after);
        let is_undone = cursor < latest && self.tip.includes(cursor) != Some(true);
        let gap = (cursor < kept_after || is_undone).then_some(kept_after.max(cursor));
        let (mut events, mut count, mut through) = (Vec::new(), 0, kept_after);
        'page: for stretch in stretches.range(first..) {
            if stretch.after != through {
                break;
            }
            for (at, of_entry) in stretch.entries_after(cursor) {
                events.push((at, of_entry.to_vec()));
                count += of_entry.len();
                if count >= FEED_PAGE_EVENTS {
                    through = at;
                    break 'page;
                }
            }
            through = stretch.through;
        }
        Part {
            gap,
            events,
            through,
            has_more: through < latest,
        }
    }
}
