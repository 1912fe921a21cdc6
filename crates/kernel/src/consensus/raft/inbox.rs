//! The batches that a leader has been sent. At each beat it makes an entry of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::node::Node;
use crate::base::Seat;
use crate::base::tuning::{ENTRY_BYTES, MAX_INBOX_BYTES, MAX_UNCOMMITTED_BYTES};
use crate::consensus::context::Context;

#[derive(Default)]
pub(super) struct Inbox {
    batches: VecDeque<Bytes>,
    bytes: usize,
    next_entry: Duration,
    /// For each box of this site, a bit for each of the last beats that had no batch of it. The lowest is the next beat's.
    missed: BTreeMap<Seat, u16>,
    /// The regulars that have sent none for this beat. One that missed the last does not count.
    awaited: BTreeSet<Seat>,
}

impl Inbox {
    /// A batch that does not fit is dropped, and its box sends it again.
    pub fn receive(&mut self, cx: &Context, from: Seat, batch: Bytes) {
        if cx.is_in_this_site(from) {
            *self.missed.entry(from).or_default() &= !1;
            if cx.now + cx.tuning.batch / 2 >= self.next_entry {
                self.awaited.remove(&from);
            }
        }
        if self.bytes + batch.len() <= MAX_INBOX_BYTES {
            self.bytes += batch.len();
            self.batches.push_back(batch);
        }
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Duration> {
        (!self.batches.is_empty()).then(|| self.cuts_at(cx))
    }

    /// A neighbour's batch that just missed an entry would wait a whole beat, so a regular is given a little longer.
    pub fn cuts_at(&self, cx: &Context) -> Duration {
        self.next_entry
            + if self.awaited.is_empty() {
                Duration::ZERO
            } else {
                cx.tuning.batch / 4
            }
    }

    pub fn cut_entries(&mut self, cx: &Context, node: &mut Node) {
        if self.cuts_at(cx) > cx.now {
            return;
        }
        self.next_entry = cx.host.next_beat(cx, Duration::ZERO);
        // Each site's round waits for this entry, so a wait for a box that only sometimes has a batch would delay all logs.
        self.awaited.clear();
        for (seat, missed) in &mut self.missed {
            let is_regular = *missed & 1 == 0 && missed.count_ones() <= 1;
            self.awaited.extend(is_regular.then_some(*seat));
            *missed = *missed << 1 | 1;
        }
        let has_room = |node: &Node| {
            node.raw.raft.uncommitted_size() < MAX_UNCOMMITTED_BYTES && !node.is_choked()
        };
        while !self.batches.is_empty() && node.raw.raft.lead_transferee.is_none() && has_room(node)
        {
            let mut entry = Vec::with_capacity(self.bytes.min(ENTRY_BYTES));
            while let Some(batch) = self
                .batches
                .pop_front_if(|batch| entry.is_empty() || entry.len() + batch.len() <= ENTRY_BYTES)
            {
                entry.extend_from_slice(&batch);
            }
            self.bytes -= entry.len();
            // If Raft drops it, the boxes send their batches again.
            let _ = node.raw.propose(Vec::new(), entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::context;

    #[test]
    fn a_box_that_has_missed_one_beat_is_waited_for_at_the_next() {
        let (mut inbox, mut cx) = (Inbox::default(), context(3));
        let (mut node, beat) = (Node::new(&cx, 0, 1, Default::default()), cx.tuning.batch);
        inbox.cut_entries(&cx, &mut node);
        for last_beat in [Duration::ZERO, beat] {
            cx.situation.now = last_beat;
            inbox.cut_entries(&cx, &mut node);
            cx.situation.now += beat / 12;
            inbox.receive(&cx, 0, Bytes::new());
        }
        assert_eq!(inbox.wake_at(&cx), Some(2 * beat + beat / 4));
        cx.situation.now += beat;
        inbox.receive(&cx, 0, Bytes::new());
        inbox.cut_entries(&cx, &mut node);
        assert_eq!(inbox.wake_at(&cx), None, "both batches have left");
    }

    #[test]
    fn a_box_that_has_a_batch_at_every_other_beat_is_soon_not_waited_for() {
        let (mut inbox, mut cx) = (Inbox::default(), context(3));
        let mut node = Node::new(&cx, 0, 1, Default::default());
        let waits = [true, false, true, false, true, false].map(|has_a_batch| {
            if has_a_batch {
                inbox.receive(&cx, 0, Bytes::new());
            }
            cx.situation.now = inbox.cuts_at(&cx);
            inbox.cut_entries(&cx, &mut node);
            !inbox.awaited.is_empty()
        });
        assert_eq!(waits, [true, false, true, false, false, false]);
    }
}
