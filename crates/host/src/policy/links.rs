//! Which links carry frames both ways and in good time, and the way round one that does not.
//!
//! A link can be open and useless: cut in one direction, seconds behind, or ending at a box that has halted. So hosts
//! send each other reports, and time the echoes. A link is *sound* while those come back soon.
//!
//! A box goes on leading only while it has sound links to a majority. Any two majorities share a box, so every other
//! box with such links reaches every leader, directly or by one detour. Where all links are late, late ones must do.

use std::collections::{BTreeMap, BTreeSet};

use super::messages::Report;
use super::tuning::{
    BRISK_TRIP_TICKS, LINK_REPORT_TICKS, MAX_STRAIN, NEARLY_QUICK_TRIP_TICKS, OVERDUE_TICKS,
    QUICK_TRIP_TICKS, SLOW_TRIPS, SOUND_LINK_TICKS, SOUND_TRIP_TICKS, STEPPED_DOWN_TICKS,
    STRAIN_FOR_A_CLOSE, STRAIN_FOR_A_TICK, UNSTEADY_STRAIN,
};
use crate::kernel::{Seat, Situation};

#[derive(Default)]
pub struct Links {
    /// In ticks. Missed ones are not made up, so a box that wakes from a pause does not blame its links.
    clock: u64,
    /// A link that is not here yet is new, and is taken to be sound.
    peers: BTreeMap<Seat, Peer>,
    /// For each seat, its links' recent stalls and closes. One that loses packets is quick between them.
    strains: BTreeMap<Seat, u32>,
    /// When a strain last rose, at either end.
    last_stall: u64,
    /// This box has stepped down, and wants no log until then.
    rests_until: u64,
}

#[derive(Default)]
struct Peer {
    /// When the link last carried a report there and back in good time, and when at all.
    proven: u64,
    echoed: u64,
    /// When the newest report that it has echoed was sent.
    newest_echo: u64,
    /// How many round trips in a row have not been quick, and how many not nearly so.
    slow_trips: u32,
    late_trips: u32,
    last_trip: Option<u64>,
    /// When its last report was sent, by its clock, and when that came, by ours.
    heard: Option<(u64, u64)>,
    reaches: BTreeSet<Seat>,
    declines_logs: bool,
    is_brisk: bool,
    /// As its last report had it.
    our_strain: u32,
}

impl Links {
    /// Returns the reports that are due.
    pub fn tick(&mut self, at: &Situation) -> Vec<(Seat, Report)> {
        self.clock += 1;
        self.note_strains(at);
        self.peers.retain(|seat, _| at.linked.contains(seat));
        if !self.clock.is_multiple_of(LINK_REPORT_TICKS.into()) {
            return Vec::new();
        }
        let (now, reaches) = (self.clock, Vec::from_iter(self.sound(at)));
        let would_lead = self.are_quick(at) && !self.rests() && !at.leaving;
        let is_brisk = self.are_brisk(at);
        let report = |&seat| {
            let strain = self.strain(seat);
            let peer = self.peers.entry(seat).or_insert_with(|| Peer {
                proven: now,
                ..Peer::default()
            });
            let report = Report {
                sent: now,
                echo: peer.heard.map(|(sent, came)| (sent, now - came)),
                reaches: reaches.clone(),
                would_lead,
                is_brisk,
                strain,
            };
            (seat, report)
        };
        at.linked.iter().map(report).collect()
    }

    fn note_strains(&mut self, at: &Situation) {
        (self.strains.values_mut()).for_each(|it| *it = it.saturating_sub(1));
        for (seat, peer) in &self.peers {
            let due = |(_, came)| came + u64::from(LINK_REPORT_TICKS + OVERDUE_TICKS);
            let more = match peer.heard.map(due) {
                _ if !at.linked.contains(seat) => STRAIN_FOR_A_CLOSE,
                Some(due) if self.clock > due => STRAIN_FOR_A_TICK,
                _ => continue,
            };
            let strain = self.strains.entry(*seat).or_default();
            *strain = (*strain + more).min(MAX_STRAIN);
            // A link that stays silent is one old stall.
            if *strain < MAX_STRAIN {
                self.last_stall = self.clock;
            }
        }
    }

    fn strain(&self, seat: Seat) -> u32 {
        self.strains.get(&seat).copied().unwrap_or_default()
    }

