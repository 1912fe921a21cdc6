//! A box of release 0.2.0 cannot be asked for the records that a conversion has left out. Nor can its segment be
//! fetched, if that lacks others: it often has the name of this box's own. So its pages are read as they come.

use std::collections::BTreeSet;

use super::Files;
use crate::base::Seat;
use crate::ledger::saving::worker::{StoreJob, Task};
use crate::store::segments::{Name, Partition};
use crate::store::{Gleaning, Merging, Recovered, Store};

#[derive(Default)]
pub(crate) struct Gleanings {
    /// These can be asked.
    pub newer_peers: BTreeSet<Seat>,
    jobs: usize,
    rows: Recovered,
    being_folded: Recovered,
}

impl Gleanings {
    /// Some peer may have shown a record that this box's segments still lack.
    pub fn are_pending(&self) -> bool {
        self.jobs > 0 || !self.rows.is_empty() || !self.being_folded.is_empty()
    }

    pub fn add(&mut self, rows: Recovered) {
        self.jobs -= 1;
        self.rows.extend(rows);
    }

    pub fn next_fold(&mut self, store: &Store) -> Option<Merging> {
        let mut partitions =
            Vec::from_iter(self.rows.keys().map(|it| Partition::of(*it, store.bits())));
        partitions.dedup();
        partitions.into_iter().find_map(|partition| {
            let rows = self.rows.range(partition.keys());
            let fold = store.refold(
                partition,
                rows.map(|(key, it)| (*key, it.clone())).collect(),
            )?;
            self.being_folded = self
                .rows
                .extract_if(partition.keys(), |_, _| true)
                .collect();
            Some(fold)
        })
    }

    /// After any merge.
    pub fn merged(&mut self, has_succeeded: bool) {
        let rows = std::mem::take(&mut self.being_folded);
        self.rows
            .extend(rows.into_iter().filter(|_| !has_succeeded));
    }
}

impl Files<'_> {
    /// Whether that peer's segment may have records that this box can get in no other way.
    pub fn would_glean(&self, peer: Seat, name: &Name) -> bool {
        let own = name.partition.map_or(Vec::new(), |it| self.segments(it));
        own.iter().any(|it| it.name().lacks_records)
            && !self.storage.gleanings.newer_peers.contains(&peer)
            && self.ledger.may_stand_on(name)
    }

    /// For a peer's bytes, from this page of such a segment.
    pub fn glean(&mut self, name: Name, first: u64, sealed: Vec<u8>) -> Option<StoreJob> {
        let shelf = self.ledger.store.shelf().clone();
        let is_of_this_log = usize::from(name.log) == self.log() && self.ledger.may_stand_on(&name);
        is_of_this_log.then(|| {
            self.storage.gleanings.jobs += 1;
            StoreJob(
                self.log(),
                Task::Glean(
                    Gleaning {
                        shelf,
                        name,
                        first,
                        sealed,
                    }
                    .into(),
                ),
            )
        })
    }
}
