//! The host's side of the kernel's [`Host`] trait: all that is decided only for speed. It has no sockets, files or
//! clock, so the simulator runs it too.
//!
//! | | |
//! |---|---|
//! | [`admission`] | who is served first |
//! | `beat` | when the leaders cut their entries |
//! | `routes`, `relay`, `thrift` | how an append reaches a site once, and is handed on there |
//! | `attention` | which links must wake the vault's thread |
//! | `links` | which links are sound, and the detours round the others |
//! | `silences` | the quick way round a link that has just fallen silent |
//! | `pacing` | how fast a leader sends to followers that lag |
//! | `costs` | how well a box would lead |
//! | `leaders`, `candidates` | who should lead, and who stands for election first |
//! | `upkeep` | fetching, repair and the scrub |
//! | `comparing` | whether two boxes' ledgers differ |
//! | `engine` | ties the policy to a vault: events in, effects out |

pub mod admission;
mod attention;
mod beat;
mod candidates;
mod comparing;
mod context;
mod costs;
mod engine;
#[cfg(test)]
pub(crate) mod fixtures;
mod leaders;
mod links;
mod messages;
mod pacing;
mod relay;
mod room;
mod routes;
mod silences;
mod thrift;
pub mod tuning;
mod upkeep;
mod words;

use std::collections::BTreeSet;
use std::time::Duration;

pub use self::attention::Attention;
use self::beat::Beat;
use self::candidates::Candidates;
use self::comparing::Comparing;
pub use self::context::Effect;
use self::context::{Duty, Shared};
pub use self::costs::Cost;
use self::costs::Grade;
pub use self::engine::{Contacts, Engine, Event};
use self::leaders::Leaders;
pub use self::leaders::succession;
pub use self::messages::{LogMessage, Message, Pages, Report, Silence, Want};
use self::pacing::Pacing;
use self::relay::Relay;
use self::routes::{Relayed, Routes};
use self::tuning::CALLS_TICKS;
use self::upkeep::Upkeep;
pub use self::upkeep::store::{Job, Task};
pub use self::words::Notice;
use crate::kernel::formats::AFTER_0_3_0;
use crate::kernel::host::{self, Candidacy, Host, Lead, Pace, Repairs};
use crate::kernel::order::Incarnation;
use crate::kernel::{self, Files, Parcel, Seat, Situation, Wire};

#[derive(Default)]
pub struct Policy {
    shared: Shared,
    beat: Beat,
    relay: Relay,
    /// By log. There is none until [`Self::take_on`].
    logs: Vec<LogPolicy>,
    /// They ride on the next batch, to whichever log.
    last_request: Option<Duration>,
    /// Any log, as of the last tick.
    leads: bool,
}

struct LogPolicy {
    candidates: Candidates,
    comparing: Comparing,
    leaders: Leaders,
    pacing: Pacing,
    routes: Routes,
    upkeep: Upkeep,
}

/// The last one that was measured to a linked box, with the time spent in queues.
pub struct RoundTrip {
    pub seat: Seat,
    pub site: u8,
    pub time: Duration,
}

impl Policy {
    /// Call for each log in turn, before the vault's first poll.
    pub fn take_on(&mut self, at: &Situation, files: &Files) {
        self.relay = Relay::new(at);
        self.logs.push(LogPolicy {
            candidates: Candidates::default(),
            comparing: Comparing::default(),
            leaders: Leaders::new(at, files.log()),
            pacing: Pacing::default(),
            routes: Routes::new(at),
            upkeep: Upkeep::new(at, files),
        });
    }

