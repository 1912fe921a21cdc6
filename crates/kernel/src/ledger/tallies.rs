//! The wrong tries that an account's home log has counted. [`super::rule`] says what follows from them.

use hushvault_protocol::GUESSES;
use serde::{Deserialize, Serialize};
use tinyvec::ArrayVec;

use super::stamps::Stamp;
use crate::governance::keys::TryId;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WrongTry {
    pub id: TryId,
    /// The lane that it was first reported from.
    pub lane: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tallied {
    pub id: TryId,
    /// The lane that it was first reported from.
    pub lane: u8,
    /// The lane that it names, and where it stands in the home log. The first five name none.
    pub shuts: Option<(u8, Stamp)>,
}

/// An account's tallies, in order. Only its home ledger makes these.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Tallies(pub(super) ArrayVec<[Tallied; GUESSES as usize]>);

/// It only fills the unused places of an `ArrayVec`.
impl Default for Tallied {
    fn default() -> Self {
        Self {
            id: TryId([0; _]),
            lane: 0,
            shuts: None,
        }
    }
}

impl Tallies {
    pub fn names(&self, lane: u8) -> bool {
        (self.iter()).any(|tally| tally.shuts.is_some_and(|(named, _)| named == lane))
    }

    pub(super) fn position(&self, id: TryId) -> Option<usize> {
        self.iter().position(|tally| tally.id == id)
    }

    /// Whether both are tallied, and in this order.
    pub fn is_before(&self, earlier: TryId, later: TryId) -> bool {
        (self.position(earlier)).is_some_and(|at| Some(at) < self.position(later))
    }

    pub fn reported_by(&self, lane: usize) -> usize {
        self.iter()
            .filter(|it| usize::from(it.lane) == lane)
            .count()
    }

    pub fn has(&self, id: TryId) -> bool {
        self.position(id).is_some()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Tallied> {
        self.0.iter()
    }
}
