//! Where an account's receipt is kept: in a folder, by the app itself, or both.
//!
//! In a folder a receipt is a file that is named by its hash. So no process overwrites another's: each removes only
//! those that it has read or made. It gets that name only once it is whole, so one that fails its check is damaged.
//!
//! ```text
//! HASH.MARK.receipt  a receipt; the mark shows its account's name, in whichever fleet
//! NOTE.noted         empty: one account has a receipt that stands for one damaged file, or needs none
//! NOTE.FLOOR.told    empty: one account found no room for the receipt that should replace one file, and it had this floor
//! ```
//!
//! Nothing shows whose a damaged file is. So it stays, and each account takes it for its own, once. A whole receipt
//! that it cannot check is *foreign*, unless it has another name's mark. That counts as damaged too if the account has
//! moved, since it may have come from that receipt's fleet.
//!
//! A file that cannot be replaced doubts more than its successor, but for two things: it would have the person warned
//! again, and may pass for the latest write's. A `.told` file mends both, and needs no room. If not even that can be
//! made, its name goes into the receipt's own, where release 0.2.0 no longer finds that receipt.

mod warning;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hushvault_protocol::Version;
use hushvault_protocol::exchange::Binding;
use sha2::{Digest, Sha256};

pub use self::warning::Screen;
use self::warning::Warning;
use crate::machine::Bookmark;

const ENDING: &str = ".receipt";
const TOLD: &str = ".told";
const NOTED: &str = ".noted";
const MARK_DIGITS: usize = 16;
/// No account can read this.
const DAMAGED: &str = "damaged";

type Callback = Box<dyn FnMut(&str) + Send>;

#[derive(Clone, Default)]
pub struct Receipts(Arc<Mutex<Places>>);

#[derive(Default)]
struct Places {
    folder: Option<Folder>,
    callback: Option<Callback>,
    warning: Option<Warning>,
}

struct Folder {
    path: PathBuf,
    /// The account's, in each of its fleets, the newest first.
    bindings: Vec<Binding>,
    /// The files in it that this account's own receipt stands for.
    known: Vec<String>,
    /// To note once a receipt is saved that stands for them too.
    damaged: Vec<String>,
    /// As of the last look. They count once the account is known to have moved.
    foreign: Vec<String>,
    has_moved: bool,
    /// Every file that it has read or made, with the floor that was told of it. If one that will not go were read again,
    /// it would have every try refused.
    seen: HashSet<(String, Option<Told>)>,
}

/// A floor, and the number of the binding that it is for.
type Told = (Version, usize);

impl std::fmt::Debug for Receipts {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Receipts")
    }
}

impl Receipts {
    pub fn set_folder(&self, path: PathBuf, bindings: Vec<Binding>) {
        self.confirm_warning();
        let (known, damaged, foreign, has_moved, seen) = Default::default();
        self.lock().folder = Some(Folder {
            path,
            bindings,
            known,
            damaged,
            foreign,
            has_moved,
            seen,
        });
    }

    pub fn set_callback(&self, callback: Callback) {
        self.lock().callback = Some(callback);
    }

    /// The receipts that have appeared in the folder since the last look, and may be the account's in any of its fleets.
    pub fn load(&self) -> io::Result<Vec<String>> {
        self.confirm_earlier_warnings();
        (self.lock().folder.as_mut()).map_or(Ok(Vec::new()), Folder::load)
    }

    pub fn has_foreign(&self) -> bool {
        (self.lock().folder.as_ref()).is_some_and(|it| !it.foreign.is_empty())
    }

    /// If the account has moved, the next look hands the foreign receipts over. If not, they are never its own.
    pub fn settle_foreign(&self, has_moved: bool) {
        if let Some(folder) = &mut self.lock().folder {
            folder.has_moved = has_moved;
            for file in folder.foreign.iter().filter(|_| !has_moved) {
                folder.take_note(file);
            }
        }
    }

    /// No other thread saves between the making of the receipt and its saving.
    pub fn save(&self, make: impl FnOnce() -> Option<String>) -> io::Result<()> {
        let places = &mut *self.lock();
        let Some(receipt) = &make() else {
            return Ok(());
        };
        places.warning = None;
        if let Some(folder) = &mut places.folder {
            let saved = folder.replace(Some(receipt));
            saved.inspect_err(|_| drop(folder.tell(receipt)))?;
        }
        places.callback.iter_mut().for_each(|keep| keep(receipt));
        Ok(())
    }

