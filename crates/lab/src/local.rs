//! A fleet on one machine: one real process for each box and gateway, and the means to mistreat them.

mod arrange;
mod host;
mod image;
mod other_build;
mod pins;
mod ports;
mod process;
mod relay;
mod resize;
mod server;

use std::convert::Infallible;
use std::fs::{self, File};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use hushvault_chip::ChipError;
use hushvault_kernel::formats::{AFTER_0_2_0, AFTER_0_3_0};
use rustix::process::{Pid, test_kill_process};

use self::arrange::Arrangement;
pub use self::arrange::Options;
pub use self::host::{DiskCall, DiskFault, Host, Hosts, Slowness};
pub use self::image::Image;
pub use self::other_build::OtherBuild;
pub use self::pins::Pins;
pub use self::ports::Lease;
pub use self::process::run_tethered;
pub use self::relay::{Cut, Harm};
pub use self::resize::resize;
pub use self::server::{GatewayListing, Listing, LocalBox, Server};
use crate::ceremony::{Ceremony, Opened};
use crate::folder::{Folder, Layout, Member};
use crate::{files, machine, tpm};

const GLANCE: Duration = Duration::from_millis(100);

/// Dropping it kills every box and gateway. Its methods take `&self`, so that faults can overlap.
pub struct LocalFleet {
    boxes: Vec<LocalBox>,
    gateways: Vec<Server>,
    folder: Folder,
    arrangement: Arrangement,
    _lock: File,
}

impl LocalFleet {
    /// Founds a fleet, or starts the folder's again and reopens it. Returns once every box and gateway is ready.
    pub async fn start(options: &Options) -> Result<Self> {
        let fleet = Self::launch(options)?;
        tokio::select! {
            opened = fleet.open() => opened?,
            dead = fleet.first_death() => bail!("{} stopped while starting: {}", dead.member, dead.last_words()),
        }
        Ok(fleet)
    }

    fn launch(options: &Options) -> Result<Self> {
        machine::most_open_files();
        let folder = Folder::at(&options.dir)?;
        let lock = lock(&folder)?;
        let arrangement = Arrangement::make(&folder, options)?;
        let layout = &arrangement.layout;
        let library = (options.hosts != Hosts::Sound)
            .then(|| host::build(folder.path()))
            .transpose()?;
        let start = |member| {
            let host = library
                .as_ref()
                .map(|library| Host::new(library, folder.home_of(member), options.hosts));
            Server::start(
                options,
                &folder,
                member,
                layout.place(member),
                host.transpose()?,
            )
        };
        let mut boxes = layout.members().map(start).collect::<Result<Vec<_>>>()?;
        let gateways = boxes.split_off(layout.seats().len());
        let fleet = Self {
            boxes,
            gateways,
            folder,
            arrangement,
            _lock: lock,
        };
        fleet.publish_listings()?;
        Ok(fleet)
    }

    fn publish_listings(&self) -> Result<()> {
        let (boxes, gateways) = (self.boxes.iter(), self.gateways.iter());
        let path = |name| self.folder.path().join(name);
        files::publish(
            &path("boxes.json"),
            &Vec::from_iter(boxes.map(Server::listing)),
        )?;
        files::publish(
            &path("gateways.json"),
            &Vec::from_iter(gateways.map(Server::gateway_listing)),
        )
    }

