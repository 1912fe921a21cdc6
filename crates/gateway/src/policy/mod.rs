//! All that a gateway decides, with no sockets, clock or threads: packets and frames in, replies and frames out.
//!
//! This file follows a call from the phone to a box. `replies` follows it back.

mod budget;
mod counts;
mod floods;
mod gate;
mod health;
mod intake;
mod lag;
mod replies;
mod routing;
mod suspects;
mod tables;
#[cfg(test)]
mod tests;
pub mod tuning;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hushvault_edge::packet::{CallId, MAX_PIECES, Packet};
use hushvault_link::queue::Rank;
use hushvault_link::{Blame, Freshness, Report, Room, ToBox};
use hushvault_protocol::envelope::{Envelope, SealedAnswer};
use hushvault_protocol::wire::{Hint, Reply};
use prometheus_client::metrics::histogram::Histogram;
use rustc_hash::FxHashMap;
use tinyvec::ArrayVec;

pub use self::budget::Budget;
use self::counts::CALL_SECONDS;
pub use self::counts::{Counts, Event, Snapshot};
use self::gate::Gate;
pub use self::intake::{Batch, Inbox, Intake};
pub use self::lag::Lag;
use self::routing::Boxes;
pub use self::routing::Seat;
use self::suspects::{Standing, Suspects};
use self::tables::{Expiring, Key};
use self::tuning::*;
use crate::passes::Checked;

/// Where a packet came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    /// Anyone can forge this.
    Datagram(SocketAddr),
    Connection(u64),
    /// A proxy shares its connections among phones, so they say nothing.
    Proxy,
}

/// The right to one reply, which one copy of a call has paid for. `W` is the way back.
pub struct Caller<W> {
    pub source: Source,
    pub way: W,
}

/// A way back to a phone.
pub trait WayBack: Sized {
    /// The same way once more, if it can carry a second reply. A datagram's can, and a request's cannot.
    fn again(&self) -> Option<Self>;
}

impl<W: WayBack> Caller<W> {
    fn is_datagram(&self) -> bool {
        matches!(self.source, Source::Datagram(_))
    }

    /// Tells the phone at once that its call has arrived, so that it need not wait for a commit to notice silence.
    fn acknowledgement(&self, id: CallId) -> Option<Delivery<W>> {
        let way = self.way.again().filter(|_| self.is_datagram())?;
        let reply = Reply::Hint(Hint::Working);
        Some(Delivery::new(way, id, reply))
    }
}

pub struct Delivery<W> {
    pub way: W,
    pub id: CallId,
    pub reply: Reply,
    /// For how long an `overload` asks the phone to stay away.
    pub wait: Duration,
}

impl<W> Delivery<W> {
    fn new(way: W, id: CallId, reply: Reply) -> Self {
        let wait = SHORTEST_TOLD;
        Self {
            way,
            id,
            reply,
            wait,
        }
    }
}

/// A call whose pieces are still coming.
struct Incomplete<W> {
    pieces: [Vec<u8>; MAX_PIECES as usize],
    count: u8,
    has_returned: bool,
    standing: Standing,
    callers: Vec<Caller<W>>,
}

/// A call that a box has, or that waits for one.
struct UnderWay<W> {
    number: u64,
    bytes: Vec<u8>,
    standing: Standing,
    report: Report,
    rank: Rank,
    is_finish: bool,
    /// The gate has let it through.
    is_inside: bool,
    callers: Vec<Caller<W>>,
    since: Instant,
    /// We wait for the last of these, but take an answer from any.
    tried: ArrayVec<[Seat; MAX_BOXES_TRIED]>,
}

pub struct Policy<W> {
    boxes: Boxes,
    /// Those that have just stopped serving. The calls left there end once the other boxes have been heard too.
    withdrawn: BTreeSet<Seat>,
    suspects: Suspects,
    incomplete: Expiring<Incomplete<W>>,
    under_way: FxHashMap<Key, UnderWay<W>>,
    keys: FxHashMap<u64, Key>,
    answers: Expiring<SealedAnswer>,
    /// Calls under way that no box has yet, each with the time at which it is due.
    held_calls: VecDeque<(Instant, Key)>,
    shedding_until: Instant,
    next_number: u64,
    retries: Budget,
    connections: Budget,
    gate: Gate,
    refusals_told: Budget,
    ticked: Instant,
    swept: Instant,
    stopping: bool,
    deliveries: Vec<Delivery<W>>,
    counts: Counts,
    call_seconds: Histogram,
}

