//! Carries a call by HTTPS.
//!
//! TCP is slow to repair a loss, so on a mobile link a late `open` is posted once more on a second connection, and
//! on a long link every call is. A `finish` that is not acknowledged in a round trip goes to another site too, once.
//! That is the whole budget: two posts of a call for each gateway, and one early move. After a long silence
//! `search.rs` looks for a gateway.

use std::time::Duration;

use hushvault_protocol::pace::QuickSites;

use super::courier::{Call, Heard};
use super::search::Search;
use super::timing::{
    CANVASS_AFTER, EARLIEST_HEDGE, FAR, HEAD_START, LOSSY, UNMEASURED, clearly_under, doubled,
    https_stall, patience,
};
use super::tour::{Setback, Tour};
use super::{ConnectionId, Effect, Failure, GatewayId, Turn, earliest};

const POSTS: u32 = 2;
/// In one visit to one gateway.
const CONNECTS: u32 = 3;
/// Beyond this the oldest connection is closed, which bounds those that will never answer.
const MOST_CONNECTIONS: usize = 8;
/// A resting phone keeps its connection for this many probes, and then tries another gateway.
const STAY: u32 = 4;

pub struct Https {
    pub tour: Tour,
    /// No site was named, so the first call connects to them all and keeps the quickest.
    must_locate: bool,
    /// This call has done the same, since its gateway took no connection.
    has_looked_around: bool,
    /// And another took one first.
    has_met_a_dead_site: bool,
    connections: Vec<Connection>,
    next_id: u32,
    /// When the datagrams set out, for as long as they may yet make a handshake needless.
    race: Option<Duration>,
    /// An app's own HTTP stack hides connections and acknowledgements.
    is_blind: bool,
    pub is_preparing: bool,
    visit: Visit,
    search: Search,
}

#[derive(Clone, Copy)]
struct Connection {
    id: ConnectionId,
    gateway: GatewayId,
    state: State,
    since: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Connecting,
    Posting {
        warm: bool,
    },
    /// TCP without TLS.
    Cold,
    Warm,
}

/// One call's stay at the current gateway.
#[derive(Default)]
struct Visit {
    /// It may be in the future, during a rest or the datagrams' head start.
    begins: Duration,
    /// What this gateway has taken over the refusals and probes just before. Rests do not count.
    waited: Duration,
    probing: bool,
    connects: u32,
    connected_at: Duration,
    posts: u32,
    /// When the reply to the last post is late.
    due: Duration,
    /// The call is a `finish`, whose acknowledgement we would see and have not yet seen.
    awaits_acknowledgement: bool,
    broken: u32,
}

impl Https {
    pub fn new(tour: Tour, must_locate: bool) -> Self {
        Self {
            tour,
            must_locate,
            has_looked_around: false,
            has_met_a_dead_site: false,
            connections: Vec::new(),
            next_id: 0,
            race: None,
            is_blind: false,
            is_preparing: false,
            visit: Visit::default(),
            search: Search::default(),
        }
    }

    /// The phone stays where it is, since a handshake takes longer than a distant lane.
    pub fn prefer(&mut self, sites: QuickSites, home: Option<usize>) {
        self.tour.prefer(sites, home);
    }

    /// With `racing`, the same call has just left by datagram. A network that has needed HTTPS gets it at once.
    pub fn begin(&mut self, call: &Call, racing: bool, turn: &mut Turn) {
        let current = self.tour.current();
        self.close(|connection| connection.gateway != current, turn);
        let has_posted = self
            .here()
            .any(|connection| connection.state != State::Connecting);
        self.race = (racing && !has_posted).then_some(turn.now);
        (self.has_looked_around, self.has_met_a_dead_site) = (false, false);
        self.tour.begin_call(call.distances.other_site);
        self.search.put_off(turn);
        self.visit = Visit {
            begins: self.race.map_or(turn.now, |race| race + HEAD_START),
            ..Visit::default()
        };
    }

    pub fn disconnect(&mut self, turn: &mut Turn) {
        self.close(|_| true, turn);
        self.search.put_off(turn);
    }

