//! What the ledger has learnt and the store has yet to hold: records, which are written soon, and blocks, which
//! wait for the next *flush*. One write and one flush are under way at a time, so a slow disk builds no queue.
//!
//! The rule: **a block on the disk vouches for its records.** That is what lets a box acknowledge from a flushed
//! ledger, and a rebuild resume. The host fetches what is missing, through [`Files`], and chooses when to write.
//! A record that neither the leader nor a majority can supply must not stop the log. The box is then not *whole*.

use crate::base::Seat;
use crate::base::hardware::Position;
use crate::disk::salvage::Salvage;
use crate::disk::store::{StoreJob, Task};
use crate::frames::Checkpoint;
use crate::keys::Keys;
use crate::ledger::blocks::{Piece, Tip, Written, verify};
use crate::ledger::chain::Head;
use crate::ledger::record::Locator;
use crate::ledger::saved::SavedTables;
use crate::ledger::{Ledger, Put};

/// The entries that a log has in memory, committed or not.
pub(crate) trait Logged {
    fn salvage_after(&self, index: u64, salvage: &mut Salvage);
}

#[derive(Default)]
pub(crate) struct Storage {
    pub records: Vec<Put>,
    /// The store may hold others that no write has been queued for.
    are_some_held: bool,
    pub is_writing: bool,
    pub blocks: Vec<Piece>,
    /// Bytes of log applied since the last flush.
    pub unflushed: usize,
    /// However few they are, they have waited long enough.
    pub is_overdue: bool,
    /// Facts have come from a peer, and their records have not.
    pub lacks_records: bool,
    pub salvage: Salvage,
    flushing: Option<Checkpoint>,
    /// The ledger and its records are durable through this index. What was loaded may never have been synced.
    flushed_through: u64,
    flushed_offset: u64,
}

impl Storage {
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            flushed_offset: ledger.head().offset,
            ..Self::default()
        }
    }

    /// Whether the ledger up to this tip is durable, with its records.
    pub fn holds(&self, tip: &Tip) -> bool {
        self.flushed_through >= tip.through.index
    }

    pub fn can_flush(&self) -> bool {
        self.flushing.is_none() && !self.lacks_records
    }

    /// Returns the checkpoint that is now durable.
    pub fn flushed(&mut self) -> Option<Checkpoint> {
        let flushed = self.flushing.take()?;
        self.flushed_through = flushed.tip.through.index;
        self.flushed_offset = flushed.tip.head.offset;
        // A host can flush a ledger that has just come back, and is still behind its log.
        Some(flushed).filter(|it| it.tip.through.index >= it.at.index)
    }
}

/// One log's files, as the host may work on them. It must queue the jobs that it is given, in order.
pub struct Files<'a> {
    pub(crate) storage: &'a mut Storage,
    pub(crate) ledger: &'a mut Ledger,
    pub(crate) keys: &'a Keys,
    pub(crate) logged: &'a dyn Logged,
    /// Its last facts are not sealed, so a host that could set it could write the ledger.
    pub(crate) goal: Option<&'a Tip>,
    pub(crate) leader: Option<Seat>,
    /// Where a checkpoint would stand.
    pub(crate) applied: Position,
    pub(crate) awaits_a_commit: bool,
}

