//! The rows that one partition has changed between two cuts: a memtable. It takes 10 to 20 bytes more than each row.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::chunks::Chunks;
use crate::segments::{Key, Partition, Record, Row, RowBuf};

#[derive(Default)]
pub(super) struct Table {
    /// In the order of their changes.
    rows: Chunks,
    /// Where each key's latest begins, after half of its hash. With that, growing reads no row.
    offsets: HashTable<(u32, u32)>,
    /// Later changes, from blocks. Nothing may be read until they are indexed.
    queued: Chunks,
    /// It is then folded, since the old segment may have them.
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
        assert_eq!(self.queued.bytes(), 0, "a change would be missed");
    }

    /// A replay fills a thousand tables at once. To index each row as it came would miss the processor's cache twice.
    pub fn queue(&mut self, encoded: &[u8]) {
        self.queued.room_for(encoded.len()).0.extend(encoded);
    }

    pub fn index(&mut self) {
        let queued = std::mem::take(&mut self.queued);
        queued.rows().for_each(|row| self.put(row));
    }

    pub fn put(&mut self, row: Row) {
        self.assert_is_indexed();
        let own = half(row.key);
        let is_it = |(half, at): &(u32, u32)| *half == own && self.rows.at(*at).key == row.key;
        let entry = self
            .offsets
            .entry(hash(own), is_it, |(half, _)| hash(*half));
        let both = match &entry {
            Entry::Occupied(older) if row.record == Record::AsBefore => {
                Some(RowBuf::from(row.over(self.rows.at(older.get().1))))
            }
            _ => None,
        };
        let row = both.as_ref().map_or(row, RowBuf::row);
        let (chunk, offset) = self.rows.room_for(row.bytes());
        chunk.push(&row);
        entry.insert((own, offset));
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes() + self.queued.bytes()
    }

    pub fn sorted(&self, partition: Partition) -> Vec<Row<'_>> {
        let (keys, rows) = (partition.keys(), self.offsets.iter());
        let rows = rows.map(|(_, at)| self.rows.at(*at));
        let mut rows = Vec::from_iter(rows.filter(|row| keys.contains(&row.key)));
        rows.sort_unstable_by_key(|row| row.key);
        rows
    }
}
