//! The rows that one partition has changed between two cuts: a memtable. It takes 10 to 20 bytes more than each row.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::chunks::Chunks;
use crate::store::segments::{Key, Partition, Record, Row, RowBuf};

#[derive(Default)]
pub(super) struct Table {
    /// In the order of their changes.
    rows: Chunks,
    /// Where each key's latest begins, after half of its hash. With that, growing reads no row.
    offsets: HashTable<(u32, u32)>,
    /// Where the rows from blocks begin that are yet to be indexed, and how many they are. Until then nothing may be read.
    queued: Option<(u32, usize)>,
    /// A block has brought it a `Record::MISSING`.
    pub lacks_records: bool,
}

fn half(key: Key) -> u32 {
    (key.spread() >> 32) as u32
}

fn hash(half: u32) -> u64 {
    u64::from(half) << 32 | u64::from(half)
}

impl Table {
    pub fn get(&self, key: Key) -> Option<Row<'_>> {
        self.assert_is_indexed();
        let own = half(key);
        let is_it = |(half, at): &(u32, u32)| *half == own && self.rows.at(*at).key == key;
        Some(self.rows.at(self.offsets.find(hash(own), is_it)?.1))
    }

    fn assert_is_indexed(&self) {
        assert!(self.queued.is_none(), "a change would be missed");
    }

    /// A replay fills a thousand tables at once. To index each row as it came would miss the processor's cache twice.
    pub fn queue(&mut self, encoded: &[u8]) {
        let (chunk, offset) = self.rows.room_for(encoded.len());
        chunk.extend(encoded);
        self.queued.get_or_insert((offset, 0)).1 += 1;
    }

    pub fn index(&mut self) {
        let (mut offset, count) = self.queued.take().unwrap_or_default();
        self.offsets.reserve(count, |(half, _)| hash(*half));
        for _ in 0..count {
            let (row, next) = self.rows.with_next(offset);
            self.enter(row.key, std::mem::replace(&mut offset, next));
        }
    }

    pub fn put(&mut self, row: Row) {
        self.assert_is_indexed();
        let offset = self.rows.push(row);
        self.enter(row.key, offset);
    }

    /// Makes the row at this offset its key's latest.
    fn enter(&mut self, key: Key, mut offset: u32) {
        let own = half(key);
        let is_it = |(half, at): &(u32, u32)| *half == own && self.rows.at(*at).key == key;
        let entry = self
            .offsets
            .entry(hash(own), is_it, |(half, _)| hash(*half));
        if let Entry::Occupied(older) = &entry {
            let (row, older) = (self.rows.at(offset), self.rows.at(older.get().1));
            if row.record == Record::AsBefore && row.over(older) != row {
                let both = RowBuf::from(row.over(older));
                offset = self.rows.push(both.row());
            }
        }
        entry.insert((own, offset));
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes()
    }

    /// Each key's latest, in any order.
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.offsets.iter().map(|(_, at)| self.rows.at(*at))
    }

    pub fn sorted(&self, partition: Partition) -> Vec<Row<'_>> {
        let (keys, rows) = (partition.keys(), self.rows());
        let mut rows = Vec::from_iter(rows.filter(|row| keys.contains(&row.key)));
        rows.sort_unstable_by_key(|row| row.key);
        rows
    }
}