    pub fn wake_at(&self, call: &Call) -> Option<Duration> {
        earliest([
            self.post_at(),
            self.connect_at(),
            self.look_around_at(call),
            Some(self.leave_at(call)),
            self.search.wake_at(),
        ])
    }

    pub fn advance(&mut self, call: &Call, turn: &mut Turn) {
        if turn.now >= self.leave_at(call) {
            self.set_back(Setback::Stalled, turn);
        }
        if turn.is_past(self.search.wake_at()) {
            self.next_id += 1;
            self.search
                .probe_next(&self.tour, ConnectionId(self.next_id), turn);
        }
        if turn.is_past(self.look_around_at(call)) {
            (self.must_locate, self.has_looked_around) = (!self.is_blind, true);
            (self.tour.other_sites().into_iter()).for_each(|it| self.connect(it, turn));
        }
        while turn.is_past(self.post_at()) {
            self.post(call, turn);
        }
        if turn.is_past(self.connect_at()) {
            (self.visit.connects, self.visit.connected_at) = (self.visit.connects + 1, turn.now);
            self.connect(self.tour.current(), turn);
            if self.must_locate && self.connections.len() == 1 {
                self.tour
                    .other_sites()
                    .into_iter()
                    .for_each(|gateway| self.connect(gateway, turn));
            }
        }
    }

    pub fn connected(
        &mut self,
        id: ConnectionId,
        timed: bool,
        call: Option<&Call>,
        turn: &mut Turn,
    ) {
        call.inspect(|call| self.search.connected(id, timed, call, turn));
        let Some(connection) = self.find(id) else {
            return;
        };
        connection.state = State::Cold;
        let (gateway, took) = (
            connection.gateway,
            turn.now.saturating_sub(connection.since),
        );
        self.is_blind = !timed;
        if timed {
            self.tour.measured(gateway, took);
        }
        if std::mem::take(&mut self.must_locate) {
            if self.has_looked_around && gateway != self.tour.current() {
                self.has_met_a_dead_site = true;
                self.visit = Visit {
                    begins: turn.now,
                    probing: self.visit.probing,
                    ..Visit::default()
                };
            }
            self.tour.go_to(gateway);
            let asks_all = self.asks_every_site();
            self.close(
                |connection| connection.gateway != gateway && !asks_all,
                turn,
            );
        } else if let Some(call) =
            call.filter(|_| self.asks_every_site() && gateway != self.tour.current())
        {
            self.find(id).expect("it was just found").state = State::Posting { warm: false };
            turn.emit(Effect::Post {
                connection: id,
                bytes: call.probe(),
            });
        } else if gateway != self.tour.current() && !self.visit.awaits_acknowledgement {
            // The standby is not needed, unless it has shown that the gateway is slow, and not the phone's link.
            if timed && took < clearly_under(self.round_trip()) && self.is_preparing {
                self.tour.go_to(gateway);
                self.visit = Visit {
                    begins: turn.now,
                    ..Visit::default()
                };
            } else {
                self.close(|connection| connection.id == id, turn);
            }
        }
    }

    /// It never postpones the move from a gateway that does not answer, so a false one gains nothing over silence.
    pub fn acknowledged(&mut self, id: ConnectionId) -> Option<GatewayId> {
        if self.here().any(|connection| connection.id == id) && self.visit.awaits_acknowledgement {
            self.visit.awaits_acknowledgement = false;
            self.visit.posts = POSTS;
        }
        self.find(id).map(|connection| connection.gateway)
    }

    /// Frees the connection, whichever call it had carried. Gives its gateway, and the time of a warm post.
    pub fn responded(
        &mut self,
        id: ConnectionId,
        now: Duration,
    ) -> Option<(GatewayId, Option<Duration>)> {
        if let Some(gateway) = self.search.responded(id) {
            self.connections.push(Connection {
                id,
                gateway,
                state: State::Warm,
                since: now,
            });
            return Some((gateway, None));
        }
        let connection = self.find(id)?;
        let was_warm =
            std::mem::replace(&mut connection.state, State::Warm) == State::Posting { warm: true };
        Some((
            connection.gateway,
            was_warm.then(|| now.saturating_sub(connection.since)),
        ))
    }

