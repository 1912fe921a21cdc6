//! Answers peers that ask for blocks and records, straight from the disk. The asker verifies what it gets.

use std::time::Duration;

use bytes::Bytes;

use super::Task;
use super::throttle::Throttle;
use crate::kernel::{Files, Locator, Seat, Situation};
use crate::policy::context::Context;
use crate::policy::messages::{LogMessage, Records};
use crate::policy::tuning::{MAX_LENT_RECORDS, STANDSTILL_TICKS};

pub(super) struct Lender {
    log: usize,
    throttle: Throttle,
    /// The ledger's last entry while the log waits for a commit, and since when it has been that one.
    waits_at: Option<(u64, Duration)>,
}

impl Lender {
    pub fn new(log: usize) -> Self {
        Self {
            log,
            throttle: Throttle::default(),
            waits_at: None,
        }
    }

    /// A log that cannot commit has no clients to make room for, and may be waiting for the very boxes that borrow.
    pub fn tick(&mut self, cx: &Situation, files: &Files) {
        let through = files.awaits_a_commit().then(|| files.ledger().through());
        if self.waits_at.map(|(at, _)| at) != through {
            self.waits_at = through.map(|at| (at, cx.now));
        }
        if self.has_waited(cx, STANDSTILL_TICKS) {
            self.throttle = Throttle::default();
        }
    }

    /// Whether the log has had entries to commit for longer than this, and has committed none.
    pub fn has_waited(&self, cx: &Situation, ticks: u32) -> bool {
        (self.waits_at).is_some_and(|(_, since)| !cx.within(ticks, since))
    }

    pub fn receive(&self, cx: &mut Context, mut files: Files, asker: Seat, request: LogMessage) {
        let ledger = files.ledger();
        match request {
            LogMessage::GetBlocks { offset } if !cx.store_is_busy() => {
                self.lend_blocks(cx, asker, offset)
            }
            LogMessage::GetRecords {
                request,
                through,
                wanted,
            } => {
                let knows_better = !ledger.is_lent() && ledger.through() >= through;
                let superseded = |locator: &Locator| knows_better && !ledger.holds(locator);
                let (superseded, wanted): (Vec<_>, Vec<_>) = wanted
                    .into_iter()
                    .take(MAX_LENT_RECORDS)
                    .partition(superseded);
                let reply = Records {
                    request,
                    found: Bytes::new(),
                    superseded,
                };
                if wanted.is_empty() {
                    // A box that rebuilds waits for its leader to say this, and a slow store may be minutes behind.
                    cx.say(asker, self.log, LogMessage::Records(reply));
                } else if !cx.store_is_busy() {
                    cx.queue(files.hand_over_records());
                    cx.store(self.log, Task::ReadRecords(asker, wanted, reply));
                }
            }
            _ => {}
        }
    }

    /// If it is busy, the asker goes on to the next peer. Records are not refused: they end what was begun.
    pub fn lend_blocks(&self, cx: &mut Context, asker: Seat, offset: u64) {
        if self.throttle.is_open(cx) {
            cx.store(self.log, Task::ReadBlocks(asker, offset))
        } else {
            cx.say(asker, self.log, LogMessage::Busy);
        }
    }

    /// Sends what the store has read.
    pub fn reply(&mut self, cx: &mut Context, asker: Seat, reply: LogMessage) {
        if let LogMessage::Blocks { bytes, .. }
        | LogMessage::Records(Records { found: bytes, .. }) = &reply
        {
            self.throttle.lent(cx, bytes.len());
        }
        cx.say(asker, self.log, reply);
    }
}
