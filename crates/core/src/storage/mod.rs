//! What a box puts in its store, and how it gets back what it lacks.
//!
//! The store itself is in `disk`. These decide what it does, one job each:
//!
//! | | |
//! |---|---|
//! | [`writer`] | writes new records and blocks, and flushes them |
//! | [`block_fetch`] | asks peers for missing blocks of the ledger |
//! | [`range_fetch`] | gets the records of those blocks in bulk |
//! | [`repair`] | gets single missing records, from any peer that has them |
//! | [`scrub`] | rereads everything, and reports damage |
//! | [`lender`] | answers other boxes' fetches and repairs |
//!
//! [`Storage`] passes work between them for one log, and keeps the one rule that joins them: **a block on the disk
//! vouches for its records.** That is what lets a box acknowledge from a flushed ledger, and a rebuild resume.

mod block_fetch;
mod lender;
mod progress;
mod range_fetch;
mod repair;
mod scrub;
mod source;
#[cfg(test)]
mod tests;
mod throttle;
mod writer;

use self::block_fetch::BlockFetch;
use self::lender::Lender;
use self::range_fetch::RangeFetch;
use self::repair::Repair;
use self::scrub::Scrub;
use self::source::Source;
use self::throttle::Throttle;
use self::writer::Writer;
use crate::base::hardware::Position;
use crate::base::{RequestId, Seat};
use crate::context::Context;
use crate::disk::store::{Done, Task};
use crate::frames::{Checkpoint, LogFrame};
use crate::ledger::blocks::{Piece, Tip};
use crate::ledger::record::Locator;
use crate::ledger::{Ledger, Put, SlotChange};

/// Keeps one log's files in step with its ledger.
pub(crate) struct Storage {
    writer: Writer,
    blocks: BlockFetch,
    ranges: RangeFetch,
    repair: Repair,
    scrub: Scrub,
    lender: Lender,
    source: Source,
    /// All that a rebuild fetches is charged to it, and blocks and ranges wait for it.
    throttle: Throttle,
}

impl Storage {
    pub fn new(cx: &Context, log: usize, ledger: &Ledger) -> Self {
        Self {
            writer: Writer::new(cx, log, ledger),
            blocks: BlockFetch::new(cx, log),
            ranges: RangeFetch::new(log),
            repair: Repair::new(log),
            scrub: Scrub::new(log, ledger),
            lender: Lender::new(log),
            source: Source::new(cx, log),
            throttle: Throttle::default(),
        }
    }

    /// Whether the ledger up to this tip is durable, with its records.
    pub fn holds(&self, tip: &Tip) -> bool {
        self.writer.has_flushed(tip)
    }

    pub fn is_whole(&self) -> bool {
        self.lacks_no_record() && !self.scrub.is_urgent()
    }

    fn lacks_no_record(&self) -> bool {
        self.ranges.is_idle() && self.repair.len() == 0
    }

    /// How much of the ledger file is still to be fetched.
    pub fn missing_bytes(&self, ledger: &Ledger) -> u64 {
        self.blocks.missing_bytes(ledger)
    }

    pub fn seconds_left(&self, ledger: &Ledger) -> Option<u64> {
        self.blocks.seconds_left(ledger)
    }

    pub fn missing_records(&self) -> usize {
        self.repair.len()
    }

    /// Where the ledger leaves the records that its commands write.
    pub fn puts(&mut self) -> &mut Vec<Put> {
        &mut self.writer.records
    }

    pub fn applied(&mut self, log_bytes: usize, block: Option<Piece>) {
        self.writer.add(log_bytes, block);
    }

    pub fn fetch_for(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        request_id: RequestId,
        locator: Locator,
    ) {
        self.repair.for_client(cx, ledger, request_id, locator);
    }

    pub fn give_up(&mut self, cx: &mut Context, serving: bool) {
        self.repair.give_up(cx, serving);
    }

    /// Free slots are only certain, and so only scrubbed, on a box whose ledger is `current`.
    pub fn tick(&mut self, cx: &mut Context, ledger: &Ledger, current: bool) {
        let scrubs =
            current && self.lacks_no_record() && !cx.store_is_busy() && self.scrub.is_due(cx);
        self.writer.tick(cx);
        if scrubs {
            self.writer.write_records(cx);
            self.scrub.step(cx, ledger, self.writer.flushed_offset());
        }
    }

