//! What a box's kernel tells each peer of the records that it holds.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::base::LOGS;
use crate::base::hardware::Position;
use crate::governance::keys::AccountHash;
use crate::governance::order::Incarnation;
use crate::store::Stock;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub sent: Moment,
    /// The `sent` of the receiver's last. So the receiver knows its age by its own clock, whoever has held it back.
    pub echo: Option<Moment>,
    pub stocks: [Stock; LOGS],
    /// The ledgers' last entries.
    pub through: [Position; LOGS],
    pub service: Service,
}

/// By that incarnation's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Moment(pub Incarnation, pub Duration);

#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) enum Service {
    None,
    /// It is ready, and has nothing left to fetch.
    Votes,
    /// And it counts as a copy.
    VotesAsACopy,
}

/// About records that a conversion has left out.
#[derive(Serialize, Deserialize)]
pub(crate) enum Records {
    Wanted(Vec<AccountHash>),
    /// Rows, end to end, from a ledger whose last entry has this term. A term has one history.
    Found(u64, Bytes),
}
