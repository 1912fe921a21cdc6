//! Finds a gateway that is up, once a call by HTTPS has met only silence.
//!
//! A visit must outlast a slow verdict, so a deadline has room for only a few. The search probes the gateways in turn
//! and does not wait for any. The first that takes a connection ends it, so a crowd pays for no more handshakes. An
//! app's own stack hides connections, so there a probe is posted, which no box sees.

use std::collections::VecDeque;
use std::time::Duration;

use super::courier::Call;
use super::timing::{SEARCH_AFTER, SEARCH_SPACING};
use super::tour::Tour;
use super::{ConnectionId, Effect, GatewayId, Turn};

/// Beyond this the oldest is given up. It has had time for a handshake on a poor link.
const MOST_PROBES: usize = 8;

#[derive(Default)]
pub struct Search {
    due: Duration,
    /// The gateways still to be probed, once it has begun.
    left: Option<VecDeque<GatewayId>>,
    probes: VecDeque<(ConnectionId, GatewayId)>,
}

impl Search {
    pub fn has_begun(&self) -> bool {
        self.left.is_some()
    }

    /// Ends the search, if there is one. The next begins after a further silence.
    pub fn put_off(&mut self, turn: &mut Turn) {
        for (connection, _) in std::mem::take(self).probes {
            turn.emit(Effect::Disconnect(connection));
        }
        self.due = turn.now + SEARCH_AFTER;
    }

    pub fn wake_at(&self) -> Option<Duration> {
        (!self.left.as_ref().is_some_and(VecDeque::is_empty)).then_some(self.due)
    }

    /// The current gateway comes first, so a phone that only waits for a slow fleet stays where it is.
    pub fn probe_next(&mut self, tour: &Tour, connection: ConnectionId, turn: &mut Turn) {
        let left = self.left.get_or_insert_with(|| tour.in_turn().collect());
        let Some(gateway) = left.pop_front() else {
            return;
        };
        if self.probes.len() == MOST_PROBES
            && let Some((oldest, _)) = self.probes.pop_front()
        {
            turn.emit(Effect::Disconnect(oldest));
        }
        self.probes.push_back((connection, gateway));
        self.due = turn.now + SEARCH_SPACING;
        turn.emit(Effect::Connect {
            connection,
            gateway,
        });
    }

    pub fn post_probe(&self, connection: ConnectionId, call: &Call, turn: &mut Turn) {
        if self.probes.iter().any(|(id, _)| *id == connection) {
            let bytes = call.probe();
            turn.emit(Effect::Post { connection, bytes });
        }
    }

    /// Gives up a connection of its own that is done with its probe, and names its gateway.
    pub fn release(&mut self, connection: ConnectionId) -> Option<GatewayId> {
        let at = self.probes.iter().position(|(id, _)| *id == connection)?;
        self.probes.remove(at).map(|(_, gateway)| gateway)
    }
}
