//! Where an account's receipt is kept: in a folder, by the app itself, or both.
//!
//! In a folder a receipt is a file that is named by its hash. So no process overwrites another's: each removes only
//! those that it has read or made. It gets that name only once it is whole, so one that fails its check is damaged.
//!
//! ```text
//! HASH.receipt             a receipt, of any account
//! HASH.unmarked.receipt    the same, once a later write has found no room for its own
//! RECEIPT.brief            empty: a receipt that found no room, where the account has no readable one
//! HASH.noted               empty: one account has taken note of one damaged file
//! ```
//!
//! Nothing shows whose a damaged file is. So it stays, and each account takes it for its own, once.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hushvault_protocol::exchange::Binding;
use sha2::{Digest, Sha256};

use crate::machine::Bookmark;

const ENDING: &str = ".receipt";
const UNMARKED: &str = ".unmarked.receipt";
const BRIEF: &str = ".brief";
const NOTED: &str = ".noted";
/// No account can read this.
const DAMAGED: &str = "damaged";

type Callback = Box<dyn FnMut(&str) + Send>;

#[derive(Clone, Default)]
pub struct Receipts(Arc<Mutex<Places>>);

#[derive(Default)]
struct Places {
    folder: Option<Folder>,
    callback: Option<Callback>,
}

struct Folder {
    path: PathBuf,
    /// The account's, in each of its fleets.
    bindings: Vec<Binding>,
    /// The files in it that this account's own receipt stands for.
    known: Vec<String>,
    /// To make once a receipt is saved that stands for the damaged files too.
    notes: Vec<String>,
    /// Every file that it has read or made. If one that will not go were read again, it would have every try refused.
    seen: HashSet<String>,
}

impl Receipts {
    pub fn set_folder(&self, path: PathBuf, bindings: Vec<Binding>) {
        let (known, notes, seen) = Default::default();
        self.lock().folder = Some(Folder {
            path,
            bindings,
            known,
            notes,
            seen,
        });
    }

    pub fn set_callback(&self, callback: Callback) {
        self.lock().callback = Some(callback);
    }

    /// The receipts that have appeared in the folder since the last look, and may be the account's in any of its fleets.
    pub fn load(&self) -> io::Result<Vec<String>> {
        (self.lock().folder.as_mut()).map_or(Ok(Vec::new()), Folder::load)
    }

    pub fn save(&self, receipt: &str) -> io::Result<()> {
        let Places { folder, callback } = &mut *self.lock();
        folder
            .iter_mut()
            .try_for_each(|it| it.replace(Some(receipt), false))?;
        callback.iter_mut().for_each(|keep| keep(receipt));
        Ok(())
    }

    /// Gives false if an older receipt stays, which is safe: it only doubts more.
    pub fn tidy(&self, receipt: Option<String>) -> bool {
        (self.lock().folder.as_mut()).is_none_or(|folder| {
            let names = receipt
                .iter()
                .flat_map(|it| [hash(it) + ENDING, it.clone() + BRIEF]);
            let is_tidy = |folder: &Folder| {
                folder.notes.is_empty()
                    && (folder.known.iter()).all(|it| names.clone().any(|name| name == *it))
            };
            if !is_tidy(folder) || folder.known.len() != receipt.iter().len() {
                // Release 0.2.0 ignores a brief receipt, so none may replace one that it reads.
                let may_be_brief = folder.known.iter().all(|it| it.ends_with(BRIEF));
                folder.replace(receipt.as_deref(), may_be_brief).ok();
            }
            is_tidy(folder)
        })
    }

    fn lock(&self) -> MutexGuard<'_, Places> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Folder {
    fn load(&mut self) -> io::Result<Vec<String>> {
        let mut new = Vec::new();
        for (name, text) in self.unseen_files()? {
            let own = (self.bindings.iter()).find_map(|it| Some((Bookmark::parse(&text, it)?, it)));
            match (own, name.strip_prefix(&hash(&text))) {
                (None, _) if name.ends_with(BRIEF) => continue,
                (Some((mut bookmark, binding)), ending) => {
                    bookmark.is_latest &= ending == Some(ENDING);
                    new.push(bookmark.receipt(binding));
                    self.known.push(name.clone());
                }
                (None, Some(ENDING | UNMARKED)) => continue,
                (None, _) => {
                    let notes = self.bindings.iter().map(|it| note(&name, it));
                    if !notes.clone().any(|it| self.path.join(it).exists()) {
                        new.push(DAMAGED.into());
                        self.notes.extend(notes);
                    }
                }
            }
            self.seen.insert(name);
        }
        Ok(new)
    }

