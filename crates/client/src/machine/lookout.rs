//! Probes the gateway while the person types, so that the tap finds one that works.
//!
//! It goes by the clock alone, and so says nothing of the typing. It leaves a gateway only for being late, or slower
//! than another site, so a gateway gains no phones by replying quickly. When all are late the fleet is busy, and the
//! phone stays where it is and asks less often.

use std::time::Duration;

use hushvault_edge::packet::{CallId, Packer, ReplyExt};
use hushvault_protocol::wire::{Hint, Reply};

use super::timing::{
    AFTER_LATE_PROBES, FAR, PROBE_FOR, PROBE_INTERVAL, clearly_under, hedge_delay,
};
use super::tour::Tour;
use super::{Effect, GatewayId, Turn, earliest};
use crate::Credentials;

pub struct Lookout {
    id: CallId,
    probe: Vec<u8>,
    next_at: Duration,
    ends_at: Duration,
    /// Another site that replies by then is quicker than this one has been. It is asked once.
    rival_due: Option<Duration>,
    state: State,
    /// The longest that it has waited for a reply.
    pub slowest: Option<Duration>,
    asked_at: Duration,
    /// How many probes in a row have been late, at whichever gateway.
    late: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Content,
    Asking {
        late_at: Duration,
    },
    /// The first of them to reply wins. That is the neighbour, unless the whole site is slow.
    AskingOthers {
        since: Duration,
        /// Once the gateway's own reply has come after all: the time by which another would have been no quicker.
        until: Option<Duration>,
    },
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
            rival_due: None,
            state: State::Content,
            slowest: None,
            asked_at: turn.now,
            late: 0,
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
            (self.state, self.asked_at) = (State::Asking { late_at }, turn.now);
            self.next_at = late_at.max(turn.now + PROBE_INTERVAL);
            gateways.push(tour.current());
            // A site that was crowded from the start is never late. It only seems far.
            let far = tour.round_trip().filter(|it| *it >= FAR);
            if let (Some(round_trip), None) = (far, self.rival_due) {
                self.rival_due = Some(turn.now + clearly_under(round_trip));
                // Not the next one, whose reply would be taken for that to a later probe.
                gateways.extend(tour.quick_elsewhere().last());
            }
        } else if turn.is_past(self.late_at()) {
            let (since, until) = (turn.now, None);
            self.state = State::AskingOthers { since, until };
            self.next_at = self
                .next_at
                .max(self.asked_at + AFTER_LATE_PROBES.after(self.late));
            self.late += 1;
            gateways.extend(others(tour));
        }
        for &gateway in &gateways {
            let bytes = self.probe.clone();
            turn.emit(Effect::Datagram { gateway, bytes });
        }
        gateways
    }

    /// A refusal counts as silence.
    pub fn heard(&mut self, gateway: GatewayId, bytes: &[u8], tour: &mut Tour, now: Duration) {
        let is_ready = Reply::decode(bytes) == Some((self.id, Reply::Hint(Hint::Working)));
        let is_current = gateway == tour.current();
        let waited = now.saturating_sub(self.asked_at);
        let was_asked = match &mut self.state {
            State::Content => false,
            State::Asking { .. } => is_current || self.rival_due > Some(now),
            State::AskingOthers { since, until } => {
                if is_ready && is_current {
                    until.get_or_insert(*since + waited);
                    self.slowest = self.slowest.max(Some(waited));
                }
                until.is_none_or(|it| now < it) && others(tour).any(|other| other == gateway)
            }
        };
        if is_ready && was_asked {
            if matches!(self.state, State::Asking { .. }) {
                self.late = 0;
            }
            tour.go_to(gateway);
            self.state = State::Content;
            self.slowest = self.slowest.max(Some(waited));
        }
    }

    fn probe_at(&self) -> Option<Duration> {
        Some(self.next_at).filter(|at| *at < self.ends_at)
    }

    fn late_at(&self) -> Option<Duration> {
        match self.state {
            State::Asking { late_at } => Some(late_at),
            State::Content | State::AskingOthers { .. } => None,
        }
    }
}

fn others(tour: &Tour) -> impl Iterator<Item = GatewayId> {
    tour.neighbour().into_iter().chain(tour.elsewhere().next())
}
