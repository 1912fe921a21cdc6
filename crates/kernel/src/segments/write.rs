//! Laying rows out in pages. The same name, plan and rows give the same bytes on every box.

use std::io;

use super::filter::{Filter, fingerprint};
use super::name::{Level, Name};
use super::page::{Header, PAGE, PAGES_AT_ONCE, Page, Part, TEXT_BYTES};
use super::row::{Key, Row};
use super::{Segment, Summary};
use crate::base::encode;
use crate::base::hardware::{Disk, Position};
use crate::keys::{EpochKey, Sealer};

const ROOM: usize = TEXT_BYTES - Header::BYTES;

/// The bytes of rows that are aimed at one page. More would spill further, and cost lookups a second read.
const AIM: u64 = 3600;

pub struct Writer {
    name: Name,
    file: String,
    sealer: Sealer,
    summary: Summary,
    /// The page that is being filled: where its range begins, whether it is of a hole, and its rows.
    start: Key,
    lacks: Option<Position>,
    rows: Page,
    /// Where its range ends, unless it fills first.
    end: Key,
    last: Option<Key>,
    /// Sealed pages, and where they belong in the file.
    unwritten: Vec<u8>,
    offset: u64,
    fingerprints: Vec<u64>,
}

impl Writer {
    /// Replaces any file of that name. `planned_bytes` is about the sum of [`Row::bytes`], and must follow from the
    /// log, so that boxes can lend each other pages. Too many waste room, and too few cost reads.
    pub fn create(
        disk: &mut impl Disk,
        epoch: &EpochKey,
        name: Name,
        planned_bytes: u64,
    ) -> io::Result<Self> {
        let (file, buckets) = (name.file(), planned_bytes / AIM + 1);
        disk.remove(&file)?;
        Ok(Self {
            name,
            file,
            sealer: name.sealer(epoch),
            summary: Summary {
                buckets,
                ..Summary::default()
            },
            start: name.partition.keys().start,
            lacks: None,
            rows: Page::with_room_for(ROOM),
            end: name.partition.bucket_start(1, buckets),
            last: None,
            unwritten: Vec::with_capacity(PAGES_AT_ONCE * PAGE),
            offset: PAGE as u64,
            fingerprints: Vec::new(),
        })
    }

    pub fn name(&self) -> Name {
        self.name
    }

    pub fn push(&mut self, disk: &mut impl Disk, row: &Row) -> io::Result<()> {
        self.reach(disk, row.key)?;
        let bytes = row.bytes();
        if self.rows.text().len() + bytes > ROOM {
            self.close_page(disk, row.key)?;
        }
        self.rows.push(row);
        self.last = Some(row.key);
        self.summary.rows += 1;
        self.summary.row_bytes += bytes as u64;
        if self.name.level == Level::Young {
            self.fingerprints.push(fingerprint(row.key));
        }
        Ok(())
    }

    /// A hole begins or ends at this key. It gets pages of its own, or it would grow with every merge.
    pub(super) fn lack_from(
        &mut self,
        disk: &mut impl Disk,
        key: Key,
        lacks: Option<Position>,
    ) -> io::Result<()> {
        if lacks != self.lacks {
            self.reach(disk, key)?;
            if self.start < key {
                self.close_page(disk, key)?;
            }
            self.lacks = lacks;
        }
        Ok(())
    }

    /// Closes the pages whose ranges end before this key.
    fn reach(&mut self, disk: &mut impl Disk, key: Key) -> io::Result<()> {
        assert!(
            self.start <= key && self.last < Some(key),
            "rows come in the order of their keys"
        );
        while key >= self.end {
            self.close_page(disk, self.end)?;
        }
        Ok(())
    }

    fn close_page(&mut self, disk: &mut impl Disk, end: Key) -> io::Result<()> {
        assert!(self.start < end, "rows lie within their partition");
        let rows = std::mem::replace(&mut self.rows, Page::with_room_for(ROOM));
        let header = Header {
            keys: self.start..end,
            lacks: self.lacks,
            row_bytes: rows.text().len(),
        };
        let part = Part::Rows(self.summary.row_pages);
        self.summary.row_pages += 1;
        self.summary.holes += u64::from(self.lacks.is_some());
        let buckets = self.summary.buckets;
        let next_bucket = buckets.min(self.summary.row_pages + 1);
        (self.start, self.end) = (end, self.name.partition.bucket_start(next_bucket, buckets));
        self.add(disk, part, &[&header.encode(), rows.text()])
    }

    fn add(&mut self, disk: &mut impl Disk, part: Part, texts: &[&[u8]]) -> io::Result<()> {
        if self.unwritten.len() == PAGES_AT_ONCE * PAGE {
            self.write(disk)?;
        }
        Page::seal(&self.sealer, part, texts, &mut self.unwritten);
        Ok(())
    }

    fn write(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        disk.write(&self.file, self.offset, &self.unwritten)?;
        self.offset += self.unwritten.len() as u64;
        self.unwritten.clear();
        Ok(())
    }

    /// The segment is durable when this returns. After a power cut before then, it is whole or does not open.
    pub fn finish(mut self, disk: &mut impl Disk) -> io::Result<Segment> {
        while self.start < self.name.partition.keys().end {
            self.close_page(disk, self.end)?;
        }
        // A filter would call the keys in a hole absent. This way all filters of one name are alike, so none can be spliced.
        let filter = match (self.name.level, self.summary.holes) {
            (Level::Young, 0) => Filter::of(&self.fingerprints),
            _ => Filter::default(),
        };
        for (text, number) in filter.bytes().chunks(TEXT_BYTES).zip(0..) {
            self.add(disk, Part::Filter(number), &[text])?;
        }
        self.summary.filter_bytes = filter.bytes().len() as u64;
        self.write(disk)?;
        disk.sync(&self.file)?;

        self.offset = 0;
        self.add(disk, Part::Summary, &[&encode(&self.summary)])?;
        self.write(disk)?;
        disk.sync(&self.file)?;
        Ok(Segment {
            name: self.name,
            sealer: self.sealer,
            summary: self.summary,
            filter,
        })
    }
}
