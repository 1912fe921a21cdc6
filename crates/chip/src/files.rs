//! Small files in a folder that the operator controls.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use hushvault_kernel::encode;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::error::{ChipError, Result};

/// More than any chip's file or certificate has.
const MAX_BYTES: u64 = 2 << 20;

/// Anyone knows this key, so its tags show damage and nothing more.
pub const CHECKSUM: &[u8; 32] = b"hushvault 1 chip file's checksum";

/// Through a link or a device, a box's own reads and writes would reach its TPM or its memory, and a pipe would hold
/// it at a step of the operator's choice.
pub fn open_plain(path: &Path, access: OFlags) -> io::Result<File> {
    let open = |flags| rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR);
    open_plain_by(open, access)
}

/// The same, by another system call.
pub fn open_plain_by(
    open: impl FnOnce(OFlags) -> Result<OwnedFd, Errno>,
    access: OFlags,
) -> io::Result<File> {
    let flags = access | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    match open(flags).map(File::from) {
        Ok(file) if file.metadata()?.is_file() => Ok(file),
        Ok(_) | Err(Errno::LOOP) => Err(io::Error::other("it is a link, or no ordinary file")),
        Err(error) => Err(error.into()),
    }
}

pub(crate) fn read_small(file: &File) -> io::Result<Zeroizing<Vec<u8>>> {
    let mut bytes = Zeroizing::new(vec![0; file.metadata()?.len().min(MAX_BYTES) as usize]);
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

pub(crate) fn read_plain(path: &Path) -> io::Result<Zeroizing<Vec<u8>>> {
    read_small(&open_plain(path, OFlags::RDONLY)?)
}

/// A new file that only its owner can read, and that survives a power cut.
pub fn create_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = open_plain(path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    sync_folder(path)
}

/// Keys take new room, at all boxes at once. If they halted for want of it, the vault would close.
pub(crate) fn until_room(mut write_and_sync: impl FnMut() -> Result<()>) -> Result<()> {
    let full = [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded];
    loop {
        match write_and_sync() {
            Err(ChipError::Io(_, error)) if full.contains(&error.kind()) => {
                std::thread::sleep(Duration::from_millis(200))
            }
            result => return result,
        }
    }
}

/// Makes the name of the file or folder at `path` survive a power cut.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

/// A length, a tag under `key`, then the value.
pub fn pack(key: &[u8; 32], value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let body = Zeroizing::new(encode(value));
    let length = (body.len() as u32).to_le_bytes();
    let tag = blake3::keyed_hash(key, &body);
    Zeroizing::new([&length[..], tag.as_bytes(), &body].concat())
}

/// The value at the start of `bytes`, and what follows it.
pub fn unpack<'a, T: DeserializeOwned>(key: &[u8; 32], bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (tag, rest) = rest.split_first_chunk::<32>()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    // Hashes compare in constant time.
    if blake3::keyed_hash(key, body) != *tag {
        return None;
    }
    Some((postcard::from_bytes(body).ok()?, rest))
}
