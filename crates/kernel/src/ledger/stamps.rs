//! Applying a command reads no disk: it carries its account's head, and its batch says when that was true.
//!
//! Every box keeps in memory what has changed in the last [`Sizes::window`] entries. So a log voids a head that is
//! older than that, and otherwise knows whether it is still true. Boxes keep more, and not all the same, so the stamp
//! is tested before memory is.

use bytes::BytesMut;
use serde::{Deserialize, Serialize};

use super::Ledger;
use super::head::Head;
use crate::base::hardware::Position;
use crate::base::{LOGS, encode};
use crate::governance::keys::{AccountHash, TryId};
use crate::store::Sizes;

/// How far a box had applied one log. Every entry of a new era comes after all of an older one, even those undone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub era: u32,
    pub index: u64,
}

/// One for each log.
pub(crate) type Stamps = [Stamp; LOGS];

impl From<Position> for Stamp {
    fn from(at: Position) -> Self {
        let (era, index) = (at.era(), at.index);
        Self { era, index }
    }
}

/// A batch's heads, end to end: one for each command that needs one, in their order.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CarriedHeads(BytesMut);

/// It is decoded only if memory has nothing newer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Carried<'a> {
    pub(super) head: &'a [u8],
    pub(super) older_write: Option<TryId>,
}

impl CarriedHeads {
    pub fn push(&mut self, head: &Head) {
        let carried = Carried {
            head: &head.to_bytes(),
            older_write: head.older_write,
        };
        self.0.extend_from_slice(&encode(&carried));
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Carried<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let carried;
            (carried, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(carried)
        })
    }
}

impl Ledger {
    pub(crate) fn stamp(&self) -> Stamp {
        self.tip.through.into()
    }

    pub(super) fn window(&self) -> u64 {
        Sizes::of(&self.in_force.charter).window
    }

    /// The head that a command is ruled on, or `None` if it is void. `write` is the id that it may ask about.
    pub(super) fn head_for(
        &self,
        (account, write): (AccountHash, Option<TryId>),
        carried: Carried,
    ) -> Option<Head> {
        let (now, then) = (self.stamp(), self.batch.stamps[self.log()]);
        if then.era != now.era || then.index + self.window() < now.index {
            return None;
        }
        let was_done = carried.older_write.is_some() && carried.older_write == write;
        self.overlay(account, carried.head, write.map(|id| (id, was_done)))
    }
}
