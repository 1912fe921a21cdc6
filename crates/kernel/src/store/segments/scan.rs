//! Reading a segment in order: for a merge, as spans that join without a gap, and for the scrub.

use std::collections::VecDeque;
use std::ops::Range;

use super::page::{PAGE, PAGES_AT_ONCE, Part, Plain, Span};
use super::row::{Key, Record, Row};
use super::{Finding, Flaws, Segment, Unreadable};
use crate::base::encode;
use crate::base::hardware::{Disk, Position};
use crate::governance::keys::AccountHash;

/// One input of a merge.
pub(crate) struct Scan<'a> {
    spans: VecDeque<Span>,
    /// With the next page of rows to read.
    file: Option<(&'a Segment, u64)>,
    /// Where the last span ended.
    covered: Key,
    /// Other inputs may make up for its damage.
    may_have_holes: bool,
    /// The last span had no rows because they are unknown.
    is_in_a_hole: bool,
}

impl<'a> Scan<'a> {
    /// Its first span may begin before this key.
    pub fn of(segment: &'a Segment, from: Key) -> Self {
        let page = segment.partition.bucket(from, segment.name.size);
        Self {
            spans: VecDeque::new(),
            file: Some((segment, page)),
            covered: from,
            may_have_holes: false,
            is_in_a_hole: false,
        }
    }

    pub fn with_holes(self, may_have_holes: bool) -> Self {
        Self {
            may_have_holes,
            ..self
        }
    }

    /// Whether the last spans that are no holes have every change up to the newest cut. The newest input comes first.
    pub(super) fn make_up_for_holes(inputs: &[Self]) -> bool {
        if inputs.iter().all(|it| !it.is_in_a_hole) {
            return true;
        }
        let name = |it: &Self| Some(it.file?.0.name);
        let mut lacking = inputs.iter().find_map(name).map(|it| it.cut);
        for name in inputs.iter().filter(|it| !it.is_in_a_hole).filter_map(name) {
            if Some(name.cut) >= lacking {
                lacking = lacking.min(Some(name.after));
            }
        }
        lacking == Some(Position::GENESIS)
    }

    /// Rows from memory, in the order of their keys.
    pub fn of_rows(keys: Range<Key>, rows: &[Row]) -> Self {
        assert!(
            rows.is_sorted_by(|a, b| a.key < b.key) && rows.iter().all(|it| keys.contains(&it.key)),
            "a row out of its place would be lost"
        );
        Self {
            covered: keys.start,
            spans: [Span::of_rows(keys, rows)].into(),
            file: None,
            may_have_holes: false,
            is_in_a_hole: false,
        }
    }

    /// The rows that follow those of the last span. There must be keys left in the partition.
    pub(super) fn next(&mut self, disk: &impl Disk) -> Result<Span, Unreadable> {
        loop {
            let Some(mut span) = self.spans.pop_front() else {
                self.read(disk)?;
                continue;
            };
            // Every page that opens is true. But those of two layouts may overlap, or leave out the rows between them.
            self.is_in_a_hole = span.keys.start > self.covered;
            if self.is_in_a_hole && self.may_have_holes {
                let keys = std::mem::replace(&mut self.covered, span.keys.start)..span.keys.start;
                self.spans.push_front(span);
                return Ok(Span::of_rows(keys, &[]));
            } else if self.is_in_a_hole {
                return Err(self.file.expect("memory has no gap").0.note_damage());
            } else if span.keys.end > self.covered {
                let mut rows = span.rows();
                while rows.first.is_some_and(|row| row.key < self.covered) {
                    rows.next();
                }
                span.keep_last(rows.unread);
                self.covered = span.keys.end;
                return Ok(span);
            }
        }
    }

    fn read(&mut self, disk: &impl Disk) -> Result<(), Unreadable> {
        let (segment, next) = self.file.as_mut().expect("memory's one span is the last");
        if self.may_have_holes {
            let (mut pages, end) = (
                *next..segment.summary.row_pages,
                segment.partition.keys().end,
            );
            let span = pages.find_map(|it| segment.span(disk, it));
            self.spans
                .push_back(span.unwrap_or_else(|| Span::of_rows(end..end, &[])));
            *next = pages.start;
            return Ok(());
        }
        let pages = (segment.summary.row_pages.saturating_sub(*next)).min(PAGES_AT_ONCE as u64);
        let bytes = segment.read(disk, 1 + *next, pages);
        let spans = (bytes.chunks(PAGE).zip(*next..*next + pages))
            .map_while(|(page, number)| Span::open(&segment.sealer, number, page));
        self.spans.extend(spans);
        *next += self.spans.len() as u64;
        match self.spans.is_empty() {
            true => Err(segment.note_damage()),
            false => Ok(()),
        }
    }
}

impl Segment {
    /// The accounts whose records are `Record::MISSING`, in the pages that open.
    pub(crate) fn unconverted(&self, disk: &impl Disk) -> Vec<AccountHash> {
        let mut accounts = Vec::new();
        self.each_row(disk, |row| {
            accounts.extend((row.record == Record::MISSING).then(|| row.key.account()))
        });
        accounts
    }

    /// Reads every page, and notes what it finds. Returns those that do not open, or do not join the page before.
    pub fn damaged_pages(&self, disk: &impl Disk) -> Vec<u64> {
        let (damaged, flaws) = self.read_every_page(disk);
        self.note(Finding::Read(flaws));
        damaged
    }

    pub(super) fn read_every_page(&self, disk: &impl Disk) -> (Vec<u64>, Flaws) {
        let (mut damaged, mut covered) = (Vec::new(), None);
        let mut flaws = Flaws::default();
        let end = self.summary.pages();
        for first in (0..end).step_by(PAGES_AT_ONCE) {
            let last = end.min(first + PAGES_AT_ONCE as u64);
            let bytes = disk.read(
                &self.file,
                first * PAGE as u64,
                (last - first) as usize * PAGE,
            );
            let mut pages = bytes.as_ref().map(|it| it.chunks(PAGE));
            for page in first..last {
                let alone;
                let sealed = match &mut pages {
                    Ok(pages) => pages.next().unwrap_or_default(),
                    // One bad sector fails the whole of a long read.
                    Err(_) => {
                        alone = disk.read(&self.file, page * PAGE as u64, PAGE);
                        flaws.has_failed |= alone.is_err();
                        alone.as_deref().unwrap_or_default()
                    }
                };
                flaws.is_short |= sealed.len() < PAGE;
                let opens = match self.summary.part_at(page) {
                    Part::Rows(number) => {
                        let span = Span::open(&self.sealer, number, sealed);
                        if self.name.lacks_records {
                            let rows = span.iter().flat_map(Span::rows);
                            rows.for_each(|row| flaws.note_row(&row));
                        }
                        let keys = span.map(|it| it.keys);
                        let before = std::mem::replace(&mut covered, keys.clone().map(|it| it.end));
                        if before.zip(keys.clone()).is_some_and(|(a, b)| a != b.start) {
                            damaged.extend([page - 1, page]);
                        }
                        keys.is_some()
                    }
                    part => Plain::open(&self.sealer, part, sealed).is_some(),
                };
                damaged.extend((!opens).then_some(page));
            }
        }
        damaged.dedup();
        if !damaged.is_empty() {
            let hash = blake3::hash(&encode(&damaged));
            flaws.pages = u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) | 1;
        }
        (damaged, flaws)
    }
}
