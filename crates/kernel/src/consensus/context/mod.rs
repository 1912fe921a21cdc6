//! What the parts of the vault share: the time, the links to peers, the keys and the host.

pub mod host;
mod outcome;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use self::host::{Effect, Host};
pub(crate) use self::outcome::Decision;
pub use self::outcome::{Outcome, Receipt};
use crate::base::hardware::Position;
use crate::base::tuning::{LONGEST_WAIT_WHEN_LEAVING, Tuning};
use crate::base::{LOGS, Seat};
use crate::consensus::frames::Frame;
use crate::governance::Charter;
use crate::governance::keys::Keys;
use crate::governance::operator::Notice;
use crate::governance::order::Incarnation;
use crate::ledger::dates::Date;

/// The part that holds no secret. The host may read it.
pub struct Situation {
    pub now: Duration,
    pub me: Incarnation,
    pub tuning: Tuning,
    /// As at founding, but with the latest seats that this box has heard of. What counts is in each ledger's `InForce`.
    pub charter: Charter,
    /// Likewise the seats that are yet to be added, with their sites.
    pub coming: BTreeMap<Seat, u8>,
    pub linked: BTreeSet<Seat>,
    /// This box is about to stop, or waits for its disk.
    pub leaving: bool,
}

pub(crate) struct Context<H: ?Sized = dyn Host> {
    pub situation: Situation,
    pub keys: Arc<Keys>,
    /// How far this box has applied each log.
    pub seen: [Position; LOGS],
    /// For each log, the furthest entry that a committed batch says its box had applied.
    pub seen_elsewhere: [Position; LOGS],
    /// The floor under the time of day, as of the last request.
    pub date: Option<Date>,
    /// The logs that have a long merge to make. It is the first one's turn.
    pub long_merges: Vec<usize>,
    pub host: H,
}

impl Situation {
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
        self.site_of(seat) == self.site_of(self.me.seat())
    }

    pub fn site_of(&self, seat: Seat) -> Option<u8> {
        (self.charter.site_of(seat)).or_else(|| self.coming.get(&seat).copied())
    }

    /// The other boxes that have a vote.
    pub fn peers(&self) -> impl Iterator<Item = Seat> {
        self.charter.all_seats().filter(|it| *it != self.me.seat())
    }

    /// Those that have a vote, and then those that are to get one.
    pub fn boxes(&self) -> impl Iterator<Item = Seat> {
        self.charter.all_seats().chain(self.coming.keys().copied())
    }

    /// Every other box that it knows of.
    pub(crate) fn audience(&self) -> BTreeSet<Seat> {
        let all = self.boxes().chain(self.linked.iter().copied());
        all.filter(|it| *it != self.me.seat()).collect()
    }
}

impl<H> Context<H> {
    pub fn new(now: Duration, me: Incarnation, tuning: Tuning, keys: Arc<Keys>, host: H) -> Self {
        Self {
            situation: Situation {
                now,
                me,
                tuning,
                charter: keys.founding().charter.clone(),
                coming: BTreeMap::new(),
                linked: BTreeSet::new(),
                leaving: false,
            },
            keys,
            seen: Default::default(),
            seen_elsewhere: Default::default(),
            date: None,
            long_merges: Vec::new(),
            host,
        }
    }
}

impl<H: Host + ?Sized> Context<H> {
    pub fn tell(&mut self, effect: Effect) {
        self.host.carry_out(&self.situation, effect);
    }

    pub fn send(&mut self, to: Seat, frame: &Frame) {
        let frame = frame.encode();
        self.tell(Effect::Send { to, frame });
    }

    pub fn broadcast(&mut self, frame: &Frame) {
        let frame = frame.encode();
        for to in self.audience() {
            let frame = frame.clone();
            self.tell(Effect::Send { to, frame });
        }
    }

    pub fn notice(&mut self, notice: Notice) {
        self.tell(Effect::Notice(notice));
    }
}

impl<H: ?Sized> Deref for Context<H> {
    type Target = Situation;

    fn deref(&self) -> &Situation {
        &self.situation
    }
}

impl<H: ?Sized> DerefMut for Context<H> {
    fn deref_mut(&mut self) -> &mut Situation {
        &mut self.situation
    }
}
