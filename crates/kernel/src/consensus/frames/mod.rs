//! What boxes say to each other.

mod batch;
mod inventory;
mod keys;
mod raft_frame;
mod wire;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::batch::Batch;
pub(crate) use self::inventory::{Inventory, Moment, Records, Service};
pub(crate) use self::keys::{Holding, KeyFrame, KeyRequest, WrappedKeys};
pub(crate) use self::raft_frame::{Kind, RaftFrame, Snapshot};
pub use self::wire::{Parcel, Wire};
use crate::base::hardware::{Position, Recall};
use crate::base::{LOGS, Seat, Signature};
use crate::governance::SeatHolder;
use crate::governance::ballot::Ballot;
use crate::governance::order::Incarnation;
pub(crate) use crate::ledger::history::Checkpoint;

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
    Support(Box<Support>),
    Stance(Box<Stance>),
    /// An encoded frame that goes by way of a third box. Like the sender of any frame, `from` is only a host's word.
    Detour {
        from: Seat,
        to: Seat,
        frame: Bytes,
    },
    /// The box in this seat keeps its links, and will never vote again.
    Halted(Seat),
    Seating(Seating),
    Holding(Holding),
    Keys(Box<KeyFrame>),
    Inventory(Box<Inventory>),
}

/// The seats as a box's ledger of log 0 has them. Its peers take that as a hint, until they know better.
#[derive(Serialize, Deserialize)]
pub(crate) struct Seating {
    pub as_of: Position,
    pub seats: Vec<SeatHolder>,
    pub coming: BTreeMap<Seat, u8>,
}

/// An incarnation asks to become a learner, and then for its box's seat.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Join {
    pub incarnation: Incarnation,
    pub era: u32,
    /// For each log, whether it has caught up, records included.
    pub fit: [bool; LOGS],
}

/// A box is willing to begin this era, or its chip has promised it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stance {
    pub incarnation: Incarnation,
    pub era: u32,
    pub is_promised: bool,
    /// Since it started, and with exact marks.
    pub has_served: bool,
    pub marks: [Position; LOGS],
    pub recall: Recall,
    pub copies: [Position; LOGS],
}

impl Stance {
    /// A box takes them in rising order.
    pub fn step(&self) -> (u32, bool) {
        (self.era, self.is_promised)
    }
}

/// The box in this seat follows this ballot.
#[derive(Serialize, Deserialize)]
pub(crate) struct Support {
    pub ballot: Ballot,
    pub seat: Seat,
    /// Its chip's, unless that has refused.
    pub acceptance: Option<Signature>,
    /// The first voters of each log that it knows the ballot to have opened.
    pub voters: [Option<Vec<Incarnation>>; LOGS],
}

impl Support {
    /// Raft takes the id 0 for nobody, and panics on a list of voters that has it.
    fn is_possible(&self) -> bool {
        let mut lists = self
            .voters
            .iter()
            .flatten()
            .chain([&self.ballot.incarnations]);
        lists.all(|all| (1..=255).contains(&all.len()) && all.iter().all(|it| it.raft_id() != 0))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum LogFrame {
    Raft(RaftFrame),
    /// The leader tells a box that waits for this entry, sooner than the next entry would. It needs no reply.
    Committed(Position),
    /// An encoded batch, for a leader in this era. A host can keep it, and a later era may have undone what it rests on.
    Propose(u32, Bytes),
    Records(Records),
}

impl Frame {
    /// Release 0.3.0 puts it before some frames, and takes them without.
    const PREFIX: [u8; 2] = [8, Seat::MAX];

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let is_no_log = |log: u8| usize::from(log) >= LOGS;
        let bytes = bytes.strip_prefix(&Self::PREFIX).unwrap_or(bytes);
        match postcard::from_bytes(bytes).ok()? {
            Self::Log(log, _) | Self::Relay(log, ..) if is_no_log(log) => None,
            Self::Relay(.., to) if to.len() > 512 => None,
            Self::Bundle(parcels) if parcels.iter().any(|(log, _)| is_no_log(*log)) => None,
            Self::Support(support) if !support.is_possible() => None,
            Self::Seating(it) if it.seats.iter().all(SeatHolder::is_vacant) => None,
            frame => Some(frame),
        }
    }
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
