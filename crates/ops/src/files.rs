//! The small JSON files of operators and custodians. They may lie in a folder that an attacker controls.

use std::fs::{File, OpenOptions, Permissions};
use std::io::{Read, Seek, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use hushvault_chip::files::sync_folder;
use hushvault_protocol::text;
use rustix::fs::OFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse(path, &read_bytes(path)?)
}

/// For a file that a person may have edited, in which a misspelt field would otherwise count as absent.
pub fn read_edited<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = read_bytes(path)?;
    let value = parse(path, &bytes)?;
    refuse_unknown_fields::<T>(path, &bytes).map(|()| value)
}

/// `path` is where the bytes came from.
pub fn refuse_unknown_fields<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut json = serde_json::Deserializer::from_str(text::decode(bytes)?);
    let mut unknown = Vec::new();
    serde_ignored::deserialize::<_, _, T>(&mut json, |it| unknown.push(it.to_string()))?;
    ensure!(
        unknown.is_empty(),
        "{} has unknown fields, so check their spelling: {:?}",
        path.display(),
        text::without_keys(unknown.join(", "))
    );
    Ok(())
}

pub fn read_bytes(path: &Path) -> Result<Zeroizing<Vec<u8>>> {
    let bytes = std::fs::read(path).map(Zeroizing::new);
    bytes.with_context(|| cannot_read(path))
}

/// With Unix line endings, and no byte order mark.
pub fn read_text(path: &Path) -> Result<Zeroizing<String>> {
    text::clean(&read_bytes(path)?).with_context(|| cannot_read(path))
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

/// `path` is where the bytes came from.
pub fn parse<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<T> {
    let json = text::decode(bytes).with_context(|| cannot_read(path))?;
    serde_json::from_str(json).map_err(|error| {
        // The error may quote the file, whose author must not get to draw on a terminal.
        let why = text::without_keys(error).replace(char::is_control, "?");
        anyhow!(
            "{} is damaged, or is another kind or version of file: {why}",
            path.display()
        )
    })
}

/// Replaces the file in one step, so that neither a script nor a power cut finds half of it. It writes through no link:
/// the draft is a new file with a random name, and renaming replaces a link itself.
pub fn publish(path: &Path, value: &impl Serialize) -> Result<()> {
    publish_text(path, &text(value)?)
}

/// What a file of this kind would replace at a `path` that a person gave. It fails if that is anything else, so that no
/// slip costs a key.
pub fn replaceable<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let refusal = || {
        let path = path.display();
        format!("{path} exists, and is damaged or another kind of file. It was kept: name another")
    };
    match std::fs::symlink_metadata(path) {
        // Only the link itself is replaced.
        Ok(found) if found.is_symlink() => Ok(path.is_file().then(|| read(path).ok()).flatten()),
        Ok(found) if !found.is_file() => Err(anyhow!(refusal())),
        Ok(found) if found.len() > 0 => read(path).ok().with_context(refusal).map(Some),
        _ => Ok(None),
    }
}

pub fn publish_text(path: &Path, text: &str) -> Result<()> {
    let write = || -> Result<()> {
        let path = std::path::absolute(path)?;
        let mut draft = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(path.parent().context("it is no file")?)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all()?;
        draft.persist(&path).map_err(|failure| failure.error)?;
        Ok(sync_folder(&path)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn text(value: &impl Serialize) -> Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

/// A file that stays open from reading to writing. Whatever becomes of its name or its folder while a person thinks,
/// only the file that was read is written.
pub struct Held {
    file: File,
    path: PathBuf,
}

impl Held {
    /// A reopening comes with a report from every box.
    const MAX_BYTES: u64 = 64 << 20;

    pub fn read<T: DeserializeOwned>(path: &Path) -> Result<(Self, T)> {
        let shown = path.display();
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .custom_flags(OFlags::NOFOLLOW.bits() as i32)
            .open(path)
            .with_context(|| format!("cannot open {shown}; it must be writable, and no link"))?;
        ensure!(file.metadata()?.is_file(), "{shown} is no plain file");
        let held = Self {
            file,
            path: path.to_owned(),
        };
        held.file.lock_shared()?;
        let value = held.value()?;
        held.file.unlock()?;
        Ok((held, value))
    }

    /// Changes what the file holds by now, since others may have written it meanwhile.
    pub fn update<T: DeserializeOwned + Serialize>(
        self,
        change: impl FnOnce(&mut T) -> Result<()>,
    ) -> Result<()> {
        self.file.lock()?;
        let mut value = self.value()?;
        change(&mut value)?;
        let text = text(&value)?;
        self.file
            .write_all_at(text.as_bytes(), 0)
            .and_then(|()| self.file.set_len(text.len() as u64))
            .and_then(|()| self.file.sync_all())
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn value<T: DeserializeOwned>(&self) -> Result<T> {
        let mut bytes = Zeroizing::new(Vec::new());
        (&self.file).rewind()?;
        (&self.file).take(Self::MAX_BYTES).read_to_end(&mut bytes)?;
        parse(&self.path, &bytes)
    }
}

/// Makes a file that only its owner can read. It never overwrites, since a lost key cannot be made again.
pub fn create_secret(path: &Path, value: &impl Serialize) -> Result<()> {
    create_private(path, &Zeroizing::new(serde_json::to_vec(value)?))
}

pub fn create_private(path: &Path, bytes: &[u8]) -> Result<()> {
    hushvault_chip::files::create_private(path, bytes)
        .with_context(|| format!("cannot create {}", path.display()))
}
