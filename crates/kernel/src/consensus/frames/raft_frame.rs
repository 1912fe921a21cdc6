//! Raft's messages. They travel in our own encoding, so that its protobuf parser never sees a byte from outside.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Entry, Payload};
use crate::base::hardware::Position;
use crate::governance::order::{Incarnation, OrderId};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RaftFrame {
    pub era: u32,
    /// The order that opened the log in this era.
    pub order: OrderId,
    pub from: Incarnation,
    pub to: Incarnation,
    pub term: u64,
    /// The last entry, the entry before the appended ones, or an acknowledged index, as Raft defines.
    pub at: Position,
    pub commit: Position,
    /// The sender leads, has lately heard from a majority, and has sent the receiver nearly all that is committed.
    pub backed: bool,
    /// The index through which the sender's store holds the ledger. From a leader, a majority's stores.
    pub saved: u64,
    pub kind: Kind,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Kind {
    Append(Vec<Entry>),
    AppendResponse { reject: bool, hint: u64 },
    Heartbeat,
    HeartbeatResponse,
    Snapshot(Box<Snapshot>),
    RequestVote { pre: bool, context: Bytes },
    RequestVoteResponse { pre: bool, reject: bool },
    TimeoutNow,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub checkpoint: Checkpoint,
    /// How many this era has committed, through the checkpoint.
    pub empty_entries: u64,
    pub voters: Vec<u64>,
    pub outgoing: Vec<u64>,
    pub learners: Vec<u64>,
}

impl Snapshot {
    fn is_sound(&self) -> bool {
        let distinct = |voters: &[u64]| {
            // Raft takes the id 0 for nobody.
            let mut seen = BTreeSet::from([0]);
            voters
                .iter()
                .chain(&self.learners)
                .all(|id| seen.insert(*id))
        };
        let Position { term, index } = self.checkpoint.at;
        let has_place = term != 0 && (1..1 << 63).contains(&index);
        has_place && !self.voters.is_empty() && distinct(&self.voters) && distinct(&self.outgoing)
    }
}

impl RaftFrame {
    /// Whether a sound box could have sent this to a node in `term` whose log ends at `last_index`. Raft
    /// panics on most that it could not, and one box gone wrong should not take its peers with it.
    pub fn is_possible(&self, term: u64, last_index: u64) -> bool {
        let in_range = |index| self.term < term || index <= last_index;
        match &self.kind {
            // Raft takes term 0 for a message of its own, and skips its checks.
            _ if self.term == 0 => false,
            Kind::Heartbeat => in_range(self.commit.index),
            Kind::AppendResponse { .. } => self.term != term || in_range(self.at.index),
            Kind::Append(entries) => self.continues_with(entries),
            Kind::Snapshot(snapshot) => snapshot.is_sound(),
            _ => true,
        }
    }

    /// Takes the leader's commit out of an append that reaches it, if the append names that entry's term.
    ///
    /// A change of seats keeps its commit, since one that is taken out may be lost. A node that held the change, and
    /// did not know that the one before is committed, could be elected by voters that are two changes old.
    pub fn take_commit(&mut self) -> Option<Position> {
        let Kind::Append(entries) = &self.kind else {
            return None;
        };
        let end = entries.last().map_or(self.at, |last| last.at);
        let changes_seats = (entries.iter()).any(|it| matches!(it.payload, Payload::Seats(_)));
        (self.commit.term != 0 && self.commit.index <= end.index && !changes_seats)
            .then(|| std::mem::take(&mut self.commit))
    }

    /// Makes an append begin later, as its leader might have. Raft ignores all of one that begins before the commit.
    pub fn skip_through(&mut self, committed: u64) {
        if let Kind::Append(entries) = &mut self.kind {
            let known = entries.partition_point(|entry| entry.at.index <= committed);
            self.at = entries
                .drain(..known)
                .next_back()
                .map_or(self.at, |last| last.at);
        }
    }

    /// Whether it appends beyond the end of a log, so that something before it is late or lost.
    pub fn leaves_a_gap(&self, last_index: u64) -> bool {
        matches!(self.kind, Kind::Append(_)) && self.at.index > last_index
    }

    /// Raft gives term 0 to every entry that it lacks, so that term would match where there is nothing.
    fn continues_with(&self, entries: &[Entry]) -> bool {
        let follow = |last: Position, next: &Entry| {
            let next_index = last.index.checked_add(1) == Some(next.at.index);
            (next_index && next.at.term >= last.term.max(1)).then_some(next.at)
        };
        (self.at.term != 0 || self.at.index == 0)
            && entries.iter().try_fold(self.at, follow).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::history::Tip;

    /// For a node in term 2 whose log ends at index 8.
    fn is_possible(term: u64, at: (u64, u64), commit: u64, kind: Kind) -> bool {
        let (one, at) = (
            Incarnation::vacancy(0),
            Position {
                term: at.0,
                index: at.1,
            },
        );
        let commit = Position {
            term: 0,
            index: commit,
        };
        RaftFrame {
            era: 0,
            order: OrderId([0; _]),
            from: one,
            to: one,
            term,
            at,
            commit,
            backed: true,
            saved: 0,
            kind,
        }
        .is_possible(2, 8)
    }

    fn append(entries: &[(u64, u64)]) -> Kind {
        let entry = |&(term, index)| Entry {
            at: Position { term, index },
            payload: Payload::Batches(Bytes::new()),
        };
        Kind::Append(entries.iter().map(entry).collect())
    }

    fn snapshot(voters: &[u64], outgoing: &[u64], learners: &[u64]) -> bool {
        snapshot_at(Position::GENESIS, voters, outgoing, learners)
    }

    fn snapshot_at(at: Position, voters: &[u64], outgoing: &[u64], learners: &[u64]) -> bool {
        let checkpoint = Checkpoint {
            at,
            tip: Tip::genesis(),
        };
        let (voters, outgoing, learners) = (voters.into(), outgoing.into(), learners.into());
        is_possible(
            2,
            (0, 0),
            0,
            Kind::Snapshot(
                Snapshot {
                    checkpoint,
                    empty_entries: 0,
                    voters,
                    outgoing,
                    learners,
                }
                .into(),
            ),
        )
    }

    #[test]
    fn no_commit_or_acknowledgement_lies_past_the_end_of_the_log() {
        let appended = || Kind::AppendResponse {
            reject: false,
            hint: 0,
        };
        assert!(
            is_possible(2, (0, 0), 8, Kind::Heartbeat)
                && is_possible(1, (0, 0), 9, Kind::Heartbeat)
        );
        assert!(
            !is_possible(2, (0, 0), 9, Kind::Heartbeat)
                && !is_possible(0, (0, 0), 9, Kind::Heartbeat)
        );
        assert!(is_possible(2, (0, 8), 0, appended()) && !is_possible(2, (0, 9), 0, appended()));
    }

    #[test]
    fn appended_entries_have_terms_and_follow_one_another() {
        assert!(is_possible(2, (1, 8), 9, append(&[(1, 9), (2, 10)])));
        assert!(!is_possible(2, (0, 9), 9, append(&[])));
        assert!(!is_possible(2, (0, 0), 1, append(&[(0, 1)])));
        assert!(!is_possible(2, (2, 8), 9, append(&[(2, 24)])));
    }

    #[test]
    fn a_snapshot_has_a_place_and_voters_and_names_nobody_twice() {
        assert!(snapshot(&[1, 2], &[1, 3], &[4]));
        assert!(
            !snapshot(&[], &[1], &[2])
                && !snapshot(&[1, 1], &[], &[])
                && !snapshot(&[0, 1], &[], &[])
        );
        assert!(!snapshot(&[1], &[2], &[2]));
        for (term, index) in [(0, 9), (1, 0)] {
            assert!(!snapshot_at(Position { term, index }, &[1], &[], &[]));
        }
    }
}
