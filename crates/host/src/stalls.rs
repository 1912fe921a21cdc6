//! A disk that is full or hung keeps its box waiting, and does not halt it.
//!
//! A box that halts has lost its vote, and all disks fill at the same rate. So halting would close the vault.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::{Arc, Mutex};

use hushvault_platform::{chip_waits_for_room, is_full};
use tokio::time::Instant;

use crate::kernel::Stall;
use crate::kernel::hardware::{Disk, Listing};
use crate::lock;
use crate::rereading::FailedReads;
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
        if waits.for_room > 0 || chip_waits_for_room() {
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

/// What a thread does between two tries for room. It is told which files it is in the middle of writing.
pub type Meanwhile = Box<dyn FnMut(&dyn Fn(&str) -> bool) + Send + Sync>;

/// A disk that waits for room.
pub struct PatientDisk<D> {
    disk: D,
    watch: DiskWatch,
    failed_reads: FailedReads,
    /// All that has been written to each file since its last sync.
    unsynced: HashMap<String, Unsynced>,
    pub meanwhile: Meanwhile,
}

#[derive(Default)]
struct Unsynced {
    writes: Vec<(u64, Vec<u8>)>,
    bytes: usize,
}

impl<D: Disk> PatientDisk<D> {
    pub fn new(disk: D, watch: DiskWatch, failed_reads: FailedReads) -> Self {
        Self {
            disk,
            watch,
            failed_reads,
            unsynced: HashMap::new(),
            meanwhile: Box::new(|_| ()),
        }
    }

    /// If `failed` says that there was no room for `file`, tries `again` until there is.
    fn until_room(
        &mut self,
        file: &str,
        failed: io::Error,
        again: impl Fn(&mut D) -> io::Result<()>,
    ) -> io::Result<()> {
        self.watch.until_room(failed, || {
            (self.meanwhile)(&|other| other == file || self.unsynced.contains_key(other));
            again(&mut self.disk)
        })
    }

    fn with_room(&mut self, file: &str, call: impl Fn(&mut D) -> io::Result<()>) -> io::Result<()> {
        let first = self.watch.during(|| call(&mut self.disk));
        first.or_else(|error| self.until_room(file, error, call))
    }

    /// A sync that fails may drop what it was to keep, and the next would then succeed without it. So it is tried
    /// again only after all of that has been written again. What another process left unsynced is dropped from the
    /// cache, and so reads as the disk has it.
    fn end_sync(&mut self, file: &str, first: io::Result<()>) -> io::Result<()> {
        let Unsynced { writes, .. } = self.unsynced.remove(file).unwrap_or_default();
        let again = |disk: &mut D| {
            disk.uncache(file)?;
            for (offset, bytes) in &writes {
                disk.write(file, *offset, bytes)?;
            }
            disk.sync(file)
        };
        let synced = first.or_else(|error| self.until_room(file, error, again));
        // A start does not read a journal that it cannot sync.
        synced.inspect_err(|error| self.failed_reads.note(file, (0, 1), error))
    }
}

impl<D: Disk> Disk for PatientDisk<D> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.watch.during(|| self.disk.list())
    }

    /// After a part that fails, the last part is the whole listing.
    fn list_in_parts(&self) -> Listing<'_> {
        let mut parts = Some(self.watch.during(|| self.disk.list_in_parts()));
        Box::new(std::iter::from_fn(move || {
            let part = self.watch.during(|| parts.as_mut()?.next())?;
            Some(part.or_else(|_| {
                parts = None;
                self.list()
            }))
        }))
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        (self.watch).during(|| self.failed_reads.read(&self.disk, file, offset, len))
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if (self.unsynced.get(file)).is_some_and(|it| it.bytes >= MAX_REWRITTEN_BYTES) {
            self.sync(file)?;
        }
        let unsynced = self.unsynced.entry(file.into()).or_default();
        unsynced.bytes += bytes.len();
        unsynced.writes.push((offset, bytes.to_vec()));
        self.with_room(file, |disk| disk.write(file, offset, bytes))
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        let first = self.watch.during(|| self.disk.sync(file));
        self.end_sync(file, first)
    }

    fn sync_each(&mut self, files: &[String]) -> Vec<io::Result<()>> {
        let results = self.watch.during(|| self.disk.sync_each(files));
        let end = |(file, first): (&String, _)| self.end_sync(file, first);
        files.iter().zip(results).map(end).collect()
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.unsynced.remove(file);
        // Where files are copied on write, even this takes room.
        self.with_room(file, |disk| disk.remove(file))
    }

    fn uncache(&mut self, file: &str) -> io::Result<()> {
        self.watch.during(|| self.disk.uncache(file))
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use super::*;

    /// One file, which is a list of bytes. As on Linux, a sync that fails forgets what it was to keep.
    #[derive(Default)]
    struct Failing {
        synced: Vec<u8>,
        cached: Vec<u8>,
        /// What a failed sync has left in the cache. It can be read, and is never written.
        forgotten: Vec<u8>,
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
            Ok([&self.synced[..], &self.forgotten, &self.cached].concat())
        }

        fn write(&mut self, _: &str, _: u64, bytes: &[u8]) -> io::Result<()> {
            self.next().map(|()| self.cached.extend(bytes))
        }

        fn sync(&mut self, _: &str) -> io::Result<()> {
            let cached = std::mem::take(&mut self.cached);
            let synced = self.next().map(|()| self.synced.extend(&cached));
            synced.inspect_err(|_| self.forgotten.extend(cached))
        }

        fn remove(&mut self, _: &str) -> io::Result<()> {
            unimplemented!()
        }

        fn uncache(&mut self, _: &str) -> io::Result<()> {
            self.cached.clear();
            self.forgotten.clear();
            Ok(())
        }
    }

    #[test]
    fn a_patient_disk_drops_the_cache_of_the_disk_beneath() {
        let mut disk = PatientDisk::new(
            Failing::default(),
            DiskWatch::default(),
            FailedReads::default(),
        );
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
        let mut disk = PatientDisk::new(failing, DiskWatch::default(), FailedReads::default());
        disk.write("file", 0, b"a").ok()?;
        disk.write("file", 1, b"b").ok()?;
        disk.sync("file").ok()?;
        assert_eq!(disk.watch.stall(), None);
        assert_eq!(disk.read("file", 0, 9).unwrap(), disk.disk.synced);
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
    fn no_sync_is_tried_again_after_another_failure() {
        assert_eq!(synced(b"", &[None, None, Some(ErrorKind::Other)]), None);
    }

    /// Nobody can read them afterwards, and so nobody vouches for them.
    #[test]
    fn a_sync_waits_for_room_in_an_older_file_and_drops_what_another_process_left_unsynced() {
        assert_eq!(synced(b"theirs", &[None, None, FULL]).unwrap(), b"ab");
    }
}
