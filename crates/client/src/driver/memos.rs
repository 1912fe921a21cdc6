//! An account's memos, as files `ACCOUNT-MEMO.memo` beside the receipts. Both parts of the name are hashes.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::PathBuf;

use hushvault_protocol::exchange::Binding;
use sha2::{Digest, Sha256};

use super::receipts::Receipts;
use crate::machine::MemoStore;

pub struct MemoFolder {
    path: PathBuf,
    account: String,
    /// They list the folder before each call.
    receipts: Receipts,
    /// Its own are locked, so that no other process takes a try that is under way for one that was left.
    locked: Vec<File>,
}

impl MemoFolder {
    pub fn new(path: PathBuf, receipts: Receipts, Binding { fleet, account }: &Binding) -> Self {
        Self {
            path,
            account: hash(&[&fleet.0, account.as_str().as_bytes()].concat()),
            receipts,
            locked: Vec::new(),
        }
    }

    fn file_of(&self, memo: &[u8]) -> PathBuf {
        self.path
            .join(format!("{}-{}.memo", self.account, hash(memo)))
    }

    fn write(&self, memo: &[u8]) -> io::Result<File> {
        fs::create_dir_all(&self.path)?;
        let mut file = File::create(self.file_of(memo))?;
        file.try_lock().ok();
        file.write_all(memo)?;
        file.sync_all()?;
        Ok(file)
    }

    /// A damaged one is removed.
    fn read(&self, path: PathBuf) -> Option<Vec<u8>> {
        if let Err(TryLockError::WouldBlock) = File::open(&path).ok()?.try_lock_shared() {
            return None;
        }
        let memo = fs::read(&path).ok()?;
        if self.file_of(&memo) != path {
            fs::remove_file(path).ok();
            return None;
        }
        Some(memo)
    }
}

impl MemoStore for MemoFolder {
    fn load(&mut self) -> Vec<Vec<u8>> {
        let own = self.receipts.last_listed(&self.account).into_iter();
        own.filter_map(|it| self.read(self.path.join(it))).collect()
    }

    fn save(&mut self, memo: &[u8]) {
        self.locked.extend(self.write(memo));
    }

    fn remove(&mut self, memo: &[u8]) {
        fs::remove_file(self.file_of(memo)).ok();
    }

    fn release(&mut self) {
        self.locked.clear();
    }
}

fn hash(bytes: &[u8]) -> String {
    hex::encode(&Sha256::digest(bytes)[..16])
}
