//! Linux's own file systems, its settings, and the power button.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::Read;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::mount::{MountFlags, mount, mount_remount};
use rustix::process::{Resource, Rlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

const OPEN_FILES: Option<u64> = Some(65536);
const DISK_PATIENCE: Duration = Duration::from_secs(30);

pub fn prepare() -> Result<()> {
    let inert = MountFlags::NOSUID | MountFlags::NOEXEC;
    let mount = |kind, at, options: Option<&CStr>| {
        mount(kind, at, kind, inert, options).with_context(|| format!("cannot mount {at}"))
    };
    mount("devtmpfs", "/dev", None)?;
    mount("proc", "/proc", Some(c"hidepid=invisible"))?;
    mount("sysfs", "/sys", None)?;
    // Programs that this thread starts inherit these.
    rustix::thread::set_no_new_privs(true)?;
    let limit = Rlimit {
        current: OPEN_FILES,
        maximum: OPEN_FILES,
    };
    Ok(setrlimit(Resource::Nofile, limit)?)
}

pub fn set(name: &str, value: &str) -> Result<()> {
    fs::write(format!("/proc/sys/{name}"), value).with_context(|| format!("cannot set {name}"))
}

/// The last step before there are secrets in memory.
pub fn seal() -> Result<()> {
    // Linux prints a process's registers when it stalls or panics, and an operator can bring about either.
    set("kernel/printk", "0 0 0 0")?;
    mount_remount("/", MountFlags::RDONLY | MountFlags::BIND, "")
        .context("cannot make the image read-only")
}

pub fn uptime() -> Duration {
    Duration::from_secs(clock_gettime(ClockId::Boottime).tv_sec.unsigned_abs())
}

/// The devices of a class whose description has this line.
fn devices(class: &str, description: &str, line: &str) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for device in fs::read_dir(format!("/sys/class/{class}"))? {
        let device = device?.path();
        let read = |file| fs::read_to_string(device.join(file)).unwrap_or_default();
        if read(description).lines().any(|it| it == line) {
            // The first, since a partition's name comes later, and is the operator's text.
            let name = |it: &str| Some(format!("/dev/{}", it.strip_prefix("DEVNAME=")?).into());
            found.extend(read("uevent").lines().find_map(name) as Option<PathBuf>);
        }
    }
    Ok(found)
}

pub fn partition(name: &str) -> Result<PathBuf> {
    loop {
        match &devices("block", "uevent", &format!("PARTNAME={name}"))?[..] {
            [one] => return Ok(one.clone()),
            [] if uptime() < DISK_PATIENCE => thread::sleep(Duration::from_millis(100)),
            [] => bail!("no partition is named {name}; make the disk with deploy/image/disk"),
            _ => bail!(
                "several partitions are named {name}; take out the disk that is not this box's"
            ),
        }
    }
}

pub fn on_power_button(act: fn()) -> Result<()> {
    // An event is a time, and then its kind, key and value: here a key, the power key, and down.
    const PRESS: [u8; 8] = [1, 0, 116, 0, 1, 0, 0, 0];
    for button in devices("input", "device/name", "Power Button")? {
        let (mut events, mut event) = (File::open(button)?, [0; 24]);
        thread::spawn(move || {
            while events.read_exact(&mut event).is_ok() {
                if event.ends_with(&PRESS) {
                    act();
                }
            }
        });
    }
    Ok(())
}
