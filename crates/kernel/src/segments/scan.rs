//! Reading a whole partition in order, as spans that join without a gap. What cannot be read becomes a hole.

use std::collections::VecDeque;

use super::name::{Name, Partition};
use super::page::{PAGE, PAGES_AT_ONCE, Span, extent};
use super::row::{Key, Row};
use super::{Segment, Unreadable};
use crate::base::hardware::Disk;

/// One input of a merge.
pub struct Scan<'a> {
    pub(super) partition: Partition,
    spans: VecDeque<Span>,
    file: Option<Cursor<'a>>,
}

struct Cursor<'a> {
    segment: &'a Segment,
    next_page: u64,
    /// Where the last span ended.
    covered: Key,
}

impl<'a> Scan<'a> {
    pub fn of(segment: &'a Segment) -> Self {
        let partition = segment.name.partition;
        Self {
            partition,
            spans: VecDeque::new(),
            file: Some(Cursor {
                segment,
                next_page: 0,
                covered: partition.keys().start,
            }),
        }
    }

    /// Rows from memory, in the order of their keys.
    pub fn of_rows(partition: Partition, rows: &[Row]) -> Self {
        let keys = partition.keys();
        assert!(
            rows.is_sorted_by(|a, b| a.key < b.key) && rows.iter().all(|it| keys.contains(&it.key)),
            "a row out of its place would be lost"
        );
        Self::of_span(partition, Span::of_rows(keys, rows))
    }

    /// For a segment that does not open.
    pub fn missing(name: Name) -> Self {
        Self::of_span(name.partition, Span::hole(name.partition.keys(), name.cut))
    }

    fn of_span(partition: Partition, span: Span) -> Self {
        Self {
            partition,
            spans: [span].into(),
            file: None,
        }
    }

    /// `None` only after the span that ends the partition.
    pub(super) fn next(&mut self, disk: &impl Disk) -> Option<Span> {
        while self.spans.is_empty() {
            let end = self.partition.keys().end;
            let file = self.file.as_mut().filter(|file| file.covered < end)?;
            if file.next_page < file.segment.summary.row_pages {
                file.read(disk, &mut self.spans);
            } else {
                file.skip_to(end, &mut self.spans);
            }
        }
        self.spans.pop_front()
    }
}

impl Cursor<'_> {
    fn read(&mut self, disk: &impl Disk, spans: &mut VecDeque<Span>) {
        let (segment, file) = (self.segment, self.segment.name.file());
        let read = |pages| {
            let (offset, len) = extent(pages);
            disk.read(&file, offset, len).unwrap_or_default()
        };
        let first = self.next_page;
        self.next_page = (first + PAGES_AT_ONCE as u64).min(segment.summary.row_pages);
        let bytes = read(first..self.next_page);
        let mut pages = bytes.chunks(PAGE);
        for number in first..self.next_page {
            let span = match pages.next() {
                Some(page) => Span::open(&segment.sealer, number, page),
                // One bad sector fails the whole of a long read.
                None => Span::open(&segment.sealer, number, &read(number..number + 1)),
            };
            // Every page that opens is true. But those of two layouts may overlap, or leave out the rows between them.
            if let Some(span) = span.ok().filter(|span| span.keys.start >= self.covered) {
                self.skip_to(span.keys.start, spans);
                self.covered = span.keys.end;
                spans.push_back(span);
            }
        }
    }

    fn skip_to(&mut self, key: Key, spans: &mut VecDeque<Span>) {
        if self.covered < key {
            spans.push_back(Span::hole(self.covered..key, self.segment.name.cut));
            self.covered = key;
        }
    }
}

impl Segment {
    /// Reads every page of rows.
    pub fn scrub(&self, disk: &impl Disk) -> Result<(), Unreadable> {
        let mut scan = Scan::of(self);
        let lacks = std::iter::from_fn(|| scan.next(disk)).filter_map(|span| span.lacks);
        match lacks.max() {
            None => Ok(()),
            Some(cut) if cut == self.name.cut => Err(Unreadable::Damaged),
            Some(cut) => Err(Unreadable::Hole(cut)),
        }
    }
}
