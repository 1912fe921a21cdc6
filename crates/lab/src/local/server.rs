//! One box or gateway of a local fleet, through all its restarts.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hushvault_kernel::Status;
use rand::Rng;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::host::Host;
use super::image::{self, Image};
use super::process::Process;
use super::{GLANCE, Options};
use crate::admin::{Admin, AdminError};
use crate::folder::{Folder, Member, Place};
use crate::tpm;

const STOP_PATIENCE: Duration = Duration::from_secs(10);

/// One entry of `boxes.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    #[serde(rename = "box")]
    pub number: usize,
    pub site: usize,
    pub pid: u32,
    pub disk: PathBuf,
    pub chip: PathBuf,
    pub admin: String,
    pub command: Vec<PathBuf>,
}

/// One entry of `gateways.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayListing {
    #[serde(rename = "gateway")]
    pub number: usize,
    pub site: usize,
    pub pid: u32,
    pub url: String,
    pub admin: String,
    pub command: Vec<PathBuf>,
}

/// A server that has a disk and a status.
pub type LocalBox = Server;

pub struct Server {
    pub member: Member,
    /// Among the boxes, or among the gateways.
    pub number: usize,
    pub site: usize,
    pub admin: Admin,
    place: Place,
    folder: Folder,
    /// The `hushvault` command, through which the server is started.
    tether: PathBuf,
    command: Vec<PathBuf>,
    host: Option<Host>,
    cores: Option<Vec<usize>>,
    process: Mutex<Process>,
}

impl Member {
    pub(super) fn program(self) -> &'static str {
        match self {
            Self::Box(_) => "hushvault-box",
            Self::Gateway(_) => "hushvault-gateway",
        }
    }
}

impl Server {
    pub(super) fn start(
        options: &Options,
        folder: &Folder,
        member: Member,
        place: &Place,
        host: Option<Host>,
    ) -> Result<Self> {
        let tether = &options.program;
        let program = options.program_named(member.program())?;
        let cores = options.pins.as_ref().map(|pins| pins.of(member).to_vec());
        let boots = member.is_box() && tpm::is_on_tpms(folder);
        let mut command = if boots {
            tpm::boot_command(tether, folder, member.number())
        } else {
            vec![program]
        };
        command.extend(["--config".into(), folder.config_of(member)]);
        let process = Mutex::new(spawn(
            tether,
            &command,
            host.as_ref(),
            cores.as_deref(),
            &log_path(folder, member),
        )?);
        Ok(Self {
            member,
            number: member.number(),
            site: place.site,
            admin: place.admin(),
            place: place.clone(),
            folder: folder.clone(),
            tether: tether.into(),
            command,
            host,
            cores,
            process,
        })
    }

    /// Of the latest incarnation, dead or alive.
    pub fn pid(&self) -> u32 {
        self.process().pid()
    }

    pub fn is_alive(&self) -> bool {
        self.process().is_alive()
    }

    pub fn disk(&self) -> PathBuf {
        self.folder.home_of(self.member).join("disk")
    }

    pub async fn status(&self) -> Result<Status, AdminError> {
        self.admin.status().await
    }

