//! Segments: immutable files of sorted rows, in sealed pages, with no index.
//!
//! **No box reads or writes these yet.** They will let a box keep its accounts on the disk, in 4 GB of memory at any
//! size. They stay unused until commands carry what was read, and the migration from disk 4 passes its tests. See
//! `journal/segments.md`.
//!
//! A segment's rows follow from its [`Name`], which the log gives, and its key is derived from that name. So a file
//! that is old, or another's, does not open. Each page states the range of keys that it speaks for, so any one page
//! that opens proves presence or absence, however it was found. A read that fails is never an absence.
//!
//! | pages | hold |
//! |---|---|
//! | the first | the summary. It is written once all others are synced, so a file that has one was whole |
//! | the next | rows. Hashes are uniform, so arithmetic gives a key's page, and a full page spills into the next |
//! | the last | in a young segment, a Bloom filter, which spares most lookups their read |

mod filter;
mod lookup;
mod merge;
mod name;
mod page;
mod row;
mod scan;
#[cfg(test)]
mod tests;
mod write;

use serde::{Deserialize, Serialize};

use self::filter::Filter;
pub use self::lookup::{Lookup, Search};
pub use self::merge::{Heads, Merged, merge};
pub use self::name::{Level, Name, Partition};
use self::page::{PAGE, Page, Part};
pub use self::row::{Key, Record, Row, RowBuf};
pub use self::scan::Scan;
pub use self::write::Writer;
use crate::base::hardware::{Disk, Position};
use crate::keys::{EpochKey, Sealer};

/// Why a segment cannot say whether it has a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("the segment is missing, short or damaged; fetch it from a peer")]
    Damaged,
    /// Only a segment that is at least as new as this cut can fill it.
    #[error("the segment was merged from one that was damaged here; fetch it from a peer")]
    Hole(Position),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The keys are spread over so many pages. Any further ones hold what has spilled.
    buckets: u64,
    row_pages: u64,
    filter_bytes: u64,
    pub rows: u64,
    pub row_bytes: u64,
    /// How many pages are of a hole.
    pub holes: u64,
}

/// All that a box keeps of a segment in memory.
pub struct Segment {
    name: Name,
    sealer: Sealer,
    summary: Summary,
    filter: Filter,
}

impl Segment {
    /// Reads its summary, its last page of rows and its filter. A file that is missing, short or another's fails here.
    pub fn open(disk: &impl Disk, epoch: &EpochKey, name: Name) -> Result<Self, Unreadable> {
        let (file, sealer) = (name.file(), name.sealer(epoch));
        let read = |part, position: u64| {
            let sealed = disk.read(&file, position * PAGE as u64, PAGE);
            Page::open(&sealer, part, &sealed.unwrap_or_default())
        };
        let summary: Summary =
            postcard::from_bytes(read(Part::Summary, 0)?.text()).or(Err(Unreadable::Damaged))?;
        read(Part::Rows(summary.row_pages - 1), summary.row_pages)?;
        let filter = Filter::read(summary.filter_bytes as usize, |number| {
            read(Part::Filter(number), 1 + summary.row_pages + number)
        })?;
        Ok(Self {
            name,
            sealer,
            summary,
            filter,
        })
    }

    pub fn name(&self) -> Name {
        self.name
    }

    pub fn summary(&self) -> Summary {
        self.summary
    }
}