    pub fn heard(
        &mut self,
        gateway: GatewayId,
        heard: Heard,
        took: Option<Duration>,
        turn: &mut Turn,
    ) {
        if let Some(took) = took {
            self.tour.measured(gateway, took);
        }
        let is_current = gateway == self.tour.current() && self.visit.posts > 0;
        match heard {
            Heard::Answer => self.tour.answered_by(gateway),
            Heard::Ready if self.search.has_begun() && gateway != self.tour.current() => {
                self.go_to_the_found(gateway, turn);
            }
            Heard::Ready if is_current && self.visit.probing => {
                self.visit = Visit {
                    begins: turn.now,
                    waited: self.waited(turn.now),
                    ..Visit::default()
                };
            }
            Heard::Setback(setback) if is_current => self.set_back(setback, turn),
            Heard::Ready | Heard::Working | Heard::Setback(_) => {}
        }
        if self.search.has_begun() {
            self.close_idle_elsewhere(turn);
        }
        if matches!(heard, Heard::Answer | Heard::Ready) {
            self.search.put_off(turn);
        }
    }

    /// Gives the current gateway, if it has refused the connection.
    pub fn failed(
        &mut self,
        id: ConnectionId,
        failure: Failure,
        turn: &mut Turn,
    ) -> Option<GatewayId> {
        if let Some(gateway) = self.search.ended(id) {
            self.found_running(gateway, turn);
        }
        let connection = self
            .connections
            .extract_if(.., |connection| connection.id == id)
            .next()?;
        if connection.gateway != self.tour.current() {
            return None;
        }
        // A gateway closes connections that lie idle, so one that breaks in use gets a second chance.
        self.visit.broken += 1;
        if failure == Failure::TurnedAway && self.visit.connects > 0 {
            // Its neighbours have the same crowd.
            self.set_back(Setback::Refused, turn);
        } else if connection.state == State::Connecting
            || failure == Failure::BadCertificate
            || self.visit.broken > POSTS
        {
            self.set_back(Setback::Dead, turn);
        } else {
            self.visit.posts = self.visit.posts.saturating_sub(1);
            self.visit.connects = self.visit.connects.saturating_sub(1);
            self.visit.due = turn.now;
        }
        (connection.state == State::Connecting).then_some(connection.gateway)
    }

    fn set_back(&mut self, setback: Setback, turn: &mut Turn) {
        let left = self.tour.current();
        let next = self.tour.set_back(setback, STAY, turn);
        let current = self.tour.current();
        if !self.must_locate {
            self.close_idle_elsewhere(turn);
        }
        if let Setback::Overloaded(Some(_)) = setback {
            self.search.rest(next.rest, turn);
        } else if setback != Setback::Stalled && !self.search.has_begun() {
            self.search.put_off(turn);
        }
        let probing = next.probe || (setback == Setback::Stalled && self.visit.probing);
        let stays = current == left && setback != Setback::Stalled;
        self.visit = Visit {
            begins: turn.now + next.rest,
            waited: self.waited(turn.now) * stays.into(),
            probing,
            ..Visit::default()
        };
    }

    /// To go back to a gateway that has left a post unanswered would gain nothing.
    fn found_running(&mut self, gateway: GatewayId, turn: &mut Turn) {
        let has_post =
            |it: &Connection| it.gateway == gateway && matches!(it.state, State::Posting { .. });
        if gateway != self.tour.current() {
            if self.connections.iter().any(has_post) {
                return;
            }
            self.go_to_the_found(gateway, turn);
        }
        self.search.put_off(turn);
    }

    fn go_to_the_found(&mut self, gateway: GatewayId, turn: &mut Turn) {
        self.tour.go_to(gateway);
        self.must_locate = false;
        self.visit = Visit {
            begins: turn.now,
            ..Visit::default()
        };
        self.close(
            |it| it.gateway != gateway && it.state == State::Connecting,
            turn,
        );
    }

