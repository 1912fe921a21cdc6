//! Carries a call by datagram: sends copies, repeats what seems lost, and leaves a gateway that is silent.

use std::time::Duration;

use super::courier::{Call, Heard};
use super::timing::{
    COPY_SPACING, FIRST_PROBE, FIRST_SCOUT, LATE_PROBE, UNMEASURED, doubled, patience, stall,
};
use super::tour::{Setback, Tour};
use super::{Effect, GatewayId, Turn, earliest};

pub struct Datagrams {
    tour: Tour,
    home: usize,
    copies: u8,
    /// No site was named, so the first call probes them all.
    must_locate: bool,
    sockets: Vec<Socket>,
    path: Path,
    followed_a_scout: bool,
    visit: Visit,
}

/// What is known of datagrams on this network.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Path {
    Unknown,
    Open,
    /// A whole visit brought no word of the call. Probes prove nothing then: they are small, and calls are not.
    LosesCalls,
}

struct Socket {
    gateway: GatewayId,
    /// When this call first sent something here. A reply timed from a later send might seem too quick.
    asked_at: Option<Duration>,
}

/// One call's stay at the current gateway.
#[derive(Default)]
struct Visit {
    /// It may be in the future, during a rest.
    begins: Duration,
    probing: bool,
    /// Copies do not count.
    sends: u32,
    sent_at: Duration,
    copies_left: u8,
    heard_at: Option<Duration>,
    call_arrived: bool,
    has_probed: bool,
    scouts: usize,
}

impl Datagrams {
    pub fn new(tour: Tour, copies: u8, must_locate: bool) -> Self {
        let (home, sockets, visit) = (tour.current().site, Vec::new(), Visit::default());
        Self {
            tour,
            home,
            copies,
            must_locate,
            sockets,
            path: Path::Unknown,
            followed_a_scout: false,
            visit,
        }
    }

    /// Whether there is no need for HTTPS.
    pub fn suffice(&self) -> bool {
        self.path == Path::Open
    }

    pub fn move_on(&mut self) {
        self.tour.move_on();
    }

    pub fn begin(&mut self, call: &Call, turn: &mut Turn) {
        let current = self.tour.current();
        for socket in self
            .sockets
            .extract_if(.., |socket| socket.gateway != current)
        {
            turn.emit(Effect::CloseSocket(socket.gateway));
        }
        self.sockets
            .iter_mut()
            .for_each(|socket| socket.asked_at = None);
        self.tour.begin_call();
        self.followed_a_scout = false;
        self.visit = Visit {
            begins: turn.now,
            ..Visit::default()
        };
        self.advance(call, turn);
        if std::mem::take(&mut self.must_locate) {
            self.tour
                .other_sites()
                .into_iter()
                .for_each(|gateway| self.send(gateway, call.probe(), turn));
        }
    }

    pub fn wake_at(&self, call: &Call) -> Option<Duration> {
        let probe_at = earliest([self.probe_at(call), self.first_scout_at()]);
        earliest([
            Some(self.send_at(call)),
            self.copy_at(),
            probe_at,
            Some(self.leave_at(call)),
        ])
    }

    pub fn advance(&mut self, call: &Call, turn: &mut Turn) {
        if self.visit.sends > 0 && turn.now >= self.leave_at(call) {
            self.stall(turn);
        }
        if turn.now >= self.send_at(call) {
            // A live gateway answers a repeated call at once, with `Working` if it has nothing better.
            let ignored = self.visit.sends > 1
                && self.visit.heard_at.is_none_or(|at| at < self.visit.sent_at);
            self.visit.copies_left = if self.visit.sends == 0 {
                self.copies - 1
            } else {
                0
            };
            (self.visit.sends, self.visit.sent_at) = (self.visit.sends + 1, turn.now);
            self.transmit(call, turn);
            if ignored {
                self.scout(call, turn);
            }
        } else if turn.is_past(self.copy_at()) {
            self.visit.copies_left -= 1;
            self.transmit(call, turn);
        }
        if turn.is_past(self.probe_at(call)) {
            self.visit.has_probed = true;
            self.send(self.tour.current(), call.probe(), turn);
        }
        if turn.is_past(self.first_scout_at()) {
            self.scout(call, turn);
        }
    }

    pub fn heard(&mut self, gateway: GatewayId, heard: Heard, call: &Call, turn: &mut Turn) {
        let Some(socket) = self
            .sockets
            .iter_mut()
            .find(|socket| socket.gateway == gateway)
        else {
            return;
        };
        if self.path == Path::Unknown || heard != Heard::Ready {
            self.path = Path::Open;
        }
        if let Some(asked_at) = socket.asked_at.filter(|_| call.times_the_link(heard)) {
            self.tour
                .measured(gateway, turn.now.saturating_sub(asked_at));
        }
        let is_current = gateway == self.tour.current() && self.visit.sends > 0;
        let is_silent = self
            .visit
            .heard_at
            .is_none_or(|at| self.visit.scouts > 0 && at < self.visit.sent_at);
        if is_current {
            self.visit.heard_at = Some(turn.now);
            self.visit.call_arrived |= heard == Heard::Working;
        }
        match heard {
            Heard::Answer => self.tour.answered_by(gateway),
            // Either the probe that ends a rest, or another site that has answered before this one.
            Heard::Ready if (is_current && self.visit.probing) || (!is_current && is_silent) => {
                // Gateways that answer probes and ignore calls must not pass a call around for free.
                if !is_current && std::mem::replace(&mut self.followed_a_scout, true) {
                    self.stall(turn);
                }
                self.tour.go_to(gateway);
                self.visit = Visit {
                    begins: turn.now,
                    heard_at: Some(turn.now),
                    ..Visit::default()
                };
            }
            Heard::Setback(setback) if is_current => self.set_back(setback, turn),
            Heard::Ready | Heard::Working | Heard::Setback(_) => {}
        }
    }

