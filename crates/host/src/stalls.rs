//! A disk that is full or hung keeps its box waiting, and does not halt it.
//!
//! A box that halts has lost its vote, and all disks fill at the same rate. So halting would close the vault.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};

use tokio::time::Instant;

use crate::kernel::Stall;
use crate::kernel::hardware::{Disk, Listing};
use crate::lock;
use crate::tuning::{DISK_PATIENCE, MAX_REWRITTEN_BYTES, ROOM_GLANCE};

/// What all threads are waiting for on the disk. Clones share it.
#[derive(Clone, Default)]
pub struct DiskWatch(Arc<Mutex<Waits>>);

#[derive(Default)]
struct Waits {
    /// When each began, oldest first.
    began: BTreeMap<u64, Instant>,
    last: u64,
    for_room: usize,
}

impl DiskWatch {
    pub fn stall(&self) -> Option<Stall> {
        let waits = lock(&self.0);
        if waits.for_room > 0 {
            return Some(Stall::Full);
        }
        let (_, oldest) = waits.began.first_key_value()?;
        (oldest.elapsed() > DISK_PATIENCE).then_some(Stall::Hung)
    }

    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let number = {
            let waits = &mut *lock(&self.0);
            waits.last += 1;
            waits.began.insert(waits.last, Instant::now());
            waits.last
        };
        let result = work();
        lock(&self.0).began.remove(&number);
        result
    }

    /// If `failed` says that there was no room, tries `again` until there is.
    fn until_room(
        &self,
        failed: io::Error,
        mut again: impl FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        if !is_full(&failed) {
            return Err(failed);
        }
        tracing::warn!(error = %failed, "waiting for room on the disk");
        lock(&self.0).for_room += 1;
        let mut result = Err(failed);
        while result.as_ref().is_err_and(is_full) {
            std::thread::sleep(ROOM_GLANCE);
            result = again();
        }
        lock(&self.0).for_room -= 1;
        result
    }
}

fn is_full(error: &io::Error) -> bool {
    [ErrorKind::StorageFull, ErrorKind::QuotaExceeded].contains(&error.kind())
}

/// A disk that waits for room.
pub struct PatientDisk<D> {
    disk: D,
    watch: DiskWatch,
    /// Only for files whose every unsynced byte is here.
    unsynced: HashMap<String, Unsynced>,
}

#[derive(Default)]
struct Unsynced {
    writes: Vec<(u64, Vec<u8>)>,
    bytes: usize,
}

impl<D: Disk> PatientDisk<D> {
    pub fn new(disk: D, watch: DiskWatch) -> Self {
        Self {
            disk,
            watch,
            unsynced: HashMap::new(),
        }
    }

    fn remember(&mut self, file: &str, offset: u64, bytes: &[u8]) {
        // In any other file, an earlier process may have left unsynced bytes.
        let is_new = || self.read(file, 0, 1).is_ok_and(|it| it.is_empty());
        if !self.unsynced.contains_key(file) && is_new() {
            self.unsynced.insert(file.into(), Unsynced::default());
        }
        if let Some(unsynced) = self.unsynced.get_mut(file) {
            unsynced.bytes += bytes.len();
            if unsynced.bytes <= MAX_REWRITTEN_BYTES {
                unsynced.writes.push((offset, bytes.to_vec()));
            } else {
                self.unsynced.remove(file);
            }
        }
    }
}

