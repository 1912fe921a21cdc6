//! Reads one sealed record for one call. The kernel checks whatever comes back.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use rustix::fs::OFlags;
use rustix::io::{ReadWriteFlags, preadv2};

use crate::disk::open_plain;
use crate::kernel::Locator;
use crate::lock;

pub struct Records {
    folder: PathBuf,
    open: Mutex<BTreeMap<&'static str, Arc<File>>>,
}

impl Records {
    pub fn new(folder: PathBuf) -> Self {
        Self {
            folder,
            open: Mutex::default(),
        }
    }

    pub async fn read(&self, locator: &Locator) -> Option<[u8; Locator::LEN]> {
        let (file, offset) = (self.file(locator.file())?, locator.offset());
        let mut record = [0; Locator::LEN];
        // A record in the page cache needs no other thread. One on the disk must not stall this one.
        let cached = preadv2(
            &file,
            &mut [IoSliceMut::new(&mut record)],
            offset,
            ReadWriteFlags::NOWAIT,
        );
        if cached == Ok(Locator::LEN) {
            return Some(record);
        }
        let read = move || file.read_exact_at(&mut record, offset).map(|()| record);
        tokio::task::spawn_blocking(read).await.ok()?.ok()
    }

    /// Repairs go to whichever file has the name now, so reads must follow it there.
    pub fn close_files(&self) {
        lock(&self.open).clear();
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
