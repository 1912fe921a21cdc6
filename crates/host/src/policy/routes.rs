//! Which followers a leader reaches through their site's relay, and which box that is.
//!
//! Only followers that are in step with the relay are sent to that way. At any trouble a follower is sent to
//! directly, and catches up on its own link. Nine backlogs on the relay's link would cause the next trouble.

use std::collections::BTreeMap;
use std::time::Duration;

use super::leaders::{has_settled, succession};
use super::links::Links;
use super::pacing::is_presumed;
use super::tuning::{
    RELAY_BEGIN_ENTRIES, RELAY_LONG_REST_TICKS, RELAY_MOVE_TICKS, RELAY_REST_TICKS,
    RELAY_SLOW_ENTRIES, RELAY_STEP_ENTRIES, RELAY_TRAIL_TICKS, SETTLE_TICKS,
};
use crate::kernel::host::{Follower, Lead};
use crate::kernel::order::Incarnation;
use crate::kernel::{LOGS, Parcel, Seat, Situation};

pub struct Routes {
    by_site: BTreeMap<u8, Route>,
    resting_until: BTreeMap<Incarnation, Duration>,
    /// The box that each log would most like as its leader.
    favourites: [Seat; LOGS],
}

struct Route {
    relay: Incarnation,
    /// The relay is one of them. Each with how far it had got when it was last heard.
    members: Streaming,
    /// How far the relay had got at the last check, and when that was.
    checked: (u64, Duration),
    last_append: Duration,
}

/// For each box that has just been heard and is taking a stream of appends, how far it has acknowledged.
type Streaming = BTreeMap<Incarnation, u64>;

/// One append, and all those in one site who are to get it.
pub struct Relayed {
    pub relay: Incarnation,
    pub parcel: Parcel,
    pub to: Vec<Incarnation>,
}

impl Routes {
    pub fn new(cx: &Situation) -> Self {
        Self {
            by_site: BTreeMap::new(),
            resting_until: BTreeMap::new(),
            favourites: std::array::from_fn(|log| succession(&cx.charter, log)[0]),
        }
    }

    pub fn follow_seats(&mut self, cx: &Situation) {
        self.favourites = Self::new(cx).favourites;
    }

    /// Returns the followers that have left a route, and so may never get what its relay holds for them.
    pub fn tick(&mut self, cx: &Situation, links: &Links, lead: &Lead) -> Vec<Incarnation> {
        let streams = |it: &&Follower| {
            it.is_close && cx.linked.contains(&it.who.seat()) && it.streams && !is_presumed(it)
        };
        let streaming = lead.followers.iter().filter(streams);
        let mut streaming: Streaming = streaming.map(|it| (it.who, it.matched)).collect();
        // The leader may be its own site's relay, and is always in step with the best of its neighbours.
        let neighbours = (streaming.iter()).filter(|(one, _)| cx.is_in_this_site(one.seat()));
        let best = neighbours.map(|(_, matched)| *matched).max();
        streaming.extend(best.map(|best| (cx.me, best)));
        // A box that is about to stop announces itself, and one that leads has work enough.
        let announced = lead
            .followers
            .iter()
            .filter(|it| !has_settled(cx, it, SETTLE_TICKS));
        let announced: Vec<Seat> = announced.map(|it| it.who.seat()).collect();
        let unsettled = |seat| match seat == cx.me.seat() {
            true => cx.leaving,
            false => announced.contains(&seat),
        };
        let favourites = self.favourites;
        // In a quiet log, a box that lags by seconds is still only a few entries behind.
        let lags = |seat| seat != cx.me.seat() && links.is_slow(cx, seat);
        let rank = |seat| {
            (
                lags(seat),
                unsettled(seat),
                favourites.contains(&seat),
                seat,
            )
        };
        self.choose(cx, &streaming, lead.committed, rank)
    }