    /// Works toward the `goal`, if there is one. `applied` is where a checkpoint would stand.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        goal: Option<&Tip>,
        applied: Position,
    ) {
        self.blocks.goal_offset = goal.map_or(0, |goal| goal.head.offset);
        if let Some(goal) = goal {
            ledger.absorb_tip(goal, |change| self.repair.absorbed(change));
        }
        if self.missing_bytes(ledger) == 0 || !self.ranges.is_idle() {
            self.blocks.end_wait(cx);
        }
        self.fetch_records(cx, ledger);
        // The rule: no block is written, and no more are fetched, while a record of theirs is missing.
        if self.ranges.is_idle() && !self.repair.holds_up_blocks() {
            self.flush_if_due(cx, ledger, goal, applied);
            self.fetch_blocks(cx, ledger);
        }
    }

    fn fetch_records(&mut self, cx: &mut Context, ledger: &Ledger) {
        let left_over = self.ranges.poll(cx, &mut self.throttle);
        self.repair.take_over(ledger, left_over);
        if self.repair.is_due(cx) && !cx.store_is_busy() {
            self.writer.write_records(cx);
            self.repair.ask(cx, ledger, &mut self.source);
        }
    }

    fn flush_if_due(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        goal: Option<&Tip>,
        applied: Position,
    ) {
        let awaited =
            goal.is_some_and(|goal| ledger.through() >= goal.through.index && !self.holds(goal));
        if self.writer.is_flush_due(cx, awaited) {
            if self.missing_bytes(ledger) > 0 && self.writer.has_blocks() {
                self.source.look_nearer();
            }
            self.writer.flush(
                cx,
                Checkpoint {
                    at: applied,
                    tip: ledger.tip().clone(),
                },
            );
        }
    }

    /// Only once the last ones have gone to the store, which bounds the memory that they take.
    fn fetch_blocks(&mut self, cx: &mut Context, ledger: &Ledger) {
        let next = (self.missing_bytes(ledger) > 0).then(|| ledger.head());
        if let Some(head) = next.or(self.scrub.broken_block())
            && !self.writer.has_blocks()
            && self.throttle.is_open(cx)
        {
            self.blocks.ask(cx, ledger, &mut self.source, head.offset);
        }
    }

    pub fn receive(&mut self, cx: &mut Context, ledger: &mut Ledger, from: Seat, frame: LogFrame) {
        match frame {
            LogFrame::Blocks { offset, bytes } => {
                self.take_blocks(cx, ledger, from, offset, &bytes)
            }
            LogFrame::Range { first, bytes } => self.ranges.take(cx, ledger, first, bytes),
            LogFrame::Records(reply) => {
                if from != cx.me.seat() && self.missing_bytes(ledger) > 0 {
                    self.throttle.fetched(cx, reply.found.len() * Locator::LEN);
                }
                if self
                    .repair
                    .take(cx, ledger, reply, &mut self.writer.records)
                {
                    self.source.prefer(from);
                }
            }
            request => self
                .lender
                .receive(cx, ledger, &mut self.writer, from, request),
        }
    }

    fn take_blocks(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        from: Seat,
        offset: u64,
        bytes: &[u8],
    ) {
        let valid = if offset == ledger.head().offset && self.missing_bytes(ledger) > 0 {
            self.absorb_blocks(cx, ledger, from, bytes)
        } else {
            self.scrub
                .mend(cx, offset, bytes, self.writer.flushed_offset())
        };
        if valid == 0 {
            return self.blocks.got_nothing(cx);
        }
        self.writer.add(
            0,
            Some(Piece {
                offset,
                bytes: bytes[..valid].to_vec(),
            }),
        );
        self.source.prefer(from);
        self.throttle.fetched(cx, valid);
        self.blocks.got(cx, ledger, offset + valid as u64);
    }

    /// New slots at the end of the file make one range. Older ones that were filled anew lie scattered.
    fn absorb_blocks(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        from: Seat,
        bytes: &[u8],
    ) -> usize {
        let end = ledger.slots();
        let valid = ledger.absorb_blocks(&cx.keys, bytes, |change| match change {
            SlotChange::Filled(locator) if locator.slot >= end => {}
            change => self.repair.absorbed(change),
        });
        if ledger.slots() > end {
            self.ranges.begin(cx, ledger, from, end..ledger.slots());
        }
        valid
    }

    /// Takes the result of a job of the store's. Returns a checkpoint that has just become durable.
    pub fn done(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        done: Done,
    ) -> Option<Checkpoint> {
        match done {
            Done::Put => {}
            Done::Flushed => return self.writer.flushed(),
            Done::Read { asker, reply } if asker == cx.me.seat() => {
                self.receive(cx, ledger, asker, reply)
            }
            Done::Read { asker, reply } => self.lender.reply(cx, asker, reply),
            Done::FoundMissing(missing) => self.ranges.found_missing(cx, &missing),
            Done::PutRange(missing) => {
                self.ranges.written();
                self.repair.take_over(ledger, missing);
            }
            Done::DamagedRecords(mut damaged) => {
                damaged.retain(|locator| ledger.holds(locator));
                self.scrub.checked_records(cx, damaged.len());
                damaged
                    .into_iter()
                    .for_each(|locator| self.repair.damaged(locator));
            }
            Done::CheckedBlocks(head) => self.scrub.checked_blocks(cx, head),
        }
        None
    }
}
