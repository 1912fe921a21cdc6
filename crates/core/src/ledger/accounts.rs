//! A log's own accounts, laid out for 600 million accounts: a 16-byte row each, and an index of 4-byte slots.

use std::io;

use hashbrown::HashTable;
use hushvault_protocol::Version;
use serde::{Deserialize, Serialize};

use super::saved::Parts;
use super::versions::{Maker, Past};
use crate::base::hardware::Disk;
use crate::keys::{AccountHash, TryId};
use crate::ledger::record::{NO_VERSION, Slot};

/// How many rows or free slots are saved in one part.
const PART: usize = 1 << 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Row {
    pub account: AccountHash,
    pub version: Version,
    /// Which of the tip's `eras` the record was written in.
    pub era: u16,
}

#[derive(Default)]
pub(super) struct Accounts {
    /// By slot. Every box fills and frees slots in the same order, so their record files are alike.
    rows: Vec<Row>,
    free: Vec<Slot>,
    index: Shards<Slot>,
    /// Only accounts that have been changed, erased or deleted are here.
    pasts: Shards<(AccountHash, Past)>,
}

impl Accounts {
    pub fn slots(&self) -> Slot {
        self.rows.len() as Slot
    }

    pub fn row(&self, slot: Slot) -> Option<&Row> {
        self.rows.get(slot as usize)
    }

    pub fn slot_of(&self, account: AccountHash) -> Option<Slot> {
        let theirs = |slot: &Slot| self.rows[*slot as usize].account == account;
        self.index
            .of(account)
            .find(spread(account), theirs)
            .copied()
    }

    pub fn insert(&mut self, account: AccountHash, era: u16) -> Slot {
        let version = if self.past(account).is_some() {
            self.next_version(account)
        } else {
            1
        };
        let row = Row {
            account,
            version,
            era,
        };
        let slot = self.free.pop().unwrap_or(self.slots());
        match self.rows.get_mut(slot as usize) {
            Some(freed) => *freed = row,
            None => self.rows.push(row),
        }
        let rehash = |slot: &Slot| spread(self.rows[*slot as usize].account);
        self.index
            .of_mut(account)
            .insert_unique(spread(account), slot, rehash);
        slot
    }

    /// Its slot looks free to the scrub and to a rebuild, but is never given to another account.
    pub fn insert_without_record(&mut self, account: AccountHash) {
        let slot = self.insert(account, 0);
        self.rows[slot as usize].version = NO_VERSION;
    }

    pub fn remove(&mut self, account: AccountHash) -> Option<Slot> {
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

    pub fn past(&self, account: AccountHash) -> Option<&Past> {
        self.pasts.get(account)
    }

    pub fn past_mut(&mut self, account: AccountHash) -> &mut Past {
        self.pasts.get_or(
            account,
            Past {
                version: 1,
                unsettled: None,
                charged: 0,
                done: Vec::new(),
            },
        )
    }

    /// Gives the account's slot its next version, which is unsettled.
    pub fn supersede(&mut self, account: AccountHash, by: TryId, era: u16) -> Option<Slot> {
        let slot = self.slot_of(account)?;
        self.rows[slot as usize].version = self.next_version(account);
        self.rows[slot as usize].era = era;
        self.past_mut(account).unsettled = Some(Maker::Try(by));
        Some(slot)
    }

    fn next_version(&mut self, account: AccountHash) -> Version {
        let past = self.past_mut(account);
        past.version = past.version.saturating_add(1);
        past.version
    }

    pub fn save(&self, parts: &mut Parts<&mut impl Disk>) -> io::Result<()> {
        parts.write(&(self.rows.len(), self.free.len()))?;
        self.rows
            .chunks(PART)
            .try_for_each(|rows| parts.write(rows))?;
        self.free
            .chunks(PART)
            .try_for_each(|free| parts.write(free))?;
        self.index
            .0
            .iter()
            .zip(&self.pasts.0)
            .try_for_each(|(index, pasts)| {
                let mut slots = Vec::from_iter(index.iter().copied());
                slots.sort_unstable();
                parts.write(&(slots, Vec::from_iter(pasts)))
            })
    }

    /// The index is built one shard at a time, at its final size, so that the shard stays in the processor's cache.
    pub fn restore(&mut self, parts: &mut Parts<&impl Disk>) -> Option<()> {
        let (rows, free): (usize, usize) = parts.read()?;
        while self.rows.len() < rows {
            self.rows.append(&mut parts.read()?);
        }
        while self.free.len() < free {
            self.free.append(&mut parts.read()?);
        }
        let hash = |slot: &Slot| spread(self.rows[*slot as usize].account);
        for index in &mut self.index.0 {
            let (slots, pasts): (Vec<Slot>, Vec<(AccountHash, Past)>) = parts.read()?;
            // Apart from the inserts, these reads overlap their waits for memory.
            let hashes: Vec<_> = slots.iter().map(hash).collect();
            *index = HashTable::with_capacity(slots.len());
            for (slot, its_hash) in slots.into_iter().zip(hashes) {
                index.insert_unique(its_hash, slot, hash);
            }
            for (account, past) in pasts {
                self.pasts.get_or(account, past);
            }
        }
        Some(())
    }
}

/// An account's hash is keyed, so its bits serve as they are.
pub(super) fn spread(account: AccountHash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| account.0[at]))
}

/// Many small tables, so that growing one stalls the log only briefly.
struct Shards<T>(Vec<HashTable<T>>);

const SHARDS: usize = 2048;

impl<T> Default for Shards<T> {
    fn default() -> Self {
        Self(
            std::iter::repeat_with(HashTable::new)
                .take(SHARDS)
                .collect(),
        )
    }
}

impl<T> Shards<T> {
    fn of(&self, account: AccountHash) -> &HashTable<T> {
        &self.0[shard(account)]
    }

    fn of_mut(&mut self, account: AccountHash) -> &mut HashTable<T> {
        &mut self.0[shard(account)]
    }
}

impl<T> Shards<(AccountHash, T)> {
    fn get(&self, account: AccountHash) -> Option<&T> {
        self.of(account)
            .find(spread(account), |entry| entry.0 == account)
            .map(|entry| &entry.1)
    }

    fn get_or(&mut self, account: AccountHash, first: T) -> &mut T {
        let entry = self.of_mut(account).entry(
            spread(account),
            |entry| entry.0 == account,
            |entry| spread(entry.0),
        );
        &mut entry.or_insert((account, first)).into_mut().1
    }
}

/// Equal shards would all double at once. These differ in size by up to two, so at any number of accounts
/// they are spread evenly between just grown and full, and memory rises in a straight line.
fn shard(account: AccountHash) -> usize {
    let even = u32::from_le_bytes(std::array::from_fn(|at| account.0[8 + at]));
    let uneven = (1.0 + f64::from(even) / 2f64.powi(32)).log2();
    ((uneven * SHARDS as f64) as usize).min(SHARDS - 1)
}
