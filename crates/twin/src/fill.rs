//! Writes the state of a new test fleet in bulk.
//!
//! It opens no way into a fleet. Its caller has the keys only because a test fleet's seed is public.

use std::io;
use std::sync::Arc;

use crate::base::hardware::{Chip, Disk, Position};
use crate::base::{LOGS, encode};
use crate::disk::journal::{Edit, Job, Journal, JournalJob};
use crate::frames::Checkpoint;
use crate::keys::Keys;
use crate::ledger::Ledger;
pub use crate::ledger::facts::Account;
use crate::ledger::origin::Origin;
use crate::ledger::record::Record;
use crate::segments::{self, Key, Partition, Row, RowBuf};

/// The entry that all accounts seem to have come in.
const FILLED_AT: Position = Position {
    index: Position::GENESIS.index + 1,
    ..Position::GENESIS
};

/// Fills one log, on any number of boxes' disks alike. It keeps the rows in memory.
pub struct Fill {
    keys: Arc<Keys>,
    ledger: Ledger,
    rows: Vec<RowBuf>,
}

impl Fill {
    pub fn for_each_log(keys: &Arc<Keys>) -> [Self; LOGS] {
        std::array::from_fn(|log| Self {
            keys: keys.clone(),
            ledger: Ledger::new(keys, log),
            rows: Vec::new(),
        })
    }

    /// The accounts must be new. Every log is given them all, since it may be the lane of any.
    pub fn add<'a>(&mut self, accounts: impl Iterator<Item = Account<'a>>) {
        for account in accounts {
            self.ledger.count_in(&account);
            if account.hash.home() != self.ledger.log() {
                continue;
            }
            let record = (account.record.filter(|_| !account.is_closed())).map(|it| {
                encode(&Record {
                    enrollment_id: it.id,
                    body: it.record.clone(),
                })
            });
            let row = Row {
                key: Key::of(account.hash),
                head: &account.head().to_bytes(),
                record: (record.as_deref()).map_or(segments::Record::None, segments::Record::Some),
                is_disputed: false,
            };
            self.rows.push(row.into());
        }
    }

    /// The disks must be empty.
    pub fn write(&mut self, disks: &mut [impl Disk]) -> io::Result<()> {
        let (keys, enrollments) = (&*self.keys, self.ledger.standing.totals.enrollments);
        let origin = Origin::new(keys, self.ledger.log(), FILLED_AT, enrollments);
        let mut rows = Vec::from_iter(self.rows.iter().map(RowBuf::row));
        rows.sort_unstable_by_key(|row| row.key);
        for disk in disks {
            let mut rest = &rows[..];
            for partition in origin.partitions() {
                let is_in = |row: &Row| Partition::of(row.key, partition.bits()) == partition;
                let own;
                (own, rest) = rest.split_at(rest.partition_point(is_in));
                origin.write_partition(disk, keys, partition, own)?;
            }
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
                era: 0,
                edits,
                next_segment: Vec::new(),
            }))
            .result
            .map(drop)
    }
}
