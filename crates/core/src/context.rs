//! What every part of the vault can see, and where it leaves its effects.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::admission::Sighting;
use crate::charter::Charter;
use crate::consensus::{Beat, Relay};
use crate::frame::Frame;
use crate::hardware::Position;
use crate::keys::Keys;
use crate::order::Incarnation;
use crate::requests::{Answer, Outcome};
use crate::storage::Duty;
use crate::storage::store::Task;
use crate::{JournalJob, LOGS, Notice, Seat, StoreJob};

/// Timing and sizes. None of them matters for safety.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Every timeout is a number of ticks: heartbeats 5, elections from 20.
    pub tick: Duration,
    /// The beat: the time between two entries of one log.
    pub batch: Duration,
    /// Whether a leader sends through each site's relay, or straight to every follower.
    pub relays: bool,
    /// The journal starts a new segment after about this many bytes.
    pub segment_bytes: usize,
    /// How much of each log stays in memory for followers that lag.
    pub window_bytes: usize,
    /// The most that one append carries to a follower that lags.
    pub append_bytes: usize,
    /// How many records one request fetches or one step of the scrub checks.
    pub chunk_records: usize,
    /// How fast a box fetches a ledger and records that it lacks. What it lends is limited in proportion.
    pub rebuild_bytes_per_s: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(20),
            batch: Duration::from_millis(12),
            relays: true,
            segment_bytes: 32 << 20,
            window_bytes: 16 << 20,
            append_bytes: 64 << 10,
            chunk_records: 4096,
            rebuild_bytes_per_s: 100_000_000,
        }
    }
}

/// Chosen by the caller and never reused, to match an answer with its ask.
/// Each ask gets exactly one answer, within 150 ticks.
pub type Ticket = u64;

pub enum Effect {
    /// Frames may be lost, repeated or reordered.
    Send {
        to: Seat,
        frame: Bytes,
    },
    Answer {
        ticket: Ticket,
        answer: Answer,
    },
    /// Run it with `Journal::run`. Only one is under way at a time.
    Journal(JournalJob),
    /// Run these with `Store::run`, in order. The core bounds how many wait.
    Store(StoreJob),
    /// For the operator's log. It names no account.
    Notice(Notice),
    /// Give these to `Recent::note_all`.
    Seen(Vec<Sighting>),
}

pub(crate) struct Context {
    pub now: Duration,
    pub me: Incarnation,
    pub pace: Pace,
    pub keys: Arc<Keys>,
    /// As at founding, for the seats' sites. Chips and custodians are in each ledger's `InForce`.
    pub charter: Charter,
    pub linked: BTreeSet<Seat>,
    pub beat: Beat,
    pub relay: Relay,
    /// This box is about to stop.
    pub leaving: bool,
    pub duty: Duty,
    /// How far this box has applied each log.
    pub seen: [Position; LOGS],
    /// For each log, the furthest entry that a committed batch says its box had applied.
    pub seen_elsewhere: [Position; LOGS],
    /// Store jobs that are not yet done.
    pub store_backlog: usize,
    /// They ride on the next batch, to whichever log.
    pub sightings: Vec<Sighting>,
    pub effects: Vec<Effect>,
}

impl Context {
    pub fn new(now: Duration, me: Incarnation, pace: Pace, keys: Arc<Keys>) -> Self {
        Self {
            now,
            me,
            pace,
            charter: keys.founding().charter.clone(),
            beat: Beat::default(),
            relay: Relay::new(&keys.founding().charter, me.seat(), pace.batch),
            keys,
            linked: BTreeSet::new(),
            leaving: false,
            duty: Duty::Nothing,
            seen: Default::default(),
            seen_elsewhere: Default::default(),
            store_backlog: 0,
            sightings: Vec::new(),
            effects: Vec::new(),
        }
    }

    pub fn ticks(&self, count: u32) -> Duration {
        self.pace.tick * count
    }

    /// Whether `then` was at most so many ticks ago.
    pub fn within(&self, ticks: u32, then: Duration) -> bool {
        self.now.saturating_sub(then) <= self.ticks(ticks)
    }

    pub fn is_in_this_site(&self, seat: Seat) -> bool {
        self.charter.site_of(seat) == self.charter.site_of(self.me.seat())
    }

    pub fn send(&mut self, to: Seat, frame: &Frame) {
        if self.linked.contains(&to) {
            self.effects.push(Effect::Send { to, frame: frame.encode() });
        }
    }

    pub fn broadcast(&mut self, frame: &Frame) {
        let frame = frame.encode();
        self.effects.extend(self.linked.iter().map(|&to| Effect::Send { to, frame: frame.clone() }));
    }

    pub fn answer(&mut self, ticket: Ticket, outcome: Outcome) {
        self.effects.push(Effect::Answer { ticket, answer: Answer(outcome) });
    }

    pub fn store(&mut self, log: usize, task: Task) {
        self.store_backlog += 1;
        self.effects.push(Effect::Store(StoreJob { log, task }));
    }

    /// Work that can wait does so while this is true.
    pub fn store_is_busy(&self) -> bool {
        self.store_backlog > 64
    }

    pub fn notice(&mut self, notice: Notice) {
        self.effects.push(Effect::Notice(notice));
    }
}