    /// Why it could finish no call, although it may be in touch with a majority.
    pub fn hindrance(&self, at: &Situation) -> Option<&'static str> {
        // While most logs commit, so do the tries of their accounts.
        let stuck = self.logs.iter().filter(|log| log.upkeep.is_stuck(at));
        if self.shared.links.lag(at) {
            Some("its links to most boxes are too slow to serve anyone")
        } else if 2 * stuck.count() > self.logs.len() {
            Some("most logs commit nothing; boxes that they need may still be catching up")
        } else if self.logs.iter().any(|log| log.upkeep.is_rebuilding()) {
            Some("it has yet to fetch most of a log's segments")
        } else {
            None
        }
    }

    pub fn round_trips(&self, at: &Situation) -> Vec<RoundTrip> {
        let trip = |(seat, time)| {
            let site = at.site_of(seat)?;
            Some(RoundTrip { seat, site, time })
        };
        self.shared.links.round_trips().filter_map(trip).collect()
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.shared.effects)
    }

    /// Takes what another box's host has sent. `files` are those of the log that it is about.
    pub fn receive(&mut self, at: &Situation, files: Files, from: Seat, message: Message) {
        let (cx, log) = (&mut self.shared.at(at), &mut self.logs[files.log()]);
        if !matches!(message, Message::Links(_)) {
            cx.shared.attention.pay(at, from);
        }
        match message {
            Message::Log(_, LogMessage::Leaderless(end)) => log.candidates.heard(cx, from, end),
            Message::Log(_, LogMessage::Digests(its)) => log.comparing.hear(cx, &files, from, &its),
            Message::Log(_, message) => log.upkeep.receive(cx, files, from, message),
            Message::Links(report) => cx.shared.links.hear(at.now, from, report),
            Message::Silence(message) => silences::receive(cx, from, message),
            Message::AskPhase { asked_us } => self.beat.tell(cx, from, asked_us),
            Message::Phase { asked_us, phase_us } => self.beat.learn(cx, from, asked_us, phase_us),
        }
    }

    fn route(&mut self, at: &Situation, mut parcels: Vec<Parcel>, fed_by: Option<Seat>) {
        let Some(log) = parcels.first().map(Parcel::log) else {
            return;
        };
        let (cx, me) = (&mut self.shared.at(at), at.me.seat());
        for Relayed { relay, parcel, to } in self.logs[log].routes.gather(cx, &mut parcels) {
            if relay == cx.me {
                self.relay.hold_append(cx.now, &parcel, &to)
            } else {
                cx.send_urgently(relay.seat(), Wire::relay(parcel, to))
            }
        }
        // An acknowledgement goes back the way that the append came. Only a neighbour would pass it on.
        let relay = fed_by.filter(|it| *it == me || cx.linked.contains(it));
        let relay = relay.filter(|it| cx.is_in_this_site(*it));
        for parcel in parcels {
            let to = parcel.to().seat();
            match relay.filter(|_| parcel.is_acknowledgement()) {
                Some(relay) if relay == me => self.relay.hold_acknowledgement(cx.now, to, parcel),
                Some(relay) => self.relay.hold_acknowledgement(cx.now, relay, parcel),
                None => cx.send_urgently(to, Wire::direct(parcel)),
            }
        }
    }

    fn overhear(&mut self, at: &Situation, notice: &kernel::Notice) {
        match *notice {
            kernel::Notice::Leading { log, .. } => {
                self.logs[log].pacing = Pacing::default();
                self.logs[log].routes = Routes::new(at);
                self.logs[log].leaders = Leaders::new(at, log);
            }
            kernel::Notice::Seats { .. } => {
                self.relay.follow_seats(at);
                for (number, log) in self.logs.iter_mut().enumerate() {
                    log.leaders.succession = succession(&at.charter, number);
                    log.routes.follow_seats(at);
                    log.upkeep.follow_seats(at, number);
                }
            }
            kernel::Notice::Entered(_) => {
                for log in &mut self.logs {
                    log.routes = Routes::new(at);
                }
            }
            kernel::Notice::Reloaded(log) => self.logs[log].upkeep.reloaded(),
            _ => {}
        }
    }

    fn attend(&mut self, at: &Situation, serves: bool, leads: bool) {
        let takes_calls = (self.last_request).is_some_and(|then| at.within(CALLS_TICKS, then));
        self.leads = leads;
        self.shared.duty = match serves {
            _ if takes_calls || leads => Duty::Clients,
            true => Duty::Votes,
            false => Duty::Nothing,
        };
    }
}

