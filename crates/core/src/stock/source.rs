//! The peer that this box fetches from. It starts with a neighbour, and moves on from one that cannot help.

use crate::Seat;
use crate::context::Context;

pub(super) struct Source {
    /// The neighbours come first.
    peers: Vec<Seat>,
    neighbours: usize,
    turn: usize,
}

impl Source {
    pub fn new(cx: &Context, log: usize) -> Self {
        let (me, charter) = (cx.me.seat(), &cx.charter);
        let mut peers: Vec<_> = charter.all_seats().filter(|seat| *seat != me).collect();
        let shuffled = |seat: Seat| *blake3::hash(&[me, log as u8, seat]).as_bytes();
        peers.sort_by_cached_key(|&seat| (charter.site_of(seat) != charter.site_of(me), shuffled(seat)));
        let neighbours = peers.partition_point(|&seat| charter.site_of(seat) == charter.site_of(me));
        Self { peers, neighbours, turn: 0 }
    }

    pub fn current(&self, cx: &Context) -> Option<Seat> {
        let (asked, rest) = self.peers.split_at(self.turn);
        rest.iter().chain(asked).copied().find(|seat| cx.linked.contains(seat))
    }

    pub fn pass_over(&mut self, seat: Seat) {
        self.turn = self.peers.iter().position(|peer| *peer == seat).map_or(0, |at| at + 1);
    }

    pub fn prefer(&mut self, seat: Seat) {
        self.turn = self.peers.iter().position(|peer| *peer == seat).unwrap_or(self.turn);
    }

    /// Asks the neighbours again, as one may have come up or caught up. A distant source is next after them.
    pub fn look_nearer(&mut self) {
        if (self.neighbours..self.peers.len()).contains(&self.turn) {
            self.peers.swap(self.neighbours, self.turn);
            self.turn = 0;
        }
    }
}
