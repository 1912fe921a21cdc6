//! Reads one sealed record for one call. The kernel checks whatever comes back.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use hushvault_platform::open_plain;
use hushvault_protocol::wire::Hint;
use rustix::fs::OFlags;
use rustix::io::{ReadWriteFlags, preadv2};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::kernel::Locator;
use crate::lock;
use crate::stalls::DiskWatch;
use crate::tuning::{DISK_READERS, READ_PATIENCE};

type Record = [u8; Locator::LEN];

pub struct Records {
    folder: PathBuf,
    open: Mutex<BTreeMap<&'static str, Arc<File>>>,
    /// A read that is given up while it waits for one of these leaves nothing behind.
    readers: Arc<Semaphore>,
    watch: DiskWatch,
}

impl Records {
    pub fn new(folder: PathBuf, watch: DiskWatch) -> Arc<Self> {
        Arc::new(Self {
            folder,
            open: Mutex::default(),
            readers: Semaphore::new(DISK_READERS).into(),
            watch,
        })
    }

    /// A disk that hangs must not keep the call. On the hint, its gateway takes it to another box.
    pub async fn read(
        self: &Arc<Self>,
        name: &'static str,
        offset: u64,
    ) -> Result<Option<Record>, Hint> {
        // A record in the page cache needs no other thread. One on the disk must not stall this one.
        if let Some(record) = self.read_cached(name, offset) {
            return Ok(Some(record));
        }
        let records = self.clone();
        let from_disk = async {
            let reader = self.readers.clone().acquire_owned().await.ok()?;
            let read = move || {
                let _reader = reader;
                records.watch.during(|| records.read_blocking(name, offset))
            };
            tokio::task::spawn_blocking(read).await.ok()?
        };
        let in_time = timeout(READ_PATIENCE, from_disk).await;
        in_time.map_err(|_| Hint::GaveUp)
    }

    /// Repairs go to whichever file has the name now, so reads must follow it there.
    pub fn close_files(&self) {
        lock(&self.open).clear();
    }

    fn read_cached(&self, name: &str, offset: u64) -> Option<Record> {
        let file = lock(&self.open).get(name)?.clone();
        let mut record = [0; Locator::LEN];
        let into = &mut [IoSliceMut::new(&mut record)];
        let read = preadv2(&file, into, offset, ReadWriteFlags::NOWAIT);
        (read == Ok(Locator::LEN)).then_some(record)
    }

    fn read_blocking(&self, name: &'static str, offset: u64) -> Option<Record> {
        let mut record = [0; Locator::LEN];
        self.file(name)?.read_exact_at(&mut record, offset).ok()?;
        Some(record)
    }

    fn file(&self, name: &'static str) -> Option<Arc<File>> {
        if let Some(file) = lock(&self.open).get(name) {
            return Some(file.clone());
        }
        let file = Arc::new(open_plain(&self.folder.join(name), OFlags::RDONLY).ok()?);
        lock(&self.open).insert(name, file.clone());
        Some(file)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::runtime::Builder;
    use tokio::time::advance;

    use super::*;

    #[test]
    fn a_read_that_hangs_is_given_up() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("file"), []).unwrap();
        let records = Records::new(folder.path().into(), DiskWatch::default());
        let mut runtime = Builder::new_current_thread();
        runtime.enable_time().start_paused(true);
        let runtime = runtime.max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            // The only thread that reads the disk is stuck.
            let (_until_the_end, stuck) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || stuck.recv());
            let mut read = std::pin::pin!(records.read("file", 0));
            assert_eq!((&mut read).now_or_never(), None);
            advance(2 * READ_PATIENCE).await;
            assert_eq!(read.now_or_never(), Some(Err(Hint::GaveUp)));
        });
    }
}
