//! What a gateway puts off while it is flooded or short of CPU.

use std::time::{Duration, Instant};

use hushvault_edge::packet::LONG_WAIT;
use hushvault_protocol::wire::Hint;

use super::tables::Key;
use super::tuning::*;
use super::{Event, Policy, WayBack};

impl<W: WayBack> Policy<W> {
    /// Whether people are being refused for lack of this gateway's CPU.
    pub fn is_shedding(&self, now: Instant) -> bool {
        now < self.shedding_until
    }

    /// Gives the wait to tell.
    pub(super) fn note_shed(&mut self, now: Instant) -> Duration {
        self.gate.note_shed();
        self.shedding_until = now + WAIT_PERIOD;
        self.gate.wait().max(LONG_WAIT)
    }

    /// Phones that hear nothing connect. If all were accepted, even to be reset, still more would hear nothing.
    pub fn has_time_for_a_connection(&mut self, now: Instant) -> bool {
        !self.is_shedding(now) || self.connections.spend(now)
    }

    pub(super) fn release(&mut self, now: Instant) {
        while let Some((_, key)) = self.held_calls.pop_front_if(|(due, _)| *due <= now) {
            self.release_call(&key, now);
        }
        self.work_gate(now);
    }

    /// The first passes from a port look like a phone's. By now the flood's ports have shown more.
    fn release_call(&mut self, key: &Key, now: Instant) {
        let Some(call) = self.under_way.get(key).filter(|it| it.tried.is_empty()) else {
            return;
        };
        // One copy from a port of its own is enough, or an eavesdropper's could sink the call.
        let mut sources = call.callers.iter().map(|caller| caller.source);
        if sources.all(|source| self.suspects.is_crowded(source, now)) {
            self.suspects.refuse(key, now);
            self.counts.add(Event::SuspectRefused);
            let callers = self.take(key).into_iter().flat_map(|call| call.callers);
            return self.refuse_cheaply(callers, key.id, Hint::Overload, now);
        }
        self.enter_gate(key, now);
    }
}
