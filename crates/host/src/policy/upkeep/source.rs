//! The peer that this box fetches from. It starts with a neighbour, and moves on from one that cannot help.
//!
//! When a whole site has lost its disks, one of its boxes *imports* each log from another site, and the rest copy
//! from their neighbours. So the wide area carries the data once.

use std::time::Duration;

use crate::kernel::{Seat, Situation};
use crate::policy::tuning::IMPORT_TICKS;

pub(super) struct Source {
    /// The neighbours come first, and the idlest first among them.
    peers: Vec<Seat>,
    neighbours: usize,
    turn: usize,
    looked_nearer: Option<Duration>,
    /// The neighbours that import this log in preference to this box.
    importers: Vec<Seat>,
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
        let neighbours = peers.partition_point(|&seat| cx.is_in_this_site(seat));

        let mut site = site_of(cx, me);
        let first = log % site.len().max(1);
        site.rotate_left(first);
        let importers = site.into_iter().take_while(|seat| *seat != me).collect();
        Self {
            peers,
            neighbours,
            turn: 0,
            looked_nearer: None,
            importers,
        }
    }

    pub fn current(&self, cx: &Situation) -> Option<Seat> {
        self.next_among(cx, &self.peers)
    }

    pub fn current_neighbour(&self, cx: &Situation) -> Option<Seat> {
        self.next_among(cx, &self.peers[..self.neighbours])
    }

    fn next_among(&self, cx: &Situation, peers: &[Seat]) -> Option<Seat> {
        let (asked, rest) = peers.split_at(self.turn.min(peers.len()));
        rest.iter()
            .chain(asked)
            .copied()
            .find(|seat| cx.linked.contains(seat))
    }

    /// How many neighbours are up that would import this log before this box does.
    pub fn importers_ahead(&self, cx: &Situation) -> u32 {
        self.importers
            .iter()
            .filter(|seat| cx.linked.contains(seat))
            .count() as u32
    }

    pub fn pass_over(&mut self, seat: Seat) {
        self.turn = self
            .peers
            .iter()
            .position(|peer| *peer == seat)
            .map_or(0, |at| at + 1);
    }

    pub fn prefer(&mut self, seat: Seat) {
        self.turn = self
            .peers
            .iter()
            .position(|peer| *peer == seat)
            .unwrap_or(self.turn);
    }

    /// Asks the neighbours again, as one may have come up or caught up. A distant source is next after them.
    ///
    /// That takes eight round trips in a site that is rebuilding as a whole, so it is not done for every request.
    pub fn look_nearer(&mut self, cx: &Situation) {
        let is_due = self
            .looked_nearer
            .is_none_or(|at| !cx.within(IMPORT_TICKS, at));
        if is_due && (self.neighbours..self.peers.len()).contains(&self.turn) {
            self.looked_nearer = Some(cx.now);
            self.peers.swap(self.neighbours, self.turn);
            self.turn = 0;
        }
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
