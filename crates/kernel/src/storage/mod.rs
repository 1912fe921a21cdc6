//! What a box puts in its store, and how it gets back what it lacks.
//!
//! The store itself is in `disk`. These decide what it does, one job each:
//!
//! | | |
//! |---|---|
//! | [`writer`] | writes new records and blocks, and flushes them |
//! | [`block_fetch`] | asks peers for missing blocks of the ledger |
//! | [`repair`] | gets missing records, from any peer that has them |
//! | [`scrub`] | rereads everything, and reports damage |
//! | [`lender`] | answers other boxes' fetches and repairs |
//!
//! [`Storage`] passes work between them for one log, and keeps the one rule that joins them: **a block on the disk
//! vouches for its records.** That is what lets a box acknowledge from a flushed ledger, and a rebuild resume.
//!
//! A rebuild goes in rounds. The ledger is lent to the store, which absorbs some blocks. Then their records are
//! fetched, and then both are flushed. The next blocks travel meanwhile.

mod block_fetch;
mod lender;
mod progress;
mod repair;
mod scrub;
mod source;
#[cfg(test)]
mod tests;
mod throttle;
mod writer;

use self::block_fetch::BlockFetch;
use self::lender::Lender;
use self::progress::Progress;
use self::repair::{Reason, Repair};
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
use crate::ledger::saved::SavedTables;
use crate::ledger::{Ledger, Put, chain};

/// Keeps one log's files in step with its ledger.
pub(crate) struct Storage {
    log: usize,
    writer: Writer,
    blocks: BlockFetch,
    repair: Repair,
    scrub: Scrub,
    lender: Lender,
    source: Source,
    /// All that a rebuild fetches is charged to it, and waits for it.
    throttle: Throttle,
    progress: Progress,
    /// Where the ledger file must reach, while a restore waits for it.
    goal_offset: u64,
    /// A peer's blocks that wait for their round. They have not been opened yet.
    fetched: Option<(Seat, Piece)>,
    /// While the store absorbs a peer's blocks, where they would end.
    absorbing: Option<(Seat, u64)>,
}

impl Storage {
    pub fn new(cx: &Context, log: usize, ledger: &Ledger) -> Self {
        Self {
            log,
            writer: Writer::new(cx, log, ledger),
            blocks: BlockFetch::new(cx, log),
            repair: Repair::new(log),
            scrub: Scrub::new(log, ledger),
            lender: Lender::new(log),
            source: Source::new(cx, log),
            throttle: Throttle::default(),
            progress: Progress::default(),
            goal_offset: 0,
            fetched: None,
            absorbing: None,
        }
    }

    /// Whether the ledger up to this tip is durable, with its records.
    pub fn holds(&self, tip: &Tip) -> bool {
        self.writer.has_flushed(tip)
    }

    pub fn is_whole(&self) -> bool {
        self.repair.is_idle() && !self.scrub.is_urgent()
    }

    /// Whether nothing here would need the ledger's tables if they were lent now.
    pub fn can_lend(&self) -> bool {
        self.repair.is_idle() && !self.scrub.is_checking()
    }

    pub fn can_save(&self) -> bool {
        self.can_lend() && !self.writer.is_flushing()
    }

    /// The flush comes first, since saved tables vouch for their records as blocks do.
    pub fn save(&mut self, cx: &mut Context, ledger: &mut Ledger, at: Position, to: SavedTables) {
        self.writer.flush(cx, ledger, at);
        cx.store(self.log, Task::Save(ledger.lend(), to));
    }

    /// How much of the ledger file is still to be fetched.
    pub fn missing_bytes(&self, ledger: &Ledger) -> u64 {
        self.goal_offset.saturating_sub(ledger.head().offset)
    }

    pub fn seconds_left(&self) -> Option<u64> {
        self.progress.seconds_left
    }

