//! What one link shows of its box: whether it is alive, how far it is, and how busy.

use std::time::{Duration, Instant};

use hushvault_link::queue::Rank;
use hushvault_link::{self as link, MAX_UNDER_WAY, Room, State, ToBox};
use hushvault_protocol::wire::{Hint, Reply};

use super::tuning::*;

pub struct Health {
    /// Frames that are still to be written.
    pub unsent: Vec<u8>,
    pub state: Option<State>,
    under_way: usize,
    /// Since when it has had calls under way, and done nothing with them but give some up.
    owes_since: Option<Instant>,
    pub silent: bool,
    heard: Instant,
    /// Pings are numbered, and only one is out at a time.
    pings: u64,
    pinged: Instant,
    awaits_pong: bool,
    /// The round trip with no queue, and what the last ping took beyond it.
    distance: Option<Duration>,
    queue: Duration,
    /// The quickest ping since this moment, which will be the distance when the window ends.
    window: (Duration, Instant),
    /// The calls of about the last [`LOAD_WINDOW`], as of the last one.
    load: (f64, Instant),
    /// The load that the box has told over about [`USUAL_LOAD_WINDOW`], as of its last word.
    usual_percent: (f64, Instant),
}

impl Health {
    pub fn new(now: Instant) -> Self {
        Self {
            unsent: Vec::new(),
            state: None,
            under_way: 0,
            owes_since: None,
            silent: false,
            heard: now,
            pings: 0,
            pinged: now,
            awaits_pong: false,
            distance: None,
            queue: Duration::ZERO,
            window: (Duration::MAX, now),
            load: (0.0, now),
            usual_percent: (0.0, now),
        }
    }

    /// `None` unless the box has been measured and still answers.
    pub fn room(&self) -> Option<Room> {
        let room = self
            .state
            .filter(|_| self.distance.is_some() && !self.silent)?
            .room;
        Some(if self.under_way >= MAX_UNDER_WAY {
            room.max(Room::Full)
        } else {
            room
        })
    }

    pub fn takes_calls(&self) -> bool {
        self.under_way < MAX_UNDER_WAY && self.room().is_some_and(Room::takes_calls)
    }

    /// Its word outlasts a short silence, which may be this gateway's own lateness.
    pub fn tells_of_a_majority(&self, now: Instant) -> bool {
        self.state.is_some_and(|it| it.room != Room::NoMajority)
            && (!self.silent || now - self.heard < MAJORITY_KEPT)
    }

    /// Its [`Room`] does not tell. That is of our own share, which is idle while we send nothing.
    pub fn has_time_to_lend(&self) -> bool {
        self.state
            .is_some_and(|state| state.load_percent < NO_TIME_TO_LEND)
    }

    pub fn distance(&self) -> Duration {
        self.distance.unwrap_or_default()
    }

    pub fn site(&self) -> Option<u8> {
        self.state.map(|state| state.site)
    }

    pub fn send(&mut self, call: &ToBox, now: Instant) {
        link::write(call, &mut self.unsent);
        self.under_way += 1;
        self.owes_since.get_or_insert(now);
        self.load = (self.load(now) + 1.0, now);
    }

    pub fn hear(&mut self, now: Instant) {
        self.heard = now;
        self.silent = false;
    }

    pub fn hear_reply(&mut self, reply: &Reply, now: Instant) {
        self.under_way = self.under_way.saturating_sub(1);
        if self.under_way == 0 {
            self.owes_since = None;
        } else if *reply != Reply::Hint(Hint::GaveUp) {
            self.owes_since = Some(now);
        }
    }

    pub fn hear_state(&mut self, ping: Option<u64>, state: State, now: Instant) {
        let (usual, told_at) = self.usual_percent;
        let age = (now - told_at).div_duration_f64(USUAL_LOAD_WINDOW);
        let weight = self.state.map_or(1.0, |_| age.min(1.0));
        self.usual_percent = (
            usual + weight * (f64::from(state.load_percent) - usual),
            now,
        );
        if self.state.replace(state).is_none() {
            self.ping(now);
        }
        if self.awaits_pong && ping == Some(self.pings) {
            let took = now - self.pinged;
            // Routes change, so the quickest ping of all would not do. A queue seldom lasts this long.
            let (least, since) = self.window;
            let (distance, window) = if now - since < DISTANCE_WINDOW {
                (
                    self.distance.unwrap_or(took).min(took),
                    (least.min(took), since),
                )
            } else {
                (least.min(took), (took, now))
            };
            self.window = window;
            (self.distance, self.queue, self.awaits_pong) =
                (Some(distance), took - distance, false);
        }
    }

