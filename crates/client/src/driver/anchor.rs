//! An account's anchor, as the file `HASH.anchor` beside the receipts.
//!
//! It has the anchor's 32 bytes, and then 8 that mark the latest try to have read it. Nothing here takes a lock, since
//! a process that is paused would keep it.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hushvault_protocol::exchange::Binding;
use sha2::{Digest, Sha256};

use crate::machine::AnchorStore;

const ANCHOR_BYTES: usize = 32;

/// There is none if it could not be written.
type Mark = Option<[u8; 8]>;

/// The tries whose verdicts one client's accounts have given to the app, which then dropped them unacknowledged.
#[derive(Clone, Default)]
pub struct Verdicts(Arc<Mutex<HashMap<PathBuf, Mark>>>);

impl Verdicts {
    fn lock(&self) -> MutexGuard<'_, HashMap<PathBuf, Mark>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct AnchorFile {
    path: PathBuf,
    /// Of this account's latest try.
    latest: Option<Mark>,
    verdicts: Verdicts,
}

impl AnchorFile {
    pub fn new(folder: &Path, Binding { fleet, account }: &Binding, verdicts: Verdicts) -> Self {
        let hash = Sha256::digest([&fleet.0, account.as_str().as_bytes()].concat());
        Self {
            path: folder.join(hex::encode(hash) + ".anchor"),
            latest: None,
            verdicts,
        }
    }

    /// Of processes that append at once, all read the first one's bytes.
    fn make(&self) -> io::Result<()> {
        self.path.parent().map(fs::create_dir_all).transpose()?;
        let mut file = File::options().create(true).append(true).open(&self.path)?;
        if file.metadata()?.len() >= ANCHOR_BYTES as u64 {
            return Ok(());
        }
        // A hole needs no room, and keeps the anchor at zero once there is some.
        (file.write_all(&rand::random::<[u8; ANCHOR_BYTES]>()))
            .or_else(|_| file.set_len(ANCHOR_BYTES as u64))?;
        file.sync_all()
    }

    fn mark(&self, mark: [u8; 8]) -> io::Result<[u8; 8]> {
        let mut file = File::options().write(true).open(&self.path)?;
        file.seek(SeekFrom::Start(ANCHOR_BYTES as u64))?;
        file.write_all(&mark).map(|()| mark)
    }

    fn read<const N: usize>(&self, at: usize) -> io::Result<[u8; N]> {
        let (mut file, mut bytes) = (File::open(&self.path)?, [0; N]);
        file.seek(SeekFrom::Start(at as u64))?;
        file.read_exact(&mut bytes).map(|()| bytes)
    }

    fn remove_unless_used_since(&mut self, mark: Option<Mark>) {
        if mark.is_some_and(|it| it.is_none() || it == self.read(ANCHOR_BYTES).ok()) {
            self.remove();
        }
    }
}

impl AnchorStore for AnchorFile {
    fn get(&mut self) -> [u8; ANCHOR_BYTES] {
        // The app has outlived that verdict, so this is as good as the next call of the same account.
        let unacknowledged = self.verdicts.lock().remove(&self.path);
        self.remove_unless_used_since(unacknowledged);
        self.make().ok();
        self.latest = Some(self.mark(rand::random()).ok());
        self.read(0).unwrap_or_default()
    }

    fn release(&mut self) {
        let latest = self.latest.take();
        self.remove_unless_used_since(latest);
    }

    fn leave(&mut self) {
        let latest = self.latest.take().map(|mark| (self.path.clone(), mark));
        self.verdicts.lock().extend(latest);
    }

    fn remove(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}
