//! The calls of one rank. A flood can fill any rank, and first come, first served would refuse people in proportion.
//!
//! So three orders take turns, and whoever is ahead of the flood in one of them is served:
//!
//! 1. The latest sign-in. A fixed set of credentials grows old, however large it is.
//! 2. The fewest calls. A flood that is not far larger than its set has to use each many times.
//! 3. Each sender in turn. Calls that have yet to be opened all have their gateway as their sender.
//!
//! Among equals the oldest call is first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hushvault_link::Freshness;

/// Tells gateways apart, within one box.
pub type GatewayNumber = u64;

/// Stands for a call's token, or for its gateway and its pass.
#[derive(Clone, Copy, Default)]
pub struct Sender {
    pub gateway: GatewayNumber,
    pub name: u8,
    pub freshness: Freshness,
}

impl Sender {
    /// Its place in each order, lowest first.
    fn places(self) -> [u64; ORDERS] {
        let Freshness { date, calls } = self.freshness;
        [!date, calls.into(), self.name.into()]
    }
}

const ORDERS: usize = 3;
const BY_SENDER: usize = 2;

pub(super) struct Line<T> {
    /// By number, which is oldest first, each with the time at which it came.
    calls: BTreeMap<u64, (Duration, Sender, T)>,
    /// Each call's place and number.
    orders: [BTreeSet<(u64, u64)>; ORDERS],
    arrivals: u64,
    turn: usize,
    /// Where each order goes on. Only that of senders moves.
    resume_at: [u64; ORDERS],
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self {
            calls: BTreeMap::new(),
            orders: Default::default(),
            arrivals: 0,
            turn: 0,
            resume_at: [0; _],
        }
    }
}

impl<T> Line<T> {
    pub fn len(&self) -> usize {
        self.calls.len()
    }

    /// When the oldest call came.
    pub fn since(&self) -> Option<Duration> {
        self.calls.values().next().map(|(since, ..)| *since)
    }

    pub fn push(&mut self, now: Duration, sender: Sender, call: T) {
        self.arrivals += 1;
        self.calls.insert(self.arrivals, (now, sender, call));
        for (order, place) in self.orders.iter_mut().zip(sender.places()) {
            order.insert((place, self.arrivals));
        }
    }

    pub fn pop_next(&mut self) -> Option<T> {
        let order = &self.orders[self.turn];
        let further_on = order.range((self.resume_at[self.turn], 0)..).next();
        let &(place, number) = further_on.or(order.first())?;
        if self.turn == BY_SENDER {
            self.resume_at[BY_SENDER] = place + 1;
        }
        self.turn = (self.turn + 1) % ORDERS;
        self.remove(number)
    }

    pub fn pop_oldest(&mut self) -> Option<T> {
        self.remove(*self.calls.keys().next()?)
    }

    fn remove(&mut self, number: u64) -> Option<T> {
        let (_, sender, call) = self.calls.remove(&number)?;
        for (order, place) in self.orders.iter_mut().zip(sender.places()) {
            order.remove(&(place, number));
        }
        Some(call)
    }
}
