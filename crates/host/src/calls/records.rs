//! Reads the extents that calls want. The kernel checks whatever comes back.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use hushvault_platform::open_plain;
use hushvault_protocol::wire::Hint;
use rustix::fs::{Advice, OFlags, fadvise};
use rustix::io::{ReadWriteFlags, preadv2};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::kernel::calls::Extent;
use crate::lock;
use crate::stalls::DiskWatch;
use crate::tuning::{DISK_READERS, READ_PATIENCE};

pub struct Records {
    folder: PathBuf,
    open: Mutex<BTreeMap<String, Arc<File>>>,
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

    /// One call's extents, joined, if the page cache has them all. It asks the disk for the others, and does not wait.
    pub fn read_cached(&self, extents: &[Extent]) -> Option<Vec<u8>> {
        let (bytes, is_whole) = joined(extents, |extent, into| {
            let file = lock(&self.open).get(&*extent.file).cloned()?;
            let into = &mut [IoSliceMut::new(into)];
            let read = preadv2(&file, into, extent.offset, ReadWriteFlags::NOWAIT);
            (read == Ok(extent.len)).then_some(())
        });
        is_whole.then_some(bytes)
    }

    /// The same for the calls of a round that found nothing there. The disk is already at work on all of them, so one
    /// thread waits for all. What cannot be read is zeros.
    ///
    /// A disk that hangs must not keep the calls. On the hint, their gateways take them to another box.
    pub async fn read(self: &Arc<Self>, calls: Vec<Vec<Extent>>) -> Result<Vec<Vec<u8>>, Hint> {
        let records = self.clone();
        let from_disk = async {
            let reader = self.readers.clone().acquire_owned().await.ok()?;
            let read = move || {
                let _reader = reader;
                let read = |it: &Vec<_>| records.watch.during(|| records.read_blocking(it));
                calls.iter().map(read).collect()
            };
            tokio::task::spawn_blocking(read).await.ok()
        };
        let in_time = timeout(READ_PATIENCE, from_disk).await;
        in_time.ok().flatten().ok_or(Hint::GaveUp)
    }

    /// Repairs go to whichever file has the name now, so reads must follow it there.
    pub fn close_files(&self) {
        lock(&self.open).clear();
    }

    fn read_blocking(&self, extents: &[Extent]) -> Vec<u8> {
        let read = |extent: &Extent, into: &mut [u8]| {
            let file = self.file(&extent.file)?;
            file.read_exact_at(into, extent.offset).ok()
        };
        joined(extents, read).0
    }

    fn file(&self, name: &str) -> Option<Arc<File>> {
        if let Some(file) = lock(&self.open).get(name) {
            return Some(file.clone());
        }
        let file = Arc::new(open_plain(&self.folder.join(name), OFlags::RDONLY).ok()?);
        // No call wants the pages that follow its own.
        fadvise(&file, 0, None, Advice::Random).ok();
        lock(&self.open).insert(name.into(), file.clone());
        Some(file)
    }
}

/// Tries every extent, and says whether all were read.
fn joined(extents: &[Extent], read: impl Fn(&Extent, &mut [u8]) -> Option<()>) -> (Vec<u8>, bool) {
    let (mut bytes, mut is_whole) = (Vec::new(), true);
    for extent in extents {
        let start = bytes.len();
        bytes.resize(start + extent.len, 0);
        is_whole &= read(extent, &mut bytes[start..]).is_some();
    }
    (bytes, is_whole)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::runtime::Builder;
    use tokio::time::advance;

    use super::*;

    fn extent(offset: u64, len: usize) -> Extent {
        let file = "file".into();
        Extent { file, offset, len }
    }

    #[tokio::test]
    async fn each_call_gets_its_own_extents_in_order_and_zeros_for_one_that_is_missing() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("file"), [1, 2, 3, 4]).unwrap();
        let records = Records::new(folder.path().into(), DiskWatch::default());
        let (whole, partial) = (
            vec![extent(2, 2), extent(0, 1)],
            vec![extent(9, 1), extent(1, 1)],
        );
        assert_eq!(
            records.read_cached(&whole),
            None,
            "opening a file may block"
        );
        let read = records.read(vec![whole, partial.clone()]).await;
        assert_eq!(read, Ok(vec![vec![3, 4, 1], vec![0, 2]]));
        assert_eq!(records.read_cached(&partial), None);
    }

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
            let mut read = std::pin::pin!(records.read(vec![vec![extent(0, 1)]]));
            assert_eq!((&mut read).now_or_never(), None);
            advance(2 * READ_PATIENCE).await;
            assert_eq!(read.now_or_never(), Some(Err(Hint::GaveUp)));
        });
    }
}
