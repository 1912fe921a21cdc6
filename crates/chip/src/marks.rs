//! The marks of either kind of chip, in a file. They rise about 110 times a second, which would wear a TPM out
//! within two hours.
//!
//! The file has two *pairs* of copies, and the one with the most writes is current. A rise overwrites the other pair,
//! with one sync. So a power cut leaves the former pair whole, and later damage to one copy leaves its twin.
//! The file's first two blocks are one of each pair, and are all that release 0.1.0 reads. See journal/marks-in-pairs.md.
//!
//! Each copy carries a *count*, and is believed only if that is the TPM's count or the
//! next. To advance, the chip first syncs a copy with the next count, and only then increments the TPM's counter,
//! so a power cut at any moment leaves a copy that is believed. **An operator can put back any copy since the
//! last advance,** so a TPM's file alone is inexact (see `tpm/keeper.rs`). The kernel's `floor.rs` says when to advance.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hushvault_kernel::hardware::Marks;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::error::{ChipError, Result};
use crate::files::{pack, read_small, unpack};

/// Each copy has a block to itself, since a power cut can spoil all of the block being written.
pub const BLOCK: usize = 4096;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MarksCopy {
    /// The copy with more writes is the current one.
    writes: u64,
    pub(crate) count: u64,
    /// No copy was believed at some start, or a stand-in joined late. So `marks` may be lower than what the box once acknowledged.
    pub(crate) lost: bool,
    pub(crate) marks: Marks,
}

impl MarksCopy {
    /// `count` is the TPM's.
    pub(crate) fn is_believed(&self, count: u64) -> bool {
        matches!(self.count.checked_sub(count), Some(0 | 1))
    }
}

pub(crate) struct MarksFile {
    path: PathBuf,
    file: File,
    key: Zeroizing<[u8; 32]>,
    /// Where the twins of the first two blocks begin.
    twins: usize,
    current: MarksCopy,
}

impl MarksFile {
    /// `count` is the TPM's.
    pub fn new(path: &Path, file: File, twins: usize, key: &[u8; 32], count: u64) -> Result<Self> {
        let bytes = read_small(&file).map_err(ChipError::at(path))?;
        let from = |at: usize| bytes.get(at..).unwrap_or_default();
        // The last of equals wins. Release 0.1.0 may have overtaken a twin that a power cut left alone.
        let places = [twins, twins + BLOCK, 0, BLOCK].into_iter();
        let copies = places.filter_map(|at| Some(unpack::<MarksCopy>(key, from(at))?.0));
        let latest = (copies.filter(|copy| copy.is_believed(count))).max_by_key(|copy| copy.writes);
        let lost = MarksCopy {
            count,
            lost: true,
            ..MarksCopy::default()
        };
        let own = Self {
            path: path.into(),
            file,
            key: Zeroizing::new(*key),
            twins,
            current: latest.unwrap_or(lost),
        };
        // The box is about to count on this copy. It gets a twin before any write puts it, or the other pair, at risk.
        if let Some(latest) = latest {
            own.write_again(&bytes, own.pair_of(&latest), &pack(key, &latest))?;
        }
        Ok(own)
    }

    pub fn current(&self) -> &MarksCopy {
        &self.current
    }

    /// Like a hardware counter, the chip itself sees to it that nothing goes down.
    pub fn raise(&mut self, to: Marks) -> Result<()> {
        let from = self.current.marks;
        let marks = Marks {
            era: from.era.max(to.era),
            logs: std::array::from_fn(|log| from.logs[log].max(to.logs[log])),
        };
        if marks.era > from.era {
            // An operator may still go back to release 0.1.0, which needs it in both of its copies.
            return self.update(|copy| copy.marks = marks);
        }
        self.write_pair(MarksCopy {
            marks,
            ..self.current
        })
    }

    /// For what seldom changes. It is durable in both pairs when this returns.
    pub fn update(&mut self, change: impl FnOnce(&mut MarksCopy)) -> Result<()> {
        let mut copy = self.current;
        change(&mut copy);
        self.write_pair(copy)?;
        self.write_pair(copy)
    }

    fn write_pair(&mut self, mut copy: MarksCopy) -> Result<()> {
        copy.writes = self.current.writes + 1;
        self.write_bytes(&self.pair_of(&copy), &pack(&self.key, &copy))?;
        self.current = copy;
        Ok(())
    }

    fn pair_of(&self, copy: &MarksCopy) -> [usize; 2] {
        let first = (copy.writes % 2) as usize * BLOCK;
        [first, self.twins + first]
    }

    pub fn write(&self, at: usize, value: &impl Serialize) -> Result<()> {
        self.write_bytes(&[at], &pack(&self.key, value))
    }

    /// For a start, which has read `file`. After a failed sync, even a copy that seems sound may be only in the cache.
    pub fn write_again(&self, file: &[u8], places: [usize; 2], bytes: &[u8]) -> Result<()> {
        (sound_last(file, places, bytes).into_iter())
            .try_for_each(|at| self.write_bytes(&[at], bytes))
    }

    /// With one sync, so a power cut can spoil all these places.
    pub fn write_bytes(&self, places: &[usize], bytes: &[u8]) -> Result<()> {
        (places.iter())
            .try_for_each(|at| self.file.write_all_at(bytes, *at as u64))
            .and_then(|()| self.file.sync_data())
            .map_err(ChipError::at(&self.path))
    }
}

/// The order in which a power cut never finds the only sound copy being written.
pub(crate) fn sound_last(file: &[u8], mut places: [usize; 2], bytes: &[u8]) -> [usize; 2] {
    places.sort_by_key(|at| file.get(*at..).is_some_and(|it| it.starts_with(bytes)));
    places
}
