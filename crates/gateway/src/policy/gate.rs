//! Where calls wait, and are refused, when the boxes are short of time. Here that costs least.
//!
//! The gate is a congestion window over the calls that it has let through. It stands open until a box refuses one. Then
//! each refusal narrows it by a call, and each answer widens it by part of one. So the boxes get a little more than they
//! can serve, however many people ask. A `finish` with nothing against it does not pass here.

use std::time::{Duration, Instant};

use hushvault_link::Freshness;
use hushvault_link::queue::{Queue, Rank};

use super::tables::Key;
use super::tuning::*;

pub struct Gate {
    epoch: Instant,
    waiting: Queue<Key>,
    inside: u32,
    window: f64,
    narrow_until: Instant,
    /// What those who are refused are told.
    wait: Duration,
    /// Since `revised`, and half as much for each period before.
    answered: f64,
    refused: f64,
    revised: Instant,
}

impl Gate {
    pub fn new(now: Instant) -> Self {
        Self {
            epoch: now,
            waiting: Queue::new(GATE_WAIT),
            inside: 0,
            window: 0.0,
            narrow_until: now,
            wait: SHORTEST_TOLD,
            answered: 0.0,
            refused: 0.0,
            revised: now,
        }
    }

    /// Says whether the call may go on at once. Otherwise it waits.
    pub fn enter(&mut self, key: Key, rank: Rank, freshness: Freshness, now: Instant) -> bool {
        let is_free = self.waiting.is_empty() && self.has_room(now);
        match is_free {
            true => self.inside += 1,
            false => self.waiting.push(now - self.epoch, rank, freshness, key),
        }
        is_free
    }

    /// A call that may go on now.
    pub fn pop(&mut self, now: Instant) -> Option<Key> {
        if self.waiting.is_empty() || !self.has_room(now) {
            return None;
        }
        let (_, key) = self.waiting.pop(now - self.epoch, |_| true)?;
        self.inside += 1;
        Some(key)
    }

    /// A call that must be refused.
    pub fn pop_overdue(&mut self, now: Instant) -> Option<Key> {
        let (_, key) = self.waiting.pop_overdue(now - self.epoch)?;
        self.refused += 1.0;
        Some(key)
    }

    /// A call that was let through has ended, in whatever way.
    pub fn leave(&mut self) {
        self.inside -= 1;
    }

    pub fn note_answer(&mut self) {
        self.window += WINDOW_GAIN;
        self.answered += 1.0;
    }

    /// No box had time for a call that is still inside.
    pub fn note_refusal(&mut self, now: Instant) {
        let inside = f64::from(self.inside);
        // Room that was not used has not been tested.
        let tested = if self.is_narrow(now) {
            self.window.min(2.0 * inside)
        } else {
            inside
        };
        self.window = (tested - 1.0).max(LEAST_WINDOW);
        self.narrow_until = now + NARROW_KEPT;
        self.refused += 1.0;
    }

    /// A call was refused before it came here.
    pub fn note_shed(&mut self) {
        self.refused += 1.0;
    }

    pub fn is_narrow(&self, now: Instant) -> bool {
        now < self.narrow_until
    }

    /// For how long a phone that is refused should stay away.
    pub fn wait(&self) -> Duration {
        self.wait
    }

    /// The more are refused for each who is served, the longer they are told to wait. It grows with the overload's age,
    /// so that a box's stall sends nobody away for long.
    pub fn tick(&mut self, now: Instant) {
        if now - self.revised >= WAIT_PERIOD {
            let wanted = TOLD_FOR_EACH.mul_f64(self.refused / (self.answered + 1.0));
            let longest = LONGEST_TOLD.min(self.wait + 5 * WAIT_PERIOD);
            self.wait = wanted.clamp(SHORTEST_TOLD, longest);
            (self.answered, self.refused) = (self.answered / 2.0, self.refused / 2.0);
            self.revised = now;
        }
    }

    fn has_room(&self, now: Instant) -> bool {
        !self.is_narrow(now) || f64::from(self.inside) < self.window
    }
}
