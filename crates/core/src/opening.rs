//! An order that this box's chip has accepted, on its way to a majority.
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
    own: Signature,
    accepted: BTreeSet<Seat>,
}

impl Opening {
    pub fn new(order: Reopening, own: Signature) -> Self {
        Self { order, own, accepted: BTreeSet::new() }
    }

    pub fn announce(&self, cx: &mut Context) {
        cx.broadcast(&Frame::Accepted { era: self.order.era, signature: self.own });
    }

    /// Returns true once: for the acceptance that completes the majority.
    pub fn count(&mut self, cx: &Context, seat: Seat, signature: &Signature) -> bool {
        let majority = cx.charter.majority();
        let counts = self.accepted.len() < majority
            && !self.accepted.contains(&seat)
            && cx
                .charter
                .seats
                .get(usize::from(seat))
                .is_some_and(|holder| holder.chip.signed(&self.order.acceptance(), signature));
        counts && self.accepted.insert(seat) && self.accepted.len() == majority
    }

    /// One for every seat, whether or not its box was there.
    pub fn voters(&self, cx: &Context) -> Vec<Incarnation> {
        let named = |seat| self.order.incarnations.iter().copied().find(|one| one.seat() == seat);
        cx.charter.all_seats().map(|seat| named(seat).unwrap_or(Incarnation::vacancy(seat))).collect()
    }
}
