//! Takes a segment that cannot be merged into a later epoch, page by page.
//!
//! A page that does not open becomes one that does not open. So its accounts stay refused, and never look unused.

use std::io;

use super::page::{PAGE, Plain};
use super::{Finding, Segment};
use crate::base::hardware::Disk;
use crate::base::keyring::Epoch;
use crate::governance::keys::Keys;

impl Segment {
    /// The copy replaces it, on the disk too. `known` is what was found when every box had the same holes.
    /// `None`, and the file stays, if the copy lacks any other page.
    pub(crate) fn reseal(
        &self,
        disk: &mut impl Disk,
        keys: &Keys,
        (epoch, known): (Epoch, Finding),
    ) -> io::Result<Option<Self>> {
        let name = self.name.in_epoch(epoch);
        // A read that failed says nothing of what is lost.
        let is_sure = matches!(known, Finding::Read(flaws) if !flaws.has_failed);
        let Some(copy) = Self::empty(keys, name).filter(|_| is_sure) else {
            return Ok(None);
        };
        // As in a merge, the summary comes last.
        for pages in [1..self.summary.pages(), 0..1] {
            pages
                .into_iter()
                .try_for_each(|it| self.copy_page(disk, it, &copy))?;
            disk.sync(&copy.file)?;
        }
        let lost = self.damaged_pages(disk);
        let has_the_rest = |copy: &Self| {
            let damaged = copy.damaged_pages(disk);
            let is_no_worse = damaged.iter().all(|it| lost.binary_search(it).is_ok());
            // An earlier reseal may have removed the file just after a survey.
            (self.finding() == known && is_no_worse) || copy.finding() == known
        };
        let replaces = vec![self.name, name];
        let copy = Self::open(disk, keys, name).filter(has_the_rest);
        if copy.is_some() {
            disk.remove(&self.file)?;
        }
        Ok(copy.map(|it| Self { replaces, ..it }))
    }

    /// The copy may have that page from a peer, or from an earlier try.
    fn copy_page(&self, disk: &mut impl Disk, page: u64, copy: &Self) -> io::Result<()> {
        let (part, own) = (self.summary.part_at(page), self.read(disk, page, 1));
        let offset = page * PAGE as u64;
        let there = disk.read(&copy.file, offset, PAGE);
        if (there.iter()).any(|it| Plain::open(&copy.sealer, part, it).is_some()) {
            return Ok(());
        }
        let mut sealed = Vec::new();
        match Plain::open(&self.sealer, part, &own) {
            Some(text) => Plain::seal(&copy.sealer, part, &[text.text()], &mut sealed),
            // Otherwise the copy would seem to be short.
            None if own.len() == PAGE && there.is_ok_and(|it| it.is_empty()) => {
                sealed.resize(PAGE, 0)
            }
            None => return Ok(()),
        }
        disk.write(&copy.file, offset, &sealed)
    }
}
