//! An order that waits for this box's chip.
//!
//! A chip that accepts has left its era for good, and is stranded if the order then opens nothing. So, as in Raft's
//! pre-vote, it accepts only once a majority say that they would. No promise rests on what they say.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::Seat;
use crate::base::tuning::{ANNOUNCE_TICKS, JOIN_MEMORY_TICKS};
use crate::charter::order::{OrderId, SignedOrder};
use crate::context::Situation;
use crate::disk::journal::Job;

#[derive(Default)]
pub(super) struct Canvass {
    waiting: Option<(OrderId, SignedOrder)>,
    /// The chip is asked again and again, since its marks may rise meanwhile.
    next_question: Duration,
    /// The last word from each seat, which may come before the order does.
    willing: BTreeMap<Seat, (OrderId, Duration)>,
}

impl Canvass {
    pub fn begin(&mut self, signed: SignedOrder) {
        self.waiting = Some((signed.order.id(), signed));
        self.next_question = Duration::ZERO;
    }

    pub fn heard(&mut self, cx: &Situation, seat: Seat, order: OrderId) {
        self.willing.insert(seat, (order, cx.now));
    }

    pub fn refused(&mut self, order: OrderId) {
        self.waiting.take_if(|(id, _)| *id == order);
    }

    /// `era` is the box's. If that is the order's already, the chip has nothing to lose.
    pub fn next_job(&mut self, cx: &Situation, era: u32) -> Option<Job> {
        let (id, signed) = self.waiting.as_ref()?;
        let agrees = |(order, at): &(OrderId, _)| order == id && cx.within(JOIN_MEMORY_TICKS, *at);
        let willing = self.willing.iter().filter(|(_, word)| agrees(word));
        let seats = willing.map(|(seat, _)| *seat);
        if signed.order.is_carried_by(&cx.charter, seats) || signed.order.era <= era {
            return Some(Job::Accept(self.waiting.take()?.1.into()));
        }
        (cx.now >= self.next_question).then(|| {
            self.next_question = cx.now + cx.ticks(ANNOUNCE_TICKS);
            Job::Consider(signed.clone().into())
        })
    }
}