    /// Their names and texts. One that cannot be read has no text.
    fn unseen_files(&self) -> io::Result<Vec<(String, String)>> {
        let mut gone = HashSet::new();
        'listing: loop {
            let files = match fs::read_dir(&self.path) {
                Err(error) if is_gone(&error) => Vec::new(),
                files => files?.collect::<io::Result<_>>()?,
            };
            let mut unseen = Vec::new();
            let names = (files.iter()).filter_map(|it| it.file_name().into_string().ok());
            for name in names.filter(|it| !self.seen.contains(it)) {
                unseen.extend((name.strip_suffix(BRIEF)).map(|text| (name.clone(), text.into())));
                if !name.ends_with(ENDING) {
                    continue;
                }
                let read = fs::read(self.path.join(&name));
                // Another process has just replaced it, with one that this listing may lack.
                if read.as_ref().is_err_and(is_gone) && gone.insert(name.clone()) {
                    continue 'listing;
                }
                let text = String::from_utf8_lossy(&read.unwrap_or_default()).into_owned();
                unseen.push((name, text));
            }
            return Ok(unseen);
        }
    }

    /// The new receipt is durable before any old one goes.
    fn replace(&mut self, receipt: Option<&str>, may_be_brief: bool) -> io::Result<()> {
        let name = receipt.map(|it| match self.write(it) {
            Err(_) if may_be_brief => self.write_briefly(it),
            written => written,
        });
        let name = name.transpose();
        let name = name.inspect_err(|_| self.unmark())?;
        self.notes
            .retain(|it| File::create(self.path.join(it)).is_err());
        // A file of that name may have been damaged before, and may be again.
        for (name, binding) in name.iter().cycle().zip(&self.bindings) {
            fs::remove_file(self.path.join(note(name, binding))).ok();
        }
        self.known.retain(|old| {
            Some(old) != name.as_ref()
                && fs::remove_file(self.path.join(old)).is_err_and(|it| !is_gone(&it))
        });
        self.known.extend(name.clone());
        self.seen.extend(name);
        Ok(())
    }

    /// Gives the file's name.
    fn write(&self, receipt: &str) -> io::Result<String> {
        fs::create_dir_all(&self.path)?;
        let name = hash(receipt) + ENDING;
        let draft = self
            .path
            .join(format!("{:x}.draft", rand::random::<u128>()));
        let write = || {
            let mut file = File::create_new(&draft)?;
            file.write_all(receipt.as_bytes())?;
            file.sync_all()?;
            fs::rename(&draft, self.path.join(&name))
        };
        write().inspect_err(|_| drop(fs::remove_file(&draft)))?;
        self.sync().map(|()| name)
    }

    /// An empty file needs no room. Without it, each new process would be refused for what the last was told.
    fn write_briefly(&self, receipt: &str) -> io::Result<String> {
        let name = receipt.to_owned() + BRIEF;
        File::create(self.path.join(&name))?;
        self.sync().map(|()| name)
    }

    /// A receipt that could not be replaced is no longer that of the latest write. Renaming needs no room.
    fn unmark(&mut self) {
        for name in self.known.iter_mut().filter(|it| !it.ends_with(UNMARKED)) {
            let unmarked = name.replace(ENDING, UNMARKED);
            if fs::rename(self.path.join(&name), self.path.join(&unmarked)).is_ok() {
                self.seen.insert(unmarked.clone());
                *name = unmarked;
            }
        }
        self.sync().ok();
    }

    fn sync(&self) -> io::Result<()> {
        #[cfg(unix)]
        File::open(&self.path)?.sync_all()?;
        Ok(())
    }
}

fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

fn hash(bytes: impl AsRef<[u8]>) -> String {
    hex::encode(Sha256::digest(bytes))
}

fn note(file: &str, Binding { fleet, account }: &Binding) -> String {
    hash([file.as_bytes(), &fleet.0, account.as_str().as_bytes()].concat()) + NOTED
}
