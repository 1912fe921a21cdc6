//! Who stands for election when. Candidates take turns, so that 45 voters do not split their votes.
//!
//! The host chooses the turns. Raft does not rely on them.

use raft::StateRole;

use super::node::Node;
use super::seats::{Joiners, holder, seats_of};
use crate::base::hardware::{Position, first_term};
use crate::base::tuning::{
    ELECTION_TICKS, LONGEST_TRIP_TICKS, MAX_JITTER_TERMS, MAX_WAIT_TO_STAND_TICKS,
};
use crate::base::{Seat, encode};
use crate::consensus::context::Context;
use crate::consensus::context::host::Candidacy;
use crate::consensus::frames::{Kind, RaftFrame};

/// Raft asserts that every election timeout is shorter.
pub(super) const MAX_TIMEOUT_TICKS: usize =
    ELECTION_TICKS + 2 + MAX_WAIT_TO_STAND_TICKS + MAX_JITTER_TERMS * LONGEST_TRIP_TICKS as usize;

impl Node {
    /// Whether the leader is silent and this node may stand. In a new era most voters are behind and vote
    /// for anyone, so a node that may hold only a part of the named copy must not stand. An entry of this
    /// era proves that it has all that came before.
    pub fn is_overdue(&self) -> bool {
        let has_copy = self.opened || self.memory().last().term > first_term(self.era);
        has_copy && !self.is_restoring() && self.raw.raft.election_elapsed >= ELECTION_TICKS
    }

    /// How many ticks it leaves for others to stand. The leader that it has `lost` will not.
    pub fn wait_to_stand(&self, cx: &mut Context, joiners: &Joiners, lost: Option<Seat>) -> usize {
        let could_stand = |seat: &Seat| {
            let voter = holder(&self.memory().seats.voters, *seat);
            let restarted = joiners
                .recent(cx, *seat)
                .is_some_and(|join| Some(join.incarnation) != voter);
            *seat == cx.me.seat() || (cx.linked.contains(seat) && !restarted && Some(*seat) != lost)
        };
        let mut seats = seats_of(&self.memory().seats.voters);
        seats.insert(cx.me.seat());
        let end = self.memory().last();
        // After a reopening, boxes that say nothing lack the named copy, and will never stand.
        let is_in_era = end.term > first_term(self.era);
        let candidacy = Candidacy {
            log: self.log,
            end,
            presumed_end: if is_in_era { end } else { Position::GENESIS },
            field: seats.into_iter().filter(could_stand).collect(),
            lost,
            is_first_try: self.leader().is_some(),
        };
        cx.host
            .wait_to_stand(&cx.situation, candidacy)
            .min(MAX_WAIT_TO_STAND_TICKS)
    }

    /// Candidates stand one after another. A node without a `wait` does not stand.
    pub fn tick(&mut self, wait: Option<usize>) {
        let (jitter, raft) = (self.jitter(), &mut self.raw.raft);
        match wait {
            Some(wait) => raft.set_randomized_election_timeout(ELECTION_TICKS + 2 + wait + jitter),
            None => {
                raft.election_elapsed = raft.election_elapsed.min(ELECTION_TICKS);
                raft.set_randomized_election_timeout(ELECTION_TICKS + 2);
            }
        }
        self.raw.tick();
    }

    /// Boxes that see the fleet differently can take the same turn, and would split the vote in step forever.
    fn jitter(&self) -> usize {
        let raft = &self.raw.raft;
        // A candidate that has lost outright is a follower again, so it is known by its vote.
        if raft.vote != raft.id {
            return 0;
        }
        // An election by detours takes longer than a turn, so each term without a leader spreads them further.
        let failed = raft.term.saturating_sub(self.memory().last().term);
        let spread =
            LONGEST_TRIP_TICKS as usize * failed.clamp(1, MAX_JITTER_TERMS as u64) as usize;
        usize::from(blake3::hash(&encode(&(raft.id, raft.term))).as_bytes()[0]) % spread
    }

    /// Two boxes that ask for pre-votes at once would both get them, and then split the vote. So the one with the
    /// shorter log, or else the higher seat, withdraws. It keeps its next turn. It does so for an unfit rival too, since
    /// only such boxes may have a log that can win, but not for one that would never hear the answers.
    pub fn yield_to_a_rival(&mut self, cx: &Context, frame: &RaftFrame) {
        let (raft, rival) = (&self.raw.raft, frame.from.seat());
        let own = self.memory().last();
        let reached_by = |seat| cx.host.reached_by(cx, seat);
        let leads_to_rival = |seat| reached_by(seat).contains(&rival);
        if raft.state == StateRole::PreCandidate
            && matches!(frame.kind, Kind::RequestVote { pre: true, .. })
            && frame.term > raft.term
            && (frame.at.term, frame.at.index, cx.me.seat()) > (own.term, own.index, rival)
            && reached_by(cx.me.seat()).into_iter().any(leads_to_rival)
        {
            let elapsed = raft.election_elapsed;
            self.step_down();
            self.raw.raft.election_elapsed = elapsed;
        }
    }

    /// A refusal may answer an earlier pre-vote, from before a dead leader's last entries arrived. Raft cannot tell, and
    /// would go by each voter's first answer.
    pub fn forget_refused_pre_votes(&mut self) {
        if self.raw.raft.state == StateRole::PreCandidate {
            let voters = self.raw.raft.mut_prs();
            let answers = voters.votes().clone();
            voters.reset_votes();
            let grants = answers.into_iter().filter(|(_, is_granted)| *is_granted);
            grants.for_each(|(id, _)| voters.record_vote(id, true));
        }
    }

    /// A follower misses its leader after so many ticks of silence. Raft alone would wait the whole timeout.
    pub fn miss_the_leader_after(&mut self, ticks: usize) {
        if self.leader().is_some() && !self.leads() && self.raw.raft.election_elapsed >= ticks {
            self.raw.raft.election_elapsed = self.raw.raft.election_elapsed.max(ELECTION_TICKS);
        }
    }
}
