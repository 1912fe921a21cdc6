//! The controls of `bench/rehearsal/host.c`, which gives a server a wrong clock, a bad disk, a slow network or a power cut.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;

use super::image;

/// Builds the library in `folder`, and returns its path.
pub(super) fn build(folder: &Path) -> Result<PathBuf> {
    ensure!(
        cfg!(target_os = "linux"),
        "power cuts, skewed clocks, and full or slow machines need Linux"
    );
    let (source, library) = (folder.join("host.c"), folder.join("host.so"));
    fs::write(&source, include_str!("../../../../bench/rehearsal/host.c"))?;
    let mut cc = Command::new("cc");
    cc.args(["-O2", "-shared", "-fPIC", "-o"])
        .args([&library, &source])
        .args(["-ldl", "-pthread"]);
    let built = cc.output().context("cannot run cc; install a C compiler")?;
    ensure!(
        built.status.success(),
        "cc failed: {}",
        String::from_utf8_lossy(&built.stderr)
    );
    Ok(library)
}

pub struct Host {
    library: PathBuf,
    home: PathBuf,
    settings: File,
}

/// In the order of `struct host`.
enum Setting {
    ClockAheadS,
    DiskIsFull,
    PowerWasCut,
    NotesWrites,
    SyncMs,
    DelayMs,
    LossPpm,
    FailingCall = 139,
    FailingError,
    FailingRound,
    Failures,
    ScanMs,
}

/// In the order of `enum call`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskCall {
    List = 1,
    Open,
    Read,
    /// Of the chip's files too.
    Write,
    Sync,
    Remove,
}

#[derive(Clone, Copy, Debug)]
pub struct DiskFault {
    pub call: DiskCall,
    pub error: Errno,
    /// Otherwise it strikes each file once.
    pub lasts: bool,
}

/// What a workload asks of its hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hosts {
    Sound,
    Bad,
    /// Bad, and noting every write so that it can be undone. That is slow.
    LosingPower,
}

/// How slow a host is. Faults that overlap add up.
#[derive(Clone, Copy, Default)]
pub struct Slowness {
    pub sync_ms: i64,
    pub delay_ms: i64,
    pub loss_ppm: i64,
}

impl Host {
    pub(super) fn new(library: &Path, home: PathBuf, hosts: Hosts) -> Result<Self> {
        let settings = File::create(home.join("host"))?;
        settings.set_len((Setting::ScanMs as u64 + 1) * 8)?;
        let host = Self {
            library: library.into(),
            home,
            settings,
        };
        host.set(Setting::NotesWrites, (hosts == Hosts::LosingPower).into())?;
        host.forget_writes().map(|()| host)
    }

    pub(super) fn preload(&self, command: &mut Command) {
        command
            .env("LD_PRELOAD", &self.library)
            .env("BAD_HOST", &self.home);
    }

    /// Only the time of day moves. Timers run as before.
    pub fn set_clock(&self, ahead_s: i64) -> Result<()> {
        self.set(Setting::ClockAheadS, ahead_s)
    }

    pub fn set_slowness(&self, slowness: Slowness) -> Result<()> {
        self.set(Setting::SyncMs, slowness.sync_ms)?;
        self.set(Setting::DelayMs, slowness.delay_ms)?;
        self.set(Setting::LossPpm, slowness.loss_ppm)
    }

    /// Each 256 KiB of a segment that is read from end to end takes so long. Calls and merges are as fast as ever.
    pub fn set_scan_ms(&self, ms: i64) -> Result<()> {
        self.set(Setting::ScanMs, ms)
    }

    /// No file on a full disk can grow.
    pub fn set_disk_full(&self, full: bool) -> Result<()> {
        self.set(Setting::DiskIsFull, full.into())
    }

    pub fn set_disk_fault(&self, fault: Option<DiskFault>) -> Result<()> {
        let Some(DiskFault { call, error, lasts }) = fault else {
            return self.set(Setting::FailingCall, 0);
        };
        let round = self.failed_calls()? + 1;
        self.set(Setting::FailingRound, if lasts { 0 } else { round })?;
        self.set(Setting::FailingError, error.raw_os_error().into())?;
        self.set(Setting::FailingCall, call as i64)
    }

