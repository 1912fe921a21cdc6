//! What a log's segments hold, by the pages that this incarnation has itself opened or written.

use serde::{Deserialize, Serialize};

use super::stack::Worth;
use super::{FIRST, Gap, Store};
use crate::base::encode;
use crate::base::keyring::Epoch;
use crate::base::tuning::MAX_UNREADABLE_FILES;
use crate::store::segments::{Finding, Flaws, Name, Partition};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Stock {
    Full,
    Lacks(Holes),
    /// The rest say nothing of what the disk holds.
    Unreadable,
    Unchecked,
    Behind,
}

/// Boxes that take each other's pages end with the same holes, and then none has anything that another lacks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Holes {
    pub digest: [u8; 16],
    /// The one that proves least.
    pub cause: Cause,
}

impl Stock {
    /// Those of a disk that cannot be read are like no other box's.
    pub fn holes(self) -> Option<Holes> {
        let (digest, cause) = (Default::default(), Cause::Vanished);
        match self {
            Self::Lacks(holes) => Some(holes),
            Self::Unreadable => Some(Holes { digest, cause }),
            Self::Full | Self::Unchecked | Self::Behind => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// The page is there, and does not open.
    Spoiled,
    /// The record was not in its slot when a disk of release 0.1.0 was converted.
    Unconverted,
    /// The file ends too soon. So does any that is being fetched.
    Short,
    /// This incarnation has never had the file. So it is with any box that rebuilds.
    Absent,
    /// It has had the file, or fails to read some pages. Either may pass.
    Vanished,
}

impl Store {
    pub fn stock(&self) -> Stock {
        let has_marks = self.has_unmerged_marks();
        let (gaps, stacks) = (self.gaps(), self.shelf.read(self.log));
        let mut segments = stacks.by_partition.iter().flat_map(|it| it.segments());
        if segments.any(|it| it.is_unchecked()) {
            return Stock::Unchecked;
        } else if has_marks {
            return Stock::Behind;
        } else if gaps.is_empty() {
            return Stock::Full;
        } else if !self.unreadable.is_empty() {
            return Stock::Unreadable;
        }
        let (mut hasher, mut cause) = (blake3::Hasher::new(), Cause::Spoiled);
        for Gap { partition, .. } in gaps {
            let stack = &stacks.by_partition[partition.number()];
            let needed = self.parts[partition.number()].memory_after(self.from);
            let mut reached = stack.within_reach(needed.index);
            if !stack.covers(Worth::Damaged, FIRST, needed.index) {
                (cause, reached) = (cause.max(Cause::Absent), stack.clone());
            }
            // Peers may be unable to take the rest, whose epoch they have erased.
            let ranges = reached.uncovered(needed.index);
            let (mut pages, mut records) = (Vec::new(), 0_u64);
            for (at, segment) in stack.segments().iter().enumerate() {
                match segment.finding() {
                    Finding::Unread | Finding::Failed => return Stock::Unreadable,
                    Finding::Gone => cause = Cause::Vanished,
                    Finding::Read(_)
                        if at >= reached.segments().len() && !segment.name().lacks_records => {}
                    Finding::Read(flaws) => {
                        // Boxes reseal it at different times.
                        let file = || segment.name().in_epoch(Epoch::FOUNDING).to_string();
                        pages.extend((flaws.pages != 0).then(|| (file(), flaws.pages)));
                        records = records.wrapping_add(flaws.records);
                        if flaws.has_failed {
                            cause = Cause::Vanished;
                        } else if flaws.is_short {
                            cause = cause.max(Cause::Short);
                        } else if flaws.records != 0 {
                            cause = cause.max(Cause::Unconverted);
                        }
                    }
                }
            }
            pages.sort_unstable();
            pages.dedup();
            hasher.update(&encode(&(partition, ranges, pages, records)));
        }
        let hash = hasher.finalize();
        let digest = std::array::from_fn(|at| hash.as_bytes()[at]);
        Stock::Lacks(Holes { digest, cause })
    }

    /// Damage seldom comes alone, so every segment must be read again.
    pub fn doubt(&self) {
        let all = self.segments(Partition::ALL);
        let sound = all.iter().filter(|it| it.was_found_sound());
        sound.for_each(|it| it.note(Finding::Unread));
    }

    /// Notes whether the disk has failed to open a segment or a block. Such a file may hold what seems to be lacking.
    /// Returns whether it had failed before.
    pub fn note_opening(&mut self, name: Name, has_failed: bool) -> bool {
        let had_failed = self.unreadable.contains(&name);
        let mut names = std::mem::take(&mut self.unreadable);
        names.retain(|it| *it != name);
        names.extend(has_failed.then_some(name));
        names.retain(|it| !self.covers(Worth::by_name(it), it, u64::MAX));
        names.truncate(MAX_UNREADABLE_FILES);
        self.unreadable = names;
        had_failed
    }

    /// The files that are worth another look, though no peer may offer them.
    pub fn elusive(&self) -> Vec<Name> {
        let all = self.segments(Partition::ALL).into_iter();
        let eluding = all.filter(|it| {
            matches!(
                it.finding(),
                Finding::Failed
                    | Finding::Gone
                    | Finding::Read(Flaws {
                        has_failed: true,
                        ..
                    })
            )
        });
        let names = eluding.map(|it| it.name());
        names.chain(self.unreadable.iter().copied()).collect()
    }
}
