//! What has lately happened to accounts in this log, for the account service. No ruling depends on it.
//!
//! Events follow from committed entries alone, so every box that applies an entry makes the same. They stay in memory,
//! and the oldest make room for the newest. `events.rs` serves them.

use std::collections::VecDeque;
use std::sync::Arc;

use hushvault_protocol::Version;
use serde::{Deserialize, Serialize};

use super::command::Attempt;
use super::head::{Fact, Head};
use super::rulings::Ruling;
use super::{Committed, Ledger};
use crate::base::hardware::Position;
use crate::base::tuning::{FEED_BYTES, FEED_PAGE_EVENTS};
use crate::keys::{AccountHash, Keys, TryId};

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

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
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
pub(crate) type Entry = (Position, Arc<[Happening]>);

#[derive(Default)]
pub(crate) struct Feed {
    /// It has the events of all entries after the first of these, through the second.
    span: (Position, Position),
    entries: VecDeque<Entry>,
    bytes: usize,
    /// Of the entry that is being applied.
    open: Vec<Happening>,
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
        self.open.push(Happening {
            account,
            kind: Kind::Recovered,
            guesses_left: 0,
            try_id: half.wrapping_add(version.into()).to_le_bytes(),
        });
    }

    /// A write shows at its first step, so no caller hears of it sooner. Only a lockout or a deletion can still overtake it.
    pub(super) fn note_facts(&mut self, head: &Head) {
        let kinds = head.learnt.iter().filter_map(|fact| match fact {
            Fact::Enrolled | Fact::Moved(_) if head.in_force().is_ok() => Some(Kind::Enrolled),
            Fact::Reserved if head.has_inherited_a_lock() => Some(Kind::Locked),
            Fact::Reserved if head.learnt.iter().any(|it| matches!(it, Fact::Carried(_))) => {
                Some(Kind::Wrong)
            }
            Fact::Wrong(_) => Some(Kind::Wrong),
            Fact::Locked => Some(Kind::Locked),
            Fact::Deleted => Some(Kind::Deleted),
            Fact::Changed { .. } => Some(Kind::Changed),
            Fact::Erased { .. } | Fact::Evicted => Some(Kind::Erased),
            _ => None,
        });
        self.open.extend(kinds.map(|kind| Happening {
            account: head.account,
            kind,
            guesses_left: head.guesses_left()
                * u8::from(!matches!(kind, Kind::Deleted | Kind::Locked)),
            try_id: [0; _],
        }));
    }

    /// Blocks hold no events, so the feed begins again after entries that the ledger has learnt from those.
    pub(super) fn begin_entry(&mut self, after: Position, at: Position) {
        if self.span.1 != after {
            *self = Self::default();
            self.span.0 = after;
        }
        self.span.1 = at;
    }

    pub(super) fn end_entry(&mut self) {
        if self.open.is_empty() {
            return;
        }
        self.bytes += weight(&self.open);
        (self.entries).push_back((self.span.1, self.open.drain(..).collect()));
        while self.bytes > FEED_BYTES
            && let Some((at, dropped)) = self.entries.pop_front()
        {
            self.bytes -= weight(&dropped);
            self.span.0 = at;
        }
    }
}

/// With the room that the queue and the allocator take.
fn weight(events: &[Happening]) -> usize {
    size_of_val(events) + 3 * size_of::<Entry>()
}

impl Ledger {
    /// An attempt that releases the key if it is right.
    pub(super) fn recovery(&mut self, attempt: Committed<Attempt>, keys: &Keys) -> Option<Ruling> {
        let (account, id, version) = (attempt.account, attempt.try_id, attempt.version);
        let ruling = self.attempt(attempt, keys)?;
        if let Ruling::Right(_) = ruling {
            self.feed.note_recovery(account, id, version);
        }
        Some(ruling)
    }

    /// It copies no event, and so costs the vault's thread little.
    pub(crate) fn events_after(&self, cursor: Position) -> Part<Entry> {
        let (latest, none) = (self.tip.through, VecDeque::new());
        let (kept_after, entries) = match self.feed.span {
            (after, through) if through == latest => (after, &self.feed.entries),
            _ => (latest, &none),
        };
        let is_undone = cursor < latest && self.tip.includes(cursor) != Some(true);
        let mut part = Part {
            gap: (cursor < kept_after || is_undone).then_some(kept_after.max(cursor)),
            events: Vec::new(),
            through: latest,
            has_more: false,
        };
        let mut count = 0;
        for entry in entries.range(entries.partition_point(|(at, _)| *at <= cursor)..) {
            part.events.push(entry.clone());
            count += entry.1.len();
            if count >= FEED_PAGE_EVENTS {
                (part.through, part.has_more) = (entry.0, true);
                break;
            }
        }
        part
    }
}