impl<W: WayBack> Policy<W> {
    /// `seed` must be secret and random.
    pub fn new(site: u8, boxes: usize, seed: u64, now: Instant) -> Self {
        Self {
            boxes: Boxes::new(site, boxes, seed),
            withdrawn: BTreeSet::new(),
            suspects: Suspects::new(seed, now),
            incomplete: Expiring::new(PIECES_KEPT, MAX_INCOMPLETE),
            under_way: FxHashMap::default(),
            keys: FxHashMap::default(),
            answers: Expiring::new(ANSWER_KEPT, MAX_ANSWERS),
            held_calls: VecDeque::new(),
            shedding_until: now,
            next_number: 0,
            retries: Budget::new(RETRIES_PER_S, RETRIES_SAVED, now),
            connections: Budget::new(CONNECTIONS_PER_S, CONNECTIONS_PER_S, now),
            gate: Gate::new(now),
            refusals_told: Budget::new(REFUSALS_TOLD_PER_S, REFUSALS_TOLD_PER_S, now),
            ticked: now,
            swept: now,
            stopping: false,
            deliveries: Vec::new(),
            counts: Counts::default(),
            call_seconds: Histogram::new(CALL_SECONDS),
        }
    }

    /// Takes the tables' memory from the system now. Otherwise a flood's first second would, under the lock.
    pub fn warm_up(&mut self) {
        self.suspects.touch_every_page();
    }

    /// Takes one datagram, or the body of one request. A packet earns at most one reply and one acknowledgement.
    pub fn receive(&mut self, checked: Checked, caller: Caller<W>, now: Instant) {
        self.release(now);
        match checked {
            Checked::Junk => self.counts.add(Event::Junk),
            Checked::Shed(told) => {
                self.counts.add(Event::Shed);
                if let Some(id) = told {
                    let wait = self.note_shed(now);
                    self.deliveries.push(Delivery {
                        wait,
                        ..Delivery::new(caller.way, id, Reply::Hint(Hint::Overload))
                    });
                }
            }
            Checked::BadPass(id) => {
                self.counts.add(Event::BadPass);
                self.refuse_cheaply(Some(caller), id, Hint::BadPass, now);
            }
            Checked::ExpiredPass(id) => {
                self.counts.add(Event::ExpiredPass);
                self.refuse_cheaply(Some(caller), id, Hint::ExpiredPass, now);
            }
            Checked::Probe(label) => {
                self.counts.add(Event::Probe);
                let outlook = Reply::Hint(self.outlook(label.only_box, now));
                (self.deliveries).push(Delivery::new(caller.way, label.id, outlook));
            }
            Checked::Surplus(Packet { label, .. }) if self.knows(self.suspects.key(label)) => {
                self.counts.add(Event::Copy)
            }
            Checked::Piece(packet) | Checked::Surplus(packet) => {
                self.receive_piece(&packet, caller, now)
            }
        }
    }

    pub fn count(&self, event: Event) -> u64 {
        self.counts.of(event)
    }

    /// What a new call would hear: `Working` if it would be served.
    pub fn outlook(&mut self, only_box: Option<Seat>, now: Instant) -> Hint {
        self.choose(only_box, now).err().unwrap_or(Hint::Working)
    }

    /// By seat, whether the config names a box.
    pub fn list(&mut self, listed: Vec<bool>) {
        self.boxes.list(listed);
    }

    pub fn last_possible_site(&self) -> usize {
        self.boxes.last_possible_site()
    }

    /// From now on new calls are sent away at once, and those under way are seen through.
    pub fn stop(&mut self) {
        self.stopping = true;
    }

    pub fn has_calls_under_way(&self) -> bool {
        !self.under_way.is_empty()
    }

    pub fn take_deliveries(&mut self) -> Vec<Delivery<W>> {
        std::mem::take(&mut self.deliveries)
    }

    /// The bytes that are due on a link. The caller takes them out.
    pub fn unsent(&mut self, seat: Seat) -> Option<&mut Vec<u8>> {
        self.boxes.get_mut(seat).map(|health| &mut health.unsent)
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot {
            counts: self.counts.clone(),
            call_seconds: self.call_seconds.clone(),
            rooms: self
                .boxes
                .listed()
                .map(|seat| self.boxes.room(seat))
                .collect(),
            incomplete: self.incomplete.len(),
            under_way: self.under_way.len(),
            answers_kept: self.answers.len(),
        }
    }

    fn knows(&mut self, key: Key) -> bool {
        self.under_way.contains_key(&key) || self.answers.get_mut(&key).is_some()
    }

