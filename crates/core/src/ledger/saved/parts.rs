//! One log's file of saved tables, as a row of sealed parts. Each is its length in four bytes, and then itself.
//!
//! A part opens only at its own offset, in its own log's file, after the part that it was written after. The first
//! opens only under the salt of the saving that wrote it.

use std::io;

use serde::{Deserialize, Serialize};

use super::{FILES, Salt};
use crate::base::encode;
use crate::base::hardware::Disk;
use crate::keys::{Keys, TAG};

/// Far more than any part. The length comes from the disk, so it must not decide how much is allocated.
const MAX_PART: usize = 256 << 20;

/// Where the next part lies.
pub(in crate::ledger) struct Parts<'a, D> {
    disk: D,
    keys: &'a Keys,
    /// The salt, and from then on the last part's tag.
    before: Vec<u8>,
    log: usize,
    offset: u64,
    buffer: Vec<u8>,
}

impl<'a, D> Parts<'a, D> {
    pub(super) fn new(disk: D, keys: &'a Keys, salt: Salt, log: usize) -> Self {
        Self {
            disk,
            keys,
            before: salt.into(),
            log,
            offset: size_of::<Salt>() as u64,
            buffer: Vec::new(),
        }
    }

    fn nonce(&self) -> [u8; 12] {
        let mut nonce = [self.log as u8; 12];
        nonce[..8].copy_from_slice(&self.offset.to_le_bytes());
        nonce
    }
}

impl<D: Disk> Parts<'_, &mut D> {
    pub fn write(&mut self, part: &(impl Serialize + ?Sized)) -> io::Result<()> {
        let mut sealed = encode(&part);
        sealed.extend([0; TAG]);
        self.keys
            .tables
            .seal(self.nonce(), &self.before, &mut sealed);
        self.before = sealed[sealed.len() - TAG..].into();
        self.disk.write(
            FILES[self.log],
            self.offset,
            &(sealed.len() as u32).to_le_bytes(),
        )?;
        self.disk.write(FILES[self.log], self.offset + 4, &sealed)?;
        self.offset += 4 + sealed.len() as u64;
        Ok(())
    }
}

impl<D: Disk> Parts<'_, &D> {
    pub fn read<'part, T: Deserialize<'part>>(&'part mut self) -> Option<T> {
        let (file, nonce) = (FILES[self.log], self.nonce());
        let len = u32::from_le_bytes(self.disk.read(file, self.offset, 4).ok()?.try_into().ok()?)
            as usize;
        self.buffer = self
            .disk
            .read(file, self.offset + 4, len.min(MAX_PART))
            .ok()?;
        self.offset += 4 + len as u64;
        let before = std::mem::replace(&mut self.before, self.buffer.last_chunk::<TAG>()?.into());
        postcard::from_bytes(self.keys.tables.open(nonce, &before, &mut self.buffer)?).ok()
    }
}
