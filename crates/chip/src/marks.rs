//! The marks of either kind of chip, in a file. They rise about 110 times a second, which would wear a TPM out
//! within two hours.
//!
//! The file begins with two copies. A change goes to one and then to the other, so a torn write spoils only one, and
//! later damage to either undoes nothing that was acknowledged.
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
    current: MarksCopy,
}

impl MarksFile {
    /// `count` is the TPM's.
    pub fn new(path: &Path, file: File, key: &[u8; 32], count: u64) -> Result<Self> {
        let bytes = read_small(&file).map_err(ChipError::at(path))?;
        let blocks = bytes.chunks(BLOCK).take(2);
        let copies = blocks.filter_map(|block| Some(unpack::<MarksCopy>(key, block)?.0));
        let believed = copies.filter(|copy| copy.is_believed(count));
        let lost = MarksCopy {
            count,
            lost: true,
            ..MarksCopy::default()
        };
        Ok(Self {
            path: path.into(),
            file,
            key: Zeroizing::new(*key),
            current: believed.max_by_key(|copy| copy.writes).unwrap_or(lost),
        })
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

    /// Durable in both copies when it returns. The first to be written is the older, or the damaged one.
    pub fn update(&mut self, change: impl FnOnce(&mut MarksCopy)) -> Result<()> {
        let mut copy = self.current;
        change(&mut copy);
        for _ in 0..2 {
            copy.writes += 1;
            self.write(copy.writes % 2 * BLOCK as u64, &copy)?;
        }
        self.current = copy;
        Ok(())
    }

    pub fn write(&self, offset: u64, value: &impl Serialize) -> Result<()> {
        self.write_bytes(offset, &pack(&self.key, value))
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file
            .write_all_at(bytes, offset)
            .and_then(|()| self.file.sync_data())
            .map_err(ChipError::at(&self.path))
    }
}
