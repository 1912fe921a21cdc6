//! What boxes say to each other.

mod batch;
mod raft_frame;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::batch::Batch;
pub(crate) use self::raft_frame::{Kind, RaftFrame, Snapshot};
use crate::base::hardware::Position;
use crate::base::{LOGS, Signature};
use crate::charter::order::{Incarnation, OrderId};
use crate::ledger::blocks::Tip;
use crate::ledger::record::Locator;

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
    GetBlocks {
        offset: u64,
    },
    /// Straight from the sender's disk, so the receiver verifies them.
    Blocks {
        offset: u64,
        bytes: Bytes,
    },
    GetRecords {
        request: u64,
        through: u64,
        wanted: Vec<Locator>,
    },
    Records(Records),
    /// The sender misses its leader, and its log ends here.
    Leaderless(Position),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Records {
    pub request: u64,
    /// Each after its slot's number. They are straight from the sender's disk, so the receiver verifies them.
    pub found: Bytes,
    /// Erased or replaced by a committed command that the receiver has not reached yet.
    pub superseded: Vec<Locator>,
}

impl Frame {
    pub fn encode(&self) -> Bytes {
        crate::base::encode(self).into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match postcard::from_bytes(bytes).ok()? {
            Self::Log(log, _) | Self::Relay { log, .. } if usize::from(log) >= LOGS => None,
            Self::Relay { to, .. } if to.len() > 512 => None,
            Self::Bundle(parcels)
                if parcels.iter().any(|parcel| usize::from(parcel.log) >= LOGS) =>
            {
                None
            }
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
    /// Its batches, end to end. A change of seats has none.
    pub fn batches(&self) -> &[u8] {
        match &self.payload {
            Payload::Batches(batches) => batches,
            Payload::Seats(_) => &[],
        }
    }
}
