//! Finding one row. The caller does the reading, so that the reads of many lookups can share a system call.

use std::ops::Range;

use super::page::{PAGE, Span, extent};
use super::row::{Key, RowBuf};
use super::{Segment, Unreadable};
use crate::base::hardware::Disk;

/// A row that has spilled is nearly always in the next page, which costs little more to read.
const PAGES_PER_READ: u64 = 2;

pub enum Lookup {
    Found(RowBuf),
    Absent,
    /// Read its extent of the segment's file, and pass the bytes to [`Segment::resume`].
    Read(Search),
}

pub struct Search {
    key: Key,
    /// The key's own page. Rows spill only forward.
    bucket: u64,
    /// The pages that may still have it.
    left: Range<u64>,
}

impl Search {
    /// An offset and a length.
    pub fn extent(&self) -> (u64, usize) {
        extent(self.next_pages())
    }

    /// It gallops and then bisects, so accounts that were aimed at one page cost only the logarithm of their number.
    fn next_pages(&self) -> Range<u64> {
        let Range { start, end } = self.left;
        let stride = (start - self.bucket).saturating_sub(PAGES_PER_READ);
        let first = start + stride.min((end - start) / 2);
        first..end.min(first + PAGES_PER_READ)
    }

    fn go_on(self) -> Result<Lookup, Unreadable> {
        // No page speaks for the key, so the file is a splice of two layouts.
        match self.left.is_empty() {
            true => Err(Unreadable::Damaged),
            false => Ok(Lookup::Read(self)),
        }
    }
}

impl Segment {
    pub fn look_up(&self, key: Key) -> Result<Lookup, Unreadable> {
        let partition = self.name.partition;
        assert!(
            partition.keys().contains(&key),
            "a segment can speak only for its own partition"
        );
        if !self.filter.may_have(key) {
            return Ok(Lookup::Absent);
        }
        let bucket = partition.bucket(key, self.summary.buckets);
        let left = bucket..self.summary.row_pages;
        Search { key, bucket, left }.go_on()
    }

    /// After a read that failed, pass no bytes.
    pub fn resume(&self, mut search: Search, bytes: &[u8]) -> Result<Lookup, Unreadable> {
        let (key, mut pages) = (search.key, bytes.chunks(PAGE));
        for number in search.next_pages() {
            let span = Span::open(&self.sealer, number, pages.next().unwrap_or_default())?;
            if key < span.keys.start {
                search.left.end = number;
                break;
            } else if key >= span.keys.end {
                search.left.start = number + 1;
            } else if let Some(cut) = span.lacks {
                return Err(Unreadable::Hole(cut));
            } else {
                let row = span.rows().find(|row| row.key >= key);
                let row = row.filter(|row| row.key == key);
                return Ok(row.map_or(Lookup::Absent, |row| Lookup::Found(row.into())));
            }
        }
        search.go_on()
    }

    /// One lookup, from beginning to end. It blocks.
    pub fn get(&self, disk: &impl Disk, key: Key) -> Result<Option<RowBuf>, Unreadable> {
        let mut lookup = self.look_up(key)?;
        loop {
            match lookup {
                Lookup::Found(row) => return Ok(Some(row)),
                Lookup::Absent => return Ok(None),
                Lookup::Read(search) => {
                    let (offset, len) = search.extent();
                    let bytes = disk.read(&self.name.file(), offset, len);
                    lookup = self.resume(search, &bytes.unwrap_or_default())?;
                }
            }
        }
    }
}
