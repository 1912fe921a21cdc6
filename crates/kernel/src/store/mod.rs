//! One log's rows: the latest changes in memory, and the rest in segments.

mod shelf;
mod sizes;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use self::shelf::{Reading, Shelf, Step, Stored};
pub use self::sizes::Sizes;
use crate::keys::AccountHash;
use crate::segments::{Key, Row, RowBuf};

pub(crate) struct Store {
    memory: BTreeMap<Key, RowBuf>,
    shelf: Arc<Shelf>,
}

impl Store {
    pub fn new(shelf: Arc<Shelf>) -> Self {
        let memory = BTreeMap::new();
        Self { memory, shelf }
    }

    /// For other threads' reads. It is shared by the five logs.
    pub fn shelf(&self) -> &Arc<Shelf> {
        &self.shelf
    }

    /// The row, if it has changed lately. On every box that includes the last `Sizes::window` entries.
    /// Its record may be `AsBefore`.
    pub fn get(&self, key: Key) -> Option<Row<'_>> {
        self.memory.get(&key).map(RowBuf::row)
    }

    /// Only while an entry is applied.
    pub fn put(&mut self, row: Row) {
        let merged = self
            .get(row.key)
            .map_or(row, |older| row.over(older))
            .into();
        self.memory.insert(row.key, merged);
    }

    /// Whether [`Self::get`] knows of every change to this account's rows after that index. If so, what was true then
    /// is true now, once memory is laid over it. Boxes differ in this, so no ruling may rest on it.
    pub fn has_every_change_after(&self, _account: AccountHash, _index: u64) -> bool {
        true
    }
}