    /// With those of the blocks that are still to be fetched.
    pub fn missing_records(&self, ledger: &Ledger, goal: Option<&Tip>) -> u64 {
        let later = goal.map_or(0, |goal| goal.records.saturating_sub(ledger.tip().records));
        later + self.repair.len() as u64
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
    pub fn tick(&mut self, cx: &mut Context, ledger: &Ledger, goal: Option<&Tip>, current: bool) {
        let record_bytes = self.missing_records(ledger, goal) * Locator::LEN as u64;
        let missing =
            |goal: &Tip| goal.head.offset.saturating_sub(ledger.head().offset) + record_bytes;
        self.progress.tick(cx, self.log, goal.map_or(0, missing));
        self.writer.tick(cx);
        if current && self.repair.is_idle() && !cx.store_is_busy() && self.scrub.is_due(cx) {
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
        self.goal_offset = goal.map_or(0, |goal| goal.head.offset);
        if !ledger.is_lent() {
            if let Some(goal) = goal {
                self.repair.want(cx, Reason::New, &ledger.absorb_tip(goal));
            }
            self.fetch_records(cx, ledger);
            // The rule: no block is written, and no more are absorbed, while a record of theirs is missing.
            if !self.repair.holds_up_blocks() {
                self.flush_if_due(cx, ledger, goal, applied);
                self.absorb_blocks(cx, ledger);
            }
        }
        self.fetch_blocks(cx, ledger);
    }

    fn fetch_records(&mut self, cx: &mut Context, ledger: &Ledger) {
        self.repair.review(cx);
        while !cx.store_is_busy()
            && let Some(batch) = self.repair.due(cx, &self.throttle)
        {
            self.writer.write_records(cx);
            let bytes = self.repair.ask(cx, ledger, &mut self.source, batch);
            if self.repair.holds_up_blocks() {
                self.throttle.fetched(cx, bytes);
            }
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
            self.writer.flush(cx, ledger, applied);
        }
    }

    /// Only once the last ones have gone to the store, which bounds the memory that they take.
    fn absorb_blocks(&mut self, cx: &mut Context, ledger: &mut Ledger) {
        if self.can_lend()
            && !self.writer.has_blocks()
            && let Some((from, piece)) = self.fetched.take()
            && piece.offset == ledger.head().offset
        {
            self.absorbing = Some((from, piece.offset + piece.bytes.len() as u64));
            self.source.prefer(from);
            self.source.look_nearer(cx);
            cx.store(self.log, Task::Absorb(ledger.lend(), piece));
        }
    }

    /// Where the blocks that it needs next begin, if it needs any.
    fn next_offset(&self, ledger: &Ledger) -> Option<u64> {
        let offset = self.absorbing.map_or(ledger.head().offset, |(_, end)| end);
        (offset < self.goal_offset).then_some(offset)
    }

    fn fetch_blocks(&mut self, cx: &mut Context, ledger: &Ledger) {
        let missing = self.missing_bytes(ledger);
        if missing == 0 || self.repair.holds_up_blocks() {
            self.blocks.end_wait(cx);
        }
        let broken = self.scrub.broken_block().map(|head| head.offset);
        if let Some(offset) = self.next_offset(ledger).or(broken)
            && self.fetched.is_none()
            && self.throttle.is_open(cx)
        {
            self.blocks.ask(cx, &mut self.source, offset, missing);
        }
    }

    pub fn receive(&mut self, cx: &mut Context, ledger: &Ledger, from: Seat, frame: LogFrame) {
        match frame {
            LogFrame::Blocks { offset, bytes } => {
                self.take_blocks(cx, ledger, from, offset, &bytes)
            }
            LogFrame::Records(reply) => {
                self.repair
                    .offer(cx, ledger, reply.request, Some((from, reply)))
            }
            request => self
                .lender
                .receive(cx, ledger, &mut self.writer, from, request),
        }
    }

    fn take_blocks(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        from: Seat,
        offset: u64,
        bytes: &[u8],
    ) {
        let is_next = self.next_offset(ledger) == Some(offset);
        let len = if is_next {
            chain::frames(bytes).map(|sealed| 4 + sealed.len()).sum()
        } else {
            self.scrub
                .mend(cx, offset, bytes, self.writer.flushed_offset())
        };
        if len == 0 {
            return self.blocks.got_nothing(cx);
        }
        let bytes = bytes[..len].to_vec();
        if is_next {
            self.fetched = Some((from, Piece { offset, bytes }));
        } else {
            self.writer.add(0, Some(Piece { offset, bytes }));
        }
        self.throttle.fetched(cx, len);
        self.blocks.got_blocks(cx);
    }

    /// Takes the result of a job of the store's. Returns a checkpoint that has just become durable.
    pub fn done(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        done: Done,
    ) -> Option<Checkpoint> {
        match done {
            Done::Nothing | Done::Saved(..) => {}
            Done::Flushed => return self.writer.flushed(),
            Done::Read { asker, reply } => self.lender.reply(cx, asker, reply),
            Done::Absorbed {
                lent,
                valid,
                records,
            } => {
                *ledger = *lent;
                let (from, _) = self.absorbing.take().expect("it lent the ledger");
                if valid.bytes.is_empty() {
                    self.source.pass_over(from);
                    return None;
                }
                self.blocks.end_wait(cx);
                self.writer.add(0, Some(valid));
                self.repair.helper = Some(from);
                self.repair.want(cx, Reason::New, &records);
            }
            Done::TookRecords {
                request,
                from,
                sound,
            } => self.repair.taken(cx, request, from, &sound),
            Done::DamagedRecords(mut damaged) => {
                damaged.retain(|locator| ledger.holds(locator));
                self.scrub.checked_records(cx, damaged.len());
                self.repair.want(cx, Reason::Damaged, &damaged);
            }
            Done::CheckedBlocks(head) => self.scrub.checked_blocks(cx, head),
        }
        None
    }
}