    /// All five leaders must come to the same relay, or their entries would not share its rounds. So each takes
    /// the fit box with the lowest `rank`, whatever it had before.
    fn choose<R: Ord>(
        &mut self,
        cx: &Situation,
        streaming: &Streaming,
        committed: u64,
        rank: impl Fn(Seat) -> R,
    ) -> Vec<Incarnation> {
        self.resting_until.retain(|_, until| cx.now < *until);
        let mut left = Vec::new();
        for site in 0..cx.charter.sites() as u8 {
            let here = || {
                streaming
                    .iter()
                    .filter(|(one, _)| cx.site_of(one.seat()) == Some(site))
            };
            let best = here()
                .map(|(_, at)| *at)
                .fold(committed.saturating_sub(RELAY_BEGIN_ENTRIES), u64::max);
            let fit = here()
                .filter(|(one, at)| self.is_in_step(**one, **at, best))
                .map(|(one, _)| *one);
            let first = fit.min_by_key(|one| rank(one.seat()));
            let route = match self.by_site.remove(&site) {
                Some(route)
                    if first.is_some_and(|first| rank(first.seat()) < rank(route.relay.seat())) =>
                {
                    let until = cx.now + cx.ticks(RELAY_MOVE_TICKS);
                    self.resting_until
                        .extend(route.members.keys().map(|one| (*one, until)));
                    left.extend(route.members.into_keys());
                    None
                }
                Some(mut route) => {
                    let relayed =
                        self.drop_the_troubled(cx, &mut route, streaming, committed, &mut left);
                    let belongs = |(one, at): &(&Incarnation, &u64)| {
                        route.members.contains_key(one)
                            || relayed.is_some_and(|with| self.is_in_step(**one, **at, with))
                    };
                    route.members = here()
                        .filter(belongs)
                        .map(|(one, at)| (*one, *at))
                        .collect();
                    relayed.map(|_| route)
                }
                None => first.map(|relay| Route {
                    relay,
                    members: [(relay, streaming[&relay])].into(),
                    checked: (0, cx.now),
                    last_append: Duration::ZERO,
                }),
            };
            self.by_site.extend(route.map(|route| (site, route)));
        }
        left
    }

    /// That is all members if the relay is in trouble. Otherwise it returns how far the relay has got.
    fn drop_the_troubled(
        &mut self,
        cx: &Situation,
        route: &mut Route,
        streaming: &Streaming,
        committed: u64,
        left: &mut Vec<Incarnation>,
    ) -> Option<u64> {
        let mut rest = |one, ticks| {
            self.resting_until.insert(one, cx.now + cx.ticks(ticks));
            left.push(one);
        };
        let relayed = streaming
            .get(&route.relay)
            .copied()
            .filter(|at| at + RELAY_SLOW_ENTRIES >= committed);
        let troubled = |one: &_, _: &mut _| relayed.is_none() || !streaming.contains_key(one);
        for (one, at) in route.members.extract_if(.., troubled) {
            let alone = relayed.is_some_and(|relayed| at + RELAY_STEP_ENTRIES < relayed);
            rest(
                one,
                if alone {
                    RELAY_LONG_REST_TICKS
                } else {
                    RELAY_REST_TICKS
                },
            );
        }
        let relayed = relayed?;
        if !cx.within(RELAY_TRAIL_TICKS, route.checked.1) {
            let trailing = route
                .members
                .extract_if(.., |one, _| streaming[one] < route.checked.0);
            trailing.for_each(|(one, _)| rest(one, RELAY_LONG_REST_TICKS));
            route.checked = (relayed, cx.now);
        }
        Some(relayed)
    }

    fn is_in_step(&self, one: Incarnation, matched: u64, with: u64) -> bool {
        matched + RELAY_STEP_ENTRIES >= with && !self.resting_until.contains_key(&one)
    }

    /// Takes out the messages that go by a relay. Every append of a stream must, or one would overtake another.
    /// While appends flow they do the work of heartbeats, which are dropped.
    pub fn gather(&mut self, cx: &Situation, parcels: &mut Vec<Parcel>) -> Vec<Relayed> {
        let mut gathered: Vec<Relayed> = Vec::new();
        for parcel in std::mem::take(parcels) {
            let to = parcel.to();
            let route = (cx.site_of(to.seat())).and_then(|it| self.by_site.get_mut(&it));
            match route.filter(|route| parcel.streams && route.members.contains_key(&to)) {
                Some(route) if parcel.is_heartbeat() && cx.within(1, route.last_append) => {}
                Some(route) if parcel.append().is_some() => {
                    route.last_append = cx.now;
                    match gathered.iter_mut().rfind(|it| it.relay == route.relay) {
                        Some(last) if last.parcel.append() == parcel.append() => last.to.push(to),
                        _ => gathered.extend(parcel.readdressed(to).map(|parcel| Relayed {
                            relay: route.relay,
                            parcel,
                            to: vec![to],
                        })),
                    }
                }
                _ => parcels.push(parcel),
            }
        }
        gathered
    }
}
