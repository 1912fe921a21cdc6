//! How many opens the operating system should let through to a gateway that is short of CPU.
//!
//! To read a call and refuse it costs a fifth of serving it, and the refused return. So beyond a point a gateway that
//! reads everything does nothing else. This sets the [`Mesh`] of the socket's filter, so that the backlog stays at
//! [`LAG_AIMED_AT`] (a proportional-integral controller, as in PIE).

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use hushvault_edge::packet::Packet;

use super::tuning::*;

/// Each call draws a lot from 0 to 1, and gets what its lot is below. A `finish` always passes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mesh {
    /// New opens and probes that pass.
    pub served: f64,
    /// New opens that pass, or of which enough passes to refuse them.
    pub heard: f64,
    /// Opens that return and pass. The others were told before, and take silence for the same.
    pub returned: f64,
    /// The secret of the lots.
    pub key: u32,
}

#[derive(Default)]
pub struct Sieve {
    mesh: Option<Mesh>,
    keys: RandomState,
    periods: u32,
    began: Option<Instant>,
    period: Period,
    last_wait: Duration,
}

/// The opens that have been read since the mesh was set.
#[derive(Default)]
struct Period {
    new: u32,
    returned: u32,
    /// Of those two kinds.
    served: u32,
    waited: Duration,
    cut_short: u32,
}

impl Sieve {
    /// `None` while everything passes.
    pub fn mesh(&self) -> Option<Mesh> {
        self.mesh
    }

    pub fn count(&mut self, packet: &Packet, waited: Duration, is_served: bool) {
        if packet.index == 1 {
            self.period.new += u32::from(!packet.has_returned);
            self.period.returned += u32::from(packet.has_returned);
            self.period.served += u32::from(is_served);
            self.period.waited += waited;
        }
    }

    pub fn count_cut_short(&mut self) {
        self.period.cut_short += 1;
    }

    /// Says whether the mesh has changed.
    pub fn revise(&mut self, is_behind: bool, now: Instant) -> bool {
        if !is_behind && self.mesh.is_none() {
            (self.began, self.period) = (None, Period::default());
            return false;
        }
        if now - *self.began.get_or_insert(now) < SIEVE_PERIOD {
            return false;
        }
        (self.began, self.periods) = (Some(now), self.periods.wrapping_add(1));
        let period = std::mem::take(&mut self.period);
        let room = self.room(&period);
        let mesh = self.share_out(room, &period);
        let mesh = (mesh.served.min(mesh.returned) < 1.0).then_some(mesh);
        std::mem::replace(&mut self.mesh, mesh) != mesh
    }

    /// How many opens the next period should bring.
    fn room(&mut self, period: &Period) -> f64 {
        let wait = period.waited / (period.new + period.returned).max(1);
        let before = std::mem::replace(&mut self.last_wait, wait);
        let [wait, before, aim] =
            [wait, before, LAG_AIMED_AT].map(|it| it.div_duration_f64(SIEVE_PERIOD));
        let growth = 1.0 + (aim - wait) / 4.0 + (before - wait) / 2.0;
        f64::from(period.served) * growth.clamp(0.5, 2.0) + 1.0
    }

    /// New opens come first, but those that return keep some of the room.
    fn share_out(&self, room: f64, period: &Period) -> Mesh {
        let key = self.keys.hash_one(self.periods) as u32;
        let old = self.mesh.unwrap_or(Mesh {
            served: 1.0,
            heard: 1.0,
            returned: 1.0,
            key,
        });
        let new = f64::from(period.new) / old.served;
        let returning = f64::from(period.returned) / old.returned;
        let for_returning = (room - new).max(room * SHARE_OF_RETURNS);
        let share = |room: f64, coming: f64, old: f64| {
            (room / coming).min(2.0 * old).clamp(FINEST_MESH, 1.0)
        };
        let served = share(room - for_returning.min(returning), new, old.served);
        // Whoever has found a losing lot could keep us refusing junk that no sample sees.
        let is_known = f64::from(period.cut_short) > 2.0 * new * old.heard;
        let is_due = is_known || self.periods.is_multiple_of(PERIODS_OF_A_KEY);
        Mesh {
            served,
            heard: (served * ONE_SERVED_IN as f64).min(1.0),
            returned: share(for_returning, returning, old.returned),
            key: if is_due { key } else { old.key },
        }
    }
}
