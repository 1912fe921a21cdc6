//! How many opens the operating system should let through to a gateway that is short of CPU.
//!
//! To read a call and refuse it costs a fifth of serving it, and the refused return. So beyond a point a gateway that
//! reads everything does nothing else. This sets the [`Mesh`] of the socket's filter, so that the backlog stays at
//! [`LAG_AIMED_AT`] (much as in PIE).

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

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

const WIDE: Mesh = Mesh {
    served: 1.0,
    heard: 1.0,
    returned: 1.0,
    key: 0,
};

#[derive(Default)]
pub struct Sieve {
    mesh: Option<Mesh>,
    /// What the older part of the backlog has passed.
    last_mesh: Option<Mesh>,
    keys: RandomState,
    periods: u32,
    began: Option<Instant>,
    age: Duration,
    period: Period,
    usual: Option<Rates>,
}

/// The opens that have been read since the mesh was set.
#[derive(Default)]
struct Period {
    rates: Rates,
    /// The shortest wait of any datagram. The longer ones may be the machine's doing (as in CoDel).
    wait: Option<Duration>,
    longest_wait: Duration,
    cut_short: u32,
}

/// Opens in a period: those that came, as far as the mesh lets us tell, and those that were served.
#[derive(Clone, Copy, Default)]
struct Rates {
    new: f64,
    returning: f64,
    served: f64,
}

impl Sieve {
    /// `None` while everything passes.
    pub fn mesh(&self) -> Option<Mesh> {
        self.mesh
    }

    /// Takes an open that has passed.
    pub fn count(&mut self, has_returned: bool, waited: Duration, is_served: bool) {
        let passed = if waited > self.age {
            self.last_mesh
        } else {
            self.mesh
        };
        let (passed, period) = (passed.unwrap_or(WIDE), &mut self.period);
        match has_returned {
            true => period.rates.returning += passed.returned.recip(),
            false => period.rates.new += passed.served.recip(),
        }
        period.rates.served += f64::from(is_served);
    }

    pub fn note_wait(&mut self, waited: Duration) {
        self.period.wait = Some(waited.min(self.period.wait.unwrap_or(waited)));
        self.period.longest_wait = waited.max(self.period.longest_wait);
    }

    pub fn count_cut_short(&mut self) {
        self.period.cut_short += 1;
    }

    /// Says whether the mesh has changed.
    pub fn revise(&mut self, is_behind: bool, now: Instant) -> bool {
        if !is_behind && self.mesh.is_none() {
            (self.began, self.usual, self.period) = Default::default();
            return false;
        }
        self.age = now - *self.began.get_or_insert(now);
        if self.age < SIEVE_PERIOD {
            return false;
        }
        let mut period = std::mem::take(&mut self.period);
        (period.rates).scale(SIEVE_PERIOD.div_duration_f64(self.age));
        (self.began, self.age) = (Some(now), Duration::ZERO);
        self.periods = self.periods.wrapping_add(1);
        let usual = self.usual.get_or_insert(period.rates);
        usual.follow(period.rates);
        if period.longest_wait < LAG_AIMED_AT / 2 {
            usual.served = usual.served.max(period.rates.served * GROWTH_WHEN_IDLE);
        }
        let (served, returned) = usual.shares(period.wait.unwrap_or_default());

        let old = self.mesh.unwrap_or(WIDE);
        // Whoever has found a losing lot could keep us refusing junk that no sample sees.
        let is_known = f64::from(period.cut_short) > 2.0 * usual.new * old.heard;
        let is_due = self.mesh.is_none() || self.periods.is_multiple_of(PERIODS_OF_A_KEY);
        // Those who hear nothing send ten times as much, so only a lasting excess is left unheard.
        let heard = (served * HEARD_FOR_EACH_SERVED).clamp(old.heard * HEARD_KEPT, 1.0);
        self.last_mesh = self.mesh;
        self.mesh = (served.min(returned) < 1.0).then(|| Mesh {
            served: served.max(heard / HEARD_FOR_EACH_SERVED),
            heard,
            returned,
            key: match is_known || is_due {
                true => self.keys.hash_one(self.periods) as u32,
                false => old.key,
            },
        });
        self.mesh != self.last_mesh
    }
}

impl Rates {
    fn scale(&mut self, by: f64) {
        (self.new, self.returning, self.served) =
            (self.new * by, self.returning * by, self.served * by);
    }

    /// Few are served just after a stall of the machine, which says little of how many could be.
    fn follow(&mut self, latest: Self) {
        self.new += (latest.new - self.new) / PERIODS_AVERAGED;
        self.returning += (latest.returning - self.returning) / PERIODS_AVERAGED;
        let change = (latest.served - self.served) / PERIODS_AVERAGED;
        self.served += (2.0 * change).max(change / 2.0);
    }

    /// Of new opens and of those that return, when opens have waited so long. The new come first.
    fn shares(&self, wait: Duration) -> (f64, f64) {
        let room_for = |aim: Duration| {
            let spare =
                (aim.as_secs_f64() - wait.min(LAG).as_secs_f64()) / SIEVE_PERIOD.as_secs_f64();
            self.served * (1.0 + spare) + 1.0
        };
        let room = room_for(LAG_AIMED_AT);
        // People go on returning for seconds after an overload, and should not keep newcomers waiting.
        let for_returning = (room_for(LAG_AIMED_AT / 4) - self.new).max(room * SHARE_OF_RETURNS);
        let for_new = room - for_returning.min(self.returning);
        let share = |room: f64, coming: f64| match coming > room {
            true => (room / coming).max(FINEST_MESH),
            false => 1.0,
        };
        (
            share(for_new, self.new),
            share(for_returning, self.returning),
        )
    }
}
