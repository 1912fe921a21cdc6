//! What the vault tells the operator. The host has the words. Each doubles as a metric, and none names an account.

use crate::base::Seat;
use crate::governance::formats::LaterFormat;
use crate::governance::order::OrderError;

/// A lone `usize` is a log, and a lone `u32` an era.
#[derive(Clone, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Notice {
    Halted(String),
    LaterFormat(LaterFormat),
    StaleDisk,
    RegainedMarks,
    DamagedLedger(usize),
    /// The ledger has been made anew from a peer's chain.
    Reloaded(usize),
    /// A merge has found so many accounts whose rows contradict each other.
    Disputed {
        log: usize,
        count: u64,
    },
    BadFrame(Seat),
    BadEntry(usize),
    Leading {
        log: usize,
        term: u64,
    },
    Seating {
        log: usize,
        learners: usize,
        seats: usize,
    },
    Seats {
        seats: usize,
        coming: usize,
    },
    Seated(usize),
    Removed(usize),
    Snapshot {
        log: usize,
        index: u64,
    },
    Truncated(usize),
    Rotated,
    Accepted(u32),
    RefusedOrder(OrderError),
    Entered(u32),
    Opened(usize),
    CopyGone(usize),
    /// The epochs whose keys the chip now has.
    EpochKeys(Vec<u32>),
    /// This file has kept an epoch's key from being erased for a while.
    KeyKeptFor(String),
}
