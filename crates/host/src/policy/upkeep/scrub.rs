//! The scrub reads the store over and over, so that damage is found before anyone needs what it hit.
//!
//! A pass goes through the records from the newest down, and then through the ledger file. The newest come
//! first because an old, truncated or missing file lacks those. While the scrub keeps finding damage it
//! runs flat out, and a box that has just started does not ask for its seat.

use std::time::Duration;

use super::Task;
use crate::kernel::{self, Files, Head, Ledger, Situation, Slot};
use crate::policy::context::Context;
use crate::policy::tuning::{SCRUB_PASS_TICKS, SCRUB_STEP_TICKS};
use crate::policy::words::Notice;

enum Place {
    /// The slots below this one are still to check.
    Records(Slot),
    Blocks(Head),
    /// The block after this head must be fetched again.
    Broken(Head),
    Resting,
}

pub(super) struct Scrub {
    log: usize,
    place: Place,
    urgent: bool,
    /// `None` while the store is checking.
    next_step: Option<Duration>,
}

impl Scrub {
    pub fn new(log: usize, ledger: &Ledger) -> Self {
        let slots = ledger.slots();
        Self {
            log,
            place: Place::Records(slots),
            urgent: slots > 0,
            next_step: Some(Duration::ZERO),
        }
    }

    pub fn is_urgent(&self) -> bool {
        self.urgent
    }

    pub fn is_checking(&self) -> bool {
        self.next_step.is_none()
    }

    pub fn is_due(&self, cx: &Situation) -> bool {
        self.next_step.is_some_and(|at| at <= cx.now)
    }

    /// `flushed` is how much of the ledger file has been written.
    pub fn step(&mut self, cx: &mut Context, ledger: &Ledger, flushed: u64) {
        match self.place {
            Place::Records(0) => {
                (self.place, self.urgent) = (Place::Blocks(Head::default()), false)
            }
            Place::Records(end) => {
                let start = end.saturating_sub(cx.tuning.chunk_records as Slot);
                (self.place, self.next_step) = (Place::Records(start), None);
                cx.store(
                    self.log,
                    Task::CheckRecords(
                        (start..end)
                            .filter_map(|slot| ledger.locator(slot))
                            .collect(),
                    ),
                );
            }
            Place::Blocks(head) if head.offset < flushed => {
                self.next_step = None;
                cx.store(self.log, Task::CheckBlocks(head));
            }
            Place::Blocks(_) => {
                (self.place, self.next_step) =
                    (Place::Resting, Some(cx.now + cx.ticks(SCRUB_PASS_TICKS)))
            }
            Place::Broken(_) => {}
            Place::Resting => self.place = Place::Records(ledger.slots()),
        }
    }

    pub fn checked_records(&mut self, cx: &mut Context, damaged: usize) {
        self.urgent = damaged > 0;
        self.next_step = Some(cx.now + cx.ticks(if self.urgent { 0 } else { SCRUB_STEP_TICKS }));
        if self.urgent {
            cx.notice(Notice::DamagedRecords {
                log: self.log,
                count: damaged,
            });
        }
    }

    pub fn checked_blocks(&mut self, cx: &mut Context, reached: Head) {
        self.next_step = Some(cx.now + cx.ticks(SCRUB_STEP_TICKS));
        if matches!(self.place, Place::Blocks(from) if from == reached) {
            self.place = Place::Broken(reached);
            cx.notice(kernel::Notice::DamagedLedger(self.log));
        } else {
            self.place = Place::Blocks(reached);
        }
    }

    pub fn broken_block(&self) -> Option<Head> {
        match self.place {
            Place::Broken(head) => Some(head),
            _ => None,
        }
    }

    /// How many of a peer's bytes mend the broken block.
    pub fn mend(&mut self, cx: &Situation, mut files: Files, offset: u64, bytes: &[u8]) -> usize {
        let Some(head) = self.broken_block().filter(|head| head.offset == offset) else {
            return 0;
        };
        let mended = files.mend(head, bytes);
        if mended != head {
            (self.place, self.next_step) = (Place::Blocks(mended), Some(cx.now));
        }
        (mended.offset - offset) as usize
    }
}
