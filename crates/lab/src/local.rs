//! A fleet on one machine: one real process for each box, and the means to mistreat them.

mod arrange;
mod image;
mod ports;
mod process;
mod relay;

use std::convert::Infallible;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use hushvault_box::{ChipError, FileChip};
use hushvault_core::Status;
use rustix::process::{Pid, Signal, test_kill_process};
use serde::{Deserialize, Serialize};

use self::arrange::Arrangement;
pub use self::arrange::Options;
pub use self::image::Image;
pub use self::ports::Lease;
use self::process::Process;
pub use self::process::run_tethered;
use crate::admin::{Admin, AdminError};
use crate::ceremony::{Ceremony, Opened};
use crate::folder::{Folder, Layout};
use crate::programs::sibling;
use crate::{files, machine};

const GLANCE: Duration = Duration::from_millis(100);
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

/// Dropping it kills every box. Its methods take `&self`, so that faults can overlap.
pub struct LocalFleet {
    boxes: Vec<LocalBox>,
    folder: Folder,
    arrangement: Arrangement,
    _lock: File,
}

impl LocalFleet {
    /// Founds a fleet, or starts the folder's again and reopens it. Returns once every box is seated.
    pub async fn start(options: &Options) -> Result<Self> {
        let fleet = Self::launch(options)?;
        tokio::select! {
            opened = fleet.open() => opened?,
            dead = fleet.first_death() => bail!("box {} stopped while starting: {}", dead.number, dead.last_words()),
        }
        Ok(fleet)
    }

    fn launch(options: &Options) -> Result<Self> {
        machine::most_open_files();
        let folder = Folder::at(&options.dir)?;
        let lock = lock(&folder)?;
        let arrangement = Arrangement::make(&folder, options)?;
        let boxes = (0..arrangement.layout.boxes.len())
            .map(|number| LocalBox::start(options, &folder, &arrangement.layout, number))
            .collect::<Result<Vec<_>>>()?;
        let fleet = Self { boxes, folder, arrangement, _lock: lock };
        fleet.publish_listings()?;
        Ok(fleet)
    }

    fn publish_listings(&self) -> Result<()> {
        let listings: Vec<Listing> = self.boxes.iter().map(LocalBox::listing).collect();
        files::publish(&self.folder.path().join("boxes.json"), &listings)
    }

    /// Stands in for a service manager: gracefully restarts each box for which [`ask_restart`] is called.
    pub async fn restart_on_request(&self) -> Result<Infallible> {
        loop {
            for one in &self.boxes {
                if fs::remove_file(restart_path(&self.folder, one.number)).is_ok() {
                    one.stop().await;
                    one.restart()?;
                    self.publish_listings()?;
                }
            }
            tokio::time::sleep(GLANCE).await;
        }
    }

    async fn open(&self) -> Result<()> {
        self.folder.found().await?;
        self.reopen().await?;
        self.wait_until_ready(Ceremony::PATIENCE).await
    }

    async fn first_death(&self) -> &LocalBox {
        loop {
            if let Some(dead) = self.boxes.iter().find(|one| !one.is_alive()) {
                return dead;
            }
            tokio::time::sleep(GLANCE).await;
        }
    }

    /// By number, which is also the seat.
    pub fn boxes(&self) -> &[LocalBox] {
        &self.boxes
    }

    /// It has the fleet file, the issuer's key and the ceremony.
    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn layout(&self) -> &Layout {
        &self.arrangement.layout
    }

    /// Leaves a vault that serves alone. The error says why it stays closed.
    pub async fn reopen(&self) -> Result<Opened> {
        self.folder.ceremony()?.open(Ceremony::PATIENCE).await
    }

    /// Waits until every box is seated and in touch with a majority.
    pub async fn wait_until_ready(&self, patience: Duration) -> Result<()> {
        wait_until_ready(&self.boxes, patience).await
    }

    /// Silences all links between this box and the others. Clients still reach it.
    pub fn cut(&self, number: usize) -> Result<()> {
        self.relay().map(|relay| relay.cut(number))
    }

    /// Undoes one `cut`.
    pub fn heal(&self, number: usize) -> Result<()> {
        self.relay().map(|relay| relay.heal(number))
    }

    fn relay(&self) -> Result<&relay::Relay> {
        self.arrangement.relay.as_ref().context("only a fleet that was started as cuttable can be cut")
    }
}

/// Waits until each of `boxes` is seated and in touch with a majority.
pub async fn wait_until_ready<'a>(
    boxes: impl IntoIterator<Item = &'a LocalBox>,
    patience: Duration,
) -> Result<()> {
    let boxes: Vec<&LocalBox> = boxes.into_iter().collect();
    let deadline = Instant::now() + patience;
    loop {
        let ready = join_all(boxes.iter().map(|one| one.admin.is_ready())).await;
        let waiting: Vec<_> =
            boxes.iter().zip(ready).filter(|(_, ready)| !ready).map(|(one, _)| *one).collect();
        let Some(first) = waiting.first() else { return Ok(()) };
        if Instant::now() >= deadline {
            let numbers: Vec<usize> = waiting.iter().map(|one| one.number).collect();
            bail!(
                "boxes {numbers:?} are not ready after {patience:?}; the first last said: {}",
                first.last_words()
            );
        }
        tokio::time::sleep(GLANCE).await;
    }
}

