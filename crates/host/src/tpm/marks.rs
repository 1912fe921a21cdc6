//! The marks of a TPM chip. They rise about 110 times a second, which would wear a TPM out within two hours.
//!
//! So they live in a file. Each copy carries a *count*, and is believed only if that is the TPM's count or the
//! next. To advance, the chip first syncs a copy with the next count, and only then increments the TPM's counter,
//! so a power cut at any moment leaves a copy that is believed. **An operator can put back any copy since the
//! last advance,** and a start ties it to the new count. So the core's journal says when to advance: see its `floor.rs`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hushvault_kernel::LOGS;
use hushvault_kernel::hardware::Position;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Root, TpmError};
use crate::chip::SLOT;
use crate::disk::{open_plain, sync_folder};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct MarksCopy {
    /// The file holds two copies, written in turn. The one with more writes is the current one.
    writes: u64,
    pub count: u64,
    /// No copy was believed at some start, so `logs` may be lower than what the box once acknowledged.
    pub lost: bool,
    pub logs: [Position; LOGS],
}

pub(super) struct MarksFile {
    path: PathBuf,
    file: File,
    key: Zeroizing<[u8; 32]>,
    current: MarksCopy,
}

impl MarksFile {
    /// `count` is the TPM's.
    pub fn open(chip: &Path, root: &Root, count: u64) -> Result<Self, TpmError> {
        let path = chip.with_added_extension("marks");
        let file = open_plain(&path, OFlags::RDWR | OFlags::CREATE);
        let file = file.and_then(|file| sync_folder(&path).map(|()| file));
        let file = file.map_err(|error| TpmError::Io(path.clone(), error))?;
        let lost = MarksCopy {
            count,
            lost: true,
            ..MarksCopy::default()
        };
        let mut marks = Self {
            path,
            file,
            key: root.derive("hushvault 1 tpm marks"),
            current: lost,
        };
        let copies = [0, SLOT]
            .into_iter()
            .filter_map(|offset| marks.read(offset));
        let believed = copies.filter(|copy| matches!(copy.count.checked_sub(count), Some(0 | 1)));
        marks.current = believed.max_by_key(|copy| copy.writes).unwrap_or(lost);
        Ok(marks)
    }

    pub fn current(&self) -> &MarksCopy {
        &self.current
    }

    /// Durable when it returns.
    pub fn update(&mut self, change: impl FnOnce(&mut MarksCopy)) -> Result<(), TpmError> {
        let mut copy = MarksCopy {
            writes: self.current.writes + 1,
            ..self.current
        };
        change(&mut copy);
        self.write(&copy)
            .map_err(|error| TpmError::Io(self.path.clone(), error))?;
        self.current = copy;
        Ok(())
    }

    fn write(&self, copy: &MarksCopy) -> io::Result<()> {
        let body = hushvault_kernel::encode(copy);
        let bytes = [
            &blake3::keyed_hash(&self.key, &body).as_bytes()[..],
            &[body.len() as u8],
            &body,
        ]
        .concat();
        self.file
            .write_all_at(&bytes, copy.writes % 2 * SLOT as u64)?;
        self.file.sync_data()
    }

    fn read(&self, offset: usize) -> Option<MarksCopy> {
        let mut bytes = [0; 32 + 1 + 255];
        self.file.read_at(&mut bytes, offset as u64).ok()?;
        let (tag, rest) = bytes.split_first_chunk::<32>()?;
        let body = &rest[1..][..rest[0].into()];
        (blake3::keyed_hash(&self.key, body) == *tag).then(|| postcard::from_bytes(body).ok())?
    }
}
