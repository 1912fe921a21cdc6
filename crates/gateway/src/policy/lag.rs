//! What a gateway that is short of CPU does with its sockets' backlog.
//!
//! A phone that hears nothing for 30 ms turns to HTTPS as well, which costs more than its whole try. So the backlog is
//! kept shorter than that, by refusing the opens at its front (a controlled delay). Those are still checked and
//! ranked, or any junk that made the gateway late would have it refuse everyone.

use std::time::{Duration, Instant};

use hushvault_edge::packet::Label;
use hushvault_link::Freshness;
use hushvault_link::queue::{Queue, Rank};

use super::Budget;
use super::tuning::*;
use crate::passes::Checked;

#[derive(Default)]
pub struct Lag {
    /// Since when every batch has been full and late. One stall is no overload.
    late_since: Option<Instant>,
    shedding_until: Option<Instant>,
}

impl Lag {
    /// `waited` is of a batch's last datagram, or zero if the socket is empty. Says whether the gateway is behind.
    pub fn note(&mut self, waited: Duration, now: Instant) -> bool {
        let is_shedding = self.shedding_until > Some(now);
        if waited < LAG / 2 {
            self.late_since = None;
        } else if now - *self.late_since.get_or_insert(now) >= LAG_BORNE || is_shedding {
            self.shedding_until = Some(now + NARROW_KEPT);
        }
        self.shedding_until > Some(now)
    }

    /// For a gateway that is behind.
    pub fn mark(checked: Checked, waited: Duration) -> Checked {
        let longest = |has_returned| if has_returned { LAG / 2 } else { LAG };
        match checked {
            Checked::Piece(it) if waited > longest(it.has_returned) => Checked::Late(it),
            _ => checked,
        }
    }
}

/// The opens that were read late. Every packet earns them part of a turn, so refusals never take all the time, and
/// a flood brings the turns for the people whom it makes late.
pub struct Latecomers {
    epoch: Instant,
    waiting: Queue<Label>,
    turns: Budget,
}

impl Latecomers {
    pub fn new(now: Instant) -> Self {
        Self {
            epoch: now,
            waiting: Queue::new(LATE_WAIT),
            turns: Budget::new(0.0, LATE_TURNS_SAVED, now),
        }
    }

    /// Those who return earn nothing. They are the first to be late, and the most in an overload.
    pub fn note(&mut self, checked: &Checked) {
        if !matches!(checked, Checked::Piece(it) | Checked::Late(it) if it.has_returned) {
            self.turns.earn(LATE_TURNS_OF_A_PACKET);
        }
    }

    pub fn push(&mut self, label: Label, rank: Rank, freshness: Freshness, now: Instant) {
        self.waiting.push(now - self.epoch, rank, freshness, label);
    }

    /// A call that may go on now.
    pub fn pop(&mut self, now: Instant) -> Option<Label> {
        if self.waiting.is_empty() || !self.turns.spend(now) {
            return None;
        }
        Some(self.waiting.pop(now - self.epoch, |_| true)?.1)
    }

    /// A call that must be refused.
    pub fn pop_overdue(&mut self, now: Instant) -> Option<Label> {
        Some(self.waiting.pop_older(now - self.epoch, LATE_WAIT)?.1)
    }
}