impl Host for Policy {
    fn carry_out(&mut self, at: &Situation, effect: host::Effect) {
        let cx = &mut self.shared.at(at);
        match effect {
            host::Effect::Send { to, frame } => cx.send(to, frame),
            host::Effect::PassOn { to, frame } => {
                cx.shared.attention.pay(at, to);
                cx.send_directly(to, frame)
            }
            host::Effect::Route { parcels, fed_by } => self.route(at, parcels, fed_by),
            host::Effect::Relay(parcel, to) => self.relay.hold_append(at.now, &parcel, &to),
            host::Effect::Outcome(id, outcome) => cx.push(Effect::Outcome(id, outcome)),
            host::Effect::Journal(job) => {
                cx.shared.links.note_syncing(true);
                cx.shared.attention.fed_at = Some(at.now);
                cx.push(Effect::Journal(job));
            }
            host::Effect::Store(job) => {
                let next = cx.shared.room.merge(job.log(), job.segment_bytes(), job);
                cx.queue(next)
            }
            host::Effect::Notice(notice) => {
                cx.notice(notice.clone());
                self.overhear(at, &notice);
            }
            host::Effect::Tick => {
                cx.shared.attention.tick(at);
                self.relay.tick(at, &cx.shared.links);
                self.beat.keep(cx);
                silences::tick(cx);
                for (to, report) in cx.shared.links.tick(at) {
                    cx.send(to, Wire::of_host(&Message::Links(report)));
                }
            }
            host::Effect::Standing { serves, leads } => self.attend(at, serves, leads),
            host::Effect::Polled => self.relay.send_acknowledgements(cx),
        }
    }

    fn next_beat(&self, at: &Situation, early: Duration) -> Duration {
        self.beat.next(at, early)
    }

    fn unbundle(&mut self, at: &Situation, from: Seat, parcels: Vec<Parcel>) -> Vec<Parcel> {
        self.relay.unbundle(at, from, parcels)
    }

    fn release(&mut self, at: &Situation) -> Vec<Parcel> {
        self.relay.feed_site(&mut self.shared.at(at))
    }

    fn pace(&mut self, at: &Situation, mut lead: Lead) -> Vec<(Incarnation, Pace)> {
        let log = &mut self.logs[lead.log];
        let mut paces = log.pacing.tick(at, &mut lead);
        if at.tuning.relays {
            // Sending again what it has not acknowledged spares it a gap, and the round trip of reporting one.
            let left = log.routes.tick(at, &self.shared.links, &lead).into_iter();
            paces.extend(left.filter(|it| *it != at.me).map(|it| (it, Pace::Resend)));
        }
        let cx = &mut self.shared.at(at);
        if log.leaders.steps_down(cx, lead.log) {
            return vec![(at.me, Pace::StepDown)];
        }
        let heir = log.leaders.heir(cx, &lead);
        paces.extend(heir.map(|it| (it, Pace::HandOver)));
        paces
    }

    fn wait_to_stand(&mut self, at: &Situation, mut own: Candidacy) -> usize {
        let log = &mut self.logs[own.log];
        own.field
            .sort_by_cached_key(|seat| log.leaders.place(*seat));
        log.candidates.wait_to_stand(&mut self.shared.at(at), own)
    }

    fn is_fit_to_lead(&self, at: &Situation, seat: Seat) -> bool {
        self.shared.links.fresh_grade(at, seat) != Grade::Poor
    }

    fn reached_by(&self, at: &Situation, seat: Seat) -> BTreeSet<Seat> {
        self.shared.links.reached_by(at, seat)
    }

    fn poll_files(&mut self, at: &Situation, files: Files) {
        let cx = &mut self.shared.at(at);
        self.logs[files.log()].upkeep.poll(cx, files);
    }

    fn tick_files(&mut self, at: &Situation, files: Files) {
        let cx = &mut self.shared.at(at);
        let log = &mut self.logs[files.log()];
        cx.shared.silences.may_complain |= files.format() >= AFTER_0_3_0;
        log.comparing.tick(cx, &files);
        log.upkeep.tick(cx, files);
    }

    fn repairs(&self, log: usize) -> Repairs {
        self.logs[log].upkeep.repairs()
    }
}
