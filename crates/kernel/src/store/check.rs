//! The reading that makes a *present* box *whole*. It changes no file and finds no damage, so any thread may do it.

use std::sync::Arc;

use super::Store;
use crate::base::hardware::Disk;
use crate::store::segments::{Name, Partition, Segment};

/// A file of this name says that some of that log's segments may be half fetched.
pub fn mark_of_doubt(log: usize) -> String {
    format!("doubt-{log}")
}

/// Of one segment that the box stands on.
pub struct Check(Arc<Segment>);

impl Check {
    /// `None` if something speaks against it, which only a survey can take back.
    pub fn of(segment: Arc<Segment>) -> Option<Self> {
        (!segment.is_damaged() && !segment.name().lacks_records).then_some(Self(segment))
    }

    pub fn name(&self) -> Name {
        self.0.name()
    }

    /// Returns whether every page has opened. If not, a purge may only have been writing one, so survey the file.
    pub fn run(self, disk: &impl Disk) -> bool {
        self.0.confirm(disk)
    }
}

impl Store {
    /// The last is to be read first. It has the newest cut, so the files that it has replaced may still be on the disk.
    pub fn checks(&self) -> Vec<Check> {
        let mut unread = self.segments(Partition::ALL);
        unread.retain(|it| it.is_merely_unread());
        unread.sort_by_key(|it| (it.name().cut, it.name()));
        unread.dedup_by(|a, b| Arc::ptr_eq(a, b));
        unread.into_iter().map(Check).collect()
    }

    /// Whether it lacks nothing, as far as names and the pages read so far can tell. A segment that was being fetched
    /// can open with a hollow middle, so under a mark of doubt that is not enough.
    pub fn is_present(&self) -> bool {
        !self.was_loaded_in_doubt
            && self.unreadable.is_empty()
            && !self.has_unmerged_marks()
            && self.gaps().is_empty()
    }
}