    /// All that its incarnations have printed.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(log_path(&self.folder, self.member)).unwrap_or_default())
            .into()
    }

    /// With SIGKILL. The process is gone when this returns, and so is its TPM's keeper, unless that hangs.
    pub fn kill(&self) {
        let was_alive = self.is_alive();
        self.process().kill();
        if was_alive && self.member.is_box() && tpm::is_on_tpms(&self.folder) {
            let emulator = tpm::Emulator::of_box(&self.folder, self.number);
            emulator.switched_off().ok();
        }
    }

    /// With SIGTERM, and with SIGKILL if that takes too long.
    pub async fn stop(&self) {
        let deadline = Instant::now() + STOP_PATIENCE;
        self.process().signal(Signal::TERM);
        while self.is_alive() && Instant::now() < deadline {
            tokio::time::sleep(GLANCE).await;
        }
        self.kill();
    }

    pub fn pause(&self) {
        self.process().signal(Signal::STOP);
    }

    pub fn resume(&self) {
        self.process().signal(Signal::CONT);
    }

    /// Starts a new incarnation on whatever disk is there, after killing the old one if it lives.
    pub fn restart(&self) -> Result<()> {
        let mut process = self.process();
        process.kill();
        *process = spawn(
            &self.tether,
            &self.command,
            self.host.as_ref(),
            self.cores.as_deref(),
            &log_path(&self.folder, self.member),
        )?;
        Ok(())
    }

    /// Kills the box and empties its disk.
    pub fn wipe(&self) -> Result<()> {
        self.take_disk_out()?;
        image::empty(&self.disk()).context("cannot empty the disk")
    }

    pub fn image(&self) -> Result<Image> {
        Image::take(&self.disk(), &self.folder.home_of(self.member)).context("cannot copy the disk")
    }

    /// Kills the box and gives it an old disk, which may be another box's.
    pub fn restore(&self, image: &Image) -> Result<()> {
        self.take_disk_out()?;
        image
            .write_to(&self.disk())
            .context("cannot restore the disk")
    }

    fn take_disk_out(&self) -> Result<()> {
        self.kill();
        self.host.iter().try_for_each(Host::forget_writes)
    }

    /// Spoils some of the disk's files, under the running box.
    pub fn damage(&self, random: &mut impl Rng) -> Result<()> {
        image::damage(&self.disk(), random).context("cannot damage the disk")
    }

    pub fn host(&self) -> Result<&Host> {
        self.host
            .as_ref()
            .context("this fleet was not started with bad hosts")
    }

    pub(super) fn listing(&self) -> Listing {
        let Self { number, site, .. } = *self;
        let (admin, command, chip) = (
            self.admin.0.clone(),
            self.command.clone(),
            self.folder.chip(number),
        );
        Listing {
            number,
            site,
            pid: self.pid(),
            disk: self.disk(),
            chip,
            admin,
            command,
        }
    }

    pub(super) fn gateway_listing(&self) -> GatewayListing {
        let Listing {
            number,
            site,
            pid,
            admin,
            command,
            ..
        } = self.listing();
        GatewayListing {
            number,
            site,
            pid,
            url: self.place.gateway().url,
            admin,
            command,
        }
    }

    pub(super) fn last_words(&self) -> String {
        self.log().lines().next_back().unwrap_or("nothing").into()
    }

    fn process(&self) -> MutexGuard<'_, Process> {
        self.process.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
    }
}

fn log_path(folder: &Folder, member: Member) -> PathBuf {
    folder.home_of(member).join("log")
}

/// What the box's unit sets, which says why.
fn glibc_tunables() -> &'static str {
    include_str!("../../../../deploy/hushvault.service")
        .lines()
        .find_map(|line| line.strip_prefix("Environment=GLIBC_TUNABLES="))
        .expect("a test finds the line")
}

fn spawn(
    tether: &Path,
    command: &[PathBuf],
    host: Option<&Host>,
    cores: Option<&[usize]>,
    log: &Path,
) -> Result<Process> {
    let log = File::options()
        .create(true)
        .append(true)
        .open(log)
        .with_context(|| format!("cannot open {}", log.display()))?;
    let mut tethered = Command::new(tether);
    tethered
        .args(["tethered", &std::process::id().to_string(), "--"])
        .args(command)
        .env("GLIBC_TUNABLES", glibc_tunables());
    host.inspect(|host| host.preload(&mut tethered));
    tethered
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log);
    Process::spawn(tethered, cores).with_context(|| format!("cannot run {}", command[0].display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Both go to machines that do not have the box's unit.
    #[test]
    fn the_gateways_unit_and_the_rehearsal_tune_glibc_as_the_boxs_unit_does() {
        let tunables = glibc_tunables();
        let unit = include_str!("../../../../deploy/hushvault-gateway.service");
        assert!(unit.contains(&format!("=GLIBC_TUNABLES={tunables}\n")));
        let rehearsal = include_str!("../../../../bench/rehearsal/server.py");
        assert!(rehearsal.contains(&format!(r#""GLIBC_TUNABLES": "{tunables}""#)));
    }
}
