//! The marks of either kind of chip, in a file. They rise about 110 times a second, which would wear a TPM out
//! within two hours.
//!
//! The file begins with two copies. A change goes to one and then to the other, so a torn write spoils only one, and
//! later damage to either undoes nothing that was acknowledged.
//!
//! The first of the two may be synced while the journal is. It must not count before the journal has that much, so it is
//! numbered below the other copy, and is read only if that one is spoiled. A power cut can do that only once the journal is synced.
//!
//! Each copy carries a *count*, and is believed only if that is the TPM's count or the
//! next. To advance, the chip first syncs a copy with the next count, and only then increments the TPM's counter,
//! so a power cut at any moment leaves a copy that is believed. **An operator can put back any copy since the
//! last advance,** so a TPM's file alone is inexact (see `tpm/keeper.rs`). The kernel's `floor.rs` says when to advance.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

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

    fn offset(&self) -> u64 {
        self.writes % 2 * BLOCK as u64
    }
}

pub(crate) struct MarksFile {
    path: PathBuf,
    file: Arc<File>,
    key: Zeroizing<[u8; 32]>,
    current: MarksCopy,
    /// The marks that the other copy has been given ahead of time, and their sync.
    begun: Option<(Marks, JoinHandle<io::Result<()>>)>,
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
            file: file.into(),
            begun: None,
            key: Zeroizing::new(*key),
            current: believed.max_by_key(|copy| copy.writes).unwrap_or(lost),
        })
    }

    pub fn current(&self) -> &MarksCopy {
        &self.current
    }

    /// Like a hardware counter, the chip itself sees to it that nothing goes down.
    fn raised(&self, to: Marks) -> MarksCopy {
        let mut copy = self.current;
        copy.marks.era = copy.marks.era.max(to.era);
        copy.marks.logs = std::array::from_fn(|log| copy.marks.logs[log].max(to.logs[log]));
        copy
    }

    /// Writes the first copy, and does not wait for its sync. If it cannot begin, `raise` writes both.
    pub fn begin_raise(&mut self, to: Marks) -> Result<()> {
        self.await_begun()?;
        let mut copy = self.raised(to);
        if copy.writes > 0 {
            copy.writes -= 1;
            self.put(copy.offset(), &copy)?;
            let file = self.file.clone();
            let sync = thread::Builder::new().spawn(move || file.sync_data());
            self.begun = sync.ok().map(|sync| (copy.marks, sync));
        }
        Ok(())
    }

    /// Comes before a copy is written, so that a power cut never finds both copies under way.
    fn await_begun(&mut self) -> Result<Option<Marks>> {
        let Some((marks, sync)) = self.begun.take() else {
            return Ok(None);
        };
        let synced = sync.join().expect("a sync does not panic");
        synced.map_err(ChipError::at(&self.path))?;
        Ok(Some(marks))
    }

    /// Durable in both copies when it returns.
    pub fn raise(&mut self, to: Marks) -> Result<()> {
        let mut copy = self.raised(to);
        if self.await_begun()? != Some(copy.marks) {
            return self.update(|old| *old = copy);
        }
        copy.writes += 2;
        self.write(copy.offset(), &copy)?;
        self.current = copy;
        Ok(())
    }

    /// Durable in both copies when it returns. The first to be written is the older, or the damaged one.
    pub fn update(&mut self, change: impl FnOnce(&mut MarksCopy)) -> Result<()> {
        self.await_begun()?;
        let mut copy = self.current;
        change(&mut copy);
        for _ in 0..2 {
            copy.writes += 1;
            self.write(copy.offset(), &copy)?;
        }
        self.current = copy;
        Ok(())
    }

    pub fn write(&self, offset: u64, value: &impl Serialize) -> Result<()> {
        self.put(offset, value)?;
        self.file.sync_data().map_err(ChipError::at(&self.path))
    }

    fn put(&self, offset: u64, value: &impl Serialize) -> Result<()> {
        let written = self.file.write_all_at(&pack(&self.key, value), offset);
        written.map_err(ChipError::at(&self.path))
    }
}
