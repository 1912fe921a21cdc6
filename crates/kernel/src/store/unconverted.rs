//! Records that were not in their slots when a disk of release 0.1.0 was converted. Their rows have a mark,
//! `Record::MISSING`. If every box lacks another, none has a segment that would fill a gap, so they go one by one.

use std::collections::BTreeMap;

use super::{Merging, Store};
use crate::store::segments::{Key, Partition, RowBuf};

/// Rows that peers have sent, with their records.
pub(crate) type Recovered = BTreeMap<Key, RowBuf>;

impl Store {
    /// The partitions whose tables have marks. Those show as gaps only once they are cut and merged.
    pub fn marked(&self) -> Vec<Partition> {
        let numbers = (0..self.parts.len()).filter(|it| self.parts[*it].table.lacks_records);
        numbers.map(|it| self.partition(it)).collect()
    }

    pub(super) fn has_unmerged_marks(&self) -> bool {
        let mut any = !self.marked().is_empty();
        self.unmerged(|_, it| any |= it.table.lacks_records);
        any
    }

    /// Folds the partition's segments into one, with these records. That takes no new entry of the log.
    /// `None` if it would gain nothing, or if pages must be fetched first.
    pub fn refold(&self, partition: Partition, recovered: Recovered) -> Option<Merging> {
        let stacks = self.shelf.read(self.log);
        let stack =
            (partition.bits() == self.bits()).then(|| &stacks.by_partition[partition.number()])?;
        let (_, upper) = stack.segments().split_last()?;
        let hides_some = upper.iter().any(|it| it.name().lacks_records);
        let gains = hides_some || !recovered.is_empty();
        Some(
            self.fold_of(partition, stack)
                .filter(|_| gains)?
                .with(recovered),
        )
    }
}
