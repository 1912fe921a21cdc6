//! A chain of sealed frames, which is the format of the journal.
//!
//! A frame is its length in four bytes, and then a sealed value. It opens only at its own offset,
//! and after the frame that it was written after. So all that an operator can do to a chain is cut it short.

use std::io;

use serde::{Deserialize, Serialize};

use crate::base::encode;
use crate::base::hardware::Disk;
use crate::base::tuning::MAX_STORED_FRAME_BYTES;
use crate::governance::keys::{Sealer, TAG};

/// The end of a chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub offset: u64,
    /// The last frame's tag.
    pub tag: [u8; TAG],
}

impl Head {
    /// Returns the next frame, which ends at a multiple of `block`. Decoding ignores the zeros after the value.
    pub(crate) fn seal_padded(
        &mut self,
        key: &Sealer,
        value: &impl Serialize,
        block: usize,
    ) -> Vec<u8> {
        // Sealing overwrites the plain text in place.
        let mut sealed = encode(value);
        let start = self.offset + 4;
        let end = (start + (sealed.len() + TAG) as u64).next_multiple_of(block as u64);
        sealed.resize((end - start) as usize, 0);
        key.seal(self.nonce(), &self.tag, &mut sealed);
        *self = self.after(&sealed).expect("it has a tag");
        [&(sealed.len() as u32).to_le_bytes(), &*sealed].concat()
    }

    /// Moves on only if `sealed` is the next frame, less its length.
    pub(crate) fn open<'a, T: Deserialize<'a>>(
        &mut self,
        key: &Sealer,
        sealed: &'a mut [u8],
    ) -> Option<T> {
        let next = self.after(sealed)?;
        let value = postcard::from_bytes(key.open(self.nonce(), &self.tag, sealed)?).ok()?;
        *self = next;
        Some(value)
    }

    /// What this file has for the next frame. Its length comes from the disk, so it must not decide what is allocated.
    ///
    /// Most frames are small, so it reads whole blocks, which fail as one. `ahead` keeps what follows the frame.
    pub(crate) fn read(
        &self,
        disk: &impl Disk,
        file: &str,
        ahead: &mut Vec<u8>,
    ) -> io::Result<Vec<u8>> {
        let fill = |ahead: &mut Vec<u8>, len: usize| {
            let from = self.offset + ahead.len() as u64;
            let end = (self.offset + len as u64).next_multiple_of(disk.block_bytes() as u64);
            if ahead.len() < len {
                ahead.extend_from_slice(&disk.read(file, from, (end - from) as usize)?);
            }
            io::Result::Ok(())
        };
        fill(ahead, 4)?;
        let Some(&len) = ahead.first_chunk() else {
            return Ok(Vec::new());
        };
        let end = 4 + MAX_STORED_FRAME_BYTES.min(u32::from_le_bytes(len) as usize);
        fill(ahead, end)?;
        let rest = ahead.split_off(end.min(ahead.len()));
        Ok(std::mem::replace(ahead, rest).split_off(4))
    }

    fn after(&self, sealed: &[u8]) -> Option<Self> {
        Some(Self {
            offset: self.offset + 4 + sealed.len() as u64,
            tag: *sealed.last_chunk()?,
        })
    }

    fn nonce(&self) -> [u8; 12] {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.offset.to_le_bytes());
        nonce
    }
}
