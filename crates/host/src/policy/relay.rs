//! The relay: one box in each site takes all five leaders' appends, and hands them on in *rounds*.
//!
//! A round begins when a beat's entries arrive from the other sites. It feeds the relay itself and the half of its
//! neighbours that has waited longest, each with one bundle, which costs that box one sync. Their acknowledgements
//! come back through the relay, and leave in one bundle for each leader.
//!
//! Half is enough. A leader's own site has a whole wide-area round trip in which to answer, so with nine boxes a
//! site it needs 14 prompt answers from elsewhere, and a round brings 20. The other half is fed one round later.
//! While 16 will do, a round feeds [one fewer](super::thrift), and each has its turn within three.
//!
//! Raft does not know of this. To it, a relay is a network that delays messages, and loses them if it fails.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::context::Context;
use super::links::Links;
use super::thrift::is_thrifty;
use super::tuning::MAX_FRAME;
use crate::kernel::order::Incarnation;
use crate::kernel::{LOGS, Parcel, Seat, Situation, Wire};

/// What is ready to leave, and for which box.
type Bundles = Vec<(Seat, Vec<Parcel>)>;

#[derive(Default)]
pub struct Relay {
    me: Seat,
    site: BTreeSet<Seat>,
    beat: Duration,
    /// For each box of this site, the appends that it has yet to be fed, and when the first of them came.
    appends: BTreeMap<Seat, (Duration, Vec<Parcel>)>,
    /// When each log's last append came from another site.
    arrived: [Option<Duration>; LOGS],
    /// The round that is gathering waits no longer than this for the remaining logs.
    round_due: Option<Duration>,
    /// By the box that they go to next.
    acknowledgements: BTreeMap<Seat, Vec<Parcel>>,
    acknowledgements_due: Duration,
    /// Those whom the last round fed, and who have yet to answer.
    awaited: BTreeSet<Seat>,
    is_thrifty: bool,
}

impl Relay {
    pub fn new(cx: &Situation) -> Self {
        let mut relay = Self {
            me: cx.me.seat(),
            beat: cx.tuning.batch,
            ..Self::default()
        };
        relay.follow_seats(cx);
        relay
    }

    pub fn follow_seats(&mut self, cx: &Situation) {
        self.site = cx.boxes().filter(|it| cx.is_in_this_site(*it)).collect();
    }

    pub fn tick(&mut self, at: &Situation, links: &Links) {
        let is_relay = (self.arrived.iter().flatten()).any(|then| at.within(1, *then));
        self.is_thrifty = is_relay && {
            let sound = BTreeSet::from_iter(links.sound(at));
            is_thrifty(at, links.round_trips().filter(|it| sound.contains(&it.0)))
        };
    }

    pub fn hold_append(&mut self, now: Duration, append: &Parcel, to: &[Incarnation]) {
        for &to in to.iter().filter(|one| self.site.contains(&one.seat())) {
            let (_, parcels) = self.appends.entry(to.seat()).or_insert((now, Vec::new()));
            parcels.extend(append.readdressed(to));
        }
        // The log that is led here has time to spare, and rides along with the next round.
        if !self.site.contains(&append.from().seat()) {
            self.arrived[append.log()] = Some(now);
            self.round_due.get_or_insert(now + self.round_patience());
        }
    }

    /// A box that feeds nobody awaits nobody, so its own acknowledgements leave at once.
    pub fn hold_acknowledgement(&mut self, now: Duration, next: Seat, parcel: Parcel) {
        if self.acknowledgements.is_empty() {
            self.acknowledgements_due = now + self.beat / 6;
        }
        self.awaited.remove(&parcel.from().seat());
        self.acknowledgements.entry(next).or_default().push(parcel);
    }

    /// Takes a bundle from a peer, and returns the part of it that is not to be passed on.
    pub fn unbundle(&mut self, cx: &Situation, from: Seat, mut all: Vec<Parcel>) -> Vec<Parcel> {
        // Only a neighbour's own frames are passed on, so nothing can go round in a circle.
        let (me, neighbour) = (self.me, self.site.contains(&from));
        let onward =
            |it: &mut Parcel| neighbour && it.from().seat() == from && it.to().seat() != me;
        for parcel in all.extract_if(.., onward) {
            self.hold_acknowledgement(cx.now, parcel.to().seat(), parcel);
        }
        all
    }

