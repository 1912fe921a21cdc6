//! A leader sends each entry once to every other site, and a *relay* there passes it on.
//!
//! Raft does not know. To it, a relay that fails is a network that loses messages.
//!
//! Only followers that are in step with the relay are sent to that way. At any trouble a follower is sent to
//! directly, and catches up on its own link. Nine backlogs on the relay's link would cause the next trouble.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{Progress, ProgressState, ProgressTracker};

use crate::Seat;
use crate::context::Context;
use crate::order::Incarnation;

/// How far a follower may be behind its relay to join it, and a relay behind its site's best to begin.
const STEP_ENTRIES: u64 = 4;
/// How far a relay may be behind the commit, which the nearest sites decide, to begin and to go on.
const BEGIN_ENTRIES: u64 = 32;
const SLOW_ENTRIES: u64 = 64;
/// How long a follower is sent to directly after it has left its relay.
const REST_TICKS: u32 = 50;
/// One that trails its relay by this long may be out of its reach, and rests for longer.
const TRAIL_TICKS: u32 = 25;
const LONG_REST_TICKS: u32 = 500;

#[derive(Default)]
pub(super) struct Relays {
    by_site: BTreeMap<u8, Route>,
    resting_until: BTreeMap<Incarnation, Duration>,
}

struct Route {
    relay: Incarnation,
    /// The relay is one of them.
    members: BTreeSet<Incarnation>,
    /// How far the relay had got at the last check, and when that was.
    checked: (u64, Duration),
}

/// One append, and all those in one site who are to get it.
pub(super) struct Relayed {
    pub relay: Incarnation,
    pub message: Message,
    pub to: Vec<Incarnation>,
}

impl Relays {
    /// `live` are the followers that have just been heard.
    pub fn choose(
        &mut self,
        cx: &Context,
        live: &[(Incarnation, &Progress)],
        committed: u64,
        succession: &[Seat],
    ) {
        self.resting_until.retain(|_, until| cx.now < *until);
        let site_of = |one: &Incarnation| cx.charter.site_of(one.seat());
        let last_site = cx.charter.seats.last().map_or(0, |seat| seat.site);
        for site in (0..=last_site).filter(|site| Some(*site) != site_of(&cx.me)) {
            let here = live
                .iter()
                .filter(|(one, at)| site_of(one) == Some(site) && at.state == ProgressState::Replicate);
            let streaming: BTreeMap<_, _> = here.map(|(one, progress)| (*one, progress.matched)).collect();
            let route = match self.by_site.remove(&site) {
                Some(route) => self.keep_up(cx, route, &streaming, committed),
                None => {
                    let best =
                        streaming.values().copied().fold(committed.saturating_sub(BEGIN_ENTRIES), u64::max);
                    let fit =
                        streaming.keys().copied().filter(|one| self.is_in_step(*one, streaming[one], best));
                    // Each log ranks a site's boxes differently, so its relay is seldom another log's, or a leader.
                    let relay = fit.min_by_key(|one| succession.iter().position(|seat| *seat == one.seat()));
                    relay.map(|relay| Route { relay, members: [relay].into(), checked: (0, cx.now) })
                }
            };
            self.by_site.extend(route.map(|route| (site, route)));
        }
    }

    /// Drops the members that are in trouble, which is all if the relay is, and takes in those who are in step.
    fn keep_up(
        &mut self,
        cx: &Context,
        mut route: Route,
        streaming: &BTreeMap<Incarnation, u64>,
        committed: u64,
    ) -> Option<Route> {
        let relayed = streaming.get(&route.relay).copied().filter(|at| at + SLOW_ENTRIES >= committed);
        let troubled = route.members.extract_if(.., |one| relayed.is_none() || !streaming.contains_key(one));
        self.resting_until.extend(troubled.map(|one| (one, cx.now + cx.ticks(REST_TICKS))));
        let relayed = relayed?;
        if !cx.within(TRAIL_TICKS, route.checked.1) {
            let trailing = route.members.extract_if(.., |one| streaming[one] < route.checked.0);
            self.resting_until.extend(trailing.map(|one| (one, cx.now + cx.ticks(LONG_REST_TICKS))));
            route.checked = (relayed, cx.now);
        }
        route.members.extend(streaming.keys().filter(|one| self.is_in_step(**one, streaming[one], relayed)));
        Some(route)
    }

    fn is_in_step(&self, one: Incarnation, matched: u64, with: u64) -> bool {
        matched + STEP_ENTRIES >= with && !self.resting_until.contains_key(&one)
    }

    /// Takes out the messages that go by a relay. Every append of a stream must, or one would overtake another.
    pub fn gather(
        &self,
        cx: &Context,
        followers: &ProgressTracker,
        messages: &mut Vec<Message>,
    ) -> Vec<Relayed> {
        let relay_for = |message: &Message| {
            followers.get(message.to).filter(|progress| progress.state == ProgressState::Replicate)?;
            let to = Incarnation::of_raft_id(message.to);
            let route = self.by_site.get(&cx.charter.site_of(to.seat())?)?;
            (message.msg_type == MessageType::MsgAppend && route.members.contains(&to)).then_some(route.relay)
        };
        let content =
            |message: &Message| (message.term, message.index, message.entries.len(), message.commit);
        let mut gathered: Vec<Relayed> = Vec::new();
        for message in std::mem::take(messages) {
            let Some(relay) = relay_for(&message) else {
                messages.push(message);
                continue;
            };
            let to = Incarnation::of_raft_id(message.to);
            match gathered.iter_mut().rfind(|earlier| earlier.relay == relay) {
                Some(earlier) if content(&earlier.message) == content(&message) => earlier.to.push(to),
                _ => gathered.push(Relayed { relay, message, to: vec![to] }),
            }
        }
        gathered
    }
}
