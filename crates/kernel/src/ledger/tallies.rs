//! The wrong tries that an account's home log has counted. [`super::rule`] says what follows from them.

use hushvault_protocol::GUESSES;
use serde::{Deserialize, Serialize};
use tinyvec::TinyVec;

use super::rule::PARDONS;
use crate::keys::TryId;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WrongTry {
    pub id: TryId,
    /// The lane that it was first reported from.
    pub lane: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Tallied {
    pub id: TryId,
    /// The lane that it was first reported from.
    pub lane: u8,
    /// The lane that it names. The first five name none.
    pub shuts: Option<u8>,
}

/// An account's tallies, in order. Only its home ledger makes these.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Tallies(pub(super) TinyVec<[Tallied; GUESSES as usize]>);

/// It only fills the unused places of a `TinyVec`.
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
    pub(super) fn push(&mut self, WrongTry { id, lane }: WrongTry) {
        let shuts = (self.0.len() >= PARDONS).then_some(lane);
        self.0.push(Tallied { id, lane, shuts });
    }

    pub(super) fn rename_last(&mut self, lane: u8) {
        if let Some(last) = self.0.last_mut() {
            last.shuts = Some(lane);
        }
    }

    pub(super) fn names(&self, lane: u8) -> bool {
        self.iter().any(|tally| tally.shuts == Some(lane))
    }

    pub(super) fn position(&self, id: TryId) -> Option<usize> {
        self.iter().position(|tally| tally.id == id)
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
