//! The only way in which a sound file of the store changes: through a double-write buffer.
//!
//! A power cut can spoil what is being written, and the same bytes on every box. So the new bytes are first synced in a
//! file of their own, from which a start writes them again. They are sealed already, so that file needs no trust.

use std::io;

use serde::{Deserialize, Serialize};

use super::Name;
use crate::base::hardware::Disk;
use crate::base::tuning::MAX_STORED_FRAME_BYTES;
use crate::base::{LOGS, encode};

#[derive(Serialize, Deserialize)]
pub(crate) struct Overwrite {
    pub file: String,
    pub offset: u64,
    pub sealed: Vec<u8>,
}

/// The second is used while the first cannot be read, since that may have the only sound copy of a torn page.
fn buffers(log: usize) -> [String; 2] {
    ["", "-spare"].map(|it| format!("overwrites-{log}{it}"))
}

impl Overwrite {
    /// After a power cut and a start, all of them have been made, or none.
    pub fn make_all(disk: &mut impl Disk, log: usize, all: &[Self]) -> io::Result<()> {
        if all.is_empty() {
            return Ok(());
        }
        let ([first, second], bytes) = (buffers(log), encode(&all));
        let is_free = disk.read(&first, 0, 1).is_ok_and(|it| it.is_empty());
        let file = if is_free { first } else { second };
        disk.remove(&file)?;
        disk.write(
            &file,
            0,
            &[blake3::hash(&bytes).as_bytes(), &bytes[..]].concat(),
        )?;
        disk.sync(&file)?;
        Self::in_place(disk, &file, all)
    }

    /// For a start, before it reads the store.
    pub fn finish_all(disk: &mut impl Disk) -> io::Result<()> {
        (0..LOGS).try_for_each(|log| Self::finish(disk, log, |_, _| true).map(drop))
    }

    /// Makes those that were cut short and are still wanted. Says whether both of the log's buffers could be read.
    pub fn finish<D: Disk>(
        disk: &mut D,
        log: usize,
        is_wanted: impl Fn(&D, &Self) -> bool,
    ) -> io::Result<bool> {
        let mut are_read = true;
        for file in buffers(log) {
            match disk.read(&file, 0, MAX_STORED_FRAME_BYTES) {
                Ok(stored) if stored.is_empty() => {}
                Ok(stored) => {
                    let mut all = Self::all_in(&stored).unwrap_or_default();
                    all.retain(|it| it.has_a_place(disk) && is_wanted(disk, it));
                    Self::in_place(disk, &file, &all)?;
                }
                Err(_) => are_read = false,
            }
        }
        Ok(are_read)
    }

    /// `None` if the buffer itself was torn. Nothing was then overwritten.
    fn all_in(buffer: &[u8]) -> Option<Vec<Self>> {
        let (hash, bytes) = buffer.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        (blake3::hash(bytes) == *hash).then(|| postcard::from_bytes(bytes).ok())?
    }

    /// The file may have gone since. A torn sector may fail to be read.
    fn has_a_place(&self, disk: &impl Disk) -> bool {
        Name::parse(&self.file).is_some()
            && !(disk.read(&self.file, self.offset, 1)).is_ok_and(|it| it.is_empty())
    }

    fn in_place(disk: &mut impl Disk, buffer: &str, all: &[Self]) -> io::Result<()> {
        for of_one_file in all.chunk_by(|a, b| a.file == b.file) {
            for it in of_one_file {
                disk.write(&it.file, it.offset, &it.sealed)?;
            }
            disk.sync(&of_one_file[0].file)?;
        }
        disk.remove(buffer)
    }
}
