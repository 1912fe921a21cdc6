//! The quick way to the records of newly fetched blocks. New accounts take consecutive slots, so their
//! records are asked for as plain stretches of the file, several at a time, and opened on the shelf.
//!
//! It tries this disk, then the peer that sent the blocks, once. What is left over goes to the wants.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::{REPLY_TICKS, Throttle};
use crate::context::Context;
use crate::frame::{Frame, LogFrame};
use crate::record::{Locator, NO_VERSION, Slot};
use crate::shelf::Task;
use crate::{Ledger, Notice, Seat};

/// Stretches on their way at once. Those of all five logs fit in one link's queue.
const WINDOW: usize = 4;

/// The records that are lacking in one stretch of the file, by rising slot. It is never empty.
type Stretch = Vec<Locator>;

#[derive(Default)]
pub(super) struct Haul {
    log: usize,
    peer: Seat,
    unasked: VecDeque<Stretch>,
    /// By first slot.
    asked: BTreeMap<Slot, Stretch>,
    shelf_jobs: usize,
    last_progress: Duration,
}

impl Haul {
    pub fn new(log: usize) -> Self {
        Self { log, ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.shelf_jobs == 0 && self.unasked.is_empty() && self.asked.is_empty()
    }

    /// This disk comes first: after damage to the ledger file, it still has all the records.
    pub fn begin(&mut self, cx: &mut Context, ledger: &Ledger, peer: Seat, slots: Range<Slot>) {
        let filled = slots.filter_map(|slot| ledger.locator(slot)).filter(|at| at.version != NO_VERSION);
        self.peer = peer;
        self.shelve(cx, Task::Seek(filled.collect()));
    }

    pub fn sought(&mut self, cx: &mut Context, lacking: &[Locator]) {
        self.shelf_jobs -= 1;
        let span = cx.pace.chunk_records as Slot;
        self.unasked.extend(lacking.chunk_by(|a, b| a.slot / span == b.slot / span).map(<[_]>::to_vec));
        if !lacking.is_empty() {
            cx.notice(Notice::FetchingRecords { log: self.log, count: lacking.len(), from: self.peer });
        }
    }

    /// Asks for more, or gives up on a silent peer and returns all that is still lacking.
    pub fn poll(&mut self, cx: &mut Context, throttle: &mut Throttle) -> Vec<Locator> {
        if self.asked.is_empty() {
            self.last_progress = cx.now;
        }
        while self.asked.len() < WINDOW
            && throttle.is_open(cx)
            && let Some(stretch) = self.unasked.pop_front()
        {
            let (first, last) = (stretch[0].slot, stretch[stretch.len() - 1].slot);
            let frame = LogFrame::WantStretch { first, slots: last - first + 1 };
            cx.send(self.peer, &Frame::Log(self.log as u8, frame));
            throttle.fetched(cx, stretch.len() * Locator::LEN);
            self.asked.insert(first, stretch);
        }
        if self.asked.is_empty() || cx.within(REPLY_TICKS, self.last_progress) {
            return Vec::new();
        }
        cx.notice(Notice::SilentSource { log: self.log, seat: self.peer });
        std::mem::take(&mut self.asked).into_values().chain(self.unasked.drain(..)).flatten().collect()
    }

    pub fn take(&mut self, cx: &mut Context, ledger: &Ledger, first: Slot, bytes: Bytes) {
        let Some(mut wanted) = self.asked.remove(&first) else { return };
        self.last_progress = cx.now;
        // A slot may have been erased or filled anew meanwhile, and must not get its old record back.
        wanted.retain(|locator| ledger.holds(locator));
        self.shelve(cx, Task::Stow { wanted, first, bytes });
    }

    pub fn stowed(&mut self) {
        self.shelf_jobs -= 1;
    }

    fn shelve(&mut self, cx: &mut Context, task: Task) {
        self.shelf_jobs += 1;
        cx.shelve(self.log, task);
    }
}
