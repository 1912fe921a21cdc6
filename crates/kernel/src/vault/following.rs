//! The orders whose acceptances this box counts.
//!
//! Rivals may share an era, and any of them may carry, whichever this box's chip has accepted or refused. The box may
//! be the only one with a copy that the winner names.

use std::time::Duration;

use crate::base::tuning::{FOLLOWED_ORDERS, ORDER_TICKS};
use crate::base::{LOGS, Seat, Signature};
use crate::charter::order::{OrderId, SignedOrder};
use crate::consensus::opening::Opening;
use crate::context::Context;

#[derive(Default)]
pub(super) struct Following {
    /// Each with when it last came, the oldest first.
    orders: Vec<(Opening, Duration)>,
    /// The first of the box's era to have a majority. No other opens anything, or the box would forget its votes.
    pub carried: Option<Opening>,
    /// Logs whose copy waits to be read from this disk for it.
    pub to_open: Vec<usize>,
}

impl Following {
    pub fn follow(&mut self, cx: &Context, signed: SignedOrder) -> &mut Opening {
        let new = Opening::new(signed);
        let known = self.orders.iter().position(|(it, _)| it.id == new.id);
        let opening = known.map_or(new, |at| self.orders.remove(at).0);
        if self.orders.len() == FOLLOWED_ORDERS {
            let worth = |at: &usize| self.orders[*at].0.support();
            let least = (0..FOLLOWED_ORDERS).min_by_key(worth);
            self.orders.remove(least.unwrap_or_default());
        }
        &mut self.orders.push_mut((opening, cx.now)).0
    }

    /// Returns the era that this acceptance opens, if it does.
    pub fn count(
        &mut self,
        cx: &Context,
        order: OrderId,
        seat: Seat,
        signature: Signature,
    ) -> Option<u32> {
        let (opening, _) = self.orders.iter_mut().find(|(it, _)| it.id == order)?;
        let is_first = self.carried.iter().all(|it| it.era() < opening.era());
        (is_first && opening.count(cx, seat, signature)).then(|| {
            self.carried = Some(opening.clone());
            self.to_open = (0..LOGS).collect();
            opening.era()
        })
    }

    pub fn announce(&self, cx: &mut Context) {
        self.orders.iter().for_each(|(it, _)| it.announce(cx));
    }

    pub fn is_empty(&self) -> bool {
        self.orders.is_empty()
    }

    pub fn forget_before(&mut self, era: u32) {
        self.orders.retain(|(it, _)| it.era() >= era);
        if self.carried.take_if(|it| it.era() < era).is_some() {
            self.to_open.clear();
        }
    }

    /// A box that has just resumed seems to serve, by the frames that waited for it, and may be needed for an order.
    pub fn serves_in(&mut self, cx: &Context, era: u32) {
        self.forget_before(era.saturating_add(1));
        self.orders.retain(|(_, at)| cx.within(ORDER_TICKS, *at));
    }
}
