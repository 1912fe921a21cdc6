//! The image that boots next. Its partition is the operator's too, so Linux never mounts it.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};

use anyhow::Result;
use fatfs::{FileSystem, FsOptions};
use hushvault_control::MAX_IMAGE;
use sha2::{Digest, Sha256};

const FOLDER: &str = "EFI/BOOT";
const BOOTS: &str = "BOOTX64.EFI";

pub fn open() -> Result<File> {
    let device = crate::machine::partition("hushvault-boot")?;
    Ok(File::options().read(true).write(true).open(device)?)
}

fn volume(mut device: &File) -> io::Result<FileSystem<&File>> {
    io::Seek::rewind(&mut device)?;
    FileSystem::new(device, FsOptions::new())
}

pub fn digest(device: &File) -> Result<String> {
    let (volume, mut image) = (volume(device)?, Vec::new());
    let file = volume.root_dir().open_dir(FOLDER)?.open_file(BOOTS)?;
    file.take(MAX_IMAGE as u64).read_to_end(&mut image)?;
    Ok(hex::encode(Sha256::digest(image)))
}

/// The new image is on the disk before the old one loses its name, and the two names change in one folder.
pub fn replace(device: &File, image: &[u8]) -> Result<()> {
    let volume = volume(device)?;
    {
        let folder = volume.root_dir().open_dir(FOLDER)?;
        for leftover in ["NEW", "OLD"] {
            if_any(folder.remove(leftover))?;
        }
        folder.create_file("NEW")?.write_all(image)?;
        device.sync_all()?;
        if_any(folder.rename(BOOTS, &folder, "OLD"))?;
        folder.rename("NEW", &folder, BOOTS)?;
    }
    volume.unmount()?;
    Ok(device.sync_all()?)
}

fn if_any(done: io::Result<()>) -> io::Result<()> {
    match done {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        done => done,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn images_replace_each_other_for_ever_and_one_that_does_not_fit_leaves_the_last() {
        let device = tempfile::tempfile().unwrap();
        device.set_len(4 << 20).unwrap();
        fatfs::format_volume(&device, fatfs::FormatVolumeOptions::new()).unwrap();
        for folder in ["EFI", FOLDER] {
            volume(&device)
                .unwrap()
                .root_dir()
                .create_dir(folder)
                .unwrap();
        }
        for byte in 0..8 {
            let image = vec![byte; 1 << 20];
            replace(&device, &image).unwrap();
            replace(&device, &vec![9; 4 << 20]).unwrap_err();
            assert_eq!(digest(&device).unwrap(), hex::encode(Sha256::digest(image)));
        }
    }
}