    /// Gives false if the folder doubts more than this receipt, which is safe.
    pub fn tidy(&self, receipt: Option<String>) -> bool {
        let places = &mut *self.lock();
        places.warning = None;
        (places.folder.as_mut()).is_none_or(|folder| folder.tidy(receipt.as_deref()))
    }

    fn lock(&self) -> MutexGuard<'_, Places> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Folder {
    fn load(&mut self) -> io::Result<Vec<String>> {
        let mut new = Vec::new();
        self.foreign.clear();
        for (name, told, text) in self.unseen_files()? {
            let own = self.parse(&text);
            let [marked, unmarked] = [self.name_of(&text), hash(&text) + ENDING];
            let is_whole = name.starts_with(&hash(&text));
            let is_a_strangers =
                is_whole && mark(&name).is_some_and(|it| Some(it) != mark(&marked));
            let list = match own {
                Some(_) => &mut self.known,
                None if is_a_strangers || self.notes(&name).any(|it| it.exists()) => continue,
                None if is_whole && !self.has_moved => {
                    self.foreign.push(name);
                    continue;
                }
                None => &mut self.damaged,
            };
            list.retain(|it| *it != name);
            list.push(name.clone());
            new.push(match (own, told) {
                (own, Some((floor, fleet))) => {
                    // One fleet knows nothing of another's writes.
                    let own = own.filter(|(_, its)| *its == fleet);
                    let mut bookmark = own.map_or_else(Bookmark::damaged, |(it, _)| it.unmarked());
                    bookmark.floor = bookmark.floor.max(floor);
                    bookmark.receipt(&self.bindings[fleet])
                }
                (Some((mut bookmark, fleet)), None) => {
                    bookmark.is_latest &= name == marked || name == unmarked;
                    bookmark.receipt(&self.bindings[fleet])
                }
                (None, None) => DAMAGED.into(),
            });
            self.seen.insert((name, told));
        }
        Ok(new)
    }

    /// With the number of its binding.
    fn parse(&self, receipt: &str) -> Option<(Bookmark, usize)> {
        let mut bindings = self.bindings.iter().zip(0..);
        bindings.find_map(|(it, number)| Some((Bookmark::parse(receipt, it)?, number)))
    }

    fn name_of(&self, receipt: &str) -> String {
        let stem = hash(receipt);
        let mark = hash(stem.clone() + self.bindings[0].account.as_str());
        format!("{stem}.{}{ENDING}", &mark[..MARK_DIGITS])
    }

    fn tidy(&mut self, receipt: Option<&str>) -> bool {
        let name = receipt.map(|it| self.name_of(it));
        let is_tidy = |it: &Self| it.damaged.is_empty() && it.known == name.as_slice();
        is_tidy(self)
            || match self.replace(receipt) {
                Ok(()) => is_tidy(self),
                Err(_) => receipt.is_some_and(|it| self.tell(it).is_ok()),
            }
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let files = match fs::read_dir(&self.path) {
            Err(error) if is_gone(&error) => Vec::new(),
            files => files?.collect::<io::Result<_>>()?,
        };
        let names = (files.iter()).filter_map(|it| it.file_name().into_string().ok());
        Ok(names.collect())
    }

