//! A log's own accounts, laid out for 600 million accounts: an 18-byte row each, and an index of 4-byte slots.

use std::io;

use hashbrown::HashTable;
use hushvault_protocol::Version;
use serde::{Deserialize, Serialize};

use super::packed::PackedMap;
use super::saved::Parts;
use super::versions::{Maker, Past};
use crate::base::encode;
use crate::base::hardware::{Disk, Position};
use crate::keys::{AccountHash, TryId};
use crate::ledger::record::{NO_VERSION, Slot};

/// How many rows, free slots or terms are saved in one part.
const PART: usize = 1 << 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(Rust, packed(2))]
pub(super) struct Row {
    pub account: AccountHash,
    pub version: Version,
    /// Which of the `terms` the record was written in.
    term: u32,
}

const _: () = assert!(size_of::<Row>() == 18);

#[derive(Default)]
pub(super) struct Accounts {
    /// By slot. Every box fills and frees slots in the same order, so their record files are alike.
    rows: Vec<Row>,
    free: Vec<Slot>,
    /// Those in which a record was written, after the term in which every log starts.
    terms: Vec<u64>,
    index: Index,
    /// The shard, slot and hash of each account that has been inserted since the last flush.
    unindexed: Vec<(u16, Slot, u64)>,
    /// Only accounts that have been changed, erased or deleted are here.
    pasts: PackedMap,
}

impl Accounts {
    pub fn slots(&self) -> Slot {
        self.rows.len() as Slot
    }

    pub fn row(&self, slot: Slot) -> Option<&Row> {
        self.rows.get(slot as usize)
    }

    /// The term of the entry that wrote the row's record.
    pub fn term_of(&self, row: &Row) -> u64 {
        match row.term as usize {
            0 => Position::GENESIS.term,
            number => self.terms[number - 1],
        }
    }

    pub fn writes_in(&self, term: u64) -> bool {
        term == *self.terms.last().unwrap_or(&Position::GENESIS.term)
    }

    pub fn write_in(&mut self, term: u64) {
        self.terms.push(term);
    }

    pub fn slot_of(&self, account: AccountHash) -> Option<Slot> {
        assert!(self.unindexed.is_empty(), "it could miss an account");
        self.indexed(account)
    }

    fn indexed(&self, account: AccountHash) -> Option<Slot> {
        let theirs = |slot: &Slot| self.rows[*slot as usize].account == account;
        self.index
            .of(account)
            .find(spread(account), theirs)
            .copied()
    }

    /// [`Self::flush`] must come before the next [`Self::slot_of`].
    pub fn insert(&mut self, account: AccountHash) -> Slot {
        let version = if self.past(account).is_some() {
            self.next_version(account)
        } else {
            1
        };
        let row = Row {
            account,
            version,
            term: self.terms.len() as u32,
        };
        let slot = self.free.pop().unwrap_or(self.slots());
        match self.rows.get_mut(slot as usize) {
            Some(freed) => *freed = row,
            None => self.rows.push(row),
        }
        self.unindexed
            .push((shard(account) as u16, slot, spread(account)));
        slot
    }

    /// Loading a ledger is mostly waiting for memory. Shard by shard, the waits are shorter and overlap.
    pub fn flush(&mut self) {
        let rehash = |slot: &Slot| spread(self.rows[*slot as usize].account);
        self.unindexed.sort_unstable_by_key(|(shard, ..)| *shard);
        for (shard, slot, hash) in std::mem::take(&mut self.unindexed) {
            let shard = &mut self.index.0[usize::from(shard)];
            if shard.len() == shard.capacity() {
                let slots = Vec::from_iter(shard.iter().copied());
                *shard = index_of(&self.rows, &slots, slots.len() * 3 / 2);
            }
            shard.insert_unique(hash, slot, rehash);
        }
    }

    /// An account that changes is seldom a new one, so this seldom cuts a batch of inserts short.
    fn flush_for(&mut self, account: AccountHash) {
        if self.indexed(account).is_none() {
            self.flush();
        }
    }

    /// Its slot looks free to the scrub and to a rebuild, but is never given to another account.
    pub fn insert_without_record(&mut self, account: AccountHash) {
        let slot = self.insert(account);
        self.rows[slot as usize].version = NO_VERSION;
    }

    pub fn remove(&mut self, account: AccountHash) -> Option<Slot> {
        self.flush_for(account);
        let theirs = |slot: &Slot| self.rows[*slot as usize].account == account;
        let (slot, _) = self
            .index
            .of_mut(account)
            .find_entry(spread(account), theirs)
            .ok()?
            .remove();
        self.rows[slot as usize].version = NO_VERSION;
        self.free.push(slot);
        Some(slot)
    }

