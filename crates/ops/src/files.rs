//! The operator's small JSON files.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes =
        Zeroizing::new(fs::read(path).with_context(|| format!("cannot read {}", path.display()))?);
    serde_json::from_slice(&bytes).with_context(|| {
        format!(
            "{} is damaged, or is another kind or version of file",
            path.display()
        )
    })
}

/// Replaces the file in one step, so that a script never reads half of it.
pub fn publish(path: &Path, value: &impl Serialize) -> Result<()> {
    let draft = path.with_added_extension("new");
    let written = fs::write(&draft, serde_json::to_string_pretty(value)? + "\n");
    written
        .and_then(|()| fs::rename(&draft, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Makes a file that only its owner can read. It never overwrites, since a lost key cannot be made again.
pub fn create_secret(path: &Path, value: &impl Serialize) -> Result<()> {
    create_private(path, &Zeroizing::new(serde_json::to_vec(value)?))
}

pub fn create_private(path: &Path, bytes: &[u8]) -> Result<()> {
    let file = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path);
    file.and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot create {}", path.display()))
}
