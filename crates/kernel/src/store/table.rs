//! The rows that one partition has changed between two cuts: a memtable. It takes 10 to 20 bytes more than each row.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::segments::{Key, Partition, Plain, Record, Row, RowBuf};

#[derive(Default)]
pub(super) struct Table {
    /// In the order of their changes.
    rows: Plain,
    /// Where each key's latest begins, after half of its hash. With that, growing reads no row.
    offsets: HashTable<(u32, u32)>,
    /// Later changes, from blocks. Nothing may be read until they are indexed.
    queued: Plain,
    /// It is then folded, since the old segment may have them.
    pub lacks_records: bool,
}

fn row_at(rows: &Plain, offset: u32) -> Row<'_> {
    Row::take(&mut &rows.text()[offset as usize..]).expect("a row begins there")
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
        let is_it = |(half, at): &(u32, u32)| *half == own && row_at(&self.rows, *at).key == key;
        Some(row_at(&self.rows, self.offsets.find(hash(own), is_it)?.1))
    }

    fn assert_is_indexed(&self) {
        assert!(self.queued.text().is_empty(), "a change would be missed");
    }

    /// A replay fills a thousand tables at once. To index each row as it came would miss the processor's cache twice.
    pub fn queue(&mut self, encoded: &[u8]) {
        self.queued.extend(encoded);
    }

    pub fn index(&mut self) {
        let queued = std::mem::take(&mut self.queued);
        let mut rows = queued.text();
        self.rows.reserve(rows.len());
        while let Some(row) = Row::take(&mut rows) {
            self.put(row);
        }
    }

    pub fn put(&mut self, row: Row) {
        self.assert_is_indexed();
        let (own, offset) = (
            half(row.key),
            u32::try_from(self.bytes()).expect("a lap is far shorter"),
        );
        let is_it =
            |(half, at): &(u32, u32)| *half == own && row_at(&self.rows, *at).key == row.key;
        let entry = self
            .offsets
            .entry(hash(own), is_it, |(half, _)| hash(*half));
        match &entry {
            Entry::Occupied(older) if row.record == Record::AsBefore => {
                let both = RowBuf::from(row.over(row_at(&self.rows, older.get().1)));
                self.rows.push(&both.row())
            }
            _ => self.rows.push(&row),
        }
        entry.insert((own, offset));
    }

    pub fn bytes(&self) -> usize {
        self.rows.text().len() + self.queued.text().len()
    }

    pub fn sorted(&self, partition: Partition) -> Vec<Row<'_>> {
        let (keys, rows) = (partition.keys(), self.offsets.iter());
        let rows = rows.map(|(_, at)| row_at(&self.rows, *at));
        let mut rows = Vec::from_iter(rows.filter(|row| keys.contains(&row.key)));
        rows.sort_unstable_by_key(|row| row.key);
        rows
    }
}
