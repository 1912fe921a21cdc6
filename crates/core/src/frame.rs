//! What boxes say to each other. Raft's messages travel in our own encoding, so that its protobuf
//! parser never sees a byte from outside.

use std::collections::BTreeSet;

use bytes::Bytes;
use raft::eraftpb::{self, ConfState, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::LOGS;
use crate::charter::Signature;
use crate::hardware::Position;
use crate::ledger::Put;
use crate::ledger::blocks::Tip;
use crate::order::{Incarnation, OrderId};
use crate::record::{Locator, Slot};

/// The most bytes in a frame between boxes.
pub const MAX_FRAME: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Frame {
    Log(u8, LogFrame),
    /// From a leader, for these incarnations in the receiver's site.
    Relay {
        log: u8,
        frame: RaftFrame,
        to: Vec<Incarnation>,
    },
    Join(Join),
    /// The sender's chip has accepted this order.
    Accepted {
        order: OrderId,
        signature: Signature,
    },
    /// Appends from a relay, or acknowledgements on their way through one.
    Bundle(Vec<Parcel>),
    /// Asks how long ago the receiver's last beat was. `asked_us` is by the asker's clock, and comes back to it.
    AskPhase {
        asked_us: u64,
    },
    Phase {
        asked_us: u64,
        phase_us: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub log: u8,
    pub frame: RaftFrame,
}

/// An incarnation asks to become a learner, and then for its box's seat.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Join {
    pub incarnation: Incarnation,
    pub era: u32,
    /// For each log, whether it has caught up, records included.
    pub fit: [bool; LOGS],
}

#[derive(Serialize, Deserialize)]
pub(crate) enum LogFrame {
    Raft(RaftFrame),
    /// The leader tells a box that waits for this entry, sooner than the next entry would. It needs no reply.
    Committed(Position),
    /// An encoded batch, for the leader.
    Propose(Bytes),
    WantBlocks {
        offset: u64,
    },
    /// Straight from the sender's disk, so the receiver verifies them.
    Blocks {
        offset: u64,
        bytes: Bytes,
    },
    WantRecords {
        request: u64,
        through: u64,
        wanted: Vec<Locator>,
    },
    Records(Records),
    WantStretch {
        first: Slot,
        slots: u32,
    },
    /// Consecutive slots, straight from the sender's disk, so the receiver verifies them.
    Stretch {
        first: Slot,
        bytes: Bytes,
    },
    /// The sender misses its leader, and its log ends here.
    Leaderless(Position),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Records {
    pub request: u64,
    /// Straight from the sender's disk, so the receiver verifies them.
    pub found: Vec<Put>,
    /// Erased or replaced by a committed command that the receiver has not reached yet.
    pub superseded: Vec<Locator>,
}

impl Frame {
    pub fn encode(&self) -> Bytes {
        crate::encode(self).into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match postcard::from_bytes(bytes).ok()? {
            Self::Log(log, _) | Self::Relay { log, .. } if usize::from(log) >= LOGS => None,
            Self::Relay { to, .. } if to.len() > 512 => None,
            Self::Bundle(parcels) if parcels.iter().any(|parcel| usize::from(parcel.log) >= LOGS) => None,
            frame => Some(frame),
        }
    }
}

/// A place in a log, and a ledger that is complete at least through it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub at: Position,
    pub tip: Tip,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub at: Position,
    pub payload: Payload,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Payload {
    Batches(Bytes),
    /// An encoded `SeatChange`.
    Seats(Bytes),
}

impl From<&eraftpb::Entry> for Entry {
    fn from(entry: &eraftpb::Entry) -> Self {
        let payload = match entry.entry_type {
            EntryType::EntryNormal => Payload::Batches(entry.data.clone()),
            _ => Payload::Seats(entry.context.clone()),
        };
        Self { at: Position { term: entry.term, index: entry.index }, payload }
    }
}

impl From<Entry> for eraftpb::Entry {
    fn from(entry: Entry) -> Self {
        let blank = Self { term: entry.at.term, index: entry.at.index, ..Self::default() };
        match entry.payload {
            Payload::Batches(data) => Self { data, ..blank },
            Payload::Seats(context) => Self { entry_type: EntryType::EntryConfChangeV2, context, ..blank },
        }
    }
}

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
    commit: Position,
    /// The sender leads, has lately heard from a majority, and has sent the receiver nearly all that is committed.
    pub backed: bool,
    pub kind: Kind,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Kind {
    Append(Vec<Entry>),
    Appended { reject: bool, hint: u64 },
    Heartbeat,
    Alive,
    Snapshot(Box<Snapshot>),
    AskVote { pre: bool, context: Bytes },
    Vote { pre: bool, reject: bool },
    TakeOver,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub checkpoint: Checkpoint,
    voters: Vec<u64>,
    outgoing: Vec<u64>,
    learners: Vec<u64>,
}

impl Snapshot {
    fn is_sound(&self) -> bool {
        let distinct = |voters: &[u64]| {
            let mut seen = BTreeSet::from([raft::INVALID_ID]);
            voters.iter().chain(&self.learners).all(|id| seen.insert(*id))
        };
        let Position { term, index } = self.checkpoint.at;
        let has_place = term != 0 && (1..1 << 63).contains(&index);
        has_place && !self.voters.is_empty() && distinct(&self.voters) && distinct(&self.outgoing)
    }
}

impl RaftFrame {
    /// `tip` completes a snapshot. A message that no box ever needs to send gives `None`.
    pub fn new(era: u32, order: OrderId, backed: bool, mut message: Message, tip: &Tip) -> Option<Self> {
        let reject = message.reject;
        let kind = match message.msg_type {
            MessageType::MsgAppend => Kind::Append(message.entries.iter().map(Entry::from).collect()),
            MessageType::MsgAppendResponse => Kind::Appended { reject, hint: message.reject_hint },
            MessageType::MsgHeartbeat => Kind::Heartbeat,
            MessageType::MsgHeartbeatResponse => Kind::Alive,
            MessageType::MsgRequestPreVote => Kind::AskVote { pre: true, context: message.take_context() },
            MessageType::MsgRequestVote => Kind::AskVote { pre: false, context: message.take_context() },
            MessageType::MsgRequestPreVoteResponse => Kind::Vote { pre: true, reject },
            MessageType::MsgRequestVoteResponse => Kind::Vote { pre: false, reject },
            MessageType::MsgTimeoutNow => Kind::TakeOver,
            MessageType::MsgSnapshot => {
                let mut metadata = message.take_snapshot().take_metadata();
                let at = Position { term: metadata.term, index: metadata.index };
                let ConfState { voters, voters_outgoing: outgoing, learners, .. } =
                    metadata.take_conf_state();
                let checkpoint = Checkpoint { at, tip: tip.clone() };
                Kind::Snapshot(Box::new(Snapshot { checkpoint, voters, outgoing, learners }))
            }
            _ => return None,
        };
        Some(Self {
            era,
            order,
            from: Incarnation::of_raft_id(message.from),
            to: Incarnation::of_raft_id(message.to),
            term: message.term,
            at: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            backed,
            kind,
        })
    }

    /// Whether a sound box could have sent this to a node in `term` whose log ends at `last_index`. Raft
    /// panics on most that it could not, and one box gone wrong should not take its peers with it.
    pub fn is_possible(&self, term: u64, last_index: u64) -> bool {
        let in_range = |index| self.term < term || index <= last_index;
        match &self.kind {
            // Raft takes term 0 for a message of its own, and skips its checks.
            _ if self.term == 0 => false,
            Kind::Heartbeat => in_range(self.commit.index),
            Kind::Appended { .. } => self.term != term || in_range(self.at.index),
            Kind::Append(entries) => self.continues_with(entries),
            Kind::Snapshot(snapshot) => snapshot.is_sound(),
            _ => true,
        }
    }

    pub fn readdressed(&self, to: Incarnation) -> Self {
        Self { to, ..self.clone() }
    }

    /// At least the length of its encoding, if it is an append or an acknowledgement.
    pub fn weight(&self) -> usize {
        let Kind::Append(entries) = &self.kind else { return 2 * size_of::<Self>() };
        let weight = |Entry { payload: Payload::Batches(bytes) | Payload::Seats(bytes), .. }: &Entry| {
            size_of::<Entry>() + bytes.len()
        };
        2 * size_of::<Self>() + entries.iter().map(weight).sum::<usize>()
    }

    /// Takes the leader's commit out of an append that reaches it, if the append names that entry's term.
    pub fn take_commit(&mut self) -> Option<Position> {
        let Kind::Append(entries) = &self.kind else { return None };
        let end = entries.last().map_or(self.at, |last| last.at);
        (self.commit.term != 0 && self.commit.index <= end.index).then(|| std::mem::take(&mut self.commit))
    }

    /// Makes an append begin later, as its leader might have. Raft ignores all of one that begins before the commit.
    pub fn skip_through(&mut self, committed: u64) {
        if let Kind::Append(entries) = &mut self.kind {
            let known = entries.partition_point(|entry| entry.at.index <= committed);
            self.at = entries.drain(..known).next_back().map_or(self.at, |last| last.at);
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
        (self.at.term != 0 || self.at.index == 0) && entries.iter().try_fold(self.at, follow).is_some()
    }

    pub fn into_message(self) -> Message {
        let mut message = Message {
            from: self.from.raft_id(),
            to: self.to.raft_id(),
            term: self.term,
            log_term: self.at.term,
            index: self.at.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            ..Message::default()
        };
        message.msg_type = match self.kind {
            Kind::Append(entries) => {
                message.entries = entries.into_iter().map(Into::into).collect();
                MessageType::MsgAppend
            }
            Kind::Appended { reject, hint } => {
                (message.reject, message.reject_hint) = (reject, hint);
                MessageType::MsgAppendResponse
            }
            Kind::Heartbeat => MessageType::MsgHeartbeat,
            Kind::Alive => MessageType::MsgHeartbeatResponse,
            Kind::AskVote { pre, context } => {
                message.context = context;
                if pre { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
            }
            Kind::Vote { pre, reject } => {
                message.reject = reject;
                if pre { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse }
            }
            Kind::TakeOver => MessageType::MsgTimeoutNow,
            Kind::Snapshot(snapshot) => {
                let Snapshot { checkpoint, voters, outgoing: voters_outgoing, learners } = *snapshot;
                let metadata = message.mut_snapshot().mut_metadata();
                (metadata.term, metadata.index) = (checkpoint.at.term, checkpoint.at.index);
                metadata.set_conf_state(ConfState {
                    voters,
                    voters_outgoing,
                    learners,
                    ..ConfState::default()
                });
                MessageType::MsgSnapshot
            }
        };
        message
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a node in term 2 whose log ends at index 8.
    fn is_possible(term: u64, at: (u64, u64), commit: u64, kind: Kind) -> bool {
        let (one, at) = (Incarnation::vacancy(0), Position { term: at.0, index: at.1 });
        let commit = Position { term: 0, index: commit };
        RaftFrame { era: 0, order: OrderId([0; _]), from: one, to: one, term, at, commit, backed: true, kind }
            .is_possible(2, 8)
    }

    fn append(entries: &[(u64, u64)]) -> Kind {
        let entry =
            |&(term, index)| Entry { at: Position { term, index }, payload: Payload::Batches(Bytes::new()) };
        Kind::Append(entries.iter().map(entry).collect())
    }

    fn snapshot(voters: &[u64], outgoing: &[u64], learners: &[u64]) -> bool {
        snapshot_at(Position::GENESIS, voters, outgoing, learners)
    }

    fn snapshot_at(at: Position, voters: &[u64], outgoing: &[u64], learners: &[u64]) -> bool {
        let checkpoint = Checkpoint { at, tip: Tip::genesis() };
        let (voters, outgoing, learners) = (voters.into(), outgoing.into(), learners.into());
        is_possible(2, (0, 0), 0, Kind::Snapshot(Snapshot { checkpoint, voters, outgoing, learners }.into()))
    }

    #[test]
    fn no_commit_or_acknowledgement_lies_past_the_end_of_the_log() {
        let appended = || Kind::Appended { reject: false, hint: 0 };
        assert!(is_possible(2, (0, 0), 8, Kind::Heartbeat) && is_possible(1, (0, 0), 9, Kind::Heartbeat));
        assert!(!is_possible(2, (0, 0), 9, Kind::Heartbeat) && !is_possible(0, (0, 0), 9, Kind::Heartbeat));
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
        assert!(!snapshot(&[], &[1], &[2]) && !snapshot(&[1, 1], &[], &[]) && !snapshot(&[0, 1], &[], &[]));
        assert!(!snapshot(&[1], &[2], &[2]));
        for (term, index) in [(0, 9), (1, 0)] {
            assert!(!snapshot_at(Position { term, index }, &[1], &[], &[]));
        }
    }
}
