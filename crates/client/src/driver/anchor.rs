//! An account's anchor, as the file `HASH.anchor` beside the receipts.
//!
//! It has the anchor's 32 bytes, and then 8 that mark the latest try to have read it. Nothing here takes a lock, since
//! a process that is paused would keep it.

use std::collections::{HashMap, HashSet};
use std::env;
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

/// What one client's accounts remember for each other.
#[derive(Clone, Default)]
pub struct Verdicts(Arc<Mutex<Remembered>>);

#[derive(Default)]
struct Remembered {
    /// The tries whose verdicts they have given to the app, which then dropped them.
    unacknowledged: HashMap<PathBuf, Mark>,
    /// The anchors that have gone out as zeros, since no file could be made.
    unstored: HashSet<PathBuf>,
}

impl Verdicts {
    fn lock(&self) -> MutexGuard<'_, Remembered> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct AnchorFile {
    path: PathBuf,
    /// Of this account's latest try.
    latest: Option<Mark>,
    verdicts: Verdicts,
    /// The app has named no folder, so it may never acknowledge. The anchor lasts only until a verdict comes.
    is_brief: bool,
}

impl AnchorFile {
    pub fn new(folder: &Path, Binding { fleet, account }: &Binding, verdicts: Verdicts) -> Self {
        let hash = Sha256::digest([&fleet.0, account.as_str().as_bytes()].concat());
        Self {
            path: folder.join(hex::encode(hash) + ".anchor"),
            latest: None,
            verdicts,
            is_brief: false,
        }
    }

    /// For an account that has been given no folder. Android has no home, but its temporary folder is the app's own.
    /// Elsewhere all can write that, and another user could link the anchor to any file of ours.
    pub fn by_default(binding: &Binding, verdicts: Verdicts) -> Option<Self> {
        let own = if cfg!(target_vendor = "apple") {
            "Library"
        } else {
            ".local/state"
        };
        let places = [
            env::var_os("XDG_STATE_HOME").map(PathBuf::from),
            env::home_dir().map(|it| it.join(own)),
            cfg!(target_os = "android").then(env::temp_dir),
        ];
        let state = places.into_iter().flatten().find(|it| it.is_absolute())?;
        Some(Self {
            is_brief: true,
            ..Self::new(&state.join("hushvault/anchors"), binding, verdicts)
        })
    }

    /// Of processes that append at once, all read the first one's bytes.
    fn make(&self) -> io::Result<()> {
        self.path.parent().map(fs::create_dir_all).transpose()?;
        let mut file = File::options().create(true).append(true).open(&self.path)?;
        if file.metadata()?.len() >= ANCHOR_BYTES as u64 {
            return Ok(());
        }
        let anchor = match self.verdicts.lock().unstored.contains(&self.path) {
            true => [0; ANCHOR_BYTES],
            false => rand::random(),
        };
        // A hole needs no room, and keeps the anchor at zero once there is some.
        (file.write_all(&anchor)).or_else(|_| file.set_len(ANCHOR_BYTES as u64))?;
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
        let unacknowledged = self.verdicts.lock().unacknowledged.remove(&self.path);
        self.remove_unless_used_since(unacknowledged);
        self.make().ok();
        self.latest = Some(self.mark(rand::random()).ok());
        self.read(0).unwrap_or_else(|_| {
            // That folder may never be writable, and with zeros one wrong password would never lock an account.
            if self.is_brief {
                return rand::random();
            }
            self.verdicts.lock().unstored.insert(self.path.clone());
            [0; _]
        })
    }

    fn hear(&mut self) {
        if self.is_brief {
            self.release();
        }
    }

    fn release(&mut self) {
        let latest = self.latest.take();
        self.remove_unless_used_since(latest);
    }

    fn leave(&mut self) {
        let latest = self.latest.take().map(|mark| (self.path.clone(), mark));
        self.verdicts.lock().unacknowledged.extend(latest);
    }

    fn remove(&mut self) {
        self.verdicts.lock().unstored.remove(&self.path);
        fs::remove_file(&self.path).ok();
    }
}

#[cfg(test)]
mod tests {
    use hushvault_protocol::{AccountId, FleetId};

    use super::*;

    /// The anchor that went out while no file could be made, and another screen, once one can be.
    fn once_there_is_room(
        scratch: &Path,
        verdicts: [&Verdicts; 2],
    ) -> ([u8; 32], impl Fn() -> AnchorFile) {
        let folder = scratch.join("receipts");
        let binding = Binding {
            fleet: FleetId([1; _]),
            account: AccountId::new("ana").unwrap(),
        };
        fs::write(&folder, "no folder can be made here").unwrap();
        let first = AnchorFile::new(&folder, &binding, verdicts[0].clone()).get();
        fs::remove_file(&folder).unwrap();
        (first, move || {
            AnchorFile::new(&folder, &binding, verdicts[1].clone())
        })
    }

    #[test]
    fn an_anchor_that_could_not_be_stored_stays_the_same_until_its_verdict_is_seen() {
        let (scratch, process) = (tempfile::tempdir().unwrap(), Verdicts::default());
        let (first, screen) = once_there_is_room(scratch.path(), [&process; 2]);
        let mut later = screen();
        assert_eq!(later.get(), first);
        later.release();
        assert_ne!(screen().get(), first);
    }

    /// A typo under another anchor is another guess. See `journal/one-anchor.md`.
    #[test]
    #[should_panic(expected = "known issue")]
    fn an_anchor_that_could_not_be_stored_is_the_same_in_the_next_process() {
        let (scratch, processes) = (tempfile::tempdir().unwrap(), <[Verdicts; 2]>::default());
        let (first, screen) = once_there_is_room(scratch.path(), processes.each_ref());
        assert_eq!(screen().get(), first, "known issue");
    }
}