    fn receive_piece(&mut self, packet: &Packet, caller: Caller<W>, now: Instant) {
        let (key, source) = (self.suspects.key(packet.label), caller.source);
        // The last piece stands for its copy, so a copy earns one reply however many pieces it has.
        let caller = (packet.index + 1 == packet.count).then_some(caller);
        if let Some(call) = self.under_way.get_mut(&key) {
            self.counts.add(Event::Copy);
            let Some(caller) = caller else { return };
            let from_there = call.callers.iter().filter(|it| it.source == source);
            let from_there = from_there.count();
            let is_repeat = caller.is_datagram() && from_there >= ANSWERS_TO_A_SOURCE;
            if is_repeat || call.callers.len() >= MAX_COPIES {
                return self.deliver([caller], key.id, &Reply::Hint(Hint::Working));
            }
            // The first copy of a `finish` was acknowledged. To say it again is not worth refusing somebody.
            if !(call.is_finish && from_there > 0 && now < self.shedding_until) {
                self.deliveries.extend(caller.acknowledgement(key.id));
            }
            return call.callers.push(caller);
        }
        if let Some(answer) = self.answers.get_mut(&key) {
            self.counts.add(Event::Copy);
            let reply = Reply::Answer(Box::new(*answer));
            return self.deliver(caller, key.id, &reply);
        }
        if let Some(call) = self.incomplete.get_mut(&key) {
            // A whole packet always completes the call, so a request is never left without a reply.
            call.callers.truncate(MAX_COPIES - 1);
            call.callers.extend(caller);
            if call.add(packet) {
                let call = self.incomplete.remove(&key).expect("it was just there");
                self.forward(key, call, now);
            }
            return;
        }
        // Before the pass is charged, so that retrying through an outage costs nothing.
        let room = match self.choose(key.only_box, now) {
            Ok(seat) => self.boxes.room(seat).unwrap_or(Room::Full),
            Err(hint) => return self.end_with_hint(caller, key.id, hint),
        };
        let Some(standing) = self.suspects.admit(&key, source, room, now) else {
            self.counts.add(Event::SuspectRefused);
            return self.refuse_cheaply(caller, key.id, Hint::Overload, now);
        };
        let callers = Vec::from_iter(caller);
        let mut call = Incomplete {
            pieces: Default::default(),
            count: packet.count,
            has_returned: packet.has_returned,
            standing,
            callers,
        };
        if call.add(packet) {
            self.forward(key, call, now)
        } else {
            self.incomplete.insert(key, call, now)
        }
    }

    fn forward(&mut self, key: Key, call: Incomplete<W>, now: Instant) {
        let Incomplete {
            mut pieces,
            count,
            has_returned,
            standing,
            callers,
            ..
        } = call;
        let bytes = match count {
            1 => std::mem::take(&mut pieces[0]),
            _ => pieces.concat(),
        };
        let Some(envelope) = Envelope::of(&bytes) else {
            self.suspects.blame(key.pass, standing, Blame::Sender, now);
            return self.end_with_hint(callers, key.id, Hint::Unreadable);
        };
        if let Err(hint) = self.choose(key.only_box, now) {
            return self.end_with_hint(callers, key.id, hint);
        }
        let is_finish = matches!(envelope, Envelope::Finish(_));
        // The libraries of release 0.1.0 do not say that they return.
        let has_returned =
            !is_finish && (has_returned || (!standing.fresh && self.suspects.was_shed(&key, now)));
        let report = Report {
            pass: key.pass.name(),
            freshness: Freshness {
                date: key.pass.expiry_unix_s(),
                calls: standing.calls,
            },
            is_suspect: standing.suspect,
            is_deferred: has_returned || key.only_box.is_some(),
        };
        let rank = report.rank(&envelope);
        // An `open` is answered in a moment. If it is not, its second copy is acknowledged.
        if is_finish {
            let first = callers.first().and_then(|it| it.acknowledgement(key.id));
            self.deliveries.extend(first);
        }
        // A call is held only once, so an eavesdropper cannot keep it from the boxes.
        let is_held =
            !is_finish && standing.fresh && self.suspects.may_prove_crowded(&callers, now);
        self.next_number += 1;
        let (number, tried) = (self.next_number, ArrayVec::new());
        self.keys.insert(number, key);
        self.under_way.insert(
            key,
            UnderWay {
                number,
                bytes,
                standing,
                report,
                rank,
                is_finish,
                is_inside: false,
                callers,
                since: now,
                tried,
            },
        );
        if is_held {
            self.held_calls.push_back((now + BUSY_TICK, key));
        } else {
            self.enter_gate(&key, now);
        }
    }

    fn enter_gate(&mut self, key: &Key, now: Instant) {
        let UnderWay { rank, report, .. } = self.under_way[key];
        if rank == Rank::Finishing || self.gate.enter(*key, rank, report.freshness, now) {
            self.send_first(key, now);
        }
    }

