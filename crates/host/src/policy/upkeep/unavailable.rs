//! The records in force that this disk lacks, and that no peer gave when it was asked. None is ever forgotten: the box
//! counts them as missing, and goes through them again and again, for as long as its own ledger names them.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::kernel::{Ledger, Locator, Situation, Slot};
use crate::policy::context::Context;
use crate::policy::tuning::ASK_AGAIN_TICKS;
use crate::policy::words::Notice;

#[derive(Default)]
pub(super) struct Unavailable {
    slots: BTreeSet<Slot>,
    /// The most peers that have answered for all of them, in one sweep.
    denials: Option<usize>,
    is_reported: bool,
    sweep: Sweep,
}

#[derive(Default)]
struct Sweep {
    begins: Duration,
    next_slot: Slot,
    /// The fewest peers that have answered for any part.
    denials: Option<usize>,
    /// Some part was not found, and was not said to have been replaced.
    has_met_loss: bool,
}

impl Unavailable {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.slots.contains(&slot)
    }

    pub fn insert(&mut self, slot: Slot) {
        if self.slots.insert(slot) {
            (self.denials, self.is_reported, self.sweep) = Default::default();
        }
    }

    pub fn remove(&mut self, slot: Slot) {
        self.slots.remove(&slot);
    }

    /// Whether so many peers have said that they lack them too, since this box's ledger became current.
    pub fn are_denied_by(&self, peers: usize) -> bool {
        self.slots.is_empty() || self.denials >= Some(peers)
    }

    /// Those to ask for now. [`Self::denied`] must follow, unless all of them are found.
    pub fn next(&mut self, cx: &mut Context, ledger: &Ledger) -> Vec<Locator> {
        if self.slots.is_empty() || cx.now < self.sweep.begins {
            return Vec::new();
        }
        let rest = self.slots.range(self.sweep.next_slot..).copied();
        let part = Vec::from_iter(rest.take(cx.tuning.chunk_records));
        match part.last() {
            Some(last) => self.sweep.next_slot = last + 1,
            None => self.end_sweep(cx, ledger.log()),
        }
        let in_force = |slot| ledger.record_in(slot).ok_or_else(|| self.remove(slot));
        part.into_iter().flat_map(in_force).collect()
    }

    pub fn denied(&mut self, peers: usize, are_superseded: bool) {
        self.sweep.has_met_loss |= !are_superseded;
        let fewest = self.sweep.denials.get_or_insert(peers);
        *fewest = peers.min(*fewest);
    }

    fn end_sweep(&mut self, cx: &mut Context, log: usize) {
        if self.sweep.has_met_loss && !std::mem::replace(&mut self.is_reported, true) {
            let count = self.len();
            cx.notice(Notice::RecordsUnavailable { log, count });
        }
        self.denials = self.denials.max(self.sweep.denials);
        self.sweep = Sweep::after_a_rest(cx);
    }
}

impl Sweep {
    fn after_a_rest(cx: &Situation) -> Self {
        Self {
            begins: cx.now + cx.ticks(ASK_AGAIN_TICKS),
            ..Self::default()
        }
    }
}