    /// A post that has stalled may still be answered.
    fn close_idle_elsewhere(&mut self, turn: &mut Turn) {
        let current = self.tour.current();
        let is_idle = |connection: &Connection| !matches!(connection.state, State::Posting { .. });
        self.close(
            |connection| connection.gateway != current && is_idle(connection),
            turn,
        );
    }

    fn waited(&self, now: Duration) -> Duration {
        self.visit.waited + now.saturating_sub(self.visit.begins)
    }

    fn here(&self) -> impl Iterator<Item = &Connection> {
        self.connections
            .iter()
            .filter(|connection| connection.gateway == self.tour.current())
    }

    fn best_idle(&self) -> Option<&Connection> {
        self.here()
            .filter(|connection| connection.state >= State::Cold)
            .max_by_key(|connection| connection.state)
    }

    fn round_trip(&self) -> Duration {
        self.tour.round_trip().unwrap_or(UNMEASURED)
    }

    /// It goes by the phone's own link. The way to another site loses nothing, and must not double a crowd's handshakes.
    fn is_far(&self) -> bool {
        self.tour.nearest().is_some_and(|nearest| nearest >= FAR)
    }

    /// A site with no power refuses nothing, so it shows only by taking no connection. On a link that is known, a
    /// second connection gets its time too.
    fn look_around_at(&self, call: &Call) -> Option<Duration> {
        if self.is_blind {
            let is_due = !self.has_looked_around && !call.has_met_overload();
            return is_due.then_some(call.sent_at + CANVASS_AFTER);
        }
        let is_due = !(self.has_looked_around || self.must_locate || self.race.is_some())
            && self.visit.connects > 0
            && self.visit.posts == 0
            && self.best_idle().is_none();
        let known = self.tour.round_trip().map(|it| patience(it) * 2);
        is_due.then(|| self.visit.begins + patience(UNMEASURED).max(known.unwrap_or_default()))
    }

    /// On a long link there is no time to ask sites one by one whether they have a majority.
    fn asks_every_site(&self) -> bool {
        self.has_met_a_dead_site && self.is_far() || self.has_looked_around && self.is_blind
    }

    fn may_post(&self) -> bool {
        let is_lossy = self.tour.nearest().unwrap_or(UNMEASURED) >= LOSSY;
        let may_hedge = is_lossy && !self.visit.probing;
        self.visit.posts < if may_hedge { POSTS } else { 1 }
    }

    fn post_at(&self) -> Option<Duration> {
        self.best_idle().filter(|_| self.may_post())?;
        let measured = self.tour.round_trip().unwrap_or_default().min(UNMEASURED);
        // Datagrams that pass are back in one round trip. Waiting for two costs HTTPS one.
        let race_lost = self
            .race
            .map(|race| race + EARLIEST_HEDGE.max(measured * 2))
            .unwrap_or_default();
        let due = if self.visit.posts == 0 || self.is_far() {
            self.visit.begins
        } else {
            self.visit.due
        };
        Some(due.max(race_lost))
    }

    fn connect_at(&self) -> Option<Duration> {
        let Visit {
            begins,
            connects,
            connected_at,
            posts,
            ..
        } = self.visit;
        if !self.may_post() || connects >= CONNECTS || self.best_idle().is_some() {
            return None;
        }
        // TCP repeats a lost first packet only after a second, so another connection is started instead.
        if connects > 0
            && self
                .here()
                .any(|connection| connection.state == State::Connecting)
        {
            let unmeasured = if self.race.is_some() {
                UNMEASURED
            } else {
                EARLIEST_HEDGE * connects
            };
            return Some(
                connected_at
                    + self
                        .tour
                        .round_trip()
                        .map_or(unmeasured, patience)
                        .max(EARLIEST_HEDGE),
            );
        }
        // While nobody waits, datagrams get a whole round trip. Connections that are not needed crowd a gateway.
        if let Some(race) = self.race.filter(|_| self.is_preparing) {
            return Some(begins.max(race + UNMEASURED));
        }
        // A spare pays only where it is used at once, or where a person waits for an `open`.
        let needs_no_spare = self.is_preparing || self.visit.awaits_acknowledgement;
        if posts > 0 && needs_no_spare && !self.is_far() {
            return None;
        }
        // The spare is connected as soon as there is a post to back up. One that is busy gets time to finish.
        if posts > 0 && self.here().count() > 1 {
            return self.here().map(|connection| self.late_at(connection)).min();
        }
        Some(begins)
    }