    /// Stands in for a service manager: gracefully restarts each box for which [`ask_restart`] is called, and starts
    /// and stops those that [`resize`] asks for.
    pub async fn follow_requests(&mut self, options: &Options) -> Result<Infallible> {
        loop {
            self.refit(options).await?;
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

    /// The rest of a start, once the servers run. Anything may have been done to the folder, so it discards no copy.
    pub async fn open(&self) -> Result<()> {
        tpm::name_chips(&self.folder).await?;
        self.folder.found().await?;
        self.folder.ceremony()?.open(Ceremony::PATIENCE).await?;
        wait_until_ready(self.wanted_servers().await?, Ceremony::PATIENCE).await?;
        self.wait_to_leave_format_5().await
    }

    /// Boxes that know a later format do that by themselves, a moment after they are ready.
    async fn wait_to_leave_format_5(&self) -> Result<()> {
        let (admins, deadline) = (self.folder.admins()?, Instant::now() + Ceremony::PATIENCE);
        loop {
            let reports = admins.signed_reports(None).await;
            let can_leave = reports.iter().all(|(_, it)| {
                (it.program.iter()).any(|it| it.known.formats.includes(AFTER_0_3_0))
            });
            if !can_leave
                || (reports.iter()).all(|(_, it)| it.status.in_force.format >= AFTER_0_2_0)
            {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "the fleet is still in format 5, which can answer wrongly; see `hushvault fleet status`"
            );
            tokio::time::sleep(GLANCE).await;
        }
    }

    pub fn is_pinned(&self) -> bool {
        self.arrangement.is_pinned
    }

    async fn first_death(&self) -> &Server {
        loop {
            if let Some(dead) = self.servers().find(|one| !one.is_alive()) {
                return dead;
            }
            tokio::time::sleep(GLANCE).await;
        }
    }

    /// In the order of their numbers, which are their seats. Only a resizing leaves gaps.
    pub fn boxes(&self) -> &[LocalBox] {
        &self.boxes
    }

    /// By number, and so sorted by site.
    pub fn gateways(&self) -> &[Server] {
        &self.gateways
    }

    /// The boxes, and then the gateways.
    pub fn servers(&self) -> impl Iterator<Item = &Server> {
        self.boxes.iter().chain(&self.gateways)
    }

    pub fn server(&self, member: Member) -> &Server {
        if member.is_box() {
            &self.boxes[member.number()]
        } else {
            &self.gateways[member.number()]
        }
    }

    /// It has the fleet file, the issuer's key and the ceremony.
    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn layout(&self) -> &Layout {
        &self.arrangement.layout
    }

    /// About how many sockets of this process the relay holds: three for each link to a box.
    pub fn relayed_sockets(&self) -> usize {
        let (boxes, gateways) = (self.boxes.len(), self.gateways.len());
        self.arrangement
            .relay
            .as_ref()
            .map_or(0, |_| 3 * boxes * (boxes / 2 + 4 * gateways))
    }

    /// Leaves a vault that serves alone. The error says why it stays closed. The caller must have restored no chip.
    pub async fn reopen(&self) -> Result<Opened> {
        let ceremony = Ceremony {
            discards_longer_copies: true,
            ..self.folder.ceremony()?
        };
        ceremony.open(Ceremony::PATIENCE).await
    }

    /// Waits until every box is seated and in touch with a majority, and every gateway reaches such a box.
    pub async fn wait_until_ready(&self, patience: Duration) -> Result<()> {
        wait_until_ready(self.servers(), patience).await
    }

    /// Silences all links between this box and the other boxes. Gateways still reach it.
    pub fn cut(&self, number: usize) -> Result<()> {
        self.begin_cut(Cut::FromPeers(number))
    }

    /// Undoes one `cut`.
    pub fn heal(&self, number: usize) -> Result<()> {
        self.end_cut(&Cut::FromPeers(number))
    }

    pub fn begin_cut(&self, cut: Cut) -> Result<()> {
        self.begin_harm(cut, Harm::Stop)
    }

    pub fn end_cut(&self, cut: &Cut) -> Result<()> {
        self.end_harm(cut, Harm::Stop)
    }

    pub fn begin_harm(&self, cut: Cut, harm: Harm) -> Result<()> {
        self.relay().map(|relay| relay.harm(cut, harm))
    }

    pub fn end_harm(&self, cut: &Cut, harm: Harm) -> Result<()> {
        self.relay().map(|relay| relay.heal(cut, harm))
    }

    fn relay(&self) -> Result<&relay::Relay> {
        self.arrangement
            .relay
            .as_ref()
            .filter(|_| self.arrangement.cuttable)
            .context("only a fleet that was started as cuttable can be cut")
    }
}

/// Waits until each of `servers` answers its `/ready`.
pub async fn wait_until_ready<'a>(
    servers: impl IntoIterator<Item = &'a Server>,
    patience: Duration,
) -> Result<()> {
    let servers: Vec<&Server> = servers.into_iter().collect();
    let deadline = Instant::now() + patience;
    loop {
        let ready = join_all(servers.iter().map(|one| one.admin.is_ready())).await;
        let waiting: Vec<_> = servers
            .iter()
            .zip(ready)
            .filter(|(_, ready)| !ready)
            .map(|(one, _)| *one)
            .collect();
        let Some(first) = waiting.first() else {
            return Ok(());
        };
        if Instant::now() >= deadline {
            let names = Vec::from_iter(waiting.iter().map(|one| one.member.to_string())).join(", ");
            bail!(
                "not ready after {patience:?}: {names}; the first last said: {}",
                first.last_words()
            );
        }
        tokio::time::sleep(GLANCE).await;
    }
}

fn lock(folder: &Folder) -> Result<File> {
    let shown = folder.path().display();
    fs::create_dir_all(folder.path()).with_context(|| format!("cannot create {shown}"))?;
    let file = File::create(folder.path().join("lock"))
        .with_context(|| format!("cannot write in {shown}"))?;
    file.try_lock()
        .ok()
        .with_context(|| format!("the fleet in {shown} is already running; stop it first"))?;
    Ok(file)
}

/// Asks the `hushvault up` that runs this folder's fleet to restart a box, dead or alive.
pub fn ask_restart(folder: &Folder, number: usize) -> Result<()> {
    let shown = folder.path().display();
    ensure!(
        lock(folder).is_err(),
        "no `hushvault up` runs the fleet in {shown}; give --command"
    );
    let listings: Vec<Listing> = files::read(&folder.path().join("boxes.json"))?;
    let pid = (listings.iter())
        .find(|listing| listing.number == number)
        .and_then(|listing| Pid::from_raw(listing.pid.try_into().ok()?));
    let is_ours = pid.is_some_and(|pid| test_kill_process(pid).is_ok());
    let chip_is_held = || match tpm::is_on_tpms(folder) {
        true => tpm::Emulator::of_box(folder, number).is_on(),
        false => matches!(
            folder.hold_chip(number, Duration::ZERO),
            Err(ChipError::Held(_))
        ),
    };
    ensure!(
        is_ours || !chip_is_held(),
        "box {number} was started by hand, so `hushvault up` cannot stop it; stop it yourself, or give --command"
    );
    fs::write(restart_path(folder, number), "").with_context(|| format!("cannot write in {shown}"))
}

fn restart_path(folder: &Folder, number: usize) -> PathBuf {
    folder.home(number).join("restart")
}
