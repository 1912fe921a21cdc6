//! A chip's file, whose writes are durable in the order in which they are made. One may go on in the background.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use zeroize::Zeroizing;

use crate::error::{ChipError, Result};
use crate::files::{CHIP_SYNCS, read_small, until_room};
use crate::lock;

pub(crate) struct BlockFile {
    path: PathBuf,
    file: Arc<File>,
    /// Taken only as it is dropped.
    background: Option<Background>,
    is_writing: bool,
}

struct Background {
    writes: Sender<(usize, Vec<u8>)>,
    /// The lock is never contended. It lets threads share the chip.
    results: Mutex<Receiver<io::Result<()>>>,
    thread: JoinHandle<()>,
}

impl BlockFile {
    pub fn new(path: &Path, file: File) -> Result<Self> {
        let file = Arc::new(file);
        let (writes, to_write) = mpsc::channel::<(usize, Vec<u8>)>();
        let ((tell, results), theirs) = (mpsc::channel(), file.clone());
        let work = move || {
            for (at, bytes) in to_write {
                tell.send(write_and_sync(&theirs, &[at], &bytes)).ok();
            }
        };
        let thread = thread::Builder::new().name("journal".into()).spawn(work);
        let background = Background {
            writes,
            results: results.into(),
            thread: thread.map_err(ChipError::at(path))?,
        };
        Ok(Self {
            path: path.into(),
            file,
            background: Some(background),
            is_writing: false,
        })
    }

    pub fn read(&self) -> Result<Zeroizing<Vec<u8>>> {
        read_small(&self.file).map_err(ChipError::at(&self.path))
    }

    /// The next `write` waits for this one, and fails if it did.
    pub fn begin_write(&mut self, at: usize, bytes: Vec<u8>) {
        assert!(!self.is_writing, "its result would go unread");
        #[cfg(test)]
        crate::tests::note_sync(&[at], &bytes);
        self.is_writing = true;
        self.background().writes.send((at, bytes)).ok();
    }

    /// Writes the same bytes to each place, with one sync.
    pub fn write(&mut self, places: &[usize], bytes: &[u8]) -> Result<()> {
        if std::mem::take(&mut self.is_writing) {
            let result = lock(&self.background().results).recv();
            (result.expect("the thread outlives its file")).map_err(ChipError::at(&self.path))?;
        }
        #[cfg(test)]
        crate::tests::note_sync(places, bytes);
        write_and_sync(&self.file, places, bytes).map_err(ChipError::at(&self.path))
    }

    fn background(&self) -> &Background {
        self.background.as_ref().expect("it has not been dropped")
    }
}

/// The next holder of the file must not meet a write of ours.
impl Drop for BlockFile {
    fn drop(&mut self) {
        if let Some(Background { writes, thread, .. }) = self.background.take() {
            drop(writes);
            thread.join().ok();
        }
    }
}

fn write_and_sync(file: &File, places: &[usize], bytes: &[u8]) -> io::Result<()> {
    let write = || (places.iter()).try_for_each(|at| file.write_all_at(bytes, *at as u64));
    // Unlike a sync, a write that has failed has lost nothing.
    let write = || write().or_else(|_| write()).or_else(|_| write());
    until_room(|| write().and_then(|()| CHIP_SYNCS.sync(file)))
}