    fn late_at(&self, connection: &Connection) -> Duration {
        let has_handshake = connection.state == State::Posting { warm: false };
        connection.since + self.round_trip() * has_handshake.into() + patience(self.round_trip())
    }

    /// A gateway gains no time by lying. It can seem as far as it likes, and can be late with one refusal after another.
    fn leave_at(&self, call: &Call) -> Duration {
        let stall = https_stall(self.round_trip().min(UNMEASURED), call.distances) + call.work;
        let allowed = doubled(stall, self.tour.doublings());
        let stalled_at = self.visit.begins + allowed.saturating_sub(self.visit.waited);
        // A spare connection to this gateway has its turn first.
        match self.visit.awaits_acknowledgement && self.post_at().is_none() {
            true => stalled_at.min(self.visit.due.max(self.visit.begins + EARLIEST_HEDGE)),
            false => stalled_at,
        }
    }

    fn post(&mut self, call: &Call, turn: &mut Turn) {
        let id = self.best_idle().expect("a post is due").id;
        let connection = self.find(id).expect("it was just found");
        (connection.state, connection.since) = (
            State::Posting {
                warm: connection.state == State::Warm,
            },
            turn.now,
        );
        let posting = *connection;
        // Only a call's first gateway is left early: if the next is silent too, the phone's link is the likelier cause.
        let may_leave_early = !self.is_blind
            && !self.visit.probing
            && self.tour.stalls() == 0
            && self.tour.elsewhere().next().is_some();
        self.visit.awaits_acknowledgement = call.is_finish() && may_leave_early;
        self.visit.due = match self.visit.awaits_acknowledgement {
            true => self.late_at(&posting),
            false => self.late_at(&posting) + call.work,
        };
        let seems_far = self.is_preparing && may_leave_early && self.is_far();
        if self.visit.posts == 0 && (self.visit.awaits_acknowledgement || seems_far) {
            self.connect_standby(turn);
        }
        (self.visit.posts, self.race) = (self.visit.posts + 1, None);
        let bytes = if self.visit.probing {
            call.probe()
        } else {
            call.whole()
        };
        turn.emit(Effect::Post {
            connection: id,
            bytes,
        });
    }

    /// It costs the other site's gateway three packets, and saves a round trip to it if the call has to move.
    fn connect_standby(&mut self, turn: &mut Turn) {
        let standby = self.tour.elsewhere().next();
        let is_connected =
            |gateway: &GatewayId| self.connections.iter().any(|open| open.gateway == *gateway);
        if let Some(gateway) = standby.filter(|gateway| !is_connected(gateway)) {
            self.connect(gateway, turn);
        }
    }

    fn connect(&mut self, gateway: GatewayId, turn: &mut Turn) {
        if self.connections.len() >= MOST_CONNECTIONS {
            turn.emit(Effect::Disconnect(self.connections.remove(0).id));
        }
        self.next_id += 1;
        let id = ConnectionId(self.next_id);
        self.connections.push(Connection {
            id,
            gateway,
            state: State::Connecting,
            since: turn.now,
        });
        turn.emit(Effect::Connect {
            connection: id,
            gateway,
        });
    }

    fn find(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.connections
            .iter_mut()
            .find(|connection| connection.id == id)
    }

    fn close(&mut self, unwanted: impl Fn(&Connection) -> bool, turn: &mut Turn) {
        for connection in self
            .connections
            .extract_if(.., |connection| unwanted(connection))
        {
            turn.emit(Effect::Disconnect(connection.id));
        }
    }
}
