//! The segments that a box stands on for one partition.
//!
//! Each has the rows that changed in some range of the log's entries. Rows are absolute values, so ranges may overlap,
//! and any segments will do whose ranges leave no gap. Usually they are one young and one old.
//!
//! A damaged segment is merged only if others have all that it lacks. Otherwise it stays as it is, under a name that peers know, until its pages are mended or
//! sound segments cover its range. Later changes pile up above it.

use std::cmp::Reverse;
use std::sync::Arc;

use super::FIRST;
use crate::base::hardware::Position;
use crate::store::segments::{Name, Segment};

/// The newest comes first.
#[derive(Clone, Default)]
pub(super) struct Stack(Arc<[Arc<Segment>]>);

/// What a segment is worth. Until it is folded, it gives way only to segments that are worth as much, and never to damaged ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Worth {
    Damaged,
    /// Every page opens, though it may lack records.
    Sound,
    Whole,
}

impl Worth {
    pub fn by_name(name: &Name) -> Self {
        match name.lacks_records {
            true => Self::Sound,
            false => Self::Whole,
        }
    }

    /// Two old segments that lack records may each have those that the other lacks.
    pub fn to_replace(name: &Name) -> Self {
        match name.is_old() {
            true => Self::Whole,
            false => Self::by_name(name),
        }
    }

    fn to_spare(segment: &Segment) -> Self {
        match segment.is_damaged() {
            true => Self::Sound,
            false => Self::to_replace(&segment.name()),
        }
    }

    fn of(segment: &Segment) -> Self {
        match segment.is_damaged() {
            true => Self::Damaged,
            false => Self::by_name(&segment.name()),
        }
    }
}

/// Whether those that are worth so much have every change after one index and through another. The newest comes first.
fn cover<'a>(
    segments: impl Iterator<Item = &'a Arc<Segment>>,
    worth: Worth,
    (after, mut lacking): (u64, u64),
) -> bool {
    for name in segments
        .filter(|it| Worth::of(it) >= worth)
        .map(|it| it.name())
    {
        if name.cut.index >= lacking {
            lacking = lacking.min(name.after.index);
        }
    }
    lacking <= after
}

fn range(segment: &Segment) -> (u64, u64) {
    (segment.name().after.index, segment.name().cut.index)
}

impl Stack {
    pub fn segments(&self) -> &[Arc<Segment>] {
        &self.0
    }

    pub fn covers(&self, worth: Worth, after: u64, through: u64) -> bool {
        cover(self.0.iter(), worth, (after, through))
    }

    pub fn is_known_to_cover(&self, worth: Worth, name: &Name) -> bool {
        let read = self.0.iter().filter(|it| it.was_found_sound());
        cover(read, worth, (name.after.index, name.cut.index))
    }

    /// Sound segments have every change from the log's beginning through this index.
    pub fn reach(&self) -> u64 {
        let mut cuts = self.0.iter().map(|it| it.name().cut.index);
        (cuts.find(|cut| self.covers(Worth::Sound, FIRST, *cut))).unwrap_or(FIRST)
    }

    /// The ranges of entries, up to this index, that no sound segment has. Each is after one index and through another.
    pub fn uncovered(&self, mut through: u64) -> Vec<(u64, u64)> {
        let mut ranges = Vec::new();
        for (after, cut) in (self.0.iter().filter(|it| !it.is_damaged())).map(|it| range(it)) {
            ranges.extend((cut < through).then_some((cut, through)));
            through = through.min(after);
        }
        ranges.extend((FIRST < through).then_some((FIRST, through)));
        ranges
    }

    pub fn up_to(&self, index: u64) -> Self {
        let older = self.0.iter().filter(|it| it.name().cut.index <= index);
        Self(older.cloned().collect())
    }

    pub fn after(&self, index: u64) -> Self {
        let newer = self.0.iter().filter(|it| it.name().cut.index > index);
        Self(newer.cloned().collect())
    }

    pub fn may_make_up_for_its_damage(&self) -> bool {
        let mut damaged = self.0.iter().filter(|it| it.is_damaged()).peekable();
        damaged.peek().is_some()
            && damaged.all(|one| {
                let others = self.0.iter().filter(|it| it.name() != one.name());
                cover(others, Worth::Damaged, range(one))
            })
    }

    /// Without those that lie beneath a range which only old segments have. No read can get to them.
    pub fn within_reach(&self, mut lacking: u64) -> Self {
        let is_reached = |it: &&Arc<Segment>| {
            let is_reached = it.name().cut.index >= lacking;
            if !it.name().is_old() {
                lacking = lacking.min(it.name().after.index);
            }
            is_reached
        };
        Self(self.0.iter().take_while(is_reached).cloned().collect())
    }

    pub fn is_folded_through(&self, cut: Position) -> bool {
        (self.0.iter()).any(|it| it.name().is_old() && it.name().cut >= cut)
    }

    /// The newest cut of any that is not whole.
    pub fn last_flaw(&self) -> Option<Position> {
        let flawed = self.0.iter().find(|it| Worth::of(it) < Worth::Whole);
        flawed.map(|it| it.name().cut)
    }

    /// If it adds anything. Those that it makes needless are left out.
    pub fn with(&self, new: &Arc<Segment>) -> Option<Self> {
        // Two damaged segments may each have pages that the other lacks.
        let is_as_good =
            |it: &Arc<Segment>| it.name() == new.name() && Worth::of(it) >= Worth::of(new);
        let kept = self
            .0
            .iter()
            .filter(|it| !new.replaces.contains(&it.name()));
        if kept.clone().any(is_as_good) || cover(kept.clone(), Worth::to_spare(new), range(new)) {
            return None;
        }
        let mut all = Vec::from_iter(kept.chain([new]).cloned());
        all.sort_by_key(|it| (Reverse(it.name().cut), it.name().after));
        for at in (0..all.len()).rev() {
            let others = all[..at].iter().chain(&all[at + 1..]);
            // Otherwise each fold would leave one behind, for as long as a record is missing on every box.
            let name = all[at].name();
            let folded_it = |it: &Arc<Segment>| it.name().is_old() && it.name().cut > name.cut;
            let worth = match !name.is_old() && others.clone().any(folded_it) {
                true => Worth::Sound,
                false => Worth::to_spare(&all[at]),
            };
            if cover(others, worth, range(&all[at])) {
                all.remove(at);
            }
        }
        Some(Self(all.into()))
    }
}
