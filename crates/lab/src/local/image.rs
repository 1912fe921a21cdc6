//! Copies of a box's disk, as an operator could make them, and damage to it.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};

use rand::{Rng, RngExt};
use tempfile::TempDir;

/// A disk as it once was. It is deleted when dropped.
pub struct Image(TempDir);

impl Image {
    /// Of a running box it is no consistent moment, and need not be: no disk is believed.
    pub(super) fn take(disk: &Path, kept_in: &Path) -> io::Result<Self> {
        let copy = TempDir::with_prefix_in("image-", kept_in)?;
        copy_files(disk, copy.path())?;
        Ok(Self(copy))
    }

    pub(super) fn write_to(&self, disk: &Path) -> io::Result<()> {
        empty(disk)?;
        copy_files(self.0.path(), disk)
    }
}

pub(super) fn empty(disk: &Path) -> io::Result<()> {
    unless_gone(fs::remove_dir_all(disk))?;
    fs::create_dir(disk)
}

/// Overwrites a random stretch in half of the files, and cuts one in twenty short.
pub(super) fn damage(disk: &Path, random: &mut impl Rng) -> io::Result<()> {
    let mut paths = fs::read_dir(disk)?
        .map(|file| Ok(file?.path()))
        .collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    let mut spoil = |path| {
        let file = fs::File::options().write(true).open(path)?;
        let size = file.metadata()?.len();
        let at = random.random_range(0..=size);
        let noise: Vec<u8> = (0..random.random_range(1..4096).min(size - at))
            .map(|_| random.random())
            .collect();
        match random.random_range(0..20) {
            0 => file.set_len(at),
            1..=10 => file.write_all_at(&noise, at),
            _ => Ok(()),
        }
    };
    paths
        .into_iter()
        .try_for_each(|path| unless_gone(spoil(path)))
}

fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    fs::read_dir(from)?.try_for_each(|file| {
        let name = file?.file_name();
        unless_gone(fs::copy(from.join(&name), to.join(&name)).map(drop))
    })
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| {
        if error.kind() == io::ErrorKind::NotFound {
            Ok(())
        } else {
            Err(error)
        }
    })
}
