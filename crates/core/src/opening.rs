//! An order that names this incarnation, on its way to a majority.
//!
//! A reopening is a Raft election with the chip as the voter's memory. Nothing of the new era is written or
//! said until some box holds a majority of chips' signed acceptances of one and the same order.

use std::collections::BTreeSet;

use crate::Seat;
use crate::charter::Signature;
use crate::context::Context;
use crate::frame::Frame;
use crate::order::{Incarnation, Reopening};

pub(crate) struct Opening {
    pub order: Reopening,
    /// A box whose chip has not accepted still follows the count, as it may be the only one with a named copy.
    own: Option<Signature>,
    accepted: BTreeSet<Seat>,
    /// Logs whose copy waits to be read from this disk.
    pub to_open: Vec<usize>,
}

impl Opening {
    pub fn new(order: Reopening, own: Option<Signature>) -> Self {
        Self { order, own, accepted: BTreeSet::new(), to_open: Vec::new() }
    }

    pub fn announce(&self, cx: &mut Context) {
        if let Some(signature) = self.own {
            cx.broadcast(&Frame::Accepted { era: self.order.era, signature });
        }
    }

    pub fn has_majority(&self, cx: &Context) -> bool {
        self.accepted.len() >= cx.charter.majority()
    }

    /// Returns true once: for the acceptance that completes the majority.
    pub fn count(&mut self, cx: &Context, seat: Seat, signature: &Signature) -> bool {
        let counts = !self.has_majority(cx)
            && !self.accepted.contains(&seat)
            && cx
                .charter
                .seats
                .get(usize::from(seat))
                .is_some_and(|holder| holder.chip.signed(&self.order.acceptance(), signature));
        counts && self.accepted.insert(seat) && self.has_majority(cx)
    }

    /// One for every seat, whether or not its box was there.
    pub fn voters(&self, cx: &Context) -> Vec<Incarnation> {
        let named = |seat| self.order.incarnations.iter().copied().find(|one| one.seat() == seat);
        cx.charter.all_seats().map(|seat| named(seat).unwrap_or(Incarnation::vacancy(seat))).collect()
    }
}
