//! One socket's defence against more than the gateway can read.

use std::time::{Duration, Instant};

use hushvault_edge::packet::{CallId, Packet};

use super::Lag;
use super::sieve::Sieve;
use crate::passes::Checked;

#[derive(Default)]
pub struct Intake {
    pub lag: Lag,
    pub sieve: Sieve,
    is_behind: bool,
}

impl Intake {
    /// Begins a batch: see [`Lag::note`]. Says whether the socket needs another filter.
    pub fn begin(&mut self, waited: Duration, now: Instant) -> bool {
        self.is_behind = self.lag.note(waited, now);
        self.sieve.revise(self.is_behind, now)
    }

    pub fn is_short_of_time(&self) -> bool {
        self.is_behind || self.lag.is_flooded() || self.sieve.mesh().is_some()
    }

    /// Gives what `check` makes of the datagram, if there is time for that.
    pub fn take<'a>(
        &mut self,
        datagram: &'a [u8],
        waited: Duration,
        check: impl Fn(&'a [u8]) -> Checked<'a>,
    ) -> Checked<'a> {
        if !self.is_short_of_time() {
            return check(datagram);
        }
        self.sieve.note_wait(self.lag.of_people(waited));
        if let Some(id) = CallId::in_header(datagram).filter(|_| self.sieve.mesh().is_some()) {
            self.sieve.count_cut_short();
            return self.lag.spare(Checked::Shed(Some(id)));
        }
        let shed = self.lag.shed(datagram, waited).filter(|_| self.is_behind);
        if let Some(packet) = Packet::decode(datagram).filter(|it| it.index == 1) {
            (self.sieve).count(packet.has_returned, waited, shed.is_none());
        }
        self.lag.spare(shed.unwrap_or_else(|| check(datagram)))
    }
}
