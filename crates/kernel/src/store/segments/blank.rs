//! Blanks the records that later rows have erased. One that a change of password has replaced is left to the merges:
//! a rollback could bring it back in force, and its owner has not given up her key.
//!
//! A blank is as long as its record was, so the file keeps its name and its layout, and still mends a peer's. No read
//! reaches a blank on a box that has the later row. To one that has yet to learn of it, the record is unreadable.

use std::collections::{BTreeMap, BTreeSet};

use super::page::{PAGE, Span};
use super::{Heads, Key, Lookup, Overwrite, Partition, Record, Row, RowBuf, Segment};
use crate::base::hardware::Disk;

/// Rows that have ended a record. None may be older than the file that it is used on.
#[derive(Clone, Default)]
pub(crate) struct Successors(pub BTreeMap<Key, RowBuf>);

impl Successors {
    /// Being older is enough. But a mistake here would destroy a key on every box, so the heads must show it too.
    pub fn end(&self, older: &Row, heads: &impl Heads) -> bool {
        let ends_it = |newer: Row| {
            !heads.share_a_key(older.record, newer.record)
                && heads.can_follow(older.head, newer.head)
                && !heads.share_a_record(older.head, newer.head)
        };
        older.record.is_secret() && self.0.get(&older.key).is_some_and(|it| ends_it(it.row()))
    }

    /// Adds those of the segment's, for use on older files.
    pub fn gather(
        &mut self,
        disk: &impl Disk,
        (segment, partition): (&Segment, Partition),
        heads: &impl Heads,
    ) {
        let keys = partition.keys();
        segment.each_row(disk, |row| {
            if keys.contains(&row.key) && heads.ends_a_record(&row) {
                self.0.entry(row.key).or_insert_with(|| row.into());
            }
        });
    }
}

impl Record<'_> {
    /// No run of it parses as a record, in any release.
    pub(crate) const BLANK: u8 = 0xff;

    pub(crate) fn is_secret(self) -> bool {
        matches!(self, Self::Some(bytes) if bytes.iter().any(|it| *it != Self::BLANK))
    }
}

impl Segment {
    /// The pages that hold such records, without them. If one cannot be read, the segment counts as damaged.
    pub(crate) fn blanked_pages(
        &self,
        disk: &impl Disk,
        successors: &Successors,
        heads: &impl Heads,
    ) -> Vec<Overwrite> {
        let (mut offsets, has_ended) = (BTreeSet::new(), |row: &Row| successors.end(row, heads));
        for key in successors.0.keys() {
            let mut lookup = Ok(self.look_up(*key));
            while let Ok(Lookup::Read(search)) = lookup {
                let (offset, len) = search.extent();
                let bytes = disk.read(&self.file, offset, len).unwrap_or_default();
                lookup = self.resume(search, &bytes);
                if matches!(&lookup, Ok(Lookup::Found(it)) if has_ended(&it.row())) {
                    offsets.extend((offset..offset + len as u64).step_by(PAGE));
                }
            }
        }
        let blanked = |offset| {
            let number = offset / PAGE as u64 - 1;
            let sealed = self
                .span(disk, number)?
                .blanked(&self.sealer, number, has_ended)?;
            let file = self.file.clone();
            Some(Overwrite {
                file,
                offset,
                sealed,
            })
        };
        offsets.into_iter().filter_map(blanked).collect()
    }

    /// In the pages that open.
    pub(crate) fn each_row(&self, disk: &impl Disk, mut each: impl FnMut(Row)) {
        let spans = (0..self.summary.row_pages).filter_map(|number| self.span(disk, number));
        spans.for_each(|it| it.rows().for_each(&mut each));
    }

    pub(super) fn span(&self, disk: &impl Disk, number: u64) -> Option<Span> {
        let span = Span::open(&self.sealer, number, &self.read(disk, 1 + number, 1));
        span.ok_or_else(|| self.note_damage()).ok()
    }
}
