//! Keeps a box out of another box's folder, where it would take the journal for garbage and remove it.
//!
//! A running box locks its folder. For the time when it does not run, the file `owner` names it. Any box may start from
//! a copy of any disk, so that file binds only the folder in which it was written, while its box's config names that.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::disk::{FileDisk, persist};
use crate::kernel::hardware::Disk;
use crate::rereading::FailedReads;
use crate::tuning::{DISK_PATIENCE, PORT_PATIENCE, ROOM_GLANCE};

const FILE: &str = "owner";
/// Room for two paths.
const MAX_BYTES: usize = 16 << 10;

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Owner {
    chip: String,
    config: String,
    disk: String,
}

/// The folder is this process's until it is dropped.
pub struct Held(#[expect(dead_code)] File);

impl Owner {
    pub fn new(chip: String, config: &Path, disk: &Path) -> io::Result<Self> {
        let full = |path| std::path::absolute(path).map(|it| it.display().to_string());
        let (config, disk) = (full(config)?, full(disk)?);
        Ok(Self { chip, config, disk })
    }

    /// If it fails, it has changed nothing in the folder.
    pub fn claim(self, mut disk: FileDisk) -> io::Result<Held> {
        let held = lock(disk.folder())?;
        // Like any other file, one with a bad sector is written anew.
        let label = FailedReads::default().read(&disk, FILE, 0, MAX_BYTES);
        match serde_json::from_slice::<Self>(&label.unwrap_or_default()) {
            Ok(last) if last == self => return Ok(held),
            Ok(last) if !last.is(&self) && last.still_has(disk.folder()) => {
                return Err(io::Error::other(format!(
                    "it belongs to the box of {}; correct `disk` in one of the two configs",
                    last.config
                )));
            }
            _ => {}
        }
        let label = serde_json::to_vec(&self)?;
        let mut write = move || {
            disk.remove(FILE)?;
            disk.write(FILE, 0, &label)?;
            disk.sync(FILE)
        };
        // A box must start on a full disk, since it may be what makes room there.
        if let Err(error) = write() {
            tracing::warn!(%error, "cannot yet mark the disk as this box's");
            thread::Builder::new().name("store".into()).spawn(move || {
                while write().is_err() {
                    thread::sleep(DISK_PATIENCE);
                }
            })?;
        }
        Ok(held)
    }

    /// A box stays the same with a new chip, or with a config that has moved.
    fn is(&self, other: &Self) -> bool {
        self.chip == other.chip || are_one(&self.config, &other.config)
    }

    /// A config that is there and cannot be read may well name it.
    fn still_has(&self, folder: &Path) -> bool {
        let names_it = || match fs::metadata(&self.config) {
            Ok(file) if file.is_file() => {
                Config::load(self.config.as_ref()).map_or(true, |it| are_one(it.disk, folder))
            }
            Ok(_) => false,
            Err(error) => error.kind() != ErrorKind::NotFound,
        };
        are_one(&self.disk, folder) && names_it()
    }
}

/// Whether two paths lead to one file or folder, by whatever links and mounts.
fn are_one(a: impl AsRef<Path>, b: impl AsRef<Path>) -> bool {
    let identity = |path: &Path| fs::metadata(path).map(|it| (it.dev(), it.ino())).ok();
    identity(a.as_ref()).is_some_and(|it| Some(it) == identity(b.as_ref()))
}

/// Like its ports, a dying predecessor's lock may outlast its hold on the chip for a moment.
fn lock(folder: &Path) -> io::Result<Held> {
    let (file, began) = (persist(folder, || File::open(folder))?, Instant::now());
    loop {
        match file.try_lock() {
            Ok(()) => break,
            Err(TryLockError::WouldBlock) if began.elapsed() < PORT_PATIENCE => {
                thread::sleep(ROOM_GLANCE)
            }
            Err(TryLockError::WouldBlock) => {
                return Err(io::Error::other(
                    "another box is running on it; correct `disk` in the config",
                ));
            }
            // NFS locks no folders. The file `owner` still holds there.
            Err(TryLockError::Error(error)) => {
                tracing::warn!(%error, "cannot lock the disk's folder");
                break;
            }
        }
    }
    Ok(Held(file))
}
