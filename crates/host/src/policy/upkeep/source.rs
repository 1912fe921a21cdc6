//! The order in which this box asks its peers for files: neighbours first.
//!
//! When a whole site has lost its disks, one of its boxes *imports* each log from another site, and the rest copy
//! from their neighbours. So the wide area carries the data once.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::kernel::{Seat, Situation};
use crate::policy::context::Context;
use crate::policy::tuning::{FAR_LENDERS, IMPORT_STAGGER_TICKS, IMPORT_TICKS, SHUN_TICKS};

pub(super) struct Source {
    pub log: usize,
    /// The neighbours come first, and the idlest first among them. Those that have fallen silent come last.
    peers: Vec<Seat>,
    /// The neighbours that import this log in preference to this box.
    importers: Vec<Seat>,
    /// Those that have kept this box waiting without falling silent, and when.
    shunned: BTreeMap<Seat, Duration>,
}

impl Source {
    pub fn new(cx: &Situation, log: usize) -> Self {
        let me = cx.me.seat();
        let mut peers: Vec<_> = cx.peers().collect();
        let shuffled = |seat: Seat| *blake3::hash(&[me, log as u8, seat]).as_bytes();
        peers.sort_by_cached_key(|&seat| {
            (
                !cx.is_in_this_site(seat),
                busyness(cx, seat),
                shuffled(seat),
            )
        });

        let mut site = site_of(cx, me);
        let first = log % site.len().max(1);
        site.rotate_left(first);
        let importers = site.into_iter().take_while(|seat| *seat != me).collect();
        Self {
            log,
            peers,
            importers,
            shunned: BTreeMap::new(),
        }
    }

    /// Those whose links or disks are far slower than most come late. Last are those that echo nothing, though their links are open.
    pub fn linked(&self, cx: &Context) -> Vec<Seat> {
        let trips = BTreeMap::from_iter(cx.shared.links.round_trips());
        let mut times = Vec::from_iter(trips.values());
        times.sort_unstable();
        let usual = times
            .get(times.len().saturating_sub(1) / 2)
            .map(|it| **it * 2 + cx.tuning.tick);
        let mut linked = self.peers.clone();
        linked.retain(|seat| cx.linked.contains(seat));
        let links = &cx.shared.links;
        let is_slow =
            |seat: &Seat| trips.get(seat).copied() > usual || links.is_sluggish(cx, *seat);
        linked.sort_by_key(|seat| (!links.answers(*seat), self.shuns(seat), is_slow(seat)));
        linked
    }

    /// The same, but the best few in other sites take turns to come first, by this number. They are of the better half.
    pub fn linked_in_turn(&self, cx: &Context, number: usize) -> Vec<Seat> {
        let mut linked = self.linked(cx);
        let far = Vec::from_iter((0..linked.len()).filter(|at| !cx.is_in_this_site(linked[*at])));
        if let Some(turn) = number.checked_rem(FAR_LENDERS.min(far.len() / 2)) {
            linked.swap(far[0], far[turn]);
        }
        linked
    }

    pub fn put_last(&mut self, seat: Seat) {
        self.peers.sort_by_key(|it| *it == seat);
    }

    pub fn shun(&mut self, cx: &Situation, seat: Seat) {
        self.shunned.insert(seat, cx.now);
    }

    fn shuns(&self, seat: &Seat) -> bool {
        self.shunned.contains_key(seat)
    }

    /// Neighbours that fell silent have another chance.
    pub fn look_nearer(&mut self, cx: &Situation) {
        self.shunned.retain(|_, at| cx.within(SHUN_TICKS, *at));
        self.peers.sort_by_key(|it| !cx.is_in_this_site(*it));
    }

    /// The next that is as near, which may be the same.
    pub fn after_busy(&self, cx: &Context, busy: Seat) -> Seat {
        let is_as_near =
            |it: &Seat| cx.is_in_this_site(*it) == cx.is_in_this_site(busy) && !self.shuns(it);
        let rivals = || self.linked(cx).into_iter().filter(is_as_near);
        let mut later = rivals()
            .skip_while(|it| *it != busy)
            .skip(1)
            .chain(rivals());
        later.next().unwrap_or(busy)
    }

    /// Whether to refuse so many bytes from this peer, and wait for a neighbour to import them. A few are not worth it.
    pub fn leaves_to_a_neighbour(
        &self,
        cx: &Context,
        from: Seat,
        bytes: u64,
        since: Duration,
    ) -> bool {
        let can_import = |it: &&Seat| {
            cx.linked.contains(it) && !self.shuns(it) && !cx.shared.links.is_sluggish(cx, **it)
        };
        // One that has let a request go unanswered has been put behind the far ones, and is not asked in time again.
        let prompt = self.peers.iter().take_while(|it| cx.is_in_this_site(**it));
        let ahead = prompt.filter(|it| self.importers.contains(it) && can_import(it));
        let ahead = ahead.count() as u32;
        !cx.is_in_this_site(from)
            && bytes > cx.tuning.segment_bytes as u64 / 32
            && ahead > 0
            && cx.within(IMPORT_TICKS + ahead * IMPORT_STAGGER_TICKS, since)
    }
}

/// The seats of this seat's site, in order.
fn site_of(cx: &Situation, seat: Seat) -> Vec<Seat> {
    (cx.charter.all_seats())
        .filter(|other| cx.site_of(*other) == cx.site_of(seat))
        .collect()
}

/// A site's first five seats may lead or relay, and gateways fill it from the last. The sixth of nine is idlest.
fn busyness(cx: &Situation, seat: Seat) -> usize {
    let site = site_of(cx, seat);
    site.partition_point(|other| *other < seat)
        .abs_diff(site.len() * 5 / 9)
}
