//! Where a `Backup` keeps its keys, and how the processes that share that place take turns.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::setback::{Cause, Setback};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(10);

/// The device's secure store, such as its keychain. It holds keys, so keep it out of the device's own backups.
pub trait SecureStore: Send + Sync + 'static {
    /// `None` only if the item was never set. A store that is locked or unreadable must give an error.
    fn get(&self, item: &str) -> io::Result<Option<String>>;

    /// Replaces the item whole or not at all, and returns once that is durable.
    fn set(&self, item: &str, text: &str) -> io::Result<()>;

    /// A folder that every user of this store can write, for the lock by which their calls take turns. It gets no
    /// secret. `None` only if no two `Backup`s ever make calls on the store at once, or one could drop the other's key.
    fn lock_folder(&self) -> Option<PathBuf>;
}

/// Files that only their owner can read. They are not encrypted, so choose a folder that is private to the app.
pub struct FolderStore(PathBuf);

impl FolderStore {
    /// The folder is made when it is first needed.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self(folder.into())
    }
}

impl SecureStore for FolderStore {
    fn get(&self, item: &str) -> io::Result<Option<String>> {
        match fs::read_to_string(self.0.join(item)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => text.map(Some),
        }
    }

    fn set(&self, item: &str, text: &str) -> io::Result<()> {
        let draft = format!("{:032x}.draft", rand::random::<u128>());
        let mut file = open_privately(&self.0, &draft)?;
        let written = (file.write_all(text.as_bytes()))
            .and_then(|()| file.sync_all())
            .and_then(|()| fs::rename(self.0.join(&draft), self.0.join(item)));
        written.inspect_err(|_| drop(fs::remove_file(self.0.join(draft))))?;
        sync_folder(&self.0)
    }

    fn lock_folder(&self) -> Option<PathBuf> {
        Some(self.0.clone())
    }
}

/// Waits for the item's lock. The system gives it back when the file is dropped, or its process dies.
pub(super) async fn lock(folder: &Path, item: &str, patience: Duration) -> Result<File, Setback> {
    let file = open_privately(folder, &format!("{item}.lock"));
    let (file, began) = (
        file.map_err(|it| Cause::NotSaved.because(it))?,
        tokio::time::Instant::now(),
    );
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(Cause::NotSaved.because(error)),
            Err(_) if began.elapsed() >= patience => return Err(Cause::Busy.into()),
            Err(_) => tokio::time::sleep(ASK_AGAIN_AFTER).await,
        }
    }
}

fn open_privately(folder: &Path, name: &str) -> io::Result<File> {
    make_folder(&std::path::absolute(folder)?)?;
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.create(true).append(true).open(folder.join(name))
}

/// A power cut can lose a new folder, and all in it, until its parent is synced.
fn make_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else {
        return Ok(());
    };
    make_folder(parent)?;
    fs::create_dir_all(folder)?;
    sync_folder(parent)
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    match cfg!(windows) {
        true => Ok(()),
        false => File::open(folder)?.sync_all(),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_folder_keeps_private_items_and_never_takes_an_unreadable_one_for_none() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("app/keys");
        let store = FolderStore::new(&folder);
        assert_eq!(store.get("item").unwrap(), None);
        store.set("item", "a longer text").unwrap();
        store.set("item", "text").unwrap();
        assert_eq!(store.get("item").unwrap().as_deref(), Some("text"));
        let mode = folder.join("item").metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0);
        fs::create_dir(folder.join("other")).unwrap();
        assert!(store.get("other").is_err() && store.set("other", "text").is_err());
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 2, "a draft is left");
    }
}