impl Files<'_> {
    pub fn log(&self) -> usize {
        self.ledger.log.into()
    }

    pub fn ledger(&self) -> &Ledger {
        self.ledger
    }

    /// What the ledger must reach before Raft can take a snapshot or a copy.
    pub fn goal(&self) -> Option<&Tip> {
        self.goal
    }

    /// The other box that this one follows, which should have every record that it names.
    pub fn leader(&self) -> Option<Seat> {
        self.leader
    }

    /// Whether the log ends in an entry that is not known to be committed.
    pub fn awaits_a_commit(&self) -> bool {
        self.awaits_a_commit
    }

    /// How much of the ledger file has been written.
    pub fn flushed_offset(&self) -> u64 {
        self.storage.flushed_offset
    }

    /// It must come before any read of the record file, which would take a waiting record for a missing one.
    pub fn hand_over_records(&mut self) -> Option<StoreJob> {
        let records = std::mem::take(&mut self.storage.records);
        self.storage.are_some_held |= !records.is_empty();
        (!records.is_empty()).then(|| StoreJob(self.log(), Task::Hold(records)))
    }

    pub fn write_records(&mut self) -> Option<StoreJob> {
        let (log, storage) = (self.log(), &mut *self.storage);
        if storage.is_writing || (storage.records.is_empty() && !storage.are_some_held) {
            return None;
        }
        (storage.is_writing, storage.are_some_held) = (true, false);
        let records = std::mem::take(&mut storage.records);
        Some(StoreJob(log, Task::Put(records)))
    }

    /// It is due for any block, for the goal, when overdue, or after `most_unflushed` bytes of log.
    pub fn flush_if_due(&mut self, most_unflushed: usize) -> Vec<StoreJob> {
        let storage = &self.storage;
        let is_awaited = |to: &Tip| self.ledger.through() >= to.through.index && !storage.holds(to);
        let is_due = self.goal.is_some_and(is_awaited)
            || !storage.blocks.is_empty()
            || storage.is_overdue
            || storage.unflushed > most_unflushed;
        if is_due && storage.can_flush() && !self.ledger.is_lent() {
            self.flush()
        } else {
            Vec::new()
        }
    }

    fn flush(&mut self) -> Vec<StoreJob> {
        let (at, tip) = (self.applied, self.ledger.tip().clone());
        self.storage.flushing = Some(Checkpoint { at, tip });
        (self.storage.unflushed, self.storage.is_overdue) = (0, false);
        let blocks = std::mem::take(&mut self.storage.blocks);
        let flush = StoreJob(self.log(), Task::Flush(blocks));
        Vec::from_iter(self.hand_over_records().into_iter().chain([flush]))
    }

    /// The flush comes first, since saved tables vouch for their records as blocks do.
    pub(crate) fn save(&mut self, tables: SavedTables) -> Vec<StoreJob> {
        let mut jobs = self.flush();
        jobs.push(StoreJob(self.log(), Task::Save(self.ledger.lend(), tables)));
        jobs
    }

    /// Only once the last blocks have gone to the store, which bounds the memory that they take.
    pub fn can_absorb(&self) -> bool {
        self.storage.blocks.is_empty() && !self.storage.lacks_records && !self.ledger.is_lent()
    }

    /// Lends the ledger to the store, to learn from those of a peer's blocks that open at its head.
    pub fn absorb(&mut self, bytes: Vec<u8>) -> Option<StoreJob> {
        let (log, offset) = (self.log(), self.ledger.head().offset);
        let task = self
            .can_absorb()
            .then(|| Task::Absorb(self.ledger.lend(), Piece { offset, bytes }));
        Some(StoreJob(log, task?))
    }

    /// Learns the goal's last facts, once the ledger has all its blocks. Returns their records.
    pub fn absorb_goal(&mut self) -> Vec<Locator> {
        let goal = self.goal.filter(|_| !self.ledger.is_lent());
        let before = self.ledger.through();
        let records = goal.map_or_else(Vec::new, |goal| self.ledger.absorb_tip(goal));
        self.absorbed(before, &records)
    }

    /// The ledger, which reached the index `before`, has learnt of these records from a peer. Returns them all, for the
    /// host to seek on the disk first.
    pub(crate) fn absorbed(&mut self, before: u64, new: &[Written]) -> Vec<Locator> {
        let storage = &mut *self.storage;
        if !new.is_empty() {
            // The entries that it has skipped will never be applied, however late this box acknowledged them.
            self.logged.salvage_after(before, &mut storage.salvage);
            storage.lacks_records = true;
        }
        // One that is superseded must not overwrite its successor, which the slot may already hold.
        let put = |it| (storage.salvage.put(self.keys, it)).filter(|_| self.ledger.holds(&it.at));
        storage.records.extend(new.iter().filter_map(put));
        new.iter().map(|it| it.at).collect()
    }

    /// The host has written the records of all that was absorbed, or goes on seeking the rest and reports them.
    /// One that lies here loses this box's copy of them, which it could as well do to the disk.
    pub fn vouch_for_records(&mut self) {
        self.storage.lacks_records = false;
    }

    /// Writes again those of a peer's blocks that follow `head`, and returns where they end. Blocks that were never
    /// flushed are not yet this box's to write.
    pub fn mend(&mut self, head: Head, bytes: &[u8]) -> Head {
        let (offset, log) = (head.offset, self.log());
        let flushed = self.flushed_offset().saturating_sub(offset) as usize;
        let end = verify(head, self.keys, log, &bytes[..bytes.len().min(flushed)]);
        if end != head {
            let bytes = bytes[..(end.offset - offset) as usize].to_vec();
            self.storage.blocks.push(Piece { offset, bytes });
        }
        end
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::Consensus;
    use crate::fixtures::context;

    /// The journal would drop the entries in between, and a log that opened from it could never fill the gap.
    #[test]
    fn a_ledger_that_is_behind_its_log_makes_no_checkpoint() {
        let cx = context(1);
        let (keys, logged) = (cx.keys.clone(), Consensus::new(&cx, 0, 0));
        let [mut ledger, ..] = Ledger::for_each_log(&keys);
        let mut storage = Storage::new(&ledger);
        let checkpoints = [1, 2].map(|index| {
            let mut files = Files {
                storage: &mut storage,
                ledger: &mut ledger,
                keys: &keys,
                logged: &logged,
                goal: None,
                leader: None,
                applied: Position { term: 1, index },
                awaits_a_commit: false,
            };
            files.flush();
            storage.flushed().is_some()
        });
        assert_eq!(checkpoints, [true, false]);
    }
}
