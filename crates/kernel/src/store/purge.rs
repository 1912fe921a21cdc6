//! Which records are yet to be *purged*: blanked in every file, because a later row has erased them.
//!
//! Nothing of this is stored. A start finds those rows again in its blocks and in its younger segments, and so does a
//! box that has taken a peer's pages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Store;
use crate::base::hardware::Disk;
use crate::base::tuning::PARTITIONS_PER_PURGE;
use crate::store::segments::{Heads, Overwrite, Partition, Record, Row, Segment, Successors};

/// One partition's share of a purge.
pub(crate) struct Purging {
    partition: Partition,
    /// The newest comes first.
    segments: Vec<Arc<Segment>>,
    successors: Successors,
    /// The segments have rows that no purge has seen.
    is_thorough: bool,
}

impl Purging {
    pub fn reads(&self, file: &str) -> bool {
        self.segments.iter().any(|it| it.file() == file)
    }

    pub fn overwrites(mut self, disk: &impl Disk, heads: &impl Heads) -> Vec<Overwrite> {
        let mut all = Vec::new();
        for (segment, older) in self.segments.iter().zip((0..self.segments.len()).rev()) {
            all.extend(segment.blanked_pages(disk, &self.successors, heads));
            if self.is_thorough && older > 0 {
                (self.successors).gather(disk, (segment, self.partition), heads);
            }
        }
        all
    }
}

impl Store {
    /// For every row of an account's own that is put or learnt, in their order.
    pub fn note_if_successor(&mut self, row: Row, heads: &impl Heads) {
        if heads.ends_a_record(&row) {
            self.unpurged.0.insert(row.key, row.into());
        } else if row.record != Record::AsBefore {
            self.unpurged.0.remove(&row.key);
        }
    }

    pub fn has_unpurged_rows(&self) -> bool {
        !self.unpurged.0.is_empty()
    }

    /// Pages or records of these accounts have come from elsewhere.
    pub fn purge_anew(&mut self, partition: Partition) {
        let numbers = partition.parts(self.bits());
        (self.parts[numbers].iter_mut()).for_each(|it| it.is_purged = false);
    }

    /// Those whose ended records no merge is about to write.
    pub fn successors(&self) -> Successors {
        let (mut ready, stacks) = (self.unpurged.clone(), self.shelf.read(self.log));
        ready.0.retain(|key, row| {
            let number = Partition::of(*key, self.bits()).number();
            let frozen = self.parts[number].frozen.iter();
            let unmerged = frozen.filter(|it| !it.is_in(&stacks.by_partition[number]));
            let mut rows = unmerged.filter_map(|it| it.table.get(*key));
            !rows.any(|it| it.record.is_secret() && it.record != row.row().record)
        });
        ready
    }

    /// No merge may run until the purge is over.
    pub fn begin_purge(&mut self, successors: &Successors, heads: &impl Heads) -> Vec<Purging> {
        let unseen = (0..self.parts.len()).filter(|it| !self.parts[*it].is_purged);
        let unseen = BTreeSet::from_iter(unseen.take(PARTITIONS_PER_PURGE));
        let mut shares = BTreeMap::<usize, Successors>::new();
        for &number in &unseen {
            self.parts[number].is_purged = true;
            shares.insert(number, self.successors_in_memory(number, heads));
        }
        for (key, row) in &successors.0 {
            let share = shares.entry(Partition::of(*key, self.bits()).number());
            share.or_default().0.insert(*key, row.clone());
        }
        // One from before a split keeps the rows of a half that has been folded, for as long as the other needs it.
        let mut wide = self.segments(Partition::ALL);
        wide.retain(|it| {
            it.name()
                .partition
                .is_some_and(|it| it.bits() < self.bits())
        });
        let wide = BTreeMap::from_iter(wide.into_iter().map(|it| (it.name(), it)));
        let plan = |(number, successors)| {
            let partition = self.partition(number);
            let mut segments = self.segments(partition);
            let above = wide
                .iter()
                .filter(|(name, _)| self.numbers(name).contains(&number));
            segments.extend(above.map(|(_, it)| it.clone()));
            segments.sort_by_key(|it| std::cmp::Reverse((it.name().cut, it.name())));
            segments.dedup_by_key(|it| it.name());
            let is_thorough = unseen.contains(&number) && segments.len() > 1;
            Purging {
                partition,
                segments,
                successors,
                is_thorough,
            }
        };
        let has_work = |it: &Purging| it.is_thorough || !it.successors.0.is_empty();
        shares.into_iter().map(plan).filter(has_work).collect()
    }

    fn successors_in_memory(&self, number: usize, heads: &impl Heads) -> Successors {
        let (part, keys) = (&self.parts[number], self.partition(number).keys());
        let tables = part.frozen.iter().map(|it| &*it.table).chain([&part.table]);
        let counts = |row: &Row| heads.ends_a_record(row) && keys.contains(&row.key);
        let rows = tables.flat_map(|it| it.rows()).filter(counts);
        let latest = rows.filter_map(|it| self.get(it.key)).filter(counts);
        Successors(latest.map(|it| (it.key, it.into())).collect())
    }

    pub fn end_purge(&mut self, done: &Successors) {
        (self.unpurged.0).retain(|key, row| done.0.get(key) != Some(row));
    }
}
