//! Probes the gateway while the person types, so that the tap finds one that works.
//!
//! It goes by the clock alone, and so says nothing of the typing. It leaves a gateway only for being late, so a
//! gateway gains no phones by replying quickly.

use std::time::Duration;

use hushvault_edge::packet::{CallId, Packer, ReplyExt};
use hushvault_protocol::wire::{Hint, Reply};

use super::timing::{PROBE_FOR, PROBE_INTERVAL, hedge_delay};
use super::tour::Tour;
use super::{Effect, GatewayId, Turn, earliest};
use crate::Credentials;

pub struct Lookout {
    id: CallId,
    probe: Vec<u8>,
    next_at: Duration,
    ends_at: Duration,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Content,
    Asking {
        late_at: Duration,
    },
    AskingOthers,
    /// The gateway has replied, but late. It is still better than another site, and worse than a neighbour.
    AskingNeighbour,
}

impl Lookout {
    pub fn new(credentials: &Credentials, only_box: Option<u8>, turn: &mut Turn) -> Self {
        let id = CallId(turn.bytes());
        let packer = Packer {
            credentials,
            id,
            only_box,
        };
        Self {
            id,
            probe: packer.whole(&[]),
            next_at: turn.now + PROBE_INTERVAL,
            ends_at: turn.now + PROBE_FOR,
            state: State::Content,
        }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        earliest([self.probe_at(), self.late_at()])
    }

    /// Gives the gateways that it has probed.
    pub fn advance(&mut self, tour: &Tour, turn: &mut Turn) -> Vec<GatewayId> {
        let mut gateways = Vec::new();
        if turn.is_past(self.probe_at()) {
            let late_at = turn.now + hedge_delay(tour.round_trip());
            self.state = State::Asking { late_at };
            self.next_at = late_at.max(turn.now + PROBE_INTERVAL);
            gateways.push(tour.current());
        } else if turn.is_past(self.late_at()) {
            self.state = State::AskingOthers;
            gateways.extend(tour.neighbour().into_iter().chain(tour.elsewhere().next()));
        }
        for &gateway in &gateways {
            let bytes = self.probe.clone();
            turn.emit(Effect::Datagram { gateway, bytes });
        }
        gateways
    }

    /// A refusal counts as silence.
    pub fn heard(&mut self, gateway: GatewayId, bytes: &[u8], tour: &mut Tour) {
        let is_ready = Reply::decode(bytes) == Some((self.id, Reply::Hint(Hint::Working)));
        let is_current = gateway == tour.current();
        self.state = match self.state {
            _ if !is_ready => return,
            State::Asking { .. } if is_current => State::Content,
            State::AskingOthers if is_current => State::AskingNeighbour,
            State::AskingNeighbour if is_current || gateway.site != tour.current().site => return,
            State::AskingOthers | State::AskingNeighbour => {
                tour.go_to(gateway);
                State::Content
            }
            State::Content | State::Asking { .. } => return,
        };
    }

    fn probe_at(&self) -> Option<Duration> {
        Some(self.next_at).filter(|at| *at < self.ends_at)
    }

    fn late_at(&self) -> Option<Duration> {
        match self.state {
            State::Asking { late_at } => Some(late_at),
            State::Content | State::AskingOthers | State::AskingNeighbour => None,
        }
    }
}
