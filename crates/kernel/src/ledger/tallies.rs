//! The wrong tries that an account's home log has counted. [`super::rule`] says what follows from them.

use hushvault_protocol::GUESSES;
use serde::{Deserialize, Serialize};
use tinyvec::ArrayVec;

use super::stamps::Stamp;
use crate::governance::keys::TryId;

/// Is the same for every try of one password at one record from one phone, until the person has seen a verdict.
///
/// Nine fit in a head. A false match, once in 2^48, leaves a wrong guess uncounted, and never refuses the right password.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tag(pub(super) [u8; 6]);

/// A wrong try as a lane holds it. Its tally is the first that has its id or its tag.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Guess {
    pub id: TryId,
    pub tag: Option<Tag>,
}

impl From<TryId> for Guess {
    fn from(id: TryId) -> Self {
        Self { id, tag: None }
    }
}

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

/// An account's tallies, in order, and the tag of each until the account is locked. Only its home ledger makes these.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Tallies(
    pub(super) ArrayVec<[Tallied; GUESSES as usize]>,
    pub(super) [Option<Tag>; GUESSES as usize],
);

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

    pub(super) fn position(&self, of: impl Into<Guess>) -> Option<usize> {
        let Guess { id, tag } = of.into();
        (self.guesses()).position(|it| it.id == id || tag.is_some() && it.tag == tag)
    }

    pub fn guesses(&self) -> impl Iterator<Item = Guess> {
        (self.iter().zip(self.1)).map(|(&Tallied { id, .. }, tag)| Guess { id, tag })
    }

    /// Whether both are tallied, and in this order.
    pub fn is_before(&self, earlier: Guess, later: Guess) -> bool {
        (self.position(earlier)).is_some_and(|at| Some(at) < self.position(later))
    }

    pub fn reported_by(&self, lane: usize) -> usize {
        self.iter()
            .filter(|it| usize::from(it.lane) == lane)
            .count()
    }

    pub fn has(&self, guess: impl Into<Guess>) -> bool {
        self.position(guess).is_some()
    }

    /// Whether a lane's hold has yet to be tallied. After the tenth none has, though the tags are gone.
    pub fn lacks(&self, held: Guess) -> bool {
        !self.has(held) && self.0.len() < GUESSES.into()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Tallied> {
        self.0.iter()
    }
}
