//! Whether a gateway is behind its sockets, and how much of that is a flood's doing.
//!
//! People are refused only for a backlog of people. A flood is checked, which costs less than a refusal, and dropped.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use hushvault_edge::packet::Packet;

use super::Inbox;
use super::tables::Forgetful;
use super::tuning::*;
use crate::passes::Checked;

pub struct Lag {
    /// Since when every batch has been full and late. One stall is no overload.
    late_since: Option<Instant>,
    shedding_until: Option<Instant>,
    flooded_until: Instant,
    now: Instant,
    lots: RandomState,
    /// The datagrams of each pass.
    uses: Forgetful<1>,
    /// Of all opens, and of those that reach the policy.
    flood_share: f64,
    suspect_share: f64,
}

impl Default for Lag {
    fn default() -> Self {
        let now = Instant::now();
        Self {
            late_since: None,
            shedding_until: None,
            flooded_until: now,
            now,
            lots: RandomState::new(),
            uses: Forgetful::new(1 << 12, RATION_PERIOD, now),
            flood_share: 0.0,
            suspect_share: 0.0,
        }
    }
}

impl Lag {
    /// `waited` is of a batch's last datagram, or zero if the socket is empty. Says whether the gateway is behind.
    pub fn note(&mut self, waited: Duration, now: Instant) -> bool {
        let is_shedding = self.shedding_until > Some(now);
        if waited < LAG {
            self.late_since = None;
        } else if now - *self.late_since.get_or_insert(now) >= LAG_BORNE || is_shedding {
            self.shedding_until = Some(now + LAG_KEPT);
        }
        self.now = now;
        self.shedding_until > Some(now)
    }

    /// Whether some pass has lately sent far more than a phone.
    pub fn is_flooded(&self) -> bool {
        self.now < self.flooded_until
    }

    /// Takes one datagram of each batch. A flood in any inbox is noticed, but only that among opens makes opens wait.
    pub fn sample(&mut self, inbox: Inbox, checked: &Checked) {
        let is_flood = self.is_flood(checked);
        if inbox == Inbox::Opens {
            self.flood_share += (f64::from(is_flood) - self.flood_share) / LAG_SAMPLES;
        }
    }

    /// Takes the share of a batch of opens that the policy has refused as suspects.
    pub fn note_suspects(&mut self, share: f64) {
        self.suspect_share += (share - self.suspect_share) / LAG_SAMPLES;
    }

    /// How much of a wait is put down to people. It errs low, so that no flood has them refused.
    pub fn of_people(&self, waited: Duration) -> Duration {
        waited.mul_f64(((1.0 - self.flood_share) * (1.0 - self.suspect_share)).powi(2))
    }

    /// For a gateway that is behind: takes away the replies that no phone needs, since sending is most of its work.
    pub fn spare<'a>(&mut self, checked: Checked<'a>) -> Checked<'a> {
        match (self.is_flood(&checked), checked) {
            (true, Checked::Piece(packet)) => Checked::Surplus(packet),
            (true, Checked::Probe(_)) => Checked::Shed(None),
            (_, checked) => checked,
        }
    }

    /// Counts the datagram against its pass.
    fn is_flood(&mut self, checked: &Checked) -> bool {
        let (Checked::Piece(Packet { label, .. }) | Checked::Probe(label)) = checked else {
            return true;
        };
        let pass = self.lots.hash_one(label.pass);
        let is_flood = self.uses.update(pass, self.now, |[datagrams]| {
            *datagrams += 1;
            *datagrams > DATAGRAMS_OF_A_PHONE
        });
        if is_flood {
            self.flooded_until = self.now + NARROW_KEPT;
        }
        is_flood
    }
}
