//! Where an account's receipt is kept: in a folder, by the app itself, or both.
//!
//! In a folder a receipt is the name of an empty file. So none is ever half written, and no process overwrites
//! another's: each removes only those that it has read or made.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hushvault_protocol::exchange::Binding;

use crate::machine::Bookmark;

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
}

impl Receipts {
    pub fn set_folder(&self, path: PathBuf) {
        let known = Vec::new();
        self.lock().folder = Some(Folder { path, known });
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
        let names = files
            .iter()
            .filter_map(|it| it.file_name().into_string().ok());
        let is_new =
            |it: &String| !self.known.contains(it) && Bookmark::parse(it, binding).is_some();
        let new = Vec::from_iter(names.filter(is_new));
        self.known.extend_from_slice(&new);
        Ok(new)
    }

    /// The new receipt is durable before any old one goes.
    fn replace(&mut self, receipt: Option<&str>) -> io::Result<()> {
        if let Some(receipt) = receipt {
            fs::create_dir_all(&self.path)?;
            File::create(self.path.join(receipt))?.sync_all()?;
            #[cfg(unix)]
            File::open(&self.path)?.sync_all()?;
        }
        // One that will not go stays known. If it were read again, it would have every try refused.
        self.known.retain(|old| {
            Some(old.as_str()) != receipt
                && fs::remove_file(self.path.join(old))
                    .is_err_and(|it| it.kind() != ErrorKind::NotFound)
        });
        self.known.extend(receipt.map(String::from));
        Ok(())
    }
}
