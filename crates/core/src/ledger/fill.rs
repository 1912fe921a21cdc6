//! Writes the state of a new test fleet in bulk. No box calls this: only the lab turns on its feature.
//!
//! It opens no way into a fleet. Its caller has the keys only because a test fleet's seed is public.

use std::io;
use std::sync::Arc;

use hushvault_protocol::wire::Enroll;

use super::rule::WrongTry;
use super::{Fact, Ledger, SlotChange};
use crate::frame::Checkpoint;
use crate::hardware::{Chip, Disk, Position};
use crate::journal::{Edit, Job};
use crate::keys::{AccountHash, Keys, TryId};
use crate::record::Record;
use crate::shelf::Task;
use crate::{Journal, JournalJob, Shelf, ShelfJob};

/// An account as it is to be found on the disks.
pub struct Account<'a> {
    pub hash: AccountHash,
    /// Without one, its slot stays a hole in the file, which a box takes for damage.
    pub record: Option<&'a Enroll>,
    /// It has made one wrong try.
    pub mistyped: bool,
}

/// Fills one log, on any number of boxes' disks alike.
pub struct Fill<D> {
    keys: Arc<Keys>,
    block_facts: u32,
    ledger: Ledger,
    shelves: Vec<Shelf<D>>,
}

impl<D: Disk> Fill<D> {
    /// `disks` must be empty, and there must be at least one.
    pub fn new(keys: Arc<Keys>, block_facts: u32, log: usize, disks: Vec<D>) -> Self {
        let ledger = Ledger::load(&disks[0], &keys, log);
        let shelves = disks.into_iter().map(|disk| Shelf::new(disk, keys.clone())).collect();
        Self { keys, block_facts, ledger, shelves }
    }

    /// The accounts must be new, and belong to this log.
    pub fn add<'a>(&mut self, accounts: impl Iterator<Item = Account<'a>>) -> io::Result<()> {
        let (mut puts, mut pieces) = (Vec::new(), Vec::new());
        for Account { hash, record, mistyped } in accounts {
            self.ledger.begin_entry(self.ledger.through() + 1);
            if let Some((SlotChange::Filled(at), body)) = self.ledger.learn(Fact::Enrolled(hash)).zip(record)
            {
                let record = Record::new(body.id, body.record.clone());
                puts.push((at.slot, record.seal(&self.keys, at.account, at.version)));
            }
            if mistyped {
                let wrong = WrongTry { id: TryId([0; _]), lane: self.ledger.log };
                self.ledger.learn(Fact::Held(hash, wrong.id));
                self.ledger.learn(Fact::Wrong(hash, wrong));
            }
            pieces.extend(self.ledger.end_entry(&self.keys, self.block_facts));
        }
        let log = self.ledger.log.into();
        for shelf in &mut self.shelves {
            for task in [Task::Put(puts.clone()), Task::Flush(pieces.clone())] {
                shelf.run(ShelfJob { log, task }).result?;
            }
        }
        Ok(())
    }

    /// Gives a box the copy of this log that the fleet's first opening will name.
    pub fn finish(&self, journal: &mut Journal<impl Disk, impl Chip>) -> io::Result<()> {
        let at = Position { index: self.ledger.through(), ..Position::GENESIS };
        let base = Some(Checkpoint { at, tip: self.ledger.tip().clone() });
        let edits = vec![Edit { log: self.ledger.log, base, entries: Vec::new() }];
        journal.run(JournalJob(Job::Write { era: 0, edits, next_segment: Vec::new() })).result.map(drop)
    }
}
