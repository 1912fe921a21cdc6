//! A memtable's rows, in chunks that all tables recycle.
//!
//! A replay fills the tables on its own threads, and the vault's thread replaces them within a lap. The allocator keeps
//! a heap for each thread, so without the recycling a large box would hold that gigabyte twice.

use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::store::segments::{Plain, Row};

const CHUNK: usize = 4096;

/// They have been wiped.
fn spare() -> MutexGuard<'static, Vec<Plain>> {
    static SPARE: Mutex<Vec<Plain>> = Mutex::new(Vec::new());
    SPARE.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Default)]
pub(super) struct Chunks {
    full: Vec<Plain>,
    /// It is kept apart, which spares each append a miss in the processor's cache.
    last: Plain,
    bytes: usize,
}

impl Chunks {
    /// Where to append a row of this length, and the offset that it will have.
    #[inline]
    pub fn room_for(&mut self, bytes: usize) -> (&mut Plain, u32) {
        if self.bytes == 0 || self.last.text().len() + bytes > CHUNK {
            let spare = spare().pop();
            let next = spare.unwrap_or_else(|| Plain::with_room_for(CHUNK));
            let full = std::mem::replace(&mut self.last, next);
            self.full.extend((self.bytes > 0).then_some(full));
        }
        self.bytes += bytes;
        let offset = u32::try_from(self.full.len() * CHUNK + self.last.text().len());
        (&mut self.last, offset.expect("a lap is far shorter"))
    }

    pub fn push(&mut self, row: Row) -> u32 {
        let (chunk, offset) = self.room_for(row.bytes());
        chunk.push(&row);
        offset
    }

    pub fn at(&self, offset: u32) -> Row<'_> {
        self.with_next(offset).0
    }

    /// The row at this offset, and the offset of the next one.
    #[inline]
    pub fn with_next(&self, offset: u32) -> (Row<'_>, u32) {
        let (chunk, within) = (offset as usize / CHUNK, offset as usize % CHUNK);
        let text = self.full.get(chunk).unwrap_or(&self.last).text();
        let mut rest = &text[within..];
        let row = Row::take(&mut rest).expect("a row begins there");
        let end = match rest.len() {
            0 => CHUNK,
            unread => text.len() - unread,
        };
        (row, (chunk * CHUNK + end) as u32)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Chunks {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.full.push(std::mem::take(&mut self.last));
            self.full.iter_mut().for_each(Plain::wipe);
            spare().append(&mut self.full);
        }
    }
}
