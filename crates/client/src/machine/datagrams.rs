//! Carries a call by datagram: sends copies, repeats what seems lost, and hedges when a gateway is silent.
//!
//! A gateway replies at once to a call, with the answer or an acknowledgement. So silence shows after one round trip.
//! A call that was acknowledged is hedged too, but only once its answer is overdue.
//!
//! The exception is an `open` that returns after a long wait. A gateway with no room ignores it, so it is sent once to
//! each, and silence counts as a refusal.

use std::time::Duration;

use hushvault_protocol::pace::QuickSites;

use super::courier::{Call, Heard};
use super::lookout::Lookout;
use super::timing::{
    COPY_SPACING, EARLIEST_HEDGE, HEAD_START, LATE_PROBE, LOSSY, UNMEASURED, WORK_BELIEVED,
    doubled, hedge_delay, patience, stall,
};
use super::tour::{Setback, Tour};
use super::{Effect, GatewayId, Turn, earliest};

/// A resting call doubts the network only once so many gateways in a row have said nothing. Two sites may be down.
const UNHEARD_TO_DOUBT: u32 = 3;

pub struct Datagrams {
    pub tour: Tour,
    home: usize,
    copies: u8,
    /// No site was named, so the first call probes them all.
    must_locate: bool,
    has_scouted: bool,
    has_asked_all: bool,
    pub is_preparing: bool,
    /// Otherwise some gateways take only HTTPS.
    reach_all: bool,
    sockets: Vec<Socket>,
    path: Path,
    /// Answers are longer than acknowledgements, and a network may drop only them.
    answers_pass: Option<bool>,
    /// A phone that leaves each gateway before its commit ends sees no answer lost. So it doubts them from then on.
    doubt_at: Option<Duration>,
    /// When the oldest datagram left that no reply and no hedge has followed.
    unanswered_since: Option<Duration>,
    /// The visits that have ended in a stall since any gateway was heard.
    unheard: u32,
    /// A call is itself sent as a hedge only once. Later hedges are probes.
    has_hedged: bool,
    followed_a_probe: bool,
    was_ignored: bool,
    /// The gateway that last answered an `open`, and what that took beyond a round trip: its boxes may be far, or busy.
    way_to_a_box: Option<(GatewayId, Duration)>,
    /// The slowest reply to the probes just before this call.
    slowest_probe: Option<Duration>,
    visit: Visit,
    /// From the end of a preparation to the next call.
    pub lookout: Option<Lookout>,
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
    /// How many sends there had been at the gateway's last acknowledgement.
    acknowledged: u32,
    has_probed: bool,
    scouts: usize,
    hedges: usize,
}

impl Datagrams {
    pub fn new(tour: Tour, copies: u8, must_locate: bool, gateways: usize) -> Self {
        let (home, sockets, visit) = (tour.current().site, Vec::new(), Visit::default());
        Self {
            reach_all: tour.gateways() == gateways,
            tour,
            home,
            copies,
            must_locate,
            has_scouted: false,
            has_asked_all: must_locate,
            is_preparing: false,
            sockets,
            path: Path::Unknown,
            answers_pass: None,
            doubt_at: None,
            unanswered_since: None,
            unheard: 0,
            has_hedged: false,
            followed_a_probe: false,
            was_ignored: false,
            way_to_a_box: None,
            slowest_probe: None,
            visit,
            lookout: None,
        }
    }

    /// Whether there is no need for HTTPS.
    pub fn suffice(&self) -> bool {
        self.path == Path::Open
            && self.answers_pass != Some(false)
            && (self.reach_all || !self.tour.has_been_round())
    }

    /// A ticket is good anywhere, so a phone that is away from `home` need not finish where it opened.
    pub fn prefer(&mut self, sites: QuickSites, home: Option<usize>) {
        let here = self.tour.current().site;
        if let Some(quick) = self.tour.prefer(sites, home)
            && home.is_some_and(|home| home != here)
            && !sites.include(here)
        {
            self.tour.go_to(quick);
        }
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
        self.slowest_probe = self.lookout.take().and_then(|it| it.slowest);
        self.tour.begin_call(call.distances.other_site);
        self.unanswered_since = None;
        self.doubt_at = None;
        self.has_hedged = false;
        self.followed_a_probe = false;
        self.was_ignored = false;
        self.visit = Visit {
            begins: turn.now,
            ..Visit::default()
        };
        self.advance(call, turn);
        if std::mem::take(&mut self.must_locate) {
            self.has_scouted = true;
            self.tour
                .other_sites()
                .into_iter()
                .for_each(|gateway| self.send(gateway, call.probe(), turn));
        }
    }

