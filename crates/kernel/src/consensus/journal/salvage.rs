//! Entries that this box has logged, and that its Raft node no longer has: those of an earlier start or era. It has
//! acknowledged them, and every other copy may be lost.
//!
//! It need not know which were committed. A snapshot's tip picks those out, and the box applies them before it asks
//! any peer for blocks.

use std::collections::BTreeMap;

use crate::base::hardware::Position;
use crate::base::tuning::MAX_LOG_BYTES;
use crate::consensus::frames::{Entry, Payload};
use crate::ledger::history::Tip;

#[derive(Clone, Default)]
pub(crate) struct Salvage {
    entries: BTreeMap<Position, Entry>,
    bytes: usize,
}

impl Salvage {
    pub fn keep(&mut self, entry: &Entry) {
        if self.bytes < MAX_LOG_BYTES && self.entries.insert(entry.at, entry.clone()).is_none() {
            self.bytes += size_of::<Entry>();
            if let Payload::Batches(batches) = &entry.payload {
                self.bytes += batches.len();
            }
        }
    }

    pub fn add(&mut self, more: &Self) {
        more.entries.values().for_each(|it| self.keep(it));
    }

    /// The index of its last entry in that tip's history, up to a limit.
    pub fn last_in(&self, tip: &Tip, limit: u64) -> Option<u64> {
        let counts = |it: &&Position| it.index <= limit && tip.includes(**it) == Some(true);
        Some(self.entries.keys().rfind(counts)?.index)
    }

    pub fn get(&self, at: Position) -> Option<&Entry> {
        self.entries.get(&at)
    }
}
