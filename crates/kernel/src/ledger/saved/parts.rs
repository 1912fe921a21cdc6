//! One log's file of saved tables: a chain of sealed parts, which begins with the salt of the saving.

use std::io;

use serde::{Deserialize, Serialize};

use super::SavedTables;
use crate::base::hardware::Disk;
use crate::keys::Keys;
use crate::ledger::chain::Head;

/// Where the next part lies.
pub(in crate::ledger) struct Parts<'a, D> {
    disk: D,
    keys: &'a Keys,
    file: String,
    log: u8,
    head: Head,
    buffer: Vec<u8>,
}

impl<'a, D> Parts<'a, D> {
    pub(super) fn new(disk: D, keys: &'a Keys, tables: SavedTables, log: u8) -> Self {
        Self {
            disk,
            keys,
            file: tables.file(log),
            log,
            head: Head {
                offset: 0,
                tag: tables.0,
            },
            buffer: Vec::new(),
        }
    }
}

impl<D: Disk> Parts<'_, &mut D> {
    pub fn write(&mut self, part: &(impl Serialize + ?Sized)) -> io::Result<()> {
        // A full disk would fail the journal, and so halt the box.
        if self.disk.is_nearly_full() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let offset = self.head.offset;
        let frame = self.head.seal(&self.keys.tables, self.log, &part);
        self.disk.write(&self.file, offset, &frame)
    }
}

impl<D: Disk> Parts<'_, &D> {
    pub fn read<'part, T: Deserialize<'part>>(&'part mut self) -> Option<T> {
        self.buffer = self.head.read(self.disk, &self.file)?;
        self.head
            .open(&self.keys.tables, self.log, &mut self.buffer)
    }
}
