//! Writes the state of a new test fleet in bulk.
//!
//! It opens no way into a fleet. Its caller has the keys only because a test fleet's seed is public.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use crate::base::hardware::{Chip, Disk, Position};
use crate::base::{LOGS, encode};
use crate::disk::journal::{Edit, Job, Journal, JournalJob};
use crate::frames::Checkpoint;
use crate::keys::{AccountHash, Keys};
use crate::ledger::Ledger;
pub use crate::ledger::facts::Account;
use crate::ledger::facts::Past;
use crate::ledger::origin::Origin;
use crate::ledger::record::Record;
use crate::segments::{self, Key, Partition, Row};

/// The entry that all accounts seem to have come in.
const FILLED_AT: Position = Position {
    index: Position::GENESIS.index + 1,
    ..Position::GENESIS
};

/// Fills one log, on any number of boxes' disks alike. It keeps 20 bytes of each account in memory, and each different record.
pub struct Fill {
    keys: Arc<Keys>,
    ledger: Ledger,
    accounts: Vec<Packed>,
    /// Each with its number, from 1.
    records: HashMap<Vec<u8>, u32>,
}

struct Packed {
    hash: AccountHash,
    /// 0 for none.
    record: u32,
    past: Past,
}

const _: () = assert!(size_of::<Packed>() == 20);

impl Fill {
    pub fn for_each_log(keys: &Arc<Keys>) -> [Self; LOGS] {
        std::array::from_fn(|log| Self {
            keys: keys.clone(),
            ledger: Ledger::new(keys, log),
            accounts: Vec::new(),
            records: HashMap::new(),
        })
    }

    /// The accounts must be new. Every log is given them all, since it may be the lane of any.
    pub fn add<'a>(&mut self, accounts: impl Iterator<Item = Account<'a>>) {
        for account in accounts {
            self.ledger.count_in(&account);
            let (hash, past) = (account.hash, account.past());
            if hash.home() != self.ledger.log() {
                continue;
            }
            let record = account
                .record
                .filter(|_| !past.is_closed())
                .map_or(0, |it| {
                    let (enrollment_id, body) = (it.id, it.record.clone());
                    let next = self.records.len() as u32 + 1;
                    *(self.records.entry(encode(&Record {
                        enrollment_id,
                        body,
                    })))
                    .or_insert(next)
                });
            self.accounts.push(Packed { hash, record, past });
        }
    }

    /// The disks must be empty.
    pub fn write(&mut self, disks: &mut [impl Disk]) -> io::Result<()> {
        let (keys, enrollments) = (&*self.keys, self.ledger.standing.totals.enrollments);
        let origin = Origin::new(keys, self.ledger.log(), FILLED_AT, enrollments);
        let mut records = vec![segments::Record::None; self.records.len() + 1];
        for (bytes, number) in &self.records {
            records[*number as usize] = segments::Record::Some(bytes);
        }
        self.accounts.sort_unstable_by_key(|it| Key::of(it.hash));
        let mut rest = &self.accounts[..];
        for partition in origin.partitions() {
            let is_in =
                |it: &Packed| Partition::of(Key::of(it.hash), partition.bits()) == partition;
            let own;
            (own, rest) = rest.split_at(rest.partition_point(is_in));
            let heads = Vec::from_iter(own.iter().map(|it| it.past.head(it.hash).to_bytes()));
            let rows = (own.iter().zip(&heads))
                .map(|(it, head)| Row::new(Key::of(it.hash), head, records[it.record as usize]));
            let rows = Vec::from_iter(rows);
            for disk in &mut *disks {
                origin.write_partition(disk, keys, partition, &rows)?;
            }
        }
        for disk in disks {
            origin.write_block(disk, keys, &mut self.ledger)?;
        }
        Ok(())
    }

    /// Gives a box the copy of this log that the fleet's first opening will name.
    pub fn finish(&self, journal: &mut Journal<impl Disk, impl Chip>) -> io::Result<()> {
        let base = Some(Checkpoint {
            at: FILLED_AT,
            tip: self.ledger.tip().clone(),
        });
        let edits = vec![Edit {
            log: self.ledger.log,
            base,
            skipped: None,
            entries: Vec::new(),
            committed: FILLED_AT,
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
