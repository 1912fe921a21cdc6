//! An order that names this incarnation, on its way to a majority.
//!
//! A reopening is a Raft election with the chip as the voter's memory. Nothing of the new era is written or
//! said until a box with the named copy of a log has checked the order against that very copy: its custodians,
//! its chips, and a majority of their signed acceptances. What the box knows besides may be rolled back.

use std::collections::BTreeMap;

use crate::base::hardware::{Position, first_term};
use crate::base::{Seat, Signature, encode};
use crate::charter::amendment::{CharterCommand, InForce};
use crate::charter::order::{Incarnation, OrderError, OrderId, SignedOrder};
use crate::context::Context;
use crate::frames::{Batch, Entry, Frame, Payload};

#[derive(Clone)]
pub(crate) struct Opening {
    pub signed: SignedOrder,
    pub id: OrderId,
    /// A box whose chip has not accepted still follows the count, as it may be the only one with a named copy.
    pub own: Option<Signature>,
    /// Not yet verified: only a copy can say whose chips count.
    accepted: BTreeMap<Seat, Signature>,
}

impl Opening {
    pub fn new(signed: SignedOrder) -> Self {
        Self {
            id: signed.order.id(),
            signed,
            own: None,
            accepted: BTreeMap::new(),
        }
    }

    pub fn era(&self) -> u32 {
        self.signed.order.era
    }

    /// The term before the first election. Stand-in chips that are put back forget their era, so two forks may share
    /// one. They must not share terms as well, since only those tell their ledgers and records apart.
    pub fn term(&self) -> u64 {
        let [a, b, c, d, ..] = self.id.0;
        first_term(self.era()) + u64::from(u32::from_le_bytes([a, b, c, d]) / 2)
    }

    /// Only an order that gives up exactness has one. Every box that opens the named copy adds this same entry, so nothing
    /// of the era commits without it. And an era's first entry is below the floor, so no later order undoes it.
    pub fn first_entry(&self, log: usize) -> Option<Entry> {
        let order = Some(&self.signed.order).filter(|order| order.inexact)?;
        let command = CharterCommand::ReopenedInexactly(order.era);
        let batch = Batch::enacting(Incarnation::vacancy(0), Default::default(), [command]);
        Some(Entry {
            at: Position {
                term: self.term(),
                index: order.copies[log].index.saturating_add(1),
            },
            payload: Payload::Batches(encode(&batch).into()),
        })
    }

    pub fn announce(&self, cx: &mut Context) {
        if let Some(signature) = self.own {
            cx.broadcast(&Frame::Accepted(self.id, cx.me.seat(), signature));
        }
    }

    pub fn has_majority(&self, cx: &Context) -> bool {
        (self.signed.order).is_carried_by(&cx.charter, self.accepted.keys().copied())
    }

    /// Others may need this chip's acceptance, so that comes before any number of theirs.
    pub fn support(&self) -> (bool, usize) {
        (self.own.is_some(), self.accepted.len())
    }

    /// Returns true once: for the acceptance that completes the majority.
    pub fn count(&mut self, cx: &Context, seat: Seat, signature: Signature) -> bool {
        !self.has_majority(cx)
            && self.accepted.insert(seat, signature).is_none()
            && self.has_majority(cx)
    }

    /// One for every seat, whether or not its box was there.
    pub fn voters(&self, cx: &Context) -> Vec<Incarnation> {
        let named = |seat| {
            self.signed
                .order
                .incarnations
                .iter()
                .copied()
                .find(|one| one.seat() == seat)
        };
        cx.charter
            .all_seats()
            .map(|seat| named(seat).unwrap_or(Incarnation::vacancy(seat)))
            .collect()
    }

    /// Each seat that counts has had one chip from the copy's last commit to its end. So a majority of them
    /// includes a chip that acknowledged the first commit which the copy lacks, if there is one.
    pub fn check(&self, cx: &Context, copy: &InForce) -> Result<(), OrderError> {
        self.signed.verify(copy, &cx.keys.roster_key())?;
        let acceptance = self.signed.order.acceptance();
        let genuine = self.accepted.iter().filter(|(seat, signature)| {
            let holder = copy.charter.seats.get(usize::from(**seat));
            !copy.changing_hands.contains(seat)
                && holder.is_some_and(|it| it.chip.signed(&acceptance, signature))
        });
        let all_count = self
            .signed
            .order
            .incarnations
            .iter()
            .all(|one| copy.counts(one.tenure()));
        let genuine = genuine.map(|(seat, _)| *seat);
        if all_count && self.signed.order.is_carried_by(&copy.charter, genuine) {
            Ok(())
        } else {
            Err(OrderError::Uncounted)
        }
    }
}
