//! The marks of either kind of chip, in a file. They rise about 110 times a second, which would wear a TPM out
//! within two hours.
//!
//! The file begins with two copies. A change goes to one and then to the other, with a sync after each. So a torn write
//! spoils only one, and once the box acknowledges, the file holds no earlier marks that damage could bring back.
//!
//! Release 0.2.0 wrote each change to only one of them, and to a *twin* of it further on. The twins are read, and the
//! first change erases them. See journal/bugs/two-spoiled-blocks-set-marks-back.md.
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
use crate::files::{pack, read_small, unpack, until_room};
use crate::home::Home;

/// Each copy has a block to itself, since a power cut can spoil all of the block being written.
pub const BLOCK: usize = 4096;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MarksCopy {
    /// The copy with more writes is the current one.
    writes: u64,
    pub(crate) count: u64,
    /// Some start may have missed the latest copy, or a stand-in joined late. So `marks` may be lower than what the box once acknowledged.
    pub(crate) lost: bool,
    pub(crate) marks: Marks,
}

impl MarksCopy {
    /// `count` is the TPM's.
    pub(crate) fn is_believed(&self, count: u64) -> bool {
        matches!(self.count.checked_sub(count), Some(0 | 1))
    }
}

/// It follows a copy in the file. Releases 0.1.0 and 0.2.0 pass over it, and write none.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Trailer {
    /// A stand-in has kept a keyring, so a file without one was cut short.
    pub has_keyring: bool,
    /// Where a stand-in's marks were last exact.
    pub home: Option<Home>,
    /// Release 0.2.0 left one pair of copies spoiled. The marks are exact if a power cut tore that pair, and lack one
    /// rise if it was damaged later. Nothing in the file tells which.
    pub may_lack_a_rise: bool,
}

pub(crate) struct MarksFile {
    path: PathBuf,
    file: File,
    key: Zeroizing<[u8; 32]>,
    /// The places of the twins that are yet to be erased.
    twins: Vec<usize>,
    /// The place that is written last. At the start, the other may have been older or damaged.
    second: usize,
    current: MarksCopy,
    /// The next update writes it.
    pub trailer: Trailer,
}

impl MarksFile {
    /// `count` is the TPM's, and any `twins` begin at that offset.
    pub fn new(path: &Path, file: File, twins: usize, key: &[u8; 32], count: u64) -> Result<Self> {
        let bytes = read_small(&file).map_err(ChipError::at(path))?;
        let block = |at: usize| bytes.chunks(BLOCK).nth(at / BLOCK).unwrap_or_default();
        let read = |at: usize| Some((at, unpack::<MarksCopy>(key, block(at))?.0));
        let mut own = Self {
            path: path.into(),
            file,
            key: Zeroizing::new(*key),
            twins: vec![twins, twins + BLOCK],
            second: 0,
            current: MarksCopy {
                count,
                lost: true,
                ..MarksCopy::default()
            },
            trailer: Trailer::default(),
        };
        own.twins.retain(|at| block(*at).iter().any(|it| *it != 0));
        // The last of equals wins. Release 0.1.0 may have overtaken a twin that a power cut left alone.
        let copies = [twins, twins + BLOCK, 0, BLOCK]
            .into_iter()
            .filter_map(read);
        let believed = copies.filter(|(_, copy)| copy.is_believed(count));
        let Some((at, latest)) = believed.max_by_key(|(_, copy)| copy.writes) else {
            return Ok(own);
        };
        let trailer = unpack::<(MarksCopy, Trailer)>(key, block(at)).map(|((_, it), _)| it);
        (own.current, own.trailer) = (latest, trailer.unwrap_or_default());
        let (place, other) = (at % twins, BLOCK - at % twins);
        own.second = place;
        // After a failed sync the latest copy may be only in the cache, so it is written again before the other is at risk.
        if trailer.is_none() && bytes.len() > twins {
            // Release 0.2.0 may have had later marks in the other pair alone.
            if read(other).or(read(twins + other)).is_none() {
                own.trailer.may_lack_a_rise = true;
                return Ok(own);
            }
            own.write_again(&bytes, [place, twins + place], &pack(key, &latest))?;
            own.twins.push(twins + place);
        } else if read(other).is_some() {
            own.write_bytes(at, block(at))?;
        }
        Ok(own)
    }

    pub fn current(&self) -> &MarksCopy {
        &self.current
    }

    /// Like a hardware counter, the chip itself sees to it that nothing goes down.
    pub fn raise(&mut self, to: Marks) -> Result<()> {
        self.update(|MarksCopy { marks, .. }| {
            marks.era = marks.era.max(to.era);
            marks.logs = std::array::from_fn(|log| marks.logs[log].max(to.logs[log]));
        })
    }

    /// When it returns, every copy in the file has the change.
    pub fn update(&mut self, change: impl FnOnce(&mut MarksCopy)) -> Result<()> {
        let mut copy = self.current;
        change(&mut copy);
        copy.writes += 1;
        for at in [BLOCK - self.second, self.second] {
            self.write(at, &(copy, self.trailer))?;
        }
        (self.twins.iter()).try_for_each(|at| self.write_bytes(*at, &[0; BLOCK]))?;
        self.twins.clear();
        self.current = copy;
        Ok(())
    }

    pub fn write(&self, at: usize, value: &impl Serialize) -> Result<()> {
        self.write_bytes(at, &pack(&self.key, value))
    }

    /// For a start, which has read `file`. After a failed sync, even a copy that seems sound may be only in the cache.
    pub fn write_again(&self, file: &[u8], places: [usize; 2], bytes: &[u8]) -> Result<()> {
        (sound_last(file, places, bytes).into_iter()).try_for_each(|at| self.write_bytes(at, bytes))
    }

    pub fn write_bytes(&self, at: usize, bytes: &[u8]) -> Result<()> {
        #[cfg(test)]
        crate::tests::WRITES.with_borrow_mut(|all| all.push((at, bytes.into())));
        let write = || self.file.write_all_at(bytes, at as u64);
        // Unlike a sync, a write that has failed has lost nothing.
        let write = || write().or_else(|_| write()).or_else(|_| write());
        until_room(|| write().and_then(|()| self.file.sync_data()))
            .map_err(ChipError::at(&self.path))
    }
}

/// The order in which a power cut never finds the only sound copy being written.
pub(crate) fn sound_last(file: &[u8], mut places: [usize; 2], bytes: &[u8]) -> [usize; 2] {
    places.sort_by_key(|at| file.get(*at..).is_some_and(|it| it.starts_with(bytes)));
    places
}