    /// Pings if it is time to: often while somebody needs to know, and otherwise just to keep the link.
    pub fn watch(&mut self, doubted: bool, now: Instant) {
        let matters = doubted || self.under_way > 0 || self.queue > PING_NOISE;
        let due = now - self.pinged >= if matters { BUSY_PING } else { IDLE_PING };
        if due && !self.awaits_pong && self.state.is_some() {
            self.ping(now);
        }
    }

    /// For how long the box has said nothing, beyond its round trip, although it owes us a word.
    pub fn lateness(&self, now: Instant) -> Duration {
        if self.state.is_some() && !self.awaits_pong {
            return Duration::ZERO;
        }
        (now - self.heard.max(self.pinged)).saturating_sub(self.distance.unwrap_or(HANG_UP / 2))
    }

    /// What a call would lose by going to this box. `farthest` is the distance of the fleet's farthest one.
    pub fn price(&self, near: bool, farthest: Duration, rank: Rank, now: Instant) -> Duration {
        self.delay(near, farthest, rank, now) + self.price_of_excess(now)
    }

    /// The part of the price that does not grow with our own calls.
    pub fn delay(&self, near: bool, farthest: Duration, rank: Rank, now: Instant) -> Duration {
        let (distance, owing) = (self.distance(), OWING.max(OWING_TRIPS * farthest));
        let steps = (distance.div_duration_f64(DISTANCE_STEP).round() as u32).max(u32::from(!near));
        let overdue = if self.awaits_pong {
            (now - self.pinged).saturating_sub(distance)
        } else {
            Duration::ZERO
        };
        let lack_of_room = match self.room() {
            Some(Room::Everyone) => Duration::ZERO,
            // A `finish` goes first there, and a deferred call is no reason to crowd another site.
            Some(Room::Crowded) if rank != Rank::Opening => PRICE_OF_CROWDED,
            _ => PRICE_OF_FULL.max(farthest + DISTANCE_STEP),
        };
        DISTANCE_STEP * steps
            // A queue counts twice: it is seen late, and has grown since.
            + 2 * self.queue.max(overdue).saturating_sub(PING_NOISE)
            + lack_of_room
            + PRICE_OF_INTRUDING * u32::from(!near && !self.has_time_to_lend())
            + PRICE_OF_OWING * u32::from(self.owes_since.is_some_and(|since| now - since > owing))
    }

    /// The part of the price that spreads calls over a site's boxes.
    fn price_of_excess(&self, now: Instant) -> Duration {
        let load_percent = self.state.map_or(0, |state| state.load_percent);
        let fill_per_s = FILL_PER_S * (f64::from(LOAD_AIMED_AT) - f64::from(load_percent));
        let fill = fill_per_s * LOAD_WINDOW.as_secs_f64();
        PRICE_OF_EXCESS * (self.load(now) - fill).max(0.0) as u32
    }

    /// What spreads calls over other sites. It rises with our own calls at once, and with the box's load only slowly.
    /// That word comes late, and to all gateways alike, so they would otherwise swing from site to site together.
    pub fn price_of_crowding(&self, now: Instant) -> Duration {
        let percents = (self.usual_percent.0 - f64::from(LOAD_OF_NO_CONCERN)).max(0.0);
        PRICE_OF_CROWDING.mul_f64(percents * self.load(now))
    }

    fn load(&self, now: Instant) -> f64 {
        let (load, at) = self.load;
        load * (-(now - at).div_duration_f64(LOAD_WINDOW)).exp()
    }

    fn ping(&mut self, now: Instant) {
        (self.pings, self.pinged, self.awaits_pong) = (self.pings + 1, now, true);
        link::write(&ToBox::Ping(self.pings), &mut self.unsent);
    }
}
