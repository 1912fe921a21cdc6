//! Finds a gateway that is up, once a call by HTTPS has met only silence.
//!
//! A visit must outlast a slow verdict, so a deadline has room for only a few. The search probes the gateways in turn
//! and does not wait for any. A connection proves too little, since a paused gateway's kernel takes it. So the phone
//! *knocks*: it ends its own half of the connection, and only a running process closes the other. That costs a crowd no
//! handshake. An app's own stack hides connections, so there a probe is posted, which no box sees.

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
    probes: VecDeque<Probe>,
}

struct Probe {
    connection: ConnectionId,
    gateway: GatewayId,
    has_knocked: bool,
}

impl Search {
    pub fn has_begun(&self) -> bool {
        self.left.is_some()
    }

    /// Ends the search, if there is one. The next begins after a further silence.
    pub fn put_off(&mut self, turn: &mut Turn) {
        for probe in std::mem::take(self).probes {
            turn.emit(Effect::Disconnect(probe.connection));
        }
        self.due = turn.now + SEARCH_AFTER;
    }

    /// A rest that a gateway has asked for is no silence.
    pub fn rest(&mut self, rest: Duration, turn: &mut Turn) {
        self.put_off(turn);
        self.due += rest;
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
            && let Some(oldest) = self.probes.pop_front()
        {
            turn.emit(Effect::Disconnect(oldest.connection));
        }
        self.probes.push_back(Probe {
            connection,
            gateway,
            has_knocked: false,
        });
        self.due = turn.now + SEARCH_SPACING;
        turn.emit(Effect::Connect {
            connection,
            gateway,
        });
    }

    /// If the connection is one of its own, it knocks there, or posts a probe if it cannot.
    pub fn connected(&mut self, id: ConnectionId, can_knock: bool, call: &Call, turn: &mut Turn) {
        let Some(probe) = self.probes.iter_mut().find(|it| it.connection == id) else {
            return;
        };
        probe.has_knocked = can_knock;
        turn.emit(match can_knock {
            true => Effect::Knock(id),
            false => Effect::Post {
                connection: id,
                bytes: call.probe(),
            },
        });
    }

    /// Gives up a connection of its own that has had a response, and names its gateway.
    pub fn responded(&mut self, id: ConnectionId) -> Option<GatewayId> {
        Some(self.release(id)?.gateway)
    }

    /// Gives up a connection of its own that has ended, and names its gateway if that has answered a knock.
    pub fn ended(&mut self, id: ConnectionId) -> Option<GatewayId> {
        let probe = self.release(id)?;
        probe.has_knocked.then_some(probe.gateway)
    }

    fn release(&mut self, id: ConnectionId) -> Option<Probe> {
        let at = self.probes.iter().position(|it| it.connection == id)?;
        self.probes.remove(at)
    }
}