impl<D: Disk> Disk for PatientDisk<D> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.watch.during(|| self.disk.list())
    }

    fn list_in_parts(&self) -> Listing<'_> {
        let mut parts = self.watch.during(|| self.disk.list_in_parts());
        Box::new(std::iter::from_fn(move || {
            self.watch.during(|| parts.next())
        }))
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.watch.during(|| self.disk.read(file, offset, len))
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.remember(file, offset, bytes);
        let mut write = || self.disk.write(file, offset, bytes);
        (self.watch.during(&mut write)).or_else(|error| self.watch.until_room(error, write))
    }

    /// A sync that fails may drop what it was to keep, and the next would then succeed without it. So it is tried
    /// again only after all of that has been written again.
    fn sync(&mut self, file: &str) -> io::Result<()> {
        let unsynced = self.unsynced.remove(file);
        if let Err(error) = self.watch.during(|| self.disk.sync(file)) {
            let Some(Unsynced { writes, .. }) = unsynced else {
                return Err(error);
            };
            self.watch.until_room(error, || {
                for (offset, bytes) in &writes {
                    self.disk.write(file, *offset, bytes)?;
                }
                self.disk.sync(file)
            })?;
        }
        self.unsynced.insert(file.into(), Unsynced::default());
        Ok(())
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.unsynced.remove(file);
        let mut remove = || self.disk.remove(file);
        // Where files are copied on write, even this takes room.
        (self.watch.during(&mut remove)).or_else(|error| self.watch.until_room(error, remove))
    }

    fn sync_all_instead_of(&mut self, files: usize) -> bool {
        self.watch.during(|| self.disk.sync_all_instead_of(files))
    }

    fn uncache(&mut self, file: &str) -> io::Result<()> {
        self.watch.during(|| self.disk.uncache(file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One file, which is a list of bytes. As on Linux, a sync that fails forgets what it was to keep.
    #[derive(Default)]
    struct Failing {
        synced: Vec<u8>,
        cached: Vec<u8>,
        /// How the coming writes and syncs fail, last first.
        failures: Vec<Option<ErrorKind>>,
    }

    impl Failing {
        fn next(&mut self) -> io::Result<()> {
            let failure = self.failures.pop().flatten();
            failure.map_or(Ok(()), |kind| Err(kind.into()))
        }
    }

    impl Disk for Failing {
        fn list(&self) -> io::Result<Vec<String>> {
            unimplemented!()
        }

        fn read(&self, _: &str, _: u64, _: usize) -> io::Result<Vec<u8>> {
            Ok([&self.synced[..], &self.cached].concat())
        }

        fn write(&mut self, _: &str, _: u64, bytes: &[u8]) -> io::Result<()> {
            self.next().map(|()| self.cached.extend(bytes))
        }

        fn sync(&mut self, _: &str) -> io::Result<()> {
            let cached = std::mem::take(&mut self.cached);
            self.next().map(|()| self.synced.extend(cached))
        }

        fn remove(&mut self, _: &str) -> io::Result<()> {
            unimplemented!()
        }

        fn uncache(&mut self, _: &str) -> io::Result<()> {
            self.cached.clear();
            Ok(())
        }
    }

    #[test]
    fn a_patient_disk_drops_the_cache_of_the_disk_beneath() {
        let mut disk = PatientDisk::new(Failing::default(), DiskWatch::default());
        disk.write("file", 0, b"a").unwrap();
        disk.uncache("file").unwrap();
        assert_eq!(disk.read("file", 0, 1).unwrap(), b"");
    }

    const FULL: Option<ErrorKind> = Some(ErrorKind::StorageFull);

    /// What is durable after two writes and a sync, unless they fail.
    fn synced(cached: &[u8], failures: &[Option<ErrorKind>]) -> Option<Vec<u8>> {
        let failing = Failing {
            cached: cached.into(),
            failures: failures.iter().rev().copied().collect(),
            ..Failing::default()
        };
        let mut disk = PatientDisk::new(failing, DiskWatch::default());
        disk.write("file", 0, b"a").ok()?;
        disk.write("file", 1, b"b").ok()?;
        disk.sync("file").ok()?;
        assert_eq!(disk.watch.stall(), None);
        Some(disk.disk.synced)
    }

    #[test]
    fn a_write_waits_for_room() {
        assert_eq!(synced(b"", &[None, FULL, FULL]).unwrap(), b"ab");
    }

    #[test]
    fn a_sync_that_found_no_room_writes_everything_again() {
        let failures = [None, None, FULL, None, None, FULL];
        assert_eq!(synced(b"", &failures).unwrap(), b"ab");
    }

    #[test]
    fn no_sync_is_tried_again_after_another_failure_or_for_another_process() {
        assert_eq!(synced(b"", &[None, None, Some(ErrorKind::Other)]), None);
        assert_eq!(synced(b"theirs", &[None, None, FULL]), None);
    }
}