    pub fn look_out(&mut self, turn: &mut Turn) {
        let Some(lookout) = &mut self.lookout else {
            return;
        };
        for gateway in lookout.advance(&self.tour, turn) {
            self.note_socket(gateway, turn.now);
        }
    }

    pub fn heard_between_calls(&mut self, gateway: GatewayId, bytes: &[u8], now: Duration) {
        if let Some(lookout) = &mut self.lookout {
            lookout.heard(gateway, bytes, &mut self.tour, now);
        }
    }

    pub fn wake_at(&self, call: &Call) -> Option<Duration> {
        if self.wait_in_silence(call).is_some() {
            return Some(self.leave_at(call));
        }
        let probe_at = earliest([self.scout_at(), self.probe_at(call), self.hedge_at(call)]);
        earliest([
            Some(self.send_at(call)),
            self.copy_at(),
            probe_at,
            self.doubt_at,
            Some(self.leave_at(call)),
        ])
    }

    pub fn advance(&mut self, call: &Call, turn: &mut Turn) {
        if let Some(wait) = self.wait_in_silence(call) {
            if turn.now >= self.leave_at(call) {
                // The first site may have lied, and the second be dead.
                let wait = wait * std::mem::replace(&mut self.was_ignored, true).into();
                self.set_back(Setback::Overloaded(Some(wait)), turn);
            }
            return;
        }
        if self.visit.sends > 0 && turn.now >= self.leave_at(call) {
            self.stall(call, turn);
        }
        if self.doubt_at.take_if(|at| turn.now >= *at).is_some() {
            self.answers_pass = Some(false);
        }
        if turn.now >= self.send_at(call) {
            self.visit.copies_left = if self.visit.sends == 0 && !call.has_returned() {
                self.copies - 1
            } else {
                0
            };
            (self.visit.sends, self.visit.sent_at) = (self.visit.sends + 1, turn.now);
            self.transmit(call, turn);
            self.unanswered_since.get_or_insert(turn.now);
        } else if turn.is_past(self.copy_at()) {
            self.visit.copies_left -= 1;
            self.transmit(call, turn);
        }
        if turn.is_past(self.probe_at(call)) {
            self.visit.has_probed = true;
            self.send(self.tour.current(), call.probe(), turn);
        }
        if turn.is_past(self.scout_at()) {
            (self.has_scouted, self.visit.scouts) = (true, 1);
            let next = self.tour.elsewhere().next();
            next.inspect(|gateway| self.send(*gateway, call.probe(), turn));
        }
        if turn.is_past(self.hedge_at(call)) {
            self.hedge(call, turn);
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
        self.unheard = 0;
        if self.path == Path::Unknown || heard != Heard::Ready {
            self.path = Path::Open;
        }
        if heard == Heard::Answer {
            self.answers_pass = Some(true);
        }
        if let Some(asked_at) = socket.asked_at.filter(|_| call.times_the_link(heard)) {
            let took = turn.now.saturating_sub(asked_at);
            self.tour.measured(gateway, took);
            if heard == Heard::Answer && gateway == self.tour.current() {
                self.way_to_a_box = Some((gateway, took.saturating_sub(self.round_trip())));
            }
        }
        let is_current = gateway == self.tour.current() && self.visit.sends > 0;
        let is_silent = self
            .visit
            .heard_at
            .is_none_or(|at| self.visit.hedges > 0 && at < self.visit.sent_at);
        if is_current {
            self.visit.heard_at = Some(turn.now);
            self.unanswered_since = None;
        }
        if heard == Heard::Working && is_current {
            self.visit.acknowledged = self.visit.sends;
        }
        self.visit.call_arrived |= heard == Heard::Working;
        // A further copy would only earn a spare answer, and on so short a link a lost one is soon asked for again.
        if self.visit.call_arrived && self.round_trip() < LOSSY {
            self.visit.copies_left = 0;
        }
        match heard {
            Heard::Answer if is_silent && self.has_hedged => self.tour.go_to(gateway),
            Heard::Answer => self.tour.answered_by(gateway),
            // Either the probe that ends a rest, or another gateway that has answered before this one.
            Heard::Ready if (is_current && self.visit.probing) || (!is_current && is_silent) => {
                // Gateways that answer probes and ignore calls must not pass a call around for free.
                if !is_current && std::mem::replace(&mut self.followed_a_probe, true) {
                    self.stall(call, turn);
                }
                self.tour.go_to(gateway);
                self.unanswered_since = None;
                self.visit = Visit {
                    begins: turn.now,
                    heard_at: Some(turn.now),
                    ..Visit::default()
                };
            }
            Heard::Setback(setback) if is_current => self.set_back(setback, turn),
            // In an overload a refusal may come after the phone has moved on, and it is all that stops the copies.
            Heard::Setback(setback @ Setback::Overloaded(Some(_)))
                if is_silent && self.visit.sends > 0 =>
            {
                self.set_back(setback, turn)
            }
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

    fn wait_in_silence(&self, call: &Call) -> Option<Duration> {
        (call.wait_in_silence()).filter(|_| self.visit.sends > 0 && !self.visit.call_arrived)
    }

    fn stall(&mut self, call: &Call, turn: &mut Turn) {
        self.unheard += 1;
        let is_at_work = self.answers_pass == Some(true) && self.is_still_at_work(turn.now);
        if is_at_work {
            self.doubt_at = Some(call.sent_at + WORK_BELIEVED);
        }
        if is_at_work || (self.is_resting() && self.unheard < UNHEARD_TO_DOUBT) {
            // It is the fleet that is in trouble, and handshakes would only add to that.
        } else if !self.visit.call_arrived {
            self.path = Path::LosesCalls;
        } else if self.tour.stalls() > 1 {
            // The phone may be on another network by now.
            self.answers_pass = Some(false);
        } else if self.tour.stalls() > 0 {
            // Once an answer has come, it is more likely the fleet that is slow, and handshakes would only burden it.
            self.answers_pass.get_or_insert(false);
        }
        self.set_back(Setback::Stalled, turn);
    }

    fn set_back(&mut self, setback: Setback, turn: &mut Turn) {
        let left = self.tour.current();
        // A stalled gateway may still answer. One that has refused would only repeat itself, once for each copy.
        if setback != Setback::Stalled {
            self.doubt_at = None;
            for socket in self.sockets.extract_if(.., |socket| socket.gateway == left) {
                turn.emit(Effect::CloseSocket(socket.gateway));
            }
        }
        let next = self.tour.set_back(setback, 1, turn);
        // A dead gateway's neighbours may be dead too, so the time to the hedge runs on.
        if setback != Setback::Dead || !next.rest.is_zero() {
            self.unanswered_since = None;
        }
        let probing = next.probe || (setback == Setback::Stalled && self.visit.probing);
        self.visit = Visit {
            begins: turn.now + next.rest,
            probing,
            ..Visit::default()
        };
    }

    /// Whether gateways have turned the call down by datagram, and it only probes for the end of that.
    fn is_resting(&self) -> bool {
        self.visit.probing && self.path == Path::Open
    }

    /// Whether the gateway has acknowledged the last repeat that it has had time to. If it had the answer, it would
    /// have sent that instead.
    fn is_still_at_work(&self, now: Duration) -> bool {
        let is_on_its_way = now < self.visit.sent_at + patience(self.round_trip());
        let Visit {
            acknowledged,
            sends,
            ..
        } = self.visit;
        // Later visits may end before their first repeat, but by then a loss of answers has shown.
        let least = if self.tour.stalls() > 2 { 1 } else { 2 };
        acknowledged >= least && acknowledged + u32::from(is_on_its_way) >= sends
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
            // The next gateway is as good a place to ask again.
            _ if self.is_resting() => self.leave_at(call),
            // A busy site is left only if it ignores this, so it must not wait for the slowest of commits.
            1 if self.work(call) > call.due => {
                self.visit.sent_at + patience + call.due.min(UNMEASURED)
            }
            1 => self.visit.sent_at + patience + self.work(call).min(call.due),
            // The gateway has just said that it is still at work.
            sends if self.visit.call_arrived && self.visit.heard_at >= Some(self.visit.sent_at) => {
                self.visit.sent_at + doubled(patience.max(EARLIEST_HEDGE), sends - 2)
            }
            sends => self.visit.sent_at + doubled(patience, sends - 2),
        }
    }

    fn copy_at(&self) -> Option<Duration> {
        let next = self.copies - self.visit.copies_left;
        (self.visit.copies_left > 0 && !self.visit.probing)
            .then(|| self.visit.sent_at + COPY_SPACING * next.into())
    }

    fn probe_at(&self, call: &Call) -> Option<Duration> {
        let visit = &self.visit;
        let at = call.sent_at + LATE_PROBE;
        (visit.sends > 0 && !visit.probing && !visit.has_probed && at > visit.begins).then_some(at)
    }

    /// A new phone cannot tell a dead site from a far one. If its person is waiting, it soon probes another site, whose
    /// reply comes first only if the phone's own is silent.
    fn scout_at(&self) -> Option<Duration> {
        let is_due = !self.has_scouted && !self.is_preparing && self.tour.nearest().is_none();
        Some(self.unanswered_since.filter(|_| is_due)? + HEAD_START)
    }

    fn hedge_at(&self, call: &Call) -> Option<Duration> {
        // An acknowledgement buys the time of the box's work and no more: the site may die, or the gateway lie.
        let is_first = self.visit.hedges == 0 && !self.has_hedged;
        let may_be_overdue = is_first && call.is_finish() && self.visit.call_arrived;
        let way = (self.way_to_a_box).filter(|(gateway, _)| *gateway == self.tour.current());
        let work = call.work + way.map_or(Duration::ZERO, |(_, time)| time);
        let worked_at = may_be_overdue.then(|| self.visit.begins + work);
        let since = earliest([self.unanswered_since, worked_at]).filter(|_| !self.is_resting());
        Some(since? + self.hedge_delay())
    }

    /// A gateway that has just been prompt with every probe is not busy, so its acknowledgement needs no allowance for that.
    fn hedge_delay(&self) -> Duration {
        let usual = hedge_delay(self.tour.round_trip());
        let shown = self
            .slowest_probe
            .filter(|_| !self.visit.call_arrived && !self.has_hedged);
        shown.map_or(usual, |it| patience(it.max(self.round_trip())).min(usual))
    }

    /// An acknowledgement does not postpone this, or a gateway could hold a call by lying.
    fn leave_at(&self, call: &Call) -> Duration {
        // A call that comes round to the nearest site again must not move on faster than it did elsewhere.
        let round_trip = match self.tour.stalls() {
            0 => self.round_trip(),
            _ => self.round_trip().max(call.distances.other_site),
        };
        self.visit.begins
            + doubled(
                stall(round_trip, call.distances) + self.work(call),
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

    /// Asks another site, in case this one is at fault, and a neighbour too if the gateway has not even acknowledged.
    ///
    /// Until a round trip is measured the gateway may merely be far, so they get probes, which cost no box anything.
    fn hedge(&mut self, call: &Call, turn: &mut Turn) {
        let is_late = self.tour.round_trip().is_some() && !self.visit.probing;
        let datagrams = if is_late && !std::mem::replace(&mut self.has_hedged, true) {
            call.datagrams()
        } else {
            vec![call.probe()]
        };
        let is_unheard = self.visit.hedges == 0 && !self.visit.call_arrived;
        let neighbour = self.tour.neighbour().filter(|_| is_unheard);
        let elsewhere = self
            .tour
            .elsewhere()
            .cycle()
            .nth(self.visit.scouts + self.visit.hedges);
        // The scout is silent too, and may have gone to the farthest site, or to a dead one. The nearest replies first.
        let is_lost = self.has_scouted && self.tour.nearest().is_none() && !self.is_preparing;
        let elsewhere = match is_lost && !std::mem::replace(&mut self.has_asked_all, true) {
            true => self.tour.other_sites(),
            false => Vec::from_iter(elsewhere),
        };
        self.visit.hedges += 1;
        self.unanswered_since = None;
        for gateway in neighbour.into_iter().chain(elsewhere) {
            for datagram in &datagrams {
                self.send(gateway, datagram.clone(), turn);
            }
        }
    }

    fn send(&mut self, gateway: GatewayId, bytes: Vec<u8>, turn: &mut Turn) {
        self.note_socket(gateway, turn.now);
        turn.emit(Effect::Datagram { gateway, bytes });
    }

    fn note_socket(&mut self, gateway: GatewayId, now: Duration) {
        match self
            .sockets
            .iter_mut()
            .find(|socket| socket.gateway == gateway)
        {
            Some(socket) => _ = socket.asked_at.get_or_insert(now),
            None => self.sockets.push(Socket {
                gateway,
                asked_at: Some(now),
            }),
        }
    }
}
