//! Digests by which boxes and operators notice that two ledgers differ. Only a bug or a faulty machine can cause that.

use serde::{Deserialize, Serialize};

use crate::base::hardware::Position;

/// Of one ledger, each with its entry, the oldest first. A digest covers all changes before it too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Digests(pub(crate) Vec<(Position, u64)>);

impl Digests {
    /// An entry at which both have a digest, and not the same.
    pub fn differ_at(&self, other: &Self) -> Option<Position> {
        let differs = |(at, own): &&(Position, u64)| {
            (other.0.iter()).any(|(their_at, theirs)| their_at == at && theirs != own)
        };
        self.0.iter().find(differs).map(|(at, _)| *at)
    }
}
