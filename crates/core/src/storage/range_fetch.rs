//! The quick way to the records of newly fetched blocks. New accounts take consecutive slots, so their
//! records are asked for as plain ranges of the file, several at a time, and opened by the store.
//!
//! It tries this disk, then the peer that sent the blocks, once. What is left over goes to [`super::repair`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::{Task, Throttle};
use crate::base::Seat;
use crate::base::tuning::{RANGES_IN_FLIGHT, REPLY_TICKS};
use crate::context::Context;
use crate::frames::{Frame, LogFrame};
use crate::ledger::Ledger;
use crate::ledger::record::{Locator, NO_VERSION, Slot};
use crate::operator::Notice;

/// The records that are missing in one range of the file, by rising slot. It is never empty.
type Missing = Vec<Locator>;

#[derive(Default)]
pub(super) struct RangeFetch {
    log: usize,
    peer: Seat,
    unasked: VecDeque<Missing>,
    /// By first slot.
    asked: BTreeMap<Slot, Missing>,
    store_jobs: usize,
    last_progress: Duration,
}

impl RangeFetch {
    pub fn new(log: usize) -> Self {
        Self {
            log,
            ..Self::default()
        }
    }

    pub fn is_idle(&self) -> bool {
        self.store_jobs == 0 && self.unasked.is_empty() && self.asked.is_empty()
    }

    /// This disk comes first: after damage to the ledger file, it still has all the records.
    pub fn begin(&mut self, cx: &mut Context, ledger: &Ledger, peer: Seat, slots: Range<Slot>) {
        let filled = slots
            .filter_map(|slot| ledger.locator(slot))
            .filter(|at| at.version != NO_VERSION);
        self.peer = peer;
        self.store(cx, Task::FindMissing(filled.collect()));
    }

    pub fn found_missing(&mut self, cx: &mut Context, missing: &[Locator]) {
        self.store_jobs -= 1;
        let span = cx.tuning.chunk_records as Slot;
        self.unasked.extend(
            missing
                .chunk_by(|a, b| a.slot / span == b.slot / span)
                .map(<[_]>::to_vec),
        );
        if !missing.is_empty() {
            cx.notice(Notice::FetchingRecords {
                log: self.log,
                count: missing.len(),
                from: self.peer,
            });
        }
    }

    /// Asks for more, or gives up on a silent peer and returns all that is still missing.
    pub fn poll(&mut self, cx: &mut Context, throttle: &mut Throttle) -> Vec<Locator> {
        if self.asked.is_empty() {
            self.last_progress = cx.now;
        }
        while self.asked.len() < RANGES_IN_FLIGHT
            && throttle.is_open(cx)
            && let Some(range) = self.unasked.pop_front()
        {
            let (first, last) = (range[0].slot, range[range.len() - 1].slot);
            let frame = LogFrame::GetRange {
                first,
                slots: last - first + 1,
            };
            cx.send(self.peer, &Frame::Log(self.log as u8, frame));
            throttle.fetched(cx, range.len() * Locator::LEN);
            self.asked.insert(first, range);
        }
        if self.asked.is_empty() || cx.within(REPLY_TICKS, self.last_progress) {
            return Vec::new();
        }
        cx.notice(Notice::SilentSource {
            log: self.log,
            seat: self.peer,
        });
        std::mem::take(&mut self.asked)
            .into_values()
            .chain(self.unasked.drain(..))
            .flatten()
            .collect()
    }

    pub fn take(&mut self, cx: &mut Context, ledger: &Ledger, first: Slot, bytes: Bytes) {
        let Some(mut wanted) = self.asked.remove(&first) else {
            return;
        };
        self.last_progress = cx.now;
        // A slot may have been erased or filled anew meanwhile, and must not get its old record back.
        wanted.retain(|locator| ledger.holds(locator));
        self.store(
            cx,
            Task::PutRange {
                wanted,
                first,
                bytes,
            },
        );
    }

    pub fn written(&mut self) {
        self.store_jobs -= 1;
    }

    fn store(&mut self, cx: &mut Context, task: Task) {
        self.store_jobs += 1;
        cx.store(self.log, task);
    }
}