    pub fn past(&self, account: AccountHash) -> Option<Past> {
        let bytes = self.pasts.get(account)?;
        Some(postcard::from_bytes(bytes).expect("`edit_past` encoded it"))
    }

    pub fn edit_past<T>(&mut self, account: AccountHash, edit: impl FnOnce(&mut Past) -> T) -> T {
        let mut past = self.past(account).unwrap_or(Past::NONE);
        let result = edit(&mut past);
        self.pasts.set(account, &encode(&past));
        result
    }

    pub fn forget_past(&mut self, account: AccountHash) {
        self.pasts.set(account, &[]);
    }

    /// Gives the account's slot its next version, which is unsettled.
    pub fn supersede(&mut self, account: AccountHash, by: TryId) -> Option<Slot> {
        self.flush_for(account);
        let slot = self.indexed(account)?;
        let from = self.rows[slot as usize].version;
        self.rows[slot as usize].version = self.next_version(account);
        self.rows[slot as usize].term = self.terms.len() as u32;
        self.edit_past(account, |past| {
            past.unsettled = Some(Maker::Change { by, from })
        });
        Some(slot)
    }

    fn next_version(&mut self, account: AccountHash) -> Version {
        self.edit_past(account, Past::next_version)
    }

    pub fn save(&self, parts: &mut Parts<&mut impl Disk>) -> io::Result<()> {
        parts.write(&(self.rows.len(), self.free.len(), self.terms.len()))?;
        self.rows
            .chunks(PART)
            .try_for_each(|rows| parts.write(rows))?;
        self.free
            .chunks(PART)
            .try_for_each(|free| parts.write(free))?;
        self.terms
            .chunks(PART)
            .try_for_each(|terms| parts.write(terms))?;
        for shard in &self.index.0 {
            let mut slots = Vec::from_iter(shard.iter().copied());
            slots.sort_unstable();
            parts.write(&slots)?;
        }
        self.pasts.save(parts)
    }

    /// The index is built one shard at a time, at its final size, so that the shard stays in the processor's cache.
    pub fn restore(&mut self, parts: &mut Parts<&impl Disk>) -> Option<()> {
        let (rows, free, terms): (usize, usize, usize) = parts.read()?;
        while self.rows.len() < rows {
            self.rows.append(&mut parts.read()?);
        }
        while self.free.len() < free {
            self.free.append(&mut parts.read()?);
        }
        while self.terms.len() < terms {
            self.terms.append(&mut parts.read()?);
        }
        for index in &mut self.index.0 {
            let slots: Vec<Slot> = parts.read()?;
            *index = index_of(&self.rows, &slots, slots.len());
        }
        self.pasts = PackedMap::restore(parts)?;
        Some(())
    }
}

/// Apart from the inserts, the reads of the rows overlap their waits for memory. In the table's own growth they do not.
fn index_of(rows: &[Row], slots: &[Slot], capacity: usize) -> HashTable<Slot> {
    let hash = |slot: &Slot| spread(rows[*slot as usize].account);
    let hashes: Vec<_> = slots.iter().map(hash).collect();
    let mut index = HashTable::with_capacity(capacity);
    for (slot, its_hash) in slots.iter().zip(hashes) {
        index.insert_unique(its_hash, *slot, hash);
    }
    index
}

/// An account's hash is keyed, so its bits serve as they are.
pub(super) fn spread(account: AccountHash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| account.0[at]))
}

/// Many small tables, so that growing one stalls the log only briefly.
struct Index(Vec<HashTable<Slot>>);

const SHARDS: usize = 2048;

impl Default for Index {
    fn default() -> Self {
        Self(
            std::iter::repeat_with(HashTable::new)
                .take(SHARDS)
                .collect(),
        )
    }
}

impl Index {
    fn of(&self, account: AccountHash) -> &HashTable<Slot> {
        &self.0[shard(account)]
    }

    fn of_mut(&mut self, account: AccountHash) -> &mut HashTable<Slot> {
        &mut self.0[shard(account)]
    }
}

/// Equal shards would all double at once. These differ in size by up to two, so at any number of accounts
/// they are spread evenly between just grown and full, and memory rises in a straight line.
fn shard(account: AccountHash) -> usize {
    let even = u32::from_le_bytes(std::array::from_fn(|at| account.0[8 + at]));
    let uneven = (1.0 + f64::from(even) / 2f64.powi(32)).log2();
    ((uneven * SHARDS as f64) as usize).min(SHARDS - 1)
}