    pub fn failed(&mut self, gateway: GatewayId, turn: &mut Turn) {
        self.sockets.retain(|socket| socket.gateway != gateway);
        if gateway == self.tour.current() {
            self.set_back(Setback::Dead, turn);
            // It rests only when every gateway has seemed dead, which may be a firewall's doing.
            if self.visit.begins > turn.now {
                self.path = Path::Unknown;
            }
        }
    }

    /// A host says only a thousand times a second that nothing takes its datagrams, but it refuses every connection.
    ///
    /// The network may be what refuses, so the socket stays open, and the call goes no further than to one other site.
    pub fn connection_refused(&mut self, gateway: GatewayId, turn: &mut Turn) {
        let is_silent =
            gateway == self.tour.current() && self.visit.sends > 0 && self.visit.heard_at.is_none();
        if is_silent && gateway.site == self.home && self.tour.skip() {
            self.visit = Visit {
                begins: turn.now,
                ..Visit::default()
            };
        }
    }

    fn stall(&mut self, turn: &mut Turn) {
        if !self.visit.call_arrived {
            self.path = Path::LosesCalls;
        }
        self.set_back(Setback::Stalled, turn);
    }

    fn set_back(&mut self, setback: Setback, turn: &mut Turn) {
        let left = self.tour.current();
        // A stalled gateway may still answer. One that has refused would only repeat itself, once for each copy.
        if setback != Setback::Stalled {
            for socket in self.sockets.extract_if(.., |socket| socket.gateway == left) {
                turn.emit(Effect::CloseSocket(socket.gateway));
            }
        }
        let next = self.tour.set_back(setback, 1, turn);
        let probing = next.probe || (setback == Setback::Stalled && self.visit.probing);
        self.visit = Visit {
            begins: turn.now + next.rest,
            probing,
            ..Visit::default()
        };
    }

    fn round_trip(&self) -> Duration {
        self.tour.round_trip().unwrap_or(UNMEASURED)
    }

    fn work(&self, call: &Call) -> Duration {
        if self.visit.probing {
            Duration::ZERO
        } else {
            call.work
        }
    }

    fn send_at(&self, call: &Call) -> Duration {
        let patience = doubled(patience(self.round_trip()), self.tour.stalls());
        match self.visit.sends {
            0 => self.visit.begins,
            1 => self.visit.sent_at + patience + self.work(call),
            sends => self.visit.sent_at + doubled(patience, sends - 2),
        }
    }

    fn copy_at(&self) -> Option<Duration> {
        let next = self.copies - self.visit.copies_left;
        (self.visit.copies_left > 0 && !self.visit.probing)
            .then(|| self.visit.sent_at + COPY_SPACING * next.into())
    }

    /// A probe beside the call says at once what the call would say only when a box has answered.
    fn probe_at(&self, call: &Call) -> Option<Duration> {
        let Visit {
            sends,
            probing,
            has_probed,
            begins,
            ..
        } = self.visit;
        let at = if self.path == Path::Unknown {
            begins + FIRST_PROBE
        } else {
            call.sent_at + LATE_PROBE
        };
        (sends > 0 && !probing && !has_probed && at > begins).then_some(at)
    }

    /// With a measured round trip, it takes an ignored repeat to send out a scout.
    fn first_scout_at(&self) -> Option<Duration> {
        let Visit {
            sends,
            scouts,
            heard_at,
            begins,
            ..
        } = self.visit;
        (sends > 0 && scouts == 0 && heard_at.is_none() && self.tour.round_trip().is_none())
            .then_some(begins + FIRST_SCOUT)
    }

    fn leave_at(&self, call: &Call) -> Duration {
        self.visit.begins
            + doubled(
                stall(self.round_trip()) + self.work(call),
                self.tour.doublings(),
            )
    }

    fn transmit(&mut self, call: &Call, turn: &mut Turn) {
        let gateway = self.tour.current();
        let datagrams = if self.visit.probing {
            vec![call.probe()]
        } else {
            call.datagrams()
        };
        datagrams
            .into_iter()
            .for_each(|datagram| self.send(gateway, datagram, turn));
    }

    /// A probe costs no box anything, so it can leave long before a second copy of the call should.
    fn scout(&mut self, call: &Call, turn: &mut Turn) {
        let gateway = self.tour.elsewhere().cycle().nth(self.visit.scouts);
        self.visit.scouts += 1;
        if let Some(gateway) = gateway {
            self.send(gateway, call.probe(), turn);
        }
    }

    fn send(&mut self, gateway: GatewayId, bytes: Vec<u8>, turn: &mut Turn) {
        match self
            .sockets
            .iter_mut()
            .find(|socket| socket.gateway == gateway)
        {
            Some(socket) => _ = socket.asked_at.get_or_insert(turn.now),
            None => self.sockets.push(Socket {
                gateway,
                asked_at: Some(turn.now),
            }),
        }
        turn.emit(Effect::Datagram { gateway, bytes });
    }
}
