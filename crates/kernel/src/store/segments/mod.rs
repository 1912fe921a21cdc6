//! Segments: files of sorted rows, in sealed pages, with no index. Nothing in one changes, but that records are [`blank`]ed.
//!
//! A segment's rows follow from its [`Name`], and its key is derived from that name. So a file that is old, or
//! another's, does not open. Each page states the range of keys that it speaks for, so any one page that opens proves
//! presence or absence, however it was found. A read that fails is never an absence.
//!
//! | pages | hold |
//! |---|---|
//! | the first | the summary. It is written once all others are synced, so a file that has one was whole |
//! | the next | rows. Hashes are uniform, so arithmetic gives a key's page, and a full page spills into the next |
//! | the last | in a young segment, a Bloom filter, which spares most lookups their read |

mod blank;
mod filter;
mod lookup;
mod mend;
mod merge;
mod name;
mod overwrite;
mod page;
mod reseal;
mod row;
mod scan;
#[cfg(test)]
mod tests;
mod write;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};

use serde::{Deserialize, Serialize};

pub(crate) use self::blank::Successors;
use self::filter::Filter;
pub(crate) use self::lookup::{Lookup, Search};
pub(crate) use self::merge::{Heads, Unmerged, merge};
pub use self::name::{Name, Partition};
pub(crate) use self::overwrite::Overwrite;
pub use self::page::PAGE;
use self::page::Part;
pub(crate) use self::page::Plain;
pub use self::row::{Key, Record, Row, RowBuf};
pub(crate) use self::scan::Scan;
pub use self::write::Writer;
use crate::base::hardware::Disk;
use crate::governance::keys::{Keys, Sealer};

/// Why this box cannot say what an account's row is. Another may.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// A page does not open.
    Damaged,
    /// It has yet to fetch a segment.
    Missing,
    /// A merge has found two rows that contradict each other. Only a bug can cause that.
    Disputed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    row_pages: u64,
    filter_bytes: u64,
    pub rows: u64,
    pub row_bytes: u64,
    /// How many of its accounts are disputed.
    pub disputed: u64,
}

impl Summary {
    /// Of the whole file.
    pub fn pages(&self) -> u64 {
        1 + self.row_pages + self.filter_bytes.div_ceil(page::TEXT_BYTES as u64)
    }

    fn count(&mut self, row: &Row) {
        self.rows += 1;
        self.row_bytes += row.bytes() as u64;
        self.disputed += u64::from(row.is_disputed && row.key.is_an_accounts_own());
    }

    /// The bound is 64 GiB, where a partition of three billion accounts has 150 MB.
    fn is_possible(&self) -> bool {
        (1..1 << 24).contains(&self.row_pages) && self.filter_bytes <= self.row_pages * PAGE as u64
    }

    fn part_at(&self, page: u64) -> Part {
        match page {
            0 => Part::Summary,
            _ if page <= self.row_pages => Part::Rows(page - 1),
            _ => Part::Filter(page - 1 - self.row_pages, self.filter_bytes),
        }
    }
}

/// What this incarnation found when it last read every page of a segment, or wrote them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Finding {
    Unread,
    /// The disk gave an error for its first page, which says nothing of what it holds.
    Failed,
    /// The file or its first page is no longer there.
    Gone,
    Read(Flaws),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Flaws {
    /// A checksum of the numbers of the pages that do not open.
    pub pages: u64,
    /// The file ends before some of those.
    pub is_short: bool,
    /// The disk gave an error for some of those.
    pub has_failed: bool,
    /// A checksum of the keys whose records are `Record::MISSING`.
    pub records: u64,
}

impl Flaws {
    fn note_row(&mut self, row: &Row) {
        if row.record == Record::MISSING {
            self.records = self.records.wrapping_add(row.key.spread());
        }
    }
}

/// All that a box keeps of a segment in memory.
pub struct Segment {
    name: Name,
    file: String,
    partition: Partition,
    sealer: Sealer,
    summary: Summary,
    filter: Filter,
    is_damaged: AtomicBool,
    finding: Mutex<Finding>,
    /// Those that this box has merged into it, and that would not give way to it otherwise.
    pub(crate) replaces: Vec<Name>,
}

