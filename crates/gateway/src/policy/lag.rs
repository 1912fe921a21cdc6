//! What a gateway that is short of CPU does with its sockets' backlog. It is decided before any MAC is checked.
//!
//! A phone that hears nothing for 30 ms turns to HTTPS as well, which costs more than its whole try. So the backlog is
//! kept shorter than that, by refusing the opens at its front (a controlled delay).

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use hushvault_edge::packet::Packet;

use super::tuning::*;
use crate::passes::Checked;

#[derive(Default)]
pub struct Lag {
    /// Since when every batch has been full and late. One stall is no overload.
    late_since: Option<Instant>,
    shedding_until: Option<Instant>,
    lots: RandomState,
    junk_share: f64,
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

    /// Takes one datagram of each batch. Refusing junk costs more than checking it, and would turn people away with it.
    pub fn sample(&mut self, checked: &Checked) {
        let is_junk = !matches!(checked, Checked::Piece(_) | Checked::Probe(_));
        self.junk_share += (f64::from(is_junk) - self.junk_share) / LAG_SAMPLES;
    }

    /// For a gateway that is behind: what to do with a datagram, unless it is to be served. Only an `open` has
    /// several pieces.
    pub fn shed(&self, datagram: &[u8], waited: Duration) -> Option<Checked<'static>> {
        let packet = Packet::decode(datagram).filter(|_| self.junk_share < LAG_JUNK_SHARE)?;
        // Some are served whatever else comes, or refusals alone could take all the time.
        let lot = self.lots.hash_one(packet.label.id);
        let is_lucky = lot.is_multiple_of(ONE_SERVED_IN) && !packet.has_returned;
        let longest = if packet.has_returned { LAG / 2 } else { LAG };
        // Silence would cost more than a refusal: the phone would send dozens of copies.
        let told = (packet.index + 1 == packet.count).then_some(packet.label.id);
        (waited > longest && packet.count > 1 && !is_lucky).then_some(Checked::Shed(told))
    }
}