fn lock(folder: &Folder) -> Result<File> {
    let shown = folder.path().display();
    fs::create_dir_all(folder.path()).with_context(|| format!("cannot create {shown}"))?;
    let file =
        File::create(folder.path().join("lock")).with_context(|| format!("cannot write in {shown}"))?;
    file.try_lock()
        .ok()
        .with_context(|| format!("the fleet in {shown} is already running; stop it first"))?;
    Ok(file)
}

pub struct LocalBox {
    pub number: usize,
    pub site: usize,
    pub admin: Admin,
    folder: Folder,
    /// The `hushvault` command, through which the box is started.
    tether: PathBuf,
    command: Vec<PathBuf>,
    process: Mutex<Process>,
}

impl LocalBox {
    fn start(options: &Options, folder: &Folder, layout: &Layout, number: usize) -> Result<Self> {
        let tether = options.program.clone();
        let command = vec![sibling(&tether, "hushvault-box")?, "--config".into(), folder.config(number)];
        let process = Mutex::new(spawn(&tether, &command, log_path(folder, number))?);
        let place = &layout.boxes[number];
        Ok(Self {
            number,
            site: place.site,
            admin: place.admin(),
            folder: folder.clone(),
            tether,
            command,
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
        self.folder.disk(self.number)
    }

    pub async fn status(&self) -> Result<Status, AdminError> {
        self.admin.status().await
    }

    /// All that its incarnations have printed.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(log_path(&self.folder, self.number)).unwrap_or_default()).into()
    }

    /// With SIGKILL. The process is gone when this returns.
    pub fn kill(&self) {
        self.process().kill();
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
        *process = spawn(&self.tether, &self.command, log_path(&self.folder, self.number))?;
        Ok(())
    }

    /// Kills the box and empties its disk.
    pub fn wipe(&self) -> Result<()> {
        self.kill();
        image::empty(&self.disk()).context("cannot empty the disk")
    }

    pub fn image(&self) -> Result<Image> {
        Image::take(&self.disk(), &self.folder.home(self.number)).context("cannot copy the disk")
    }

    /// Kills the box and gives it an old disk, which may be another box's.
    pub fn restore(&self, image: &Image) -> Result<()> {
        self.kill();
        image.write_to(&self.disk()).context("cannot restore the disk")
    }

    fn listing(&self) -> Listing {
        Listing {
            number: self.number,
            site: self.site,
            pid: self.pid(),
            disk: self.disk(),
            chip: self.folder.chip(self.number),
            admin: self.admin.0.clone(),
            command: self.command.clone(),
        }
    }

    fn last_words(&self) -> String {
        self.log().lines().next_back().unwrap_or("nothing").into()
    }

    fn process(&self) -> MutexGuard<'_, Process> {
        self.process.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Asks the `hushvault up` that runs this folder's fleet to restart a box, dead or alive.
pub fn ask_restart(folder: &Folder, number: usize) -> Result<()> {
    let shown = folder.path().display();
    ensure!(lock(folder).is_err(), "no `hushvault up` runs the fleet in {shown}; give --command");
    let listings: Vec<Listing> = files::read(&folder.path().join("boxes.json"))?;
    let pid = listings.get(number).and_then(|listing| Pid::from_raw(listing.pid.try_into().ok()?));
    let is_ours = pid.is_some_and(|pid| test_kill_process(pid).is_ok());
    ensure!(
        is_ours || !matches!(FileChip::hold(&folder.chip(number), Duration::ZERO), Err(ChipError::Held(_))),
        "box {number} was started by hand, so `hushvault up` cannot stop it; stop it yourself, or give --command"
    );
    fs::write(restart_path(folder, number), "").with_context(|| format!("cannot write in {shown}"))
}

fn restart_path(folder: &Folder, number: usize) -> PathBuf {
    folder.home(number).join("restart")
}

fn log_path(folder: &Folder, number: usize) -> PathBuf {
    folder.home(number).join("log")
}

fn spawn(tether: &Path, command: &[PathBuf], log: PathBuf) -> Result<Process> {
    let log = File::options().create(true).append(true).open(log).context("cannot open the box's log")?;
    let mut tethered = Command::new(tether);
    tethered.args(["tethered", &std::process::id().to_string(), "--"]).args(command);
    tethered.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    Process::spawn(tethered).with_context(|| format!("cannot run {}", command[0].display()))
}
