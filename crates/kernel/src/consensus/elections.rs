//! Who stands for election when. Candidates take turns, so that 45 voters do not split their votes.
//!
//! The first in the succession stands at once, and nearly always wins. But with 23 boxes left only one with the
//! longest log can, and its turn might be 3 s away. So boxes tell each other how long their logs are, and the
//! other turns go by that. Raft does not rely on any of this.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use raft::StateRole;

use super::node::Node;
use super::seats::{Joiners, holder};
use crate::base::hardware::{Position, first_term};
use crate::base::tuning::{CANDIDACY_TICKS, ELECTION_TICKS, JOIN_MEMORY_TICKS, RANK_TICKS};
use crate::base::{Seat, encode};
use crate::context::Context;

/// Where each box without a leader last said that its log ends, and when. This box is among them.
#[derive(Default)]
pub(super) struct Candidates(BTreeMap<Seat, (Position, Duration)>);

impl Candidates {
    pub fn heard(&mut self, cx: &Context, from: Seat, end: Position) {
        self.0.insert(from, (end, cx.now));
    }

    /// Whether this box should now tell the others that its log ends there.
    pub fn should_tell(&mut self, cx: &Context, end: Position) -> bool {
        let due = self.end_of(cx, cx.me.seat(), CANDIDACY_TICKS) != Some(end);
        if due {
            self.heard(cx, cx.me.seat(), end);
        }
        due
    }

    fn end_of(&self, cx: &Context, seat: Seat, ticks: u32) -> Option<Position> {
        self.0
            .get(&seat)
            .filter(|(_, at)| cx.within(ticks, *at))
            .map(|(end, _)| *end)
    }

    /// How many boxes should stand before this one.
    pub fn rank(
        &self,
        cx: &Context,
        node: &Node,
        succession: &[Seat],
        joiners: &Joiners,
        lost: Option<Seat>,
    ) -> usize {
        let (me, mine) = (cx.me.seat(), node.memory().last());
        let could_stand = |seat: &Seat| {
            let voter = holder(&node.memory().seats.voters, *seat);
            let restarted = joiners
                .recent(cx, *seat, JOIN_MEMORY_TICKS)
                .is_some_and(|join| Some(join.incarnation) != voter);
            *seat == me || (cx.linked.contains(seat) && !restarted && Some(*seat) != lost)
        };
        let mut field: Vec<_> = succession.iter().copied().filter(could_stand).collect();
        // The sort is stable, so the succession decides between equals, and for those who have said nothing.
        // But after a reopening those lack the named copy, and will never stand.
        let is_in_era = mine.term > first_term(node.era);
        let silent = if is_in_era { mine } else { Position::GENESIS };
        let end = |seat: Seat| match self.end_of(cx, seat, 2 * CANDIDACY_TICKS) {
            _ if seat == me => mine,
            told => told.unwrap_or(silent),
        };
        field[1..].sort_by_key(|seat| Reverse(end(*seat)));
        field.iter().take_while(|seat| **seat != me).count()
    }
}

impl Node {
    /// Whether the leader is silent and this node may stand. In a new era most voters are behind and vote
    /// for anyone, so a node that may hold only a part of the named copy must not stand. An entry of this
    /// era proves that it has all that came before.
    pub fn is_overdue(&self) -> bool {
        let has_copy = self.opened || self.memory().last().term > first_term(self.era);
        has_copy && !self.is_restoring() && self.raw.raft.election_elapsed >= ELECTION_TICKS
    }

    /// Candidates stand one after another, by rank. A node without a rank does not stand.
    pub fn tick(&mut self, rank: Option<usize>) {
        let (jitter, raft) = (self.jitter(), &mut self.raw.raft);
        match rank {
            Some(rank) => raft
                .set_randomized_election_timeout(ELECTION_TICKS + 2 + rank * RANK_TICKS + jitter),
            None => {
                raft.election_elapsed = raft.election_elapsed.min(ELECTION_TICKS);
                raft.set_randomized_election_timeout(ELECTION_TICKS + 2);
            }
        }
        self.raw.tick();
    }

    /// Boxes that see the fleet differently can take the same rank, and would split the vote in step forever.
    fn jitter(&self) -> usize {
        let raft = &self.raw.raft;
        if raft.state != StateRole::Candidate {
            return 0;
        }
        usize::from(blake3::hash(&encode(&(raft.id, raft.term))).as_bytes()[0]) % (2 * RANK_TICKS)
    }

    /// The leader's link has closed, so there is no need to wait for its silence.
    pub fn hurry(&mut self) {
        self.raw.raft.election_elapsed = self.raw.raft.election_elapsed.max(ELECTION_TICKS);
    }
}