    /// How many calls its disk faults have struck in all.
    pub fn failed_calls(&self) -> Result<i64> {
        let mut bytes = [0; 8];
        File::open(self.home.join("host"))?
            .read_exact_at(&mut bytes, 8 * Setting::Failures as u64)?;
        Ok(i64::from_ne_bytes(bytes))
    }

    /// Call it while the server is dead. Its next start finds unsynced writes undone or torn, on the chip too.
    pub fn cut_power(&self, seed: u32) -> Result<()> {
        self.set(Setting::PowerWasCut, i64::from(seed) + 1)
    }

    /// Call it when the disk is replaced, so that no later power cut undoes the old disk's writes on the new one.
    pub(super) fn forget_writes(&self) -> Result<()> {
        Ok(image::empty(&self.home.join("unsynced"))?)
    }

    fn set(&self, setting: Setting, value: i64) -> Result<()> {
        Ok(self
            .settings
            .write_all_at(&value.to_ne_bytes(), 8 * setting as u64)?)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use hushvault_box::FileDisk;
    use hushvault_kernel::hardware::Disk;

    use super::*;

    /// Writes its argument at the start of a file and syncs it, unless it begins with a dash. Or it removes the file, or
    /// renames an empty one over it. Prints the time.
    const WRITER: &str = r#"
        #define _GNU_SOURCE
        #include <fcntl.h>
        #include <stdio.h>
        #include <string.h>
        #include <time.h>
        #include <unistd.h>
        int main(int count, char **words) {
            struct timespec now;
            clock_gettime(CLOCK_REALTIME, &now);
            printf("%ld", (long)now.tv_sec);
            if (count < 2) return 0;
            if (!strcmp(words[1], "remove")) return unlink("disk/file");
            if (!strcmp(words[1], "rename")) return creat("disk/new", 0600) < 0 || rename("disk/new", "disk/file");
            int fd = open("disk/file", O_RDWR | O_CREAT, 0600);
            if (pwrite64(fd, words[1], strlen(words[1]), 0) < 0) return 1;
            return *words[1] != '-' && (fdatasync(fd) || fsync(open("disk", O_RDONLY)));
        }"#;

    #[test]
    #[ignore = "slow"]
    fn unsynced_writes_are_lost_a_full_disk_refuses_and_the_clock_moves() {
        let dir = tempfile::TempDir::new().unwrap();
        let path = |name| dir.path().join(name);
        let host = Host::new(
            &build(dir.path()).unwrap(),
            dir.path().into(),
            Hosts::LosingPower,
        )
        .unwrap();
        fs::create_dir(path("disk"))
            .and_then(|()| fs::write(path("writer.c"), WRITER))
            .unwrap();
        assert!(
            Command::new("cc")
                .arg("writer.c")
                .current_dir(&dir)
                .status()
                .unwrap()
                .success()
        );
        let run = |words: &[&str]| {
            let mut writer = Command::new(path("a.out"));
            host.preload(writer.args(words).current_dir(&dir));
            writer.output().unwrap()
        };

        let after_power_cuts = |writes: [&str; 2]| {
            let cut = |seed| {
                assert!(writes.iter().all(|text| run(&[text]).status.success()));
                host.cut_power(seed).unwrap();
                run(&[]);
                let left = fs::read(path("disk/file")).unwrap();
                fs::remove_file(path("disk/file")).map(|()| left).unwrap()
            };
            Vec::from_iter(std::collections::BTreeSet::from_iter((0..100).map(cut)))
        };
        let torn = b"synced\0\0\0\0\0\0\0\0\0";
        assert_eq!(
            after_power_cuts(["synced", "-and not synced"]),
            [&b"-and not synced"[..], b"synced", torn, &[0xa5; 15]]
        );
        // The last of three sectors is not written, but shares its block.
        let sectors = |bytes: [u8; 3]| bytes.map(|byte| [byte; 512]).concat();
        assert_eq!(
            after_power_cuts([&"s".repeat(1536), &"-".repeat(1024)]),
            [*b"--s", *b"-ss", *b"s-s", *b"sss", [0xa5; 3]].map(sectors)
        );

        let lengths_after_power_cuts = |deeds: &[&str]| {
            let cut = |seed| {
                assert!(deeds.iter().all(|it| run(&[it]).status.success()));
                host.cut_power(seed).unwrap();
                run(&[]);
                let left = fs::read(path("disk/file")).ok();
                fs::remove_file(path("disk/file")).ok();
                left.map(|it| it.len())
            };
            Vec::from_iter(std::collections::BTreeSet::from_iter((0..40).map(cut)))
        };
        assert_eq!(lengths_after_power_cuts(&["-"]), [None, Some(0), Some(1)]);
        assert_eq!(
            lengths_after_power_cuts(&["old", "remove"]),
            [None, Some(3)]
        );
        assert_eq!(
            lengths_after_power_cuts(&["old", "rename"]),
            [Some(0), Some(3)]
        );
        assert_eq!(lengths_after_power_cuts(&["old", "remove", "a"]), [Some(1)]);

        host.set_disk_full(true).unwrap();
        assert!(!run(&["more"]).status.success());
        host.set_clock(1 << 40).unwrap();
        assert!(
            String::from_utf8(run(&[]).stdout)
                .unwrap()
                .parse::<i64>()
                .unwrap()
                > 1 << 40
        );
    }

    /// A box syncs a new file and its folder side by side. The test runs itself on the bad host, where the next sync of
    /// each file fails. There it spends that failure on all but the last file, or on all but the folder.
    #[test]
    #[ignore = "slow"]
    fn a_box_reports_either_failed_sync_of_a_new_file_and_a_good_one_outlasts_a_power_cut() {
        const DEED: &str = "HUSHVAULT_TEST_DEED";
        let names = ["alone", "first", "last"].map(String::from);
        if let Ok(deed) = std::env::var(DEED) {
            if deed == "start" {
                return;
            }
            let mut disk = FileDisk::open(Path::new("disk")).unwrap();
            (names.iter()).for_each(|it| disk.write(it, 0, b"kept").unwrap());
            for name in [".", "alone", "first", "last"] {
                let file = File::open(Path::new("disk").join(name)).unwrap();
                let is_spared = deed.split(' ').any(|it| it == name);
                assert!(is_spared || file.sync_all().is_err());
            }
            let results = match deed.starts_with("together") {
                true => disk.sync_each(&names[1..]),
                false => vec![disk.sync(&names[0])],
            };
            let good = Vec::from_iter(results.iter().map(Result::is_ok));
            return println!("synced {good:?}");
        }
        let dir = tempfile::TempDir::new().unwrap();
        let home = dir.path().canonicalize().unwrap();
        let host = Host::new(&build(&home).unwrap(), home.clone(), Hosts::LosingPower).unwrap();
        let (call, error, lasts) = (DiskCall::Sync, Errno::IO, false);
        (host.set_disk_fault(Some(DiskFault { call, error, lasts }))).unwrap();
        let run = |deed: &str| {
            let mut again = Command::new(std::env::current_exe().unwrap());
            again.args(["--ignored", "--nocapture", "either_failed_sync"]);
            host.preload(again.env(DEED, deed).current_dir(&home));
            let output = again.output().unwrap();
            assert!(output.status.success(), "{output:?}");
            String::from_utf8(output.stdout).unwrap()
        };
        for (deed, files, good) in [
            ("singly", &names[..1], &[true][..]),
            ("singly .", &names[..1], &[false]),
            ("singly alone", &names[..1], &[false]),
            ("together", &names[1..], &[true, true]),
            ("together .", &names[1..], &[false, false]),
            ("together last", &names[1..], &[true, false]),
        ] {
            for seed in 0..8 {
                assert!(run(deed).contains(&format!("synced {good:?}")), "{deed}");
                host.cut_power(seed).unwrap();
                run("start");
                for (name, _) in files.iter().zip(good).filter(|(_, it)| **it) {
                    let left = fs::read(home.join("disk").join(name)).ok();
                    assert_eq!(left.as_deref(), Some(&b"kept"[..]), "{deed}");
                }
                fs::remove_dir_all(home.join("disk")).unwrap();
                host.forget_writes().unwrap();
            }
        }
    }
}
