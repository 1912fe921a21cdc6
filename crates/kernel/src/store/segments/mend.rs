//! What a repair needs to know of a segment's pages.

use std::io;

use super::filter::Filter;
use super::page::{PAGE, Part, Plain, Span};
use super::{Name, Segment, Summary};
use crate::base::encode;
use crate::base::hardware::Disk;
use crate::governance::keys::Keys;

impl Segment {
    /// It says whether some bytes open as the page of that number. `None` for a block.
    pub(crate) fn judge_of_pages<D: Disk>(
        disk: &D,
        keys: &Keys,
        name: Name,
    ) -> Option<impl Fn(u64, &[u8]) -> bool + use<D>> {
        let segment = Self::open(disk, keys, name).or_else(|| Self::empty(keys, name))?;
        Some(move |page, sealed: &[u8]| {
            Plain::open(&segment.sealer, segment.summary.part_at(page), sealed).is_some()
        })
    }

    /// Writes a spoiled or unreadable first page anew, from the rows. It holds none itself, and must not cost all the others.
    pub(crate) fn restore_summary(disk: &mut impl Disk, keys: &Keys, name: Name) -> io::Result<()> {
        if let Some(segment) = Self::empty(keys, name)
            && Self::open(disk, keys, name).is_none()
            && let Some(summary) = segment.summarize(disk)
        {
            let mut page = Vec::new();
            Plain::seal(
                &segment.sealer,
                Part::Summary,
                &[&encode(&summary)],
                &mut page,
            );
            disk.write(&segment.file, 0, &page)?;
            disk.sync(&segment.file)?;
        }
        Ok(())
    }

    /// Zeroes the rows that a longer layout of its name has left beyond its end, where no purge looks. It must be sound.
    pub(crate) fn clear_tail(&self, disk: &mut impl Disk) -> io::Result<()> {
        let span = |page: u64| Span::open(&self.sealer, page - 1, &self.read(disk, page, 1));
        let end = self.summary.pages();
        let pages = (end..).map_while(span).count();
        // Under the summary of a shorter layout, they could be the rest of this one.
        let is_last = |it: Span| it.keys.end == self.partition.keys().end;
        if pages > 0 && span(self.summary.row_pages).is_some_and(is_last) {
            disk.write(&self.file, end * PAGE as u64, &vec![0; pages * PAGE])?;
            disk.sync(&self.file)?;
        }
        Ok(())
    }

    /// `None` unless the last page of rows opens. If others do not, the counts are too low, and it does without a filter.
    fn summarize(&self, disk: &impl Disk) -> Option<Summary> {
        let (mut summary, mut is_exact) = (Summary::default(), true);
        loop {
            let sealed = self.read(disk, 1 + summary.row_pages, 1);
            let span = Span::open(&self.sealer, summary.row_pages, sealed.get(..PAGE)?);
            summary.row_pages += 1;
            is_exact &= span.is_some();
            span.iter()
                .flat_map(Span::rows)
                .for_each(|row| summary.count(&row));
            if span.is_some_and(|it| it.keys.end == self.partition.keys().end) {
                if is_exact && !self.name.is_old() {
                    summary.filter_bytes = Filter::bytes_for(summary.rows as usize) as u64;
                }
                return Some(summary);
            }
            summary.is_possible().then_some(())?;
        }
    }
}