impl Segment {
    /// Reads its summary, without which it is of no use, and its last page of rows and its filter, which show a short file.
    pub fn open(disk: &impl Disk, keys: &Keys, name: Name) -> Option<Self> {
        Self::try_open(disk, keys, name).ok()?
    }

    /// The same, but it tells a summary that cannot be read from one that is not there.
    pub(crate) fn try_open(disk: &impl Disk, keys: &Keys, name: Name) -> io::Result<Option<Self>> {
        let first_page = disk.read(&name.to_string(), 0, PAGE)?;
        Ok(Self::open_by(&first_page, disk, keys, name))
    }

    fn open_by(first_page: &[u8], disk: &impl Disk, keys: &Keys, name: Name) -> Option<Self> {
        let mut segment = Self::empty(keys, name)?;
        let summary = Plain::open(&segment.sealer, Part::Summary, first_page)?;
        let summary = postcard::from_bytes(summary.text()).ok();
        segment.summary = summary.filter(Summary::is_possible)?;
        let (row_pages, bytes) = (segment.summary.row_pages, segment.summary.filter_bytes);
        let rest = segment.read(disk, row_pages, segment.summary.pages() - row_pages);
        let mut pages = rest.chunks(PAGE);
        let mut open = |part| Plain::open(&segment.sealer, part, pages.next()?);
        let is_short = open(Part::Rows(row_pages - 1)).is_none();
        let filter = Filter::read(bytes, |number| open(Part::Filter(number, bytes)));
        segment.is_damaged = (is_short || filter.is_none()).into();
        segment.filter = filter.unwrap_or_default();
        Some(segment)
    }

    fn empty(keys: &Keys, name: Name) -> Option<Self> {
        Some(Self {
            name,
            file: name.to_string(),
            partition: name.partition?,
            sealer: name.sealer(keys)?,
            summary: Summary::default(),
            filter: Filter::default(),
            is_damaged: false.into(),
            finding: Finding::Unread.into(),
            replaces: Vec::new(),
        })
    }

    pub fn name(&self) -> Name {
        self.name
    }

    pub fn file(&self) -> &str {
        &self.file
    }

    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// Some read has failed. Its other pages are as good as ever.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    pub(crate) fn note_damage(&self) -> Unreadable {
        self.is_damaged.store(true, Ordering::Relaxed);
        Unreadable::Damaged
    }

    pub(crate) fn finding(&self) -> Finding {
        *self.finding.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn was_found_sound(&self) -> bool {
        matches!(self.finding(), Finding::Read(Flaws { pages: 0, .. }))
    }

    /// It is unread, or a call or a merge has since met damage.
    pub(crate) fn is_unchecked(&self) -> bool {
        self.finding() == Finding::Unread || (self.is_damaged() && self.was_found_sound())
    }

    /// It is unread, and nothing is known against it.
    pub fn is_merely_unread(&self) -> bool {
        self.finding() == Finding::Unread && !self.is_damaged() && !self.name.lacks_records
    }

    /// Reads every page, and returns whether all open. It takes back no finding, and no damage that a call has met.
    pub(crate) fn confirm(&self, disk: &impl Disk) -> bool {
        let (damaged, flaws) = self.read_every_page(disk);
        let mut finding = self.finding.lock().unwrap_or_else(PoisonError::into_inner);
        if damaged.is_empty() && *finding == Finding::Unread {
            *finding = Finding::Read(flaws);
        }
        damaged.is_empty()
    }

    pub(crate) fn note(&self, finding: Finding) {
        *self.finding.lock().unwrap_or_else(PoisonError::into_inner) = finding;
        if finding != Finding::Unread {
            (self.is_damaged).store(!self.was_found_sound(), Ordering::Relaxed);
        }
    }

    /// A read that fails gives no bytes.
    fn read(&self, disk: &impl Disk, first: u64, pages: u64) -> Vec<u8> {
        let bytes = disk.read(&self.file, first * PAGE as u64, pages as usize * PAGE);
        bytes.unwrap_or_default()
    }
}
