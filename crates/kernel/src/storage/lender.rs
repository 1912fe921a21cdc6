//! Answers peers that ask for blocks and records, straight from the disk. The asker verifies what it gets.

use bytes::Bytes;

use super::Task;
use super::throttle::Throttle;
use super::writer::Writer;
use crate::base::Seat;
use crate::base::tuning::MAX_LENT_RECORDS;
use crate::context::Context;
use crate::frames::{Frame, LogFrame, Records};
use crate::ledger::Ledger;
use crate::ledger::record::Locator;

pub(super) struct Lender {
    log: usize,
    throttle: Throttle,
}

impl Lender {
    pub fn new(log: usize) -> Self {
        Self {
            log,
            throttle: Throttle::default(),
        }
    }

    pub fn receive(
        &self,
        cx: &mut Context,
        ledger: &Ledger,
        writer: &mut Writer,
        asker: Seat,
        request: LogFrame,
    ) {
        match request {
            _ if cx.store_is_busy() => {}
            // With nothing, the asker goes on to the next peer. Records are not refused: they end what was begun.
            LogFrame::GetBlocks { offset } if !self.throttle.is_open(cx) => {
                cx.send(
                    asker,
                    &Frame::Log(
                        self.log as u8,
                        LogFrame::Blocks {
                            offset,
                            bytes: Bytes::new(),
                        },
                    ),
                );
            }
            LogFrame::GetBlocks { offset } => {
                cx.store(self.log, Task::ReadBlocks { asker, offset })
            }
            LogFrame::GetRecords {
                request,
                through,
                wanted,
            } => {
                let knows_better = !ledger.is_lent() && ledger.through() >= through;
                let superseded = |locator: &Locator| knows_better && !ledger.holds(locator);
                let (superseded, wanted) = wanted
                    .into_iter()
                    .take(MAX_LENT_RECORDS)
                    .partition(superseded);
                let reply = Records {
                    request,
                    found: Bytes::new(),
                    superseded,
                };
                writer.write_records(cx);
                cx.store(
                    self.log,
                    Task::ReadRecords {
                        asker,
                        wanted,
                        reply,
                    },
                );
            }
            _ => {}
        }
    }

    /// Sends what the store has read.
    pub fn reply(&mut self, cx: &mut Context, asker: Seat, reply: LogFrame) {
        if let LogFrame::Blocks { bytes, .. } | LogFrame::Records(Records { found: bytes, .. }) =
            &reply
        {
            self.throttle.lent(cx, bytes.len());
        }
        cx.send(asker, &Frame::Log(self.log as u8, reply));
    }
}
