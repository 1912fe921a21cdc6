//! The scrub reads the store over and over, so that damage is found before anyone needs what it hit.
//!
//! A pass goes through the records from the newest down, and then through the ledger file. The newest come
//! first because an old, truncated or missing file lacks those. While the scrub keeps finding damage it runs flat out.
//!
//! So does its first pass, and the box does not ask for its seat until that is over: nothing else shows that the disk
//! it started from holds what its ledger names. Of the ledger file, that pass hurries through what the start skipped.
//!
//! Damage seldom comes alone, and may lie where a slow pass has already been. So when a box meets a damaged record
//! later on, the scrub begins again with a first pass, and the box is not whole until that is over.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Task;
use crate::kernel::{self, Files, Head, Ledger, Seat, Situation, Slot};
use crate::policy::context::Context;
use crate::policy::tuning::{SCRUB_PASS_TICKS, SCRUB_STEP_TICKS};
use crate::policy::words::Notice;

enum Place {
    /// The slots below this one are still to check.
    Records(Slot),
    Blocks(Head),
    /// It waits for the broken block.
    Broken,
    Resting,
}

pub(super) struct Scrub {
    log: usize,
    place: Place,
    /// During the first pass, how much of the ledger file lies beneath the tables that the box started from.
    first_pass: Option<u64>,
    /// A first pass is to begin at the next step.
    in_doubt: bool,
    /// The last step found damage.
    urgent: bool,
    /// The block after this head must be fetched again. These peers have not supplied it.
    broken: Option<(Head, BTreeSet<Seat>)>,
    /// `None` while the store is checking.
    next_step: Option<Duration>,
}

impl Scrub {
    pub fn new(log: usize, ledger: &Ledger) -> Self {
        let (slots, unread) = (ledger.slots(), ledger.saved_bytes());
        Self {
            log,
            place: Place::Records(slots),
            first_pass: (slots > 0 || unread > 0).then_some(unread),
            in_doubt: false,
            urgent: false,
            broken: None,
            next_step: Some(Duration::ZERO),
        }
    }

    pub fn is_urgent(&self) -> bool {
        self.first_pass.is_some() || self.in_doubt || self.urgent
    }

    /// The disk has lost a record that this box thought it had.
    pub fn doubt(&mut self) {
        self.in_doubt |= self.first_pass.is_none();
    }

    /// The slots that the first pass has yet to come to.
    pub fn unchecked(&self) -> Slot {
        match self.place {
            Place::Records(end) if self.first_pass.is_some() => end,
            _ => 0,
        }
    }

    pub fn is_checking(&self) -> bool {
        self.next_step.is_none()
    }

    pub fn is_due(&self, cx: &Situation) -> bool {
        (self.next_step).is_some_and(|at| at <= cx.now || self.in_doubt)
    }

    /// `flushed` is how much of the ledger file has been written.
    pub fn step(&mut self, cx: &mut Context, ledger: &Ledger, flushed: u64) {
        if std::mem::take(&mut self.in_doubt) {
            (self.place, self.first_pass) = (Place::Records(ledger.slots()), Some(flushed));
        }
        match self.place {
            Place::Records(0) => self.go_on_from(Head::default()),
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
            Place::Blocks(_) => self.rest(cx),
            Place::Broken => {}
            Place::Resting => self.place = Place::Records(ledger.slots()),
        }
    }

    fn go_on_from(&mut self, head: Head) {
        (self.place, self.urgent) = (Place::Blocks(head), false);
        self.first_pass.take_if(|unread| *unread <= head.offset);
        self.broken
            .take_if(|(broken, _)| broken.offset < head.offset);
    }

    fn rest(&mut self, cx: &Situation) {
        (self.place, self.first_pass) = (Place::Resting, None);
        self.next_step = Some(cx.now + cx.ticks(SCRUB_PASS_TICKS));
    }

    fn pause(&mut self, cx: &Situation) {
        let hurries = self.is_urgent();
        self.next_step = Some(cx.now + cx.ticks(if hurries { 0 } else { SCRUB_STEP_TICKS }));
    }

    pub fn checked_records(&mut self, cx: &mut Context, damaged: usize) {
        self.urgent = damaged > 0;
        self.pause(cx);
        if self.urgent {
            self.doubt();
            cx.notice(Notice::DamagedRecords {
                log: self.log,
                count: damaged,
            });
        }
    }

    pub fn checked_blocks(&mut self, cx: &mut Context, reached: Head) {
        if matches!(self.place, Place::Blocks(from) if from == reached) {
            self.place = Place::Broken;
            // A later pass comes to the same block, and the peers that have denied it still count.
            self.broken.take_if(|(broken, _)| *broken != reached);
            self.broken.get_or_insert((reached, BTreeSet::new()));
            cx.notice(kernel::Notice::DamagedLedger(self.log));
        } else {
            self.go_on_from(reached);
        }
        self.pause(cx);
    }

    pub fn broken_block(&self) -> Option<Head> {
        self.broken.as_ref().map(|(head, _)| *head)
    }

    /// Whether so many peers lack the broken block too, if there is one.
    pub fn is_denied_by(&self, peers: usize) -> bool {
        self.broken.iter().all(|(_, by)| by.len() >= peers)
    }

    /// How many of a peer's bytes mend the broken block.
    pub fn mend(
        &mut self,
        cx: &Situation,
        mut files: Files,
        from: Seat,
        offset: u64,
        bytes: &[u8],
    ) -> usize {
        let Some((head, denials)) = self.broken.as_mut().filter(|it| it.0.offset == offset) else {
            return 0;
        };
        let head = *head;
        denials.insert(from);
        let mended = files.mend(head, bytes);
        self.broken.take_if(|_| mended != head);
        if let Place::Broken = self.place {
            if mended != head {
                self.next_step = Some(cx.now);
                self.go_on_from(mended);
            } else if self.is_denied_by(cx.charter.majority()) {
                // It is still asked for. But a block that is lost everywhere must not keep every box from its seat.
                self.rest(cx);
            }
        }
        (mended.offset - offset) as usize
    }
}
