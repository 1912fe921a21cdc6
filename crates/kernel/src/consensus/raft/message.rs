//! Translates between the `raft` crate's messages and our frames.

use raft::eraftpb::{self, ConfState, EntryType, Message, MessageType};

use super::memory_log::{empty_entries, position};
use crate::base::encode;
use crate::base::hardware::Position;
use crate::consensus::frames::{Checkpoint, Entry, Kind, Payload, RaftFrame, Snapshot};
use crate::governance::order::{Incarnation, OrderId};
use crate::ledger::history::Tip;

/// `tip` completes a snapshot. A message that is not to be sent gives `None`.
pub(super) fn frame_of(
    era: u32,
    order: OrderId,
    backed: bool,
    mut message: Message,
    tip: &Tip,
) -> Option<RaftFrame> {
    let reject = message.reject;
    let kind = match message.msg_type {
        MessageType::MsgAppend => Kind::Append(message.entries.iter().map(Entry::from).collect()),
        MessageType::MsgAppendResponse => Kind::AppendResponse {
            reject,
            hint: message.reject_hint,
        },
        MessageType::MsgHeartbeat => Kind::Heartbeat,
        MessageType::MsgHeartbeatResponse => Kind::HeartbeatResponse,
        MessageType::MsgRequestPreVote => Kind::RequestVote {
            pre: true,
            context: message.take_context(),
        },
        MessageType::MsgRequestVote => Kind::RequestVote {
            pre: false,
            context: message.take_context(),
        },
        MessageType::MsgRequestPreVoteResponse => Kind::RequestVoteResponse { pre: true, reject },
        MessageType::MsgRequestVoteResponse => Kind::RequestVoteResponse { pre: false, reject },
        MessageType::MsgTimeoutNow => Kind::TimeoutNow,
        // A ledger that is lent falls behind its log, and the receiver could never make up the gap.
        MessageType::MsgSnapshot
            if tip.through.index >= message.get_snapshot().get_metadata().index =>
        {
            let empty_entries = empty_entries(message.get_snapshot());
            let mut metadata = message.take_snapshot().take_metadata();
            let at = Position {
                term: metadata.term,
                index: metadata.index,
            };
            let ConfState {
                voters,
                voters_outgoing: outgoing,
                learners,
                ..
            } = metadata.take_conf_state();
            let checkpoint = Checkpoint {
                at,
                tip: tip.clone(),
            };
            Kind::Snapshot(Box::new(Snapshot {
                checkpoint,
                empty_entries,
                voters,
                outgoing,
                learners,
            }))
        }
        _ => return None,
    };
    Some(RaftFrame {
        era,
        order,
        from: Incarnation::of_raft_id(message.from),
        to: Incarnation::of_raft_id(message.to),
        term: message.term,
        at: Position {
            term: message.log_term,
            index: message.index,
        },
        commit: Position {
            term: message.commit_term,
            index: message.commit,
        },
        backed,
        saved: 0,
        kind,
    })
}

impl From<RaftFrame> for Message {
    fn from(frame: RaftFrame) -> Message {
        let mut message = Message {
            from: frame.from.raft_id(),
            to: frame.to.raft_id(),
            term: frame.term,
            log_term: frame.at.term,
            index: frame.at.index,
            commit_term: frame.commit.term,
            commit: frame.commit.index,
            ..Message::default()
        };
        message.msg_type = match frame.kind {
            Kind::Append(entries) => {
                message.entries = entries.into_iter().map(Into::into).collect();
                MessageType::MsgAppend
            }
            Kind::AppendResponse { reject, hint } => {
                (message.reject, message.reject_hint) = (reject, hint);
                MessageType::MsgAppendResponse
            }
            Kind::Heartbeat => MessageType::MsgHeartbeat,
            Kind::HeartbeatResponse => MessageType::MsgHeartbeatResponse,
            Kind::RequestVote { pre: true, .. } => MessageType::MsgRequestPreVote,
            // Its sender has raised its term, which will depose the leader in any case. So it is answered as an heir's
            // is, even by a box that hears the leader again.
            Kind::RequestVote { pre: false, .. } => {
                message.context = raft::CAMPAIGN_TRANSFER.into();
                MessageType::MsgRequestVote
            }
            Kind::RequestVoteResponse { pre, reject } => {
                message.reject = reject;
                if pre {
                    MessageType::MsgRequestPreVoteResponse
                } else {
                    MessageType::MsgRequestVoteResponse
                }
            }
            Kind::TimeoutNow => MessageType::MsgTimeoutNow,
            Kind::Snapshot(snapshot) => {
                let Snapshot {
                    checkpoint,
                    empty_entries,
                    voters,
                    outgoing: voters_outgoing,
                    learners,
                } = *snapshot;
                message.mut_snapshot().data = encode(&empty_entries).into();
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

impl From<&eraftpb::Entry> for Entry {
    fn from(entry: &eraftpb::Entry) -> Self {
        let payload = match entry.entry_type {
            EntryType::EntryNormal => Payload::Batches(entry.data.clone()),
            _ => Payload::Seats(entry.context.clone()),
        };
        Self {
            at: position(entry),
            payload,
        }
    }
}

impl From<Entry> for eraftpb::Entry {
    fn from(entry: Entry) -> Self {
        let blank = Self {
            term: entry.at.term,
            index: entry.at.index,
            ..Self::default()
        };
        match entry.payload {
            Payload::Batches(data) => Self { data, ..blank },
            Payload::Seats(context) => Self {
                entry_type: EntryType::EntryConfChangeV2,
                context,
                ..blank
            },
        }
    }
}