    pub fn hear(&mut self, from: Seat, report: Report) {
        let Some(peer) = self.peers.get_mut(&from) else {
            return;
        };
        peer.heard = Some((report.sent, self.clock));
        peer.reaches = report.reaches.into_iter().collect();
        (peer.declines_logs, peer.is_brisk) = (!report.would_lead, report.is_brisk);
        if report.strain > 0 && report.strain >= peer.our_strain {
            self.last_stall = self.clock;
        }
        peer.our_strain = report.strain;
        if let Some((sent, held)) = report.echo.filter(|(sent, _)| *sent <= self.clock) {
            // A peer that no longer hears this box echoes one report for ever, and holds it ever longer.
            let back = self.clock.saturating_sub(held).max(sent);
            let round_trip = back - sent;
            let count = |trips: u32, limit: u32| {
                u32::from(round_trip > limit.into()) * trips.saturating_add(1)
            };
            peer.slow_trips = count(peer.slow_trips, QUICK_TRIP_TICKS);
            peer.late_trips = count(peer.late_trips, NEARLY_QUICK_TRIP_TICKS);
            peer.last_trip = Some(round_trip);
            peer.echoed = peer.echoed.max(back);
            peer.newest_echo = peer.newest_echo.max(sent);
            if round_trip <= SOUND_TRIP_TICKS.into() {
                peer.proven = peer.proven.max(back);
            }
        }
    }

    pub fn clock(&self) -> u64 {
        self.clock
    }

    /// Whether the reply to what was sent at `since` may still be on that link. A link keeps its order, so the echo of
    /// a later report ends the doubt. So do `patience` ticks, counted from the last echo if that was earlier.
    /// A peer that has never reported has halted, most likely.
    pub fn may_hold_a_reply(&self, seat: Seat, since: u64, patience: u64) -> bool {
        self.peers.get(&seat).is_some_and(|it| {
            let silent_since = since.min(it.echoed.max(it.proven));
            it.heard.is_some() && it.newest_echo <= since && self.clock - silent_since < patience
        })
    }

    /// The box to send through, if the link is not sound and there is one. One in either end's site costs no time.
    pub fn detour(&self, at: &Situation, to: Seat) -> Option<Seat> {
        if self.is_sound(at, to) {
            return None;
        }
        let reaches =
            |seat: &Seat| (self.peers.get(seat)).is_some_and(|it| it.reaches.contains(&to));
        let is_near =
            |seat| at.is_in_this_site(seat) || at.charter.site_of(seat) == at.charter.site_of(to);
        // Each pair of ends prefers another box, so that none carries all.
        let choices = self.sound(at).filter(reaches);
        choices.min_by_key(|seat| {
            (
                self.is_slow(at, *seat),
                !is_near(*seat),
                seat ^ to ^ at.me.seat(),
            )
        })
    }

    /// Whether this box should go on leading. Slow links will do only while no other box offers better.
    pub fn befit_a_leader(&self, at: &Situation) -> bool {
        let offers = |seat| self.peers.contains_key(&seat) && self.offers(at, seat);
        let reach_a_majority = makes_a_majority(at, self.sound(at).count());
        let is_much_better = |seat| offers(seat) && self.peers[&seat].is_brisk;
        self.are_quick(at)
            || (self.are_nearly_quick(at) && !self.sound(at).any(is_much_better))
            || (reach_a_majority && !self.sound(at).any(offers))
            || self.all_lag(at)
    }

    /// With no margin, boxes whose links are all at the limit would find each other better by turns.
    fn are_nearly_quick(&self, at: &Situation) -> bool {
        let is_late = |seat| (self.peers.get(seat)).is_some_and(|it| it.late_trips >= SLOW_TRIPS);
        let sound = Vec::from_iter(self.sound(at));
        let good = (sound.iter()).filter(|seat| !is_late(seat) && !self.is_strained(**seat));
        makes_a_majority(at, good.count())
    }

    fn are_brisk(&self, at: &Situation) -> bool {
        let trips = (self.sound(at)).filter_map(|seat| self.peers.get(&seat)?.last_trip);
        let brisk = trips.filter(|trip| *trip <= BRISK_TRIP_TICKS.into());
        makes_a_majority(at, brisk.count())
    }

    /// Whether any peer's last word was that it would lead, however bad the link to it is.
    pub fn knows_of_a_fit_box(&self) -> bool {
        self.peers.values().any(|it| !it.declines_logs)
    }

    /// Whether a majority answers, however late, and none of them has sound links to one either.
    fn all_lag(&self, at: &Situation) -> bool {
        let answers = |it: &&Peer| self.clock - it.echoed <= SOUND_LINK_TICKS.into();
        let mut peers = self.peers.values().filter(answers);
        makes_a_majority(at, peers.clone().count())
            && !peers.any(|it| makes_a_majority(at, it.reaches.len()))
    }