    /// Feeds the neighbours whose turn it is, and returns this box's own share.
    pub fn feed_site(&mut self, cx: &mut Context) -> Vec<Parcel> {
        let mut own = Vec::new();
        for (to, parcels) in self.release_appends(cx.now) {
            if to == self.me {
                own.extend(parcels)
            } else {
                cx.send(to, Wire::bundle(parcels))
            }
        }
        own
    }

    pub fn send_acknowledgements(&mut self, cx: &mut Context) {
        for (to, parcels) in self.release_acknowledgements(cx.now) {
            cx.send_urgently(to, Wire::bundle(parcels));
        }
    }

    fn release_appends(&mut self, now: Duration) -> Bundles {
        let overdue = self
            .appends
            .iter()
            .filter(|(_, (since, _))| now >= *since + self.longest_hold());
        let mut fed: BTreeSet<Seat> = overdue.map(|(seat, _)| *seat).collect();
        if self
            .round_due
            .is_some_and(|due| now >= due || !self.expects_more(now, due))
        {
            let mut neighbours: Vec<_> = self
                .appends
                .keys()
                .filter(|seat| **seat != self.me)
                .collect();
            neighbours.sort_by_key(|seat| self.appends[seat].0);
            fed.extend(
                neighbours
                    .into_iter()
                    .take((self.site.len() / 2).saturating_sub(self.is_thrifty.into()))
                    .chain([&self.me]),
            );
            (self.round_due, self.awaited) = (None, fed.clone());
        }
        let held = fed
            .into_iter()
            .filter_map(|seat| Some((seat, self.appends.remove(&seat)?.1)));
        held.flat_map(within_frames).collect()
    }

    fn release_acknowledgements(&mut self, now: Duration) -> Bundles {
        if now < self.acknowledgements_due && !self.awaited.is_empty() {
            return Vec::new();
        }
        // A box that has stopped being a relay must not wait for ever for those whom it fed last.
        if self
            .arrived
            .iter()
            .flatten()
            .all(|at| now > *at + self.longest_hold())
        {
            self.awaited.clear();
        }
        std::mem::take(&mut self.acknowledgements)
            .into_iter()
            .flat_map(within_frames)
            .collect()
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let overdue = self
            .appends
            .values()
            .map(|(since, _)| *since + self.longest_hold());
        let acknowledgements =
            (!self.acknowledgements.is_empty()).then_some(self.acknowledgements_due);
        overdue.chain(self.round_due).chain(acknowledgements).min()
    }

    /// Whether some log's next append should come before the round is due, going by its last. Where sites are
    /// unequally far apart, a beat thus has several rounds, and no log waits long for another.
    fn expects_more(&self, now: Duration, due: Duration) -> bool {
        let mut expected = self.arrived.iter().flatten().map(|last| *last + self.beat);
        expected.any(|at| at <= due && now < at + self.round_patience())
    }

    fn round_patience(&self) -> Duration {
        self.beat / 3
    }

    /// By then, every box would have had its round if the other sites had anything to send.
    fn longest_hold(&self) -> Duration {
        (2 + u32::from(self.is_thrifty)) * self.beat + self.round_patience()
    }
}

/// After a stall, a box's share can be more than one frame holds.
fn within_frames((to, parcels): (Seat, Vec<Parcel>)) -> Bundles {
    let (mut bundles, mut room) = (Bundles::new(), 0);
    for parcel in parcels {
        let weight = parcel.weight();
        match bundles.last_mut().filter(|_| weight <= room) {
            Some((_, bundle)) => bundle.push(parcel),
            None => {
                bundles.push((to, vec![parcel]));
                room = MAX_FRAME / 4;
            }
        }
        room = room.saturating_sub(weight);
    }
    bundles
}
