//! Writes the state of a new test fleet in bulk.
//!
//! It opens no way into a fleet. Its caller has the keys only because a test fleet's seed is public.

use std::io;
use std::sync::Arc;

use crate::base::LOGS;
use crate::base::hardware::{Chip, Disk, Position};
use crate::disk::journal::{Edit, Job, Journal, JournalJob};
use crate::disk::store::{Store, StoreJob, Task};
use crate::frames::Checkpoint;
use crate::keys::Keys;
use crate::ledger::Ledger;
pub use crate::ledger::facts::Account;
use crate::ledger::record::Slot;
use crate::ledger::saved::SavedTables;

/// Fills one log, on any number of boxes' disks alike.
pub struct Fill<D> {
    keys: Arc<Keys>,
    block_facts: u32,
    ledger: Ledger,
    unlisted: Option<Slot>,
    stores: Vec<Store<D>>,
}

impl<D: Disk> Fill<D> {
    /// `disks` must be empty, and there must be at least one.
    pub fn for_each_log(
        keys: &Arc<Keys>,
        block_facts: u32,
        disks: impl Fn() -> Vec<D>,
    ) -> [Self; LOGS] {
        Ledger::for_each_log(keys).map(|ledger| {
            let stores = disks()
                .into_iter()
                .map(|disk| Store::new(disk, keys.clone()))
                .collect();
            Self {
                keys: keys.clone(),
                block_facts,
                ledger,
                unlisted: None,
                stores,
            }
        })
    }

    /// Keeps placeholders out of memory, which is much quicker. They must then all come before the first record, none
    /// may be locked, and the tables cannot be saved.
    pub fn skip_placeholders(&mut self) {
        self.unlisted = Some(0);
    }

    /// The accounts must be new. Every log is given them all, since it may be the lane of any.
    pub fn add<'a>(&mut self, accounts: impl Iterator<Item = Account<'a>>) -> io::Result<()> {
        let (log, mut puts, mut pieces) = (usize::from(self.ledger.log), Vec::new(), Vec::new());
        for account in accounts {
            puts.extend(self.ledger.fill_in(&self.keys, account, &mut self.unlisted));
            pieces.extend(self.ledger.end_entry(&self.keys, self.block_facts));
        }
        for store in &mut self.stores {
            for task in [Task::Put(puts.clone()), Task::Flush(pieces.clone())] {
                store.run(StoreJob(log, task)).1?;
            }
        }
        Ok(())
    }

    /// As a box that had served all these accounts would have.
    pub fn save_tables(logs: &[Self; LOGS], disk: &mut D) -> io::Result<()> {
        SavedTables::save_all(logs.each_ref().map(|it| &it.ledger), disk, &logs[0].keys)
    }

    /// Gives a box the copy of this log that the fleet's first opening will name.
    pub fn finish(&self, journal: &mut Journal<impl Disk, impl Chip>) -> io::Result<()> {
        let at = Position {
            index: self.ledger.through(),
            ..Position::GENESIS
        };
        let base = Some(Checkpoint {
            at,
            tip: self.ledger.tip().clone(),
        });
        let edits = vec![Edit {
            log: self.ledger.log,
            base,
            skipped: None,
            entries: Vec::new(),
            committed: at,
        }];
        journal
            .run(JournalJob(Job::Write {
                empty_entry_seconds: 1,
                era: 0,
                edits,
                next_segment: Vec::new(),
            }))
            .result
            .map(drop)
    }
}
