//! Writes the state of a new test fleet in bulk.
//!
//! It opens no way into a fleet. Its caller has the keys only because a test fleet's seed is public.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use crate::base::hardware::{Chip, Disk, Position};
use crate::base::{LOGS, encode};
use crate::consensus::frames::Checkpoint;
use crate::consensus::journal::{Edit, Job, Journal, JournalJob};
use crate::governance::keys::{AccountHash, Keys};
use crate::ledger::Ledger;
pub use crate::ledger::facts::Account;
use crate::ledger::facts::Past;
use crate::ledger::record::Record;
use crate::migrate::origin::Origin;
use crate::store::segments::{self, Key, Name, Partition, Row, Writer};

/// The entry that all accounts seem to have come in.
const FILLED_AT: Position = Position {
    index: Position::GENESIS.index + 1,
    ..Position::GENESIS
};

/// In a storm, an entry has about so many tallies.
const ROWS_PER_ENTRY: usize = 100;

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
    /// Its number, or 0 for none, and then a bit that says whether the account is young.
    record: u32,
    past: Past,
}

const _: () = assert!(size_of::<Packed>() == 20);

impl Packed {
    fn record(&self) -> usize {
        self.record as usize / 2
    }

    fn is_young(&self) -> bool {
        self.record % 2 == 1
    }
}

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
            let record = 2 * record + u32::from(account.is_young && !past.is_closed());
            self.accounts.push(Packed { hash, record, past });
        }
    }

    /// The disks must be empty.
    pub fn write(&mut self, disks: &mut [impl Disk]) -> io::Result<()> {
        let (keys, enrollments) = (&*self.keys.clone(), self.ledger.standing.totals.enrollments);
        let origin = Origin::new(keys, self.ledger.log(), FILLED_AT, enrollments);
        for disk in &mut *disks {
            origin.write_block(disk, keys, &mut self.ledger)?;
        }
        let cuts = self.write_lap(disks, origin.partitions().count())?;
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
            let (mut old, mut young) = (Vec::new(), Vec::new());
            for (it, head) in own.iter().zip(&heads) {
                let row = |record| Row::new(Key::of(it.hash), head, record);
                young.extend(it.is_young().then(|| row(segments::Record::AsBefore)));
                old.extend((it.record() > 0 || !it.is_young()).then(|| row(records[it.record()])));
            }
            for disk in &mut *disks {
                let name = origin.write_partition(disk, keys, partition, &old)?;
                if let Some(&cut) = cuts.get(partition.number()) {
                    let (after, bytes) = (name.cut, young.iter().map(|it| it.bytes() as u64).sum());
                    let mut out = Writer::create(keys, Name { after, cut, ..name }, bytes)?;
                    young.iter().try_for_each(|row| out.push(disk, row))?;
                    out.finish(disk)?;
                }
            }
        }
        Ok(())
    }

    /// Repeats the heads of the young accounts, if there are any, in a block for each partition. Returns where those end.
    fn write_lap(&mut self, disks: &mut [impl Disk], blocks: usize) -> io::Result<Vec<Position>> {
        let (ledger, mut cuts) = (&mut self.ledger, Vec::new());
        let young = self.accounts.iter().filter(|it| it.is_young());
        let mut young = young.cycle().peekable();
        while cuts.len() < blocks && young.peek().is_some() {
            let index = ledger.through() + 1;
            ledger.begin_entry(Position { index, ..FILLED_AT });
            for it in young.by_ref().take(ROWS_PER_ENTRY) {
                let (key, head) = (Key::of(it.hash), it.past.head(it.hash).to_bytes());
                (ledger.store).put(Row::new(key, &head, segments::Record::AsBefore));
            }
            ledger.end_entry();
            for block in std::mem::take(&mut ledger.chain.unwritten) {
                (disks.iter_mut()).try_for_each(|disk| block.write(disk, &self.keys))?;
                cuts.push(block.name.cut);
            }
        }
        Ok(cuts)
    }

    /// Gives a box the copy of this log that the fleet's first opening will name.
    pub fn finish(&self, journal: &mut Journal<impl Disk, impl Chip>) -> io::Result<()> {
        let (at, tip) = (self.ledger.tip().through, self.ledger.tip().clone());
        let base = Some(Checkpoint { at, tip });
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
                stranded: Default::default(),
            }))
            .result
            .map(drop)
    }
}
