//! The operator's file system. Linux trusts a file system's structure, so a user who cannot reach the TPM checks
//! it first. Nothing on it can be run, be a device, or lead elsewhere.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, lchown};
use std::path::Path;
use std::thread;

use anyhow::{Context, Result, ensure};
use rustix::mount::{MountFlags, mount_remount};
use rustix::process::{Pid, Signal, kill_process_group};

use crate::{log, machine, service, settings};

const DATA: &str = "/data";
pub const SETTINGS: &str = "/data/host.toml";
pub const CONFIG: &str = "/data/config.toml";
/// The ids of gateways, one a line.
pub const REVOKED: &str = "/data/revoked";
const CHIP: &str = "/data/chip";
pub const DISK: &str = "/data/disk";

const CHECKER: u32 = 1001;
const INERT: MountFlags = (MountFlags::NOSUID.union(MountFlags::NODEV))
    .union(MountFlags::NOEXEC)
    .union(MountFlags::NOSYMFOLLOW);

pub fn give(path: impl AsRef<Path>, user: u32) -> Result<()> {
    let path = path.as_ref();
    lchown(path, Some(user), Some(user)).with_context(|| format!("cannot use {}", path.display()))
}

pub fn mount() -> Result<()> {
    let device = machine::partition("hushvault-data")?;
    check(&device)?;
    rustix::mount::mount(&device, DATA, "ext4", INERT, c"errors=remount-ro")
        .context("cannot mount the disk")?;
    // Whoever made the disk has left his own users and modes on it.
    give(DATA, 0)?;
    fs::set_permissions(DATA, Permissions::from_mode(0o755))?;
    for file in fs::read_dir(DATA)? {
        let file = file?;
        if file.file_type()?.is_file() {
            let mode = if file.path() == Path::new(SETTINGS) {
                0o600
            } else {
                0o644
            };
            give(file.path(), 0)?;
            fs::set_permissions(file.path(), Permissions::from_mode(mode))?;
        }
    }
    for folder in [CHIP, DISK] {
        fs::create_dir_all(folder)?;
        give(folder, service::USER)?;
        for file in fs::read_dir(folder)? {
            give(file?.path(), service::USER)?;
        }
    }
    Ok(())
}

fn check(device: &Path) -> Result<()> {
    give(device, CHECKER)?;
    let words = ["-f".as_ref(), "-p".as_ref(), device.as_os_str()];
    let (mut checker, output) = service::spawn("/e2fsck", &words, CHECKER)?;
    let copy = thread::spawn(|| log::copy(output));
    let verdict = checker.wait()?;
    // If the disk has taken it over, nothing that it started outlives it. This is `kill(-1)`.
    kill_process_group(Pid::INIT, Signal::KILL).ok();
    while service::reap().is_some() {}
    copy.join().ok();
    give(device, 0)?;
    // 1 and 2 mean that it has mended all.
    ensure!(
        matches!(verdict.code(), Some(0..=2)),
        "the disk's file system is damaged ({verdict}); run e2fsck on it in another machine, and save the folder `chip`"
    );
    Ok(())
}

pub fn revoked() -> Result<String> {
    match fs::exists(REVOKED)? {
        true => settings::read_text(REVOKED),
        false => Ok(String::new()),
    }
}

/// A power cut leaves the old file or the new.
pub fn replace(path: &str, text: &str) -> Result<()> {
    let draft = format!("{path}.new");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    Ok(File::open(DATA)?.sync_all()?)
}

/// The next boot makes the folder again.
pub fn empty_disk() -> Result<()> {
    fs::remove_dir_all(DISK).context("cannot empty the disk")
}

pub fn free_mb() -> Result<u64> {
    let volume = rustix::fs::statvfs(DATA)?;
    Ok(volume.f_bavail.saturating_mul(volume.f_frsize) / 1_000_000)
}

pub fn close() {
    rustix::fs::sync();
    mount_remount(DATA, INERT | MountFlags::RDONLY, "").ok();
}