    /// Late links do where all are late. A box that has yet to report is taken to reach all that this one does.
    pub fn reached_by(&self, at: &Situation, seat: Seat) -> BTreeSet<Seat> {
        let own = self.sound(at).chain([at.me.seat()]);
        let all_are_late = !makes_a_majority(at, self.sound(at).count()) && self.all_lag(at);
        match self.peers.get(&seat).filter(|it| it.heard.is_some()) {
            _ if all_are_late => at.linked.iter().copied().chain([at.me.seat()]).collect(),
            Some(peer) => peer.reaches.clone(),
            None => own.collect(),
        }
    }

    /// Whether this box could hear from no more than these, and is not cut off: one has sound links to a majority.
    pub fn are_all_within_reach(&self, at: &Situation, seats: &BTreeSet<Seat>) -> bool {
        let is_hub = |it: &Peer| makes_a_majority(at, it.reaches.len());
        self.sound(at).all(|seat| seats.contains(&seat))
            && (self.sound(at)).any(|seat| self.peers.get(&seat).is_some_and(is_hub))
    }

    /// Whether that box would lead, as far as this one can tell.
    pub fn offers(&self, at: &Situation, seat: Seat) -> bool {
        self.is_sound(at, seat) && self.peers.get(&seat).is_none_or(|it| !it.declines_logs)
    }

    /// To a majority.
    pub fn are_quick(&self, at: &Situation) -> bool {
        let quick = self.sound(at).filter(|seat| !self.is_slow(at, *seat));
        makes_a_majority(at, quick.count())
    }

    /// Whether so many links stay too slow to be sound that the rest are no majority. Such a box still hears its
    /// leaders, but other boxes would serve its calls sooner.
    pub fn lag(&self, at: &Situation) -> bool {
        let is_late =
            |(seat, it): &(&Seat, &Peer)| it.slow_trips >= SLOW_TRIPS && !self.is_sound(at, **seat);
        let late = self.peers.iter().filter(is_late).count();
        late + at.charter.majority() > at.charter.seats.len() && !self.all_lag(at)
    }

    /// Others should not depend on such a box, if there is a choice.
    pub fn is_slow(&self, at: &Situation, seat: Seat) -> bool {
        self.has_slow_trips(at, seat) || self.is_strained(seat)
    }

    fn is_strained(&self, seat: Seat) -> bool {
        let theirs = self.peers.get(&seat).map_or(0, |it| it.our_strain);
        self.strain(seat).max(theirs) > UNSTEADY_STRAIN
    }

    fn has_slow_trips(&self, at: &Situation, seat: Seat) -> bool {
        let stays_slow = |it: &Peer| it.slow_trips >= SLOW_TRIPS;
        !self.is_sound(at, seat) || self.peers.get(&seat).is_some_and(stays_slow)
    }

    /// Whether all that is wrong with them is stalls that may be over. Those are not worth an election.
    pub fn may_have_recovered(&self, at: &Situation) -> bool {
        let quick = (self.sound(at)).filter(|seat| !self.has_slow_trips(at, *seat));
        makes_a_majority(at, quick.count()) && self.clock > self.last_stall + 1
    }

    /// Whether that box would take a log, and is quick enough to win and keep it.
    pub fn could_inherit(&self, at: &Situation, seat: Seat) -> bool {
        let is_fit = |it: &Peer| !it.declines_logs && it.slow_trips == 0;
        !self.is_slow(at, seat) && self.peers.get(&seat).is_none_or(is_fit)
    }

    /// Its links may seem well again only because it no longer leads.
    pub fn rest(&mut self) {
        self.rests_until = self.clock + u64::from(STEPPED_DOWN_TICKS);
    }

    pub fn rests(&self) -> bool {
        self.clock < self.rests_until
    }

    fn sound(&self, at: &Situation) -> impl Iterator<Item = Seat> {
        let linked = at.linked.iter().copied();
        linked.filter(|seat| self.is_sound(at, *seat))
    }

    fn is_sound(&self, at: &Situation, seat: Seat) -> bool {
        let is_proven = |it: &Peer| self.clock - it.proven <= SOUND_LINK_TICKS.into();
        at.linked.contains(&seat) && self.peers.get(&seat).is_none_or(is_proven)
    }
}

/// A box, and the `peers` that it has links to.
fn makes_a_majority(at: &Situation, peers: usize) -> bool {
    peers + 1 >= at.charter.majority()
}
