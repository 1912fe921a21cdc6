//! Where an account's receipt is kept: in a folder, by the app itself, or both.
//!
//! In a folder a receipt is a file that is named by its hash. So no process overwrites another's: each removes only
//! those that it has read or made. One that is half written fails its check, and its write has not left.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hushvault_protocol::exchange::Binding;
use sha2::{Digest, Sha256};

use crate::machine::Bookmark;

const ENDING: &str = ".receipt";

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
    /// The receipts in it that this account's own stands for.
    known: Vec<String>,
    /// Every file that it has read or made. If one that will not go were read again, it would have every try refused.
    seen: HashSet<String>,
}

impl Receipts {
    pub fn set_folder(&self, path: PathBuf) {
        let (known, seen) = Default::default();
        self.lock().folder = Some(Folder { path, known, seen });
    }

    pub fn set_callback(&self, callback: Callback) {
        self.lock().callback = Some(callback);
    }

    /// The account's receipts that have appeared in the folder since the last look.
    pub fn load(&self, binding: &Binding) -> io::Result<Vec<String>> {
        (self.lock().folder.as_mut()).map_or(Ok(Vec::new()), |folder| folder.load(binding))
    }

    pub fn save(&self, receipt: &str) -> io::Result<()> {
        let Places { folder, callback } = &mut *self.lock();
        folder
            .iter_mut()
            .try_for_each(|it| it.replace(Some(receipt)))?;
        callback.iter_mut().for_each(|keep| keep(receipt));
        Ok(())
    }

    /// Gives false if an older receipt stays, which is safe: it only doubts more.
    pub fn tidy(&self, receipt: Option<String>) -> bool {
        (self.lock().folder.as_mut()).is_none_or(|folder| {
            if folder.known != receipt.as_slice() {
                folder.replace(receipt.as_deref()).ok();
            }
            (folder.known.iter()).all(|it| Some(it) == receipt.as_ref())
        })
    }

    fn lock(&self) -> MutexGuard<'_, Places> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Folder {
    fn load(&mut self, binding: &Binding) -> io::Result<Vec<String>> {
        let files = match fs::read_dir(&self.path) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                return Ok(Vec::new());
            }
            files => files?.collect::<io::Result<Vec<_>>>()?,
        };
        let mut new = Vec::new();
        let names = (files.iter()).filter_map(|it| it.file_name().into_string().ok());
        for name in names.filter(|it| it.ends_with(ENDING) && !self.seen.contains(it)) {
            let text = match fs::read(self.path.join(&name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                bytes => String::from_utf8_lossy(&bytes?).into_owned(),
            };
            if name == file_name(&text) && Bookmark::parse(&text, binding).is_some() {
                new.push(text);
            }
        }
        self.known.extend_from_slice(&new);
        self.seen.extend(new.iter().map(|it| file_name(it)));
        Ok(new)
    }

    /// The new receipt is durable before any old one goes.
    fn replace(&mut self, receipt: Option<&str>) -> io::Result<()> {
        if let Some(receipt) = receipt {
            fs::create_dir_all(&self.path)?;
            // The same receipt may be there already, and must stay whole.
            let mut options = File::options();
            options.create(true).write(true).truncate(false);
            let mut file = options.open(self.path.join(file_name(receipt)))?;
            file.write_all(receipt.as_bytes())?;
            file.sync_all()?;
            #[cfg(unix)]
            File::open(&self.path)?.sync_all()?;
        }
        self.known.retain(|old| {
            Some(old.as_str()) != receipt
                && fs::remove_file(self.path.join(file_name(old)))
                    .is_err_and(|it| it.kind() != ErrorKind::NotFound)
        });
        self.known.extend(receipt.map(String::from));
        self.seen.extend(receipt.map(file_name));
        Ok(())
    }
}

fn file_name(receipt: &str) -> String {
    hex::encode(Sha256::digest(receipt)) + ENDING
}