    /// Sends on the calls that the gate has room for, and refuses those that have waited too long.
    fn work_gate(&mut self, now: Instant) {
        while let Some(key) = self.gate.pop(now) {
            self.send_first(&key, now);
        }
        while let Some(key) = self.gate.pop_overdue(now) {
            self.suspects.shed(&key, now);
            self.end(&key, Reply::Hint(Hint::Overload), now);
        }
    }

    fn send_first(&mut self, key: &Key, now: Instant) {
        let call = self.under_way.get_mut(key);
        let call = call.expect("a call that no box has had ends only at the gate");
        call.is_inside = call.rank != Rank::Finishing;
        let (is_suspect, rank) = (call.standing.suspect, call.rank);
        let seat = match self.boxes.choose(key.only_box, rank, now) {
            Ok(seat) => seat,
            Err(hint) => return self.end(key, Reply::Hint(hint), now),
        };
        self.counts.add(if is_suspect {
            Event::ForwardedSuspect
        } else {
            Event::Forwarded
        });
        self.retries.earn(RETRY_SHARE);
        self.connections.earn(CONNECTION_SHARE);
        self.boxes.count_call(rank);
        let seat = self.counter_or(key, seat, false, now);
        // An `open` that will not be answered in a moment is acknowledged, or its phone would turn to HTTPS and hedge.
        let is_quick = self.boxes.is_near(seat)
            && self.boxes.room(seat) == Some(Room::Everyone)
            && !self.gate.is_narrow(now);
        let call = &self.under_way[key];
        if !is_quick && !call.is_finish && !is_suspect {
            let first = call.callers.first();
            (self.deliveries).extend(first.and_then(|it| it.acknowledgement(key.id)));
        }
        self.send(key, seat, now);
    }

    /// Calls that meet at one box cost less. So a call goes to a box that counts its pass only if it has been shed, or
    /// if even the cheapest is full.
    fn counter_or(&self, key: &Key, cheapest: Seat, was_shed: bool, now: Instant) -> Seat {
        let is_full = matches!(self.boxes.room(cheapest), Some(Room::Crowded | Room::Full));
        if key.only_box.is_some() || !(was_shed || is_full) {
            return cheapest;
        }
        let UnderWay {
            report,
            tried,
            rank,
            ..
        } = &self.under_way[key];
        (self.boxes.counter(report.pass, tried, *rank, now)).unwrap_or(cheapest)
    }

    fn choose(&mut self, only_box: Option<Seat>, now: Instant) -> Result<Seat, Hint> {
        if self.stopping {
            return Err(Hint::NoBox);
        }
        if self.under_way.len() >= MAX_UNDER_WAY {
            return Err(Hint::Overload);
        }
        self.boxes.choose(only_box, Rank::Opening, now)
    }

    fn send(&mut self, key: &Key, seat: Seat, now: Instant) {
        if !self.boxes.is_near(seat) {
            self.counts.add(Event::ForwardedFar);
        }
        let call = self
            .under_way
            .get_mut(key)
            .expect("only calls under way are sent");
        let health = self
            .boxes
            .get_mut(seat)
            .expect("only boxes with a link are chosen");
        call.tried.push(seat);
        health.send(
            &ToBox::Call {
                number: call.number,
                call: &call.bytes,
                report: call.report,
            },
            now,
        );
    }

    /// Sending a datagram costs more than all else that we do for a refused one, so a flood hears little.
    fn refuse_cheaply(
        &mut self,
        callers: impl IntoIterator<Item = Caller<W>>,
        id: CallId,
        hint: Hint,
        now: Instant,
    ) {
        let told = callers.into_iter().filter(|caller| match caller.source {
            Source::Datagram(_) => self.refusals_told.spend(now),
            Source::Connection(_) | Source::Proxy => true,
        });
        let deliveries = told.map(|it| Delivery::new(it.way, id, Reply::Hint(hint)));
        self.deliveries.extend(deliveries);
    }

    fn deliver(&mut self, callers: impl IntoIterator<Item = Caller<W>>, id: CallId, reply: &Reply) {
        let deliveries = callers.into_iter().map(|Caller { way, .. }| Delivery {
            way,
            id,
            reply: reply.clone(),
            wait: self.gate.wait(),
        });
        self.deliveries.extend(deliveries);
    }
}

impl<W> Incomplete<W> {
    /// Says whether the call is now complete.
    fn add(&mut self, packet: &Packet) -> bool {
        if packet.count != self.count {
            (self.pieces, self.count) = (Default::default(), packet.count);
        }
        packet
            .piece
            .clone_into(&mut self.pieces[usize::from(packet.index)]);
        self.pieces[..usize::from(self.count)]
            .iter()
            .all(|piece| !piece.is_empty())
    }
}
