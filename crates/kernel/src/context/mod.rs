//! What the parts of the vault above this folder share: the time, the links to peers, and the list of effects.
//!
//! `beat` and `relay` time and bundle what all five logs send. Neither matters for safety.

mod beat;
mod effects;
mod relay;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use self::beat::Beat;
pub use self::effects::{Effect, Outcome};
pub(crate) use self::relay::Relay;
use crate::admission::Usage;
use crate::base::hardware::Position;
use crate::base::tuning::{BUSY_STORE_JOBS, LONGEST_WAIT_WHEN_LEAVING, Tuning};
use crate::base::{LOGS, RequestId, Seat};
use crate::charter::Charter;
use crate::charter::order::Incarnation;
use crate::disk::store::{StoreJob, Task};
use crate::frames::Frame;
use crate::keys::Keys;
use crate::operator::Notice;

/// What clients would lose if this box were slow. It decides how much the box lends to one that rebuilds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    /// It does not serve, perhaps because it is rebuilding too.
    Nothing,
    Votes,
    /// It leads a log, or is taking calls.
    Clients,
}

pub(crate) struct Context {
    pub now: Duration,
    pub me: Incarnation,
    pub tuning: Tuning,
    pub keys: Arc<Keys>,
    /// As at founding, for the seats' sites. Chips and custodians are in each ledger's `InForce`.
    pub charter: Charter,
    pub linked: BTreeSet<Seat>,
    pub beat: Beat,
    pub relay: Relay,
    /// This box is about to stop, or to save its tables.
    pub leaving: bool,
    pub duty: Duty,
    /// How far this box has applied each log.
    pub seen: [Position; LOGS],
    /// For each log, the furthest entry that a committed batch says its box had applied.
    pub seen_elsewhere: [Position; LOGS],
    /// Store jobs that are not yet done.
    pub store_backlog: usize,
    /// They ride on the next batch, to whichever log.
    pub usages: Vec<Usage>,
    pub effects: Vec<Effect>,
}

impl Context {
    pub fn new(now: Duration, me: Incarnation, tuning: Tuning, keys: Arc<Keys>) -> Self {
        Self {
            now,
            me,
            tuning,
            charter: keys.founding().charter.clone(),
            beat: Beat::default(),
            relay: Relay::new(&keys.founding().charter, me.seat(), tuning.batch),
            keys,
            linked: BTreeSet::new(),
            leaving: false,
            duty: Duty::Nothing,
            seen: Default::default(),
            seen_elsewhere: Default::default(),
            store_backlog: 0,
            usages: Vec::new(),
            effects: Vec::new(),
        }
    }

    pub fn ticks(&self, count: u32) -> Duration {
        self.tuning.tick * count
    }

    /// Whether `then` was at most so many ticks ago.
    pub fn within(&self, ticks: u32, then: Duration) -> bool {
        self.now.saturating_sub(then) <= self.ticks(ticks)
    }

    /// Whether a request that came then, and may wait so many ticks, must be given up at this tick.
    pub fn is_out_of_patience(&self, ticks: u32, then: Duration) -> bool {
        // The next tick may be up to two ticks away.
        let wait_by_next_tick = self.now.saturating_sub(then) + self.ticks(2);
        !self.within(ticks, then) || (self.leaving && wait_by_next_tick > LONGEST_WAIT_WHEN_LEAVING)
    }

    pub fn is_in_this_site(&self, seat: Seat) -> bool {
        self.charter.site_of(seat) == self.charter.site_of(self.me.seat())
    }

    pub fn send(&mut self, to: Seat, frame: &Frame) {
        if self.linked.contains(&to) {
            self.effects.push(Effect::Send {
                to,
                frame: frame.encode(),
            });
        }
    }

    pub fn broadcast(&mut self, frame: &Frame) {
        let frame = frame.encode();
        self.effects
            .extend(self.linked.iter().map(|&to| Effect::Send {
                to,
                frame: frame.clone(),
            }));
    }

    pub fn answer(&mut self, request_id: RequestId, outcome: Outcome) {
        self.effects.push(Effect::Outcome {
            request_id,
            outcome,
        });
    }

    pub fn store(&mut self, log: usize, task: Task) {
        self.store_backlog += 1;
        self.effects.push(Effect::Store(StoreJob { log, task }));
    }

    /// Work that can wait does so while this is true.
    pub fn store_is_busy(&self) -> bool {
        self.store_backlog > BUSY_STORE_JOBS
    }

    pub fn notice(&mut self, notice: Notice) {
        self.effects.push(Effect::Notice(notice));
    }
}
