//! Makes refusals cheaper: the system cuts a share of new opens down to one header, which is enough to refuse them.
//!
//! It lets through more than can be served, so it never decides how many are. See `journal/three-inboxes.md`.

use std::time::Instant;

use super::tuning::*;

pub struct Sieve {
    passing: f64,
    /// Opens since `revised`, and less for each period before.
    served: f64,
    refused: f64,
    revised: Instant,
}

impl Sieve {
    pub fn new(now: Instant) -> Self {
        Self {
            passing: 1.0,
            served: 0.0,
            refused: 0.0,
            revised: now,
        }
    }

    /// The share of new opens that should pass whole.
    pub fn passing(&self) -> f64 {
        self.passing
    }

    pub fn count(&mut self, is_served: bool) {
        self.served += f64::from(is_served);
        self.refused += f64::from(!is_served);
    }

    pub fn revise(&mut self, is_behind: bool, now: Instant) {
        if !is_behind {
            *self = Self::new(now);
        } else if now - self.revised >= SIEVE_PERIOD {
            let served = (self.served + 1.0) / (self.served + self.refused + 1.0);
            // It narrows slowly, since a stall's backlog is refused all at once.
            let least = LEAST_PASSING.max(self.passing * SIEVE_KEPT);
            self.passing = (served * PASSING_FOR_EACH_SERVED).clamp(least, 1.0);
            (self.served, self.refused) = (self.served * SIEVE_KEPT, self.refused * SIEVE_KEPT);
            self.revised = now;
        }
    }
}
