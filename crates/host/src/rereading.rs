//! A read that failed says nothing of what a file holds. The kernel has to go on without those bytes, so this tries
//! them again for as long as the box runs, and tells the kernel when they can be had.
//!
//! In service it leaves the segments of the store to the scrub, which does the same for them.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use crate::kernel::hardware::Disk;
use crate::kernel::segments::Name;
use crate::lock;
use crate::tuning::{DISK_PATIENCE, REREAD_EVERY, ROOM_GLANCE};

/// Clones share it.
#[derive(Clone, Default)]
pub struct FailedReads(Arc<Mutex<Failures>>);

#[derive(Default)]
struct Failures {
    has_started: bool,
    first_at: Option<Instant>,
    /// For each file, the latest.
    reads: BTreeMap<String, Failure>,
}

#[derive(Clone, Copy)]
struct Failure {
    /// The offset and the length.
    place: (u64, usize),
    at: Instant,
    tried_at: Instant,
}

impl FailedReads {
    /// Reads. A start builds all else on what it reads, so it waits a while for a disk that fails, once for all files.
    pub fn read(
        &self,
        disk: &impl Disk,
        file: &str,
        offset: u64,
        len: usize,
    ) -> io::Result<Vec<u8>> {
        loop {
            match disk.read(file, offset, len) {
                Err(_) if self.waits() => thread::sleep(ROOM_GLANCE),
                read => return read.inspect_err(|error| self.note(file, (offset, len), error)),
            }
        }
    }

    fn waits(&self) -> bool {
        let own = &mut *lock(&self.0);
        !own.has_started && own.first_at.get_or_insert_with(Instant::now).elapsed() < DISK_PATIENCE
    }

    pub fn note(&self, file: &str, place: (u64, usize), error: &io::Error) {
        let own = &mut *lock(&self.0);
        let is_segment = Name::parse(file).is_some_and(|it| it.partition.is_some());
        let (at, tried_at) = (Instant::now(), Instant::now());
        let failure = Failure {
            place,
            at,
            tried_at,
        };
        if !(own.has_started && is_segment) && own.reads.insert(file.into(), failure).is_none() {
            tracing::warn!(%error, "a file cannot be read for now");
        }
    }

    /// Ends the start, and returns the files that it had to do without.
    pub fn started(&self) -> Vec<String> {
        let own = &mut *lock(&self.0);
        own.has_started = true;
        own.reads.keys().cloned().collect()
    }

    /// Calls `tell`, on a thread of its own, whenever a read that had failed has worked.
    pub fn follow(
        self,
        disk: impl Disk + Send + 'static,
        tell: impl Fn() + Send + 'static,
    ) -> io::Result<()> {
        let follow = move || {
            loop {
                thread::sleep(REREAD_EVERY);
                if self.try_again(&disk) {
                    tell();
                }
            }
        };
        let thread = thread::Builder::new().name("store".into());
        thread.spawn(follow).map(drop)
    }

    fn try_again(&self, disk: &impl Disk) -> bool {
        let (mut due, mut any) = (Vec::new(), false);
        // A bad sector can hold up its whole disk for seconds, so it is tried ever more rarely.
        for (file, it) in &mut lock(&self.0).reads {
            if it.tried_at.elapsed() >= it.at.elapsed() / 10 {
                it.tried_at = Instant::now();
                due.push((file.clone(), it.place));
            }
        }
        for (file, (offset, len)) in due {
            if let Ok(bytes) = disk.read(&file, offset, len) {
                lock(&self.0).reads.remove(&file);
                // Otherwise it has been removed since.
                if !bytes.is_empty() {
                    tracing::info!(file, "a file can be read again");
                    any = true;
                }
            }
        }
        any
    }
}