    /// Those of these names that tell a floor of that file.
    fn told<'a>(&self, names: &'a [String], file: &str) -> Vec<(&'a str, Told)> {
        let mut found = Vec::new();
        for (binding, fleet) in self.bindings.iter().zip(0..) {
            let note = note(file, binding) + ".";
            found.extend(names.iter().filter_map(|name| {
                let (_, floor) = name.split_once(TOLD)?.0.split_once(&note)?;
                Some((name.as_str(), (floor.parse().ok()?, fleet)))
            }));
        }
        found
    }

    /// Their names and texts. One that cannot be read has no text.
    fn unseen_files(&mut self) -> io::Result<Vec<(String, Option<Told>, String)>> {
        let mut gone = HashSet::new();
        'listing: loop {
            let (names, mut unseen) = (self.names()?, Vec::new());
            let notes = Vec::from_iter(names.iter().filter(|it| it.contains(TOLD)).cloned());
            for name in names.into_iter().filter(|it| it.ends_with(ENDING)) {
                let told = self.told(&notes, &name).iter().map(|it| it.1).max();
                if self.seen.contains(&(name.clone(), told)) {
                    continue;
                }
                let read = fs::read(self.path.join(&name));
                // Another process has just replaced it, with one that this listing may lack.
                if read.as_ref().is_err_and(is_gone) && gone.insert(name.clone()) {
                    continue 'listing;
                }
                let text = String::from_utf8_lossy(&read.unwrap_or_default()).into_owned();
                unseen.push((name, told, text));
            }
            return Ok(unseen);
        }
    }

    /// The new receipt is durable before any old one goes.
    fn replace(&mut self, receipt: Option<&str>) -> io::Result<()> {
        let name = receipt.map(|it| self.write(it)).transpose()?;
        let (mut over, damaged) =
            (self.damaged.iter().cloned()).partition::<Vec<_>, _>(|it| self.take_note(it));
        self.damaged = damaged;
        // A file of that name may have been damaged before, and may be again.
        for note in name.iter().flat_map(|it| self.notes(it)) {
            fs::remove_file(note).ok();
        }
        self.known.retain(|it| Some(it) != name.as_ref());
        let path = &self.path;
        let goes =
            |old: &mut String| !fs::remove_file(path.join(old)).is_err_and(|it| !is_gone(&it));
        over.extend(self.known.extract_if(.., goes));
        over.extend(name.clone());
        self.forget_floors(&over, &self.names().unwrap_or_default());
        self.known.extend(name.clone());
        self.seen.extend(name.map(|it| (it, None)));
        Ok(())
    }

    fn notes(&self, file: &str) -> impl Iterator<Item = PathBuf> {
        (self.bindings.iter()).map(move |it| self.path.join(note(file, it) + NOTED))
    }

    fn take_note(&self, file: &str) -> bool {
        self.notes(file).all(|it| File::create(it).is_ok())
    }

    fn forget_floors(&self, files: &[String], names: &[String]) {
        let told = files.iter().flat_map(|it| self.told(names, it));
        for (name, _) in told.filter(|(name, _)| name.ends_with(TOLD)) {
            fs::remove_file(self.path.join(name)).ok();
        }
    }

    /// Gives the file's name.
    fn write(&self, receipt: &str) -> io::Result<String> {
        fs::create_dir_all(&self.path)?;
        let name = self.name_of(receipt);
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

    /// This receipt has found no room, so its floor is told of each file that it should have replaced.
    fn tell(&mut self, receipt: &str) -> io::Result<()> {
        let (Bookmark { floor, .. }, fleet) = self.parse(receipt).ok_or(ErrorKind::InvalidData)?;
        let mut result = Ok(());
        for (mut file, at) in [&self.known[..], &self.damaged]
            .concat()
            .into_iter()
            .zip(0..)
        {
            let told = format!("{}.{floor}{TOLD}", note(&file, &self.bindings[fleet]));
            let mut earlier = self.names().unwrap_or_default();
            earlier.retain(|it| *it != told);
            let mut made = File::create(self.path.join(&told)).map(drop);
            if let Some(known) = self.known.get_mut(at).filter(|_| made.is_err()) {
                let mark = mark(&file).map(|it| format!("{it}.")).unwrap_or_default();
                let renamed = format!("{}.{mark}{told}{ENDING}", stem(&file));
                made = fs::rename(self.path.join(&file), self.path.join(&renamed));
                if made.is_ok() {
                    (*known, file) = (renamed.clone(), renamed);
                }
            }
            if made.is_ok() {
                self.seen.insert((file.clone(), Some((floor, fleet))));
                self.forget_floors(&[file], &earlier);
            }
            result = result.and(made.and_then(|()| self.sync()));
        }
        result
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

fn stem(file: &str) -> &str {
    file.split_once('.').map_or(file, |(stem, _)| stem)
}

/// Files of 0.3.0 and before have none.
fn mark(file: &str) -> Option<&str> {
    file.split('.').nth(1).filter(|it| it.len() == MARK_DIGITS)
}

/// Names one account's notes on one file, which it goes on doing if that is renamed.
fn note(file: &str, Binding { fleet, account }: &Binding) -> String {
    let file = stem(file).to_owned() + ENDING;
    hash([file.as_bytes(), &fleet.0, account.as_str().as_bytes()].concat())
}
