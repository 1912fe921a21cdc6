//! Reads the pages of segments that calls want. The kernel checks whatever comes back.
//!
//! No file stays open beyond a round. A large fleet has 10,000 segments, and merges and repairs keep replacing them.

use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use hushvault_platform::{open_plain, open_plain_by};
use hushvault_protocol::wire::Hint;
use rustix::fs::{Advice, Mode, OFlags, ResolveFlags, fadvise, openat2};
use rustix::io::{ReadWriteFlags, preadv2};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::kernel::calls::Extent;
use crate::stalls::DiskWatch;
use crate::tuning::{DISK_READERS, READ_PATIENCE};

pub struct Pages {
    folder: PathBuf,
    /// It spares each read the walk along that path.
    opened: Option<File>,
    /// A read that is given up while it waits for one of these leaves nothing behind.
    readers: Arc<Semaphore>,
    watch: DiskWatch,
}

impl Pages {
    pub fn new(folder: PathBuf, watch: DiskWatch) -> Arc<Self> {
        Arc::new(Self {
            opened: File::open(&folder).ok(),
            folder,
            readers: Semaphore::new(DISK_READERS).into(),
            watch,
        })
    }

    pub fn cached(&self) -> Cached<'_> {
        Cached {
            pages: self,
            last: None,
            bytes: Vec::new(),
        }
    }

    fn open_cached(&self, name: &str) -> Option<File> {
        let folder = self.opened.as_ref()?;
        let open = |flags| openat2(folder, name, flags, Mode::empty(), ResolveFlags::CACHED);
        open_plain_by(open, OFlags::RDONLY)
            .ok()
            .map(without_readahead)
    }

    /// For the calls of a round that found nothing cached. The disk is already at work on all of them, so one
    /// thread waits for all. What cannot be read is empty.
    ///
    /// A disk that hangs must not keep the calls. On the hint, their gateways take them to another box.
    pub async fn read(self: &Arc<Self>, calls: Vec<Extent>) -> Result<Vec<Vec<u8>>, Hint> {
        let pages = self.clone();
        let from_disk = async {
            let reader = self.readers.clone().acquire_owned().await.ok()?;
            let read = move || {
                let _reader = reader;
                let read = |it| {
                    pages
                        .watch
                        .during(|| pages.read_blocking(it).unwrap_or_default())
                };
                calls.iter().map(read).collect()
            };
            tokio::task::spawn_blocking(read).await.ok()
        };
        let in_time = timeout(READ_PATIENCE, from_disk).await;
        in_time.ok().flatten().ok_or(Hint::GaveUp)
    }

    fn read_blocking(&self, extent: &Extent) -> Option<Vec<u8>> {
        let file = open_plain(&self.folder.join(&*extent.file), OFlags::RDONLY).ok()?;
        let (file, mut bytes) = (without_readahead(file), vec![0; extent.len]);
        file.read_exact_at(&mut bytes, extent.offset).ok()?;
        Some(bytes)
    }
}

/// One round's reads from the page cache. Those that follow each other in one file share its opening.
pub struct Cached<'a> {
    pages: &'a Pages,
    last: Option<(String, File)>,
    bytes: Vec<u8>,
}

impl Cached<'_> {
    /// Only if the page cache has it all. Otherwise it asks the disk, and does not wait.
    pub fn read(&mut self, extent: &Extent) -> Option<&[u8]> {
        let opened = match self.last.take().filter(|(name, _)| *name == extent.file) {
            Some(same) => same,
            None => (
                extent.file.to_string(),
                self.pages.open_cached(&extent.file)?,
            ),
        };
        let (_, file) = self.last.insert(opened);
        self.bytes.resize(extent.len, 0);
        let into = &mut [IoSliceMut::new(&mut self.bytes)];
        let read = preadv2(file, into, extent.offset, ReadWriteFlags::NOWAIT);
        (read == Ok(extent.len)).then_some(&self.bytes)
    }
}

/// No call wants the pages that follow its own.
fn without_readahead(file: File) -> File {
    fadvise(&file, 0, None, Advice::Random).ok();
    file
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
    async fn each_call_gets_its_own_extent_and_nothing_if_that_is_missing() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("file"), [1, 2, 3, 4]).unwrap();
        let pages = Pages::new(folder.path().into(), DiskWatch::default());
        let read = pages.read(vec![extent(2, 2), extent(3, 2), extent(0, 1)]);
        assert_eq!(read.await, Ok(vec![vec![3, 4], vec![], vec![1]]));
        assert_eq!(pages.cached().read(&extent(3, 2)), None);
    }

    #[tokio::test]
    async fn a_read_follows_a_name_to_its_new_file_and_leaves_none_open() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let pages = Pages::new(folder.path().into(), DiskWatch::default());
        for byte in [1, 2] {
            std::fs::write(&path, [byte]).unwrap();
            assert_eq!(pages.read(vec![extent(0, 1)]).await, Ok(vec![vec![byte]]));
            let mut cached = pages.cached();
            assert!(
                cached
                    .read(&extent(0, 1))
                    .is_none_or(|bytes| bytes == [byte])
            );
            std::fs::remove_file(&path).unwrap();
        }
        let open = std::fs::read_dir("/proc/self/fd").unwrap();
        let mut open = open.filter_map(|it| it.ok()?.path().read_link().ok());
        let folder = folder.path().canonicalize().unwrap();
        assert!(!open.any(|it| it.starts_with(&folder) && it != folder));
    }

    #[test]
    fn a_read_that_hangs_is_given_up() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("file"), []).unwrap();
        let pages = Pages::new(folder.path().into(), DiskWatch::default());
        let mut runtime = Builder::new_current_thread();
        runtime.enable_time().start_paused(true);
        let runtime = runtime.max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            // The only thread that reads the disk is stuck.
            let (_until_the_end, stuck) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || stuck.recv());
            let mut read = std::pin::pin!(pages.read(vec![extent(0, 1)]));
            assert_eq!((&mut read).now_or_never(), None);
            advance(2 * READ_PATIENCE).await;
            assert_eq!(read.now_or_never(), Some(Err(Hint::GaveUp)));
        });
    }
}
