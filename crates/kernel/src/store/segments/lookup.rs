//! Finding one row. The caller does the reading, so that the reads of many lookups can share a system call.

use std::ops::Range;

use super::page::{PAGE, Span};
use super::row::{Key, RowBuf};
use super::{Segment, Unreadable};

/// A row that has spilled is nearly always in the next page, which costs little more to read.
const PAGES_PER_READ: u64 = 2;

pub(crate) enum Lookup {
    Found(RowBuf),
    Absent,
    /// Read its extent of the segment's file, and pass the bytes to [`Segment::resume`].
    Read(Search),
}

pub(crate) struct Search {
    key: Key,
    /// The key's own page. Rows spill only forward.
    bucket: u64,
    /// The pages that may still have it.
    left: Range<u64>,
}

impl Search {
    /// An offset and a length.
    pub fn extent(&self) -> (u64, usize) {
        let Range { start, end } = self.next_pages();
        ((1 + start) * PAGE as u64, (end - start) as usize * PAGE)
    }

    /// It gallops and then bisects, so accounts that were aimed at one page cost only the logarithm of their number.
    fn next_pages(&self) -> Range<u64> {
        let Range { start, end } = self.left;
        let stride = (start - self.bucket).saturating_sub(PAGES_PER_READ);
        let first = start + stride.min((end - start) / 2);
        first..end.min(first + PAGES_PER_READ)
    }
}

impl Segment {
    pub(crate) fn look_up(&self, key: Key) -> Lookup {
        assert!(
            self.partition.keys().contains(&key),
            "a segment can speak only for its own partition"
        );
        if !self.filter.may_have(key) {
            return Lookup::Absent;
        }
        let bucket = self.partition.bucket(key, self.name.size);
        let left = bucket..self.summary.row_pages;
        Lookup::Read(Search { key, bucket, left })
    }

    /// After a read that failed, pass no bytes.
    pub(crate) fn resume(&self, mut search: Search, bytes: &[u8]) -> Result<Lookup, Unreadable> {
        let (key, mut pages) = (search.key, bytes.chunks(PAGE));
        for number in search.next_pages() {
            let Some(span) = Span::open(&self.sealer, number, pages.next().unwrap_or_default())
            else {
                // The row may have spilled past the damage.
                self.note_damage();
                search.left.start = number + 1;
                continue;
            };
            if key < span.keys.start {
                search.left.end = number;
                break;
            } else if key >= span.keys.end {
                search.left.start = number + 1;
            } else {
                let row = span.rows().find(|row| row.key >= key);
                let row = row.filter(|row| row.key == key);
                return Ok(row.map_or(Lookup::Absent, |row| Lookup::Found(row.into())));
            }
        }
        match search.left.is_empty() || bytes.is_empty() {
            true => Err(self.note_damage()),
            false => Ok(Lookup::Read(search)),
        }
    }
}
