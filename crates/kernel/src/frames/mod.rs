//! What boxes say to each other.

mod batch;
mod raft_frame;
mod wire;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::batch::Batch;
pub(crate) use self::raft_frame::{Kind, RaftFrame, Snapshot};
pub use self::wire::{Parcel, Wire};
use crate::base::hardware::Position;
use crate::base::{LOGS, Seat, Signature};
use crate::charter::order::{Incarnation, OrderId};
use crate::ledger::history::Tip;

#[derive(Serialize, Deserialize)]
pub(crate) enum Frame {
    /// What follows is from one host to another, and no vault reads it. It comes first, so its tag is 0.
    Host,
    Log(u8, LogFrame),
    /// An append of this log, for these incarnations in the receiver's site.
    Relay(u8, RaftFrame, Vec<Incarnation>),
    /// Appends from a relay, or acknowledgements on their way through one.
    Bundle(Vec<(u8, RaftFrame)>),
    Join(Join),
    /// The chip in this seat has accepted this order.
    Accepted(OrderId, Seat, Signature),
    /// The chip in this seat would accept this order now.
    Willing(OrderId, Seat),
    /// An encoded frame that goes by way of a third box. Like the sender of any frame, `from` is only a host's word.
    Detour {
        from: Seat,
        to: Seat,
        frame: Bytes,
    },
    /// The box in this seat keeps its links, and will never vote again.
    Halted(Seat),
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
    /// An encoded batch, for a leader in this era. A host can keep it, and a later era may have undone what it rests on.
    Propose(u32, Bytes),
}

impl Frame {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let is_no_log = |log: u8| usize::from(log) >= LOGS;
        match postcard::from_bytes(bytes).ok()? {
            Self::Log(log, _) | Self::Relay(log, ..) if is_no_log(log) => None,
            Self::Relay(.., to) if to.len() > 512 => None,
            Self::Bundle(parcels) if parcels.iter().any(|(log, _)| is_no_log(*log)) => None,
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

impl Entry {
    /// On TPMs, such entries are the clock that bounds a rollback.
    pub fn is_empty(&self) -> bool {
        matches!(&self.payload, Payload::Batches(bytes) if bytes.is_empty())
    }

    /// Its batches, end to end. A change of seats has none.
    pub fn batches(&self) -> &[u8] {
        match &self.payload {
            Payload::Batches(batches) => batches,
            Payload::Seats(_) => &[],
        }
    }
}
