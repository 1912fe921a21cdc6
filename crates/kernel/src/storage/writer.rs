//! Writes what the ledger has learnt to the store: records soon, and blocks with the next *flush*.
//!
//! A flush syncs the records and then writes and syncs the blocks. One is under way at a time.

use std::time::Duration;

use super::Task;
use crate::base::hardware::Position;
use crate::base::tuning::WRITE_TICKS;
use crate::context::Context;
use crate::frames::Checkpoint;
use crate::ledger::blocks::{Piece, Tip};
use crate::ledger::{Ledger, Put};

pub(super) struct Writer {
    log: usize,
    /// Not yet handed to the store.
    pub records: Vec<Put>,
    blocks: Vec<Piece>,
    next_write: Duration,
    /// Bytes of log applied since the last flush.
    unflushed: usize,
    flushing: Option<Checkpoint>,
    /// The ledger and its records are durable through this index, and its file up to this offset.
    flushed_through: u64,
    flushed_offset: u64,
}

impl Writer {
    pub fn new(cx: &Context, log: usize, ledger: &Ledger) -> Self {
        Self {
            log,
            records: Vec::new(),
            blocks: Vec::new(),
            next_write: cx.now,
            unflushed: 0,
            flushing: None,
            // What was loaded may never have been synced.
            flushed_through: 0,
            flushed_offset: ledger.head().offset,
        }
    }

    pub fn has_flushed(&self, tip: &Tip) -> bool {
        self.flushed_through >= tip.through.index
    }

    pub fn flushed_offset(&self) -> u64 {
        self.flushed_offset
    }

    pub fn has_blocks(&self) -> bool {
        !self.blocks.is_empty()
    }

    pub fn add(&mut self, log_bytes: usize, blocks: Option<Piece>) {
        self.unflushed += log_bytes;
        self.blocks.extend(blocks);
    }

    /// All five logs write in the same tick, so that one wake-up hears of them all.
    pub fn tick(&mut self, cx: &mut Context) {
        if cx.now >= self.next_write {
            self.next_write = cx.now + cx.ticks(WRITE_TICKS);
            self.write_records(cx);
        }
    }

    /// It must come before any read of the record file, which would take a waiting record for a missing one.
    pub fn write_records(&mut self, cx: &mut Context) {
        if !self.records.is_empty() {
            cx.store(self.log, Task::Put(std::mem::take(&mut self.records)));
        }
    }

    /// `awaited` says that a restore waits for the ledger as it is now.
    pub fn is_flush_due(&self, cx: &Context, awaited: bool) -> bool {
        self.flushing.is_none()
            && (awaited || self.has_blocks() || self.unflushed > cx.tuning.segment_bytes / 16)
    }

    pub fn is_flushing(&self) -> bool {
        self.flushing.is_some()
    }

    pub fn flush(&mut self, cx: &mut Context, ledger: &Ledger, at: Position) {
        self.write_records(cx);
        let tip = ledger.tip().clone();
        self.unflushed = 0;
        self.flushing = Some(Checkpoint { at, tip });
        cx.store(self.log, Task::Flush(std::mem::take(&mut self.blocks)));
    }

    /// Returns the checkpoint that is now durable.
    pub fn flushed(&mut self) -> Option<Checkpoint> {
        let flushed = self.flushing.take()?;
        (self.flushed_through, self.flushed_offset) =
            (flushed.tip.through.index, flushed.tip.head.offset);
        Some(flushed)
    }
}
