//! The rows that one partition has changed between two cuts: a memtable. It takes 5 to 10 bytes more than each row.

use hashbrown::HashTable;

use crate::segments::{Key, Partition, Plain, Record, Row, RowBuf};

#[derive(Default)]
pub(super) struct Table {
    /// In the order of their changes.
    rows: Plain,
    /// Where each key's latest begins.
    offsets: HashTable<u32>,
    /// It is then folded, since the old segment may have them.
    pub lacks_records: bool,
}

fn row_at(rows: &Plain, offset: u32) -> Row<'_> {
    Row::take(&mut &rows.text()[offset as usize..]).expect("a row begins there")
}

impl Table {
    pub fn get(&self, key: Key) -> Option<Row<'_>> {
        let is_it = |at: &u32| row_at(&self.rows, *at).key == key;
        Some(row_at(&self.rows, *self.offsets.find(key.spread(), is_it)?))
    }

    pub fn put(&mut self, row: Row) {
        let offset = u32::try_from(self.bytes()).expect("a lap is far shorter");
        self.lacks_records |= row.record == Record::MISSING;
        let older = self.get(row.key).filter(|_| row.record == Record::AsBefore);
        match older.map(|older| RowBuf::from(row.over(older))) {
            Some(both) => self.rows.push(&both.row()),
            None => self.rows.push(&row),
        }
        let key_at = |at: &u32| row_at(&self.rows, *at).key;
        let is_it = |at: &u32| key_at(at) == row.key;
        let entry = (self.offsets).entry(row.key.spread(), is_it, |at| key_at(at).spread());
        entry.insert(offset);
    }

    pub fn bytes(&self) -> usize {
        self.rows.text().len()
    }

    pub fn sorted(&self, partition: Partition) -> Vec<Row<'_>> {
        let (keys, rows) = (partition.keys(), self.offsets.iter());
        let rows = rows.map(|at| row_at(&self.rows, *at));
        let mut rows = Vec::from_iter(rows.filter(|row| keys.contains(&row.key)));
        rows.sort_unstable_by_key(|row| row.key);
        rows
    }
}
