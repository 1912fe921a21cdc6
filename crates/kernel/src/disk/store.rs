//! The store: the record files and the ledger files. Nothing read from it is believed until it opens.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use super::double_write;
use crate::base::LOGS;
use crate::base::hardware::Disk;
use crate::keys::Keys;
use crate::ledger::blocks::{self, LEDGER_FILES, Piece, Written};
use crate::ledger::chain::Head;
use crate::ledger::record::{Locator, RECORD_FILES, Sealed, Slot, slot_offset};
use crate::ledger::saved::SavedTables;
use crate::ledger::{Ledger, Put};

pub struct StoreJob(pub(crate) usize, pub(crate) Task);

impl StoreJob {
    /// Only the jobs of one log need to run in order, so each log may have a store of its own.
    pub fn log(&self) -> usize {
        self.0
    }
}

pub(crate) enum Task {
    /// They stay in memory until the next `Put` or `Flush`, which writes all that are held with one pair of syncs.
    Hold(Vec<Put>),
    Put(Vec<Put>),
    /// Syncs the records and only then writes the blocks, so that a block on the disk vouches for its records.
    Flush(Vec<Piece>),
    /// Learning facts is mostly waiting for memory, so a rebuild does it here, for all five logs at once.
    Absorb(Box<Ledger>, Piece),
    Save(Box<Ledger>, SavedTables),
    /// With the saving, if it is whole.
    EndSaving(Option<SavedTables>),
}

pub struct StoreDone(pub(crate) usize, pub(crate) io::Result<Done>);

pub(crate) enum Done {
    Nothing,
    Put,
    Flushed,
    /// With the blocks that opened, and the records that they name.
    Absorbed(Box<Ledger>, Piece, Vec<Written>),
    /// A saving that fails harms nothing else.
    Saved(Box<Ledger>, io::Result<()>),
}

/// Reads and writes the record files and ledger files. It blocks, so a box gives it a thread.
///
/// The host fetches and scrubs through it too. It can ask whether bytes open, and never learns what they hold.
pub struct Store<D> {
    pub disk: D,
    keys: Arc<Keys>,
    held: [BTreeMap<Slot, Sealed>; LOGS],
    /// After a failed write, a flush would vouch for records that are not there.
    failed: bool,
}

impl<D: Disk> Store<D> {
    pub fn new(disk: D, keys: Arc<Keys>) -> Self {
        Self {
            disk,
            keys,
            held: Default::default(),
            failed: false,
        }
    }

    pub fn run(&mut self, StoreJob(log, task): StoreJob) -> StoreDone {
        StoreDone(log, self.unless_failed(|store| store.perform(log, task)))
    }

    pub fn unless_failed<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> io::Result<T>,
    ) -> io::Result<T> {
        if self.failed {
            return Err(io::Error::other("an earlier write failed"));
        }
        work(self).inspect_err(|_| self.failed = true)
    }

    fn perform(&mut self, log: usize, task: Task) -> io::Result<Done> {
        match task {
            Task::Hold(puts) => {
                self.held[log].extend(puts);
                Ok(Done::Nothing)
            }
            Task::Put(puts) => {
                self.held[log].extend(puts);
                self.put_held(log).map(|()| Done::Put)
            }
            Task::Flush(pieces) => self.flush(log, &pieces).map(|()| Done::Flushed),
            Task::Absorb(mut lent, mut valid) => {
                let mut records = Vec::new();
                let len = lent.absorb_blocks(&self.keys, &valid.bytes, |at| records.push(at));
                valid.bytes.truncate(len);
                Ok(Done::Absorbed(lent, valid, records))
            }
            Task::Save(lent, tables) => {
                let result = tables.save(&lent, &mut self.disk, &self.keys);
                Ok(Done::Saved(lent, result))
            }
            Task::EndSaving(whole) => {
                SavedTables::end(whole, log as u8, &mut self.disk).map(|()| Done::Nothing)
            }
        }
    }

    /// What this slot is about to get. A read of the record file must ask here too.
    pub fn held(&self, log: usize, slot: Slot) -> Option<Sealed> {
        self.held[log].get(&slot).copied()
    }

    fn put_held(&mut self, log: usize) -> io::Result<()> {
        let puts = Vec::from_iter(std::mem::take(&mut self.held[log]));
        self.put(log, &puts)
    }

    pub fn put(&mut self, log: usize, puts: &[Put]) -> io::Result<()> {
        for (slot, _) in puts {
            self.held[log].remove(slot);
        }
        let piece = |run: &[Put]| Piece {
            offset: slot_offset(run[0].0),
            bytes: run.iter().flat_map(|(_, sealed)| sealed.0).collect(),
        };
        let runs = puts.chunk_by(|(a, _), (b, _)| a + 1 == *b);
        let pieces: Vec<_> = runs.map(piece).collect();
        double_write::write(&mut self.disk, RECORD_FILES[log], &pieces)
    }

    fn flush(&mut self, log: usize, pieces: &[Piece]) -> io::Result<()> {
        self.put_held(log)?;
        self.disk.sync(RECORD_FILES[log])?;
        double_write::write(&mut self.disk, LEDGER_FILES[log], pieces)?;
        // What was loaded may never have been synced.
        self.disk.sync(LEDGER_FILES[log])
    }

    pub fn opens(&self, at: &Locator, sealed: &Sealed) -> bool {
        at.open(&self.keys, sealed).is_some()
    }

    /// The head after all the valid blocks that `bytes` begins with.
    pub fn verify(&self, log: usize, head: Head, bytes: &[u8]) -> Head {
        blocks::verify(head, &self.keys, log, bytes)
    }
}
