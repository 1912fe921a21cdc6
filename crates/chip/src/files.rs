//! Small files in a folder that the operator controls.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hushvault_kernel::encode;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::lock;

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

/// Later reads show what is durable. A predecessor may have died before its sync, or after one that failed, whose bytes
/// Linux keeps in its cache and never writes.
pub(crate) fn distrust_the_cache(file: &File) -> io::Result<()> {
    file.sync_data()?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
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

/// How many of this process's writes to a chip's files are waiting for room.
static WAITS_FOR_ROOM: AtomicUsize = AtomicUsize::new(0);

pub fn chip_waits_for_room() -> bool {
    WAITS_FOR_ROOM.load(Relaxed) > 0
}

/// How many syncs this process has made on one volume, and how long they took in all.
pub struct SyncTimes(Mutex<(u64, Duration)>);

/// Of the chip's file of marks.
pub static CHIP_SYNCS: SyncTimes = SyncTimes::none();

impl SyncTimes {
    pub const fn none() -> Self {
        Self(Mutex::new((0, Duration::ZERO)))
    }

    pub fn sync(&self, file: &File) -> io::Result<()> {
        let (began, result) = (Instant::now(), file.sync_data());
        let (count, time) = &mut *lock(&self.0);
        (*count, *time) = (*count + 1, *time + began.elapsed());
        result
    }

    pub fn totals(&self) -> (u64, Duration) {
        *lock(&self.0)
    }
}

pub fn is_full(error: &io::Error) -> bool {
    [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded].contains(&error.kind())
}

/// Of file descriptors or of memory.
pub fn is_shortage(error: &io::Error) -> bool {
    let number = Errno::from_io_error(error);
    matches!(number, Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Keys take new room, at all boxes at once, and on a thin volume any write may. If boxes halted for want of it, the
/// vault would close. Each try must write all that it syncs, since a sync that fails may drop it.
pub(crate) fn until_room(mut write_and_sync: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let (mut result, mut was_full) = (write_and_sync(), false);
    while let Err(error) = &result
        && (is_full(error) || is_shortage(error))
    {
        if is_full(error) && !std::mem::replace(&mut was_full, true) {
            // At a start there is no status yet to show it.
            tracing::warn!(%error, "the chip's volume is full: waiting for room");
            WAITS_FOR_ROOM.fetch_add(1, Relaxed);
        }
        std::thread::sleep(Duration::from_millis(200));
        result = write_and_sync();
    }
    WAITS_FOR_ROOM.fetch_sub(was_full.into(), Relaxed);
    result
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_waits_for_room_says_so() {
        let (mut failures, mut said) = (vec![Errno::NOSPC, Errno::MFILE], Vec::new());
        let write = || {
            said.push(chip_waits_for_room());
            failures.pop().map_or(Ok(()), |it| Err(it.into()))
        };
        until_room(write).unwrap();
        assert_eq!(
            (said, chip_waits_for_room()),
            (vec![false, false, true], false)
        );
    }
}
