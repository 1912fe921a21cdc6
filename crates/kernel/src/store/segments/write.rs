//! Laying rows out in pages. The same name and rows give the same bytes on every box.

use std::io;

use super::filter::{Filter, fingerprint};
use super::name::Name;
use super::page::{Header, PAGE, PAGES_AT_ONCE, Part, Plain, TEXT_BYTES};
use super::row::{Key, Row};
use super::{Finding, Flaws, Segment};
use crate::base::encode;
use crate::base::hardware::Disk;
use crate::governance::keys::Keys;

const ROOM: usize = TEXT_BYTES - Header::BYTES;

/// The bytes of rows that are aimed at one page. More would spill further, and cost lookups a second read.
const AIM: u64 = 3600;

pub struct Writer {
    segment: Segment,
    /// The page that is being filled: where its range begins, where it ends unless it fills first, and its rows.
    start: Key,
    end: Key,
    rows: Plain,
    last: Option<Key>,
    /// Sealed pages, and where they belong in the file.
    unwritten: Vec<u8>,
    offset: u64,
    fingerprints: Vec<u64>,
    flaws: Flaws,
}

impl Writer {
    /// A file of that name is written over, so it loses nothing if a merge meets damage midway.
    ///
    /// Its size is set from `planned_bytes`, which is about the sum of [`Row::bytes`].
    /// Too many waste room, and too few cost reads.
    pub fn create(keys: &Keys, name: Name, planned_bytes: u64) -> io::Result<Self> {
        let size = planned_bytes / AIM + 1;
        let segment = Segment::empty(keys, Name { size, ..name });
        let segment = segment.ok_or_else(|| io::Error::other("the epoch's key is gone"))?;
        Ok(Self {
            start: segment.partition.keys().start,
            end: segment.partition.bucket_start(1, size),
            segment,
            rows: Plain::with_room_for(ROOM),
            last: None,
            unwritten: Vec::new(),
            offset: PAGE as u64,
            fingerprints: Vec::new(),
            flaws: Flaws::default(),
        })
    }

    /// The fewest planned bytes that give a larger size than this.
    pub(crate) fn bytes_to_exceed(size: u64) -> u64 {
        size * AIM
    }

    pub fn push(&mut self, disk: &mut impl Disk, row: &Row) -> io::Result<()> {
        assert!(
            self.start <= row.key && self.last < Some(row.key),
            "rows come in the order of their keys"
        );
        while row.key >= self.end {
            self.close_page(disk, self.end)?;
        }
        let bytes = row.bytes();
        if self.rows.text().len() + bytes > ROOM {
            self.close_page(disk, row.key)?;
        }
        self.rows.push(row);
        self.last = Some(row.key);
        self.flaws.note_row(row);
        self.segment.summary.count(row);
        if !self.segment.name.is_old() {
            self.fingerprints.push(fingerprint(row.key));
        }
        Ok(())
    }

    fn close_page(&mut self, disk: &mut impl Disk, end: Key) -> io::Result<()> {
        assert!(self.start < end, "rows lie within their partition");
        let rows = std::mem::replace(&mut self.rows, Plain::with_room_for(ROOM));
        let header = Header {
            keys: self.start..end,
            row_bytes: rows.text().len(),
        };
        let (number, buckets) = (self.segment.summary.row_pages, self.segment.name.size);
        self.segment.summary.row_pages += 1;
        self.start = end;
        self.end = (self.segment.partition).bucket_start(buckets.min(number + 2), buckets);
        self.add(disk, Part::Rows(number), &[&header.encode(), rows.text()])
    }

    fn add(&mut self, disk: &mut impl Disk, part: Part, texts: &[&[u8]]) -> io::Result<()> {
        if self.unwritten.len() == PAGES_AT_ONCE * PAGE {
            self.write(disk)?;
        }
        Plain::seal(&self.segment.sealer, part, texts, &mut self.unwritten);
        Ok(())
    }

    fn write(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        disk.write(&self.segment.file, self.offset, &self.unwritten)?;
        self.offset += self.unwritten.len() as u64;
        self.unwritten.clear();
        Ok(())
    }

    /// The segment is durable when this returns. After a power cut before then, it is whole or does not open.
    pub fn finish(mut self, disk: &mut impl Disk) -> io::Result<Segment> {
        while self.start < self.segment.partition.keys().end {
            self.close_page(disk, self.end)?;
        }
        let filter = match self.segment.name.is_old() {
            true => Filter::default(),
            false => Filter::of(&self.fingerprints),
        };
        let bytes = filter.bytes().len() as u64;
        for (text, number) in filter.bytes().chunks(TEXT_BYTES).zip(0..) {
            self.add(disk, Part::Filter(number, bytes), &[text])?;
        }
        self.segment.summary.filter_bytes = bytes;
        self.segment.filter = filter;
        self.write(disk)?;
        disk.sync(&self.segment.file)?;

        self.offset = 0;
        self.add(disk, Part::Summary, &[&encode(&self.segment.summary)])?;
        self.write(disk)?;
        disk.sync(&self.segment.file)?;
        self.segment.clear_tail(disk)?;
        self.segment.note(Finding::Read(self.flaws));
        Ok(self.segment)
    }
}
