//! The segments that a box stands on for one partition.
//!
//! Each has the rows that changed in some range of the log's entries. Rows are absolute values, so ranges may overlap,
//! and any segments will do whose ranges leave no gap. Usually they are one young and one old.
//!
//! A damaged segment is never merged. It stays as it is, under a name that peers know, until its pages are mended or
//! sound segments cover its range. Later changes pile up above it.

use std::cmp::Reverse;
use std::sync::Arc;

use crate::segments::{Name, Segment};

/// The newest comes first.
#[derive(Clone, Default)]
pub(super) struct Stack(Arc<[Arc<Segment>]>);

/// Whether these segments, the newest first, have every change after one index and through another.
fn cover<'a>(segments: impl Iterator<Item = &'a Arc<Segment>>, after: u64, through: u64) -> bool {
    let lacking = segments.fold(through, |lacking, it| {
        match it.name().cut.index >= lacking {
            true => lacking.min(it.name().after.index),
            false => lacking,
        }
    });
    lacking <= after
}

impl Stack {
    pub fn segments(&self) -> &[Arc<Segment>] {
        &self.0
    }

    /// By sound segments alone.
    pub fn covers(&self, after: u64, through: u64) -> bool {
        cover(self.0.iter().filter(|it| !it.is_damaged()), after, through)
    }

    /// If it adds anything. Those that it makes needless are left out.
    pub fn with(&self, new: &Arc<Segment>) -> Option<Self> {
        let Name { after, cut, .. } = new.name();
        let rivals = (self.0.iter()).filter(|it| new.is_damaged() || !it.is_damaged());
        if cover(rivals, after.index, cut.index) {
            return None;
        }
        let mut all = Vec::from_iter(self.0.iter().chain([new]).cloned());
        all.sort_by_key(|it| (Reverse(it.name().cut), it.name().after));
        for at in (0..all.len()).rev() {
            let Name { after, cut, .. } = all[at].name();
            let others = all[..at].iter().chain(&all[at + 1..]);
            if cover(others.filter(|it| !it.is_damaged()), after.index, cut.index) {
                all.remove(at);
            }
        }
        Some(Self(all.into()))
    }
}
