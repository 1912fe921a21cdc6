//! A box's life: take the chip, belong to a fleet, read the disk, then serve until told to stop.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use hushvault_platform::{Member, Platform};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{SetOnce, oneshot};
use tokio::time::timeout;

use crate::admin::server::Admin;
use crate::calls::{Calls, Gateways};
use crate::config::{Config, ConfigError};
use crate::disk::{FileDisk, follow_room, persist};
use crate::disk_format::{Marker, check_room_to_convert};
use crate::disk_owner::{Held, Owner};
use crate::driver::Driver;
use crate::error::BoxError;
use crate::handle::Input;
use crate::link_table::LinkTable;
use crate::metrics::Metrics;
use crate::nap::Nap;
use crate::peers::{self, Addresses, Peers};
use crate::policy::{Event, Policy};
use crate::rereading::FailedReads;
use crate::sockets::Port;
use crate::stalls::{DiskWatch, PatientDisk};
use crate::stores::PacedDisk;
use crate::tuning::{
    ADMIN_CONNECTIONS, HANDSHAKES, MAX_LINKS, MIN_LINKS, OWN_FILES, PORT_PATIENCE, STOP_PATIENCE,
    TPM_PARTING,
};
use crate::{kernel, tpm};

/// Runs a box until SIGTERM, which stops it gracefully, or SIGINT, which stops it at once. It takes over the
/// process, which must exit when this returns.
///
/// There is nothing to flush on the way out: whatever a box has acknowledged is already synced.
pub fn run(config: Config, config_file: PathBuf, commit: &'static str) -> Result<(), BoxError> {
    // The lab keeps a whole fleet in one folder.
    if !cfg!(feature = "lab") {
        let volume_of = |path: &Path| Ok(std::fs::metadata(path)?.dev());
        let checked = (config.check_names_a_fleet()).and(config.check_apart(volume_of));
        checked.map_err(|why| ConfigError::Wrong(config_file.clone(), why))?;
    }
    let (booting, admin_port, _folder) = Booting::new(config, &config_file, commit)?;
    let admin = booting.admin.clone();
    let ending = one_thread_runtime()?.block_on(async {
        let (mut terminate, mut interrupt) = (
            signal(SignalKind::terminate())?,
            signal(SignalKind::interrupt())?,
        );
        // Tools send it to ask for a reload. `peers` is reread anyway, and an exit would cost the box its vote.
        let _hangup = signal(SignalKind::hangup())?;
        // Handled, a limit on file size fails the write. Unhandled, it kills without a word.
        let _too_large = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
        let ((stop, stopping), (end, mut ended)) = (oneshot::channel(), oneshot::channel());
        thread::Builder::new()
            .name("vault".into())
            .spawn(move || end.send(booting.serve(config_file, stopping)))?;
        tokio::spawn(admin.clone().run(admin_port.listen()?));
        tokio::select! {
            Ok(Err(error)) = &mut ended => return Err(error),
            _ = terminate.recv() => {
                tracing::info!("stopping on SIGTERM");
                if admin.vault.initialized() && stop.send(()).is_ok() {
                    let in_time = timeout(STOP_PATIENCE, ended).await.is_ok();
                    tracing::info!(in_time, "stopped");
                }
            }
            _ = interrupt.recv() => tracing::info!("stopping on SIGINT"),
        }
        Ok(())
    });
    admin.platform.leave_tpm(TPM_PARTING);
    ending
}

/// Runs the keeper of a TPM's marks. It ends just after its box, and no signal that stops a box may end it sooner.
pub fn keep_marks() -> Result<(), BoxError> {
    let runtime = one_thread_runtime()?;
    let _inside = runtime.enter();
    for kind in [
        SignalKind::terminate(),
        SignalKind::interrupt(),
        SignalKind::hangup(),
        SignalKind::quit(),
    ] {
        let _handled_for_good = signal(kind)?;
    }
    Ok(hushvault_platform::keep_marks()?)
}

/// A box whose config has proved sound.
struct Booting {
    config: Config,
    disk: FileDisk,
    marker: Marker<FileDisk>,
    gateway_port: Port,
    peer_port: Port,
    max_links: usize,
    admin: Arc<Admin>,
}

impl Booting {
    fn new(
        config: Config,
        config_file: &Path,
        commit: &'static str,
    ) -> Result<(Self, Port, Held), BoxError> {
        let admin = Admin {
            events: Default::default(),
            platform: Platform::take(
                &config.chip,
                config.chip_key.as_deref(),
                config.tpm.as_ref(),
            )?,
            config: config.clone(),
            commit,
            restart_lock: Default::default(),
            metrics: Arc::new(Metrics::new(&config.disk)),
            founding: SetOnce::new(),
            member: SetOnce::new(),
            vault: Arc::default(),
            turn: Default::default(),
        };
        let bind = |address| {
            Port::bind(address, PORT_PATIENCE).map_err(|error| BoxError::Listen(address, error))
        };
        let admin_port = bind(config.listen.admin)?;
        let unusable = |error| BoxError::Disk(config.disk.clone(), error);
        let disk = FileDisk::open(&config.disk).map_err(unusable)?;
        let chip = admin.platform.identity().to_string();
        let owner = Owner::new(chip, config_file, &config.disk);
        let held = owner
            .and_then(|it| it.claim(disk.view()))
            .map_err(unusable)?;
        let marker = Marker::claim(disk.view()).map_err(unusable)?;
        if marker.needs_conversion() {
            persist(&config.disk, || check_room_to_convert(&config.disk)).map_err(unusable)?;
        }
        let booting = Self {
            marker,
            disk,
            gateway_port: bind(config.listen.gateways)?,
            peer_port: bind(config.listen.peers)?,
            max_links: max_links(config.peers.len())?,
            admin: Arc::new(admin),
            config,
        };
        Ok((booting, admin_port, held))
    }

    /// The vault's thread.
    fn serve(self, config_file: PathBuf, stopping: oneshot::Receiver<()>) -> Result<(), BoxError> {
        let Self {
            config,
            disk,
            marker,
            gateway_port,
            peer_port,
            max_links,
            admin,
        } = self;
        let nap = Nap::new()?;
        let runtime = nap.runtime()?;
        let _inside = runtime.enter();
        let listener = peer_port.listen()?;
        let gateways = Arc::<Gateways>::default();
        let addresses = follow_config(config_file, &config, gateways.clone())?;
        let member = runtime.block_on(belong(&listener, &config, &addresses, &admin))?;
        admin.member.set(member.clone()).ok();

        // Calls come first, so that they are refused promptly however long the disk takes to read.
        let metrics = admin.metrics.clone();
        let watch = DiskWatch::default();
        let calls = Calls::new(
            member.seat(),
            member.site_of(member.seat()).unwrap_or(0),
            config.disk.clone(),
            watch.clone(),
            admin.vault.clone(),
            gateways,
            metrics.clone(),
        );
        let calls = calls.start(gateway_port, config.workers(), max_links)?;

        let failed_reads = FailedReads::default();
        let patient = || PatientDisk::new(disk.view(), watch.clone(), failed_reads.clone());
        let marker = marker.on(patient());
        let started = member.start(
            || PacedDisk::new(patient()),
            marker.needs_conversion(),
            config.tuning(),
            Policy::default(),
        )?;
        // The reopening removes the old files, and with them whatever the conversion has missed.
        if let Some(file) = failed_reads.started().first()
            && marker.needs_conversion()
        {
            return Err(BoxError::Unconverted(config.disk.join(file)));
        }
        let links = LinkTable::new(Duration::from_millis(config.site_delay_ms.unwrap_or(0)));
        let (driver, vault) =
            Driver::new(started, watch, nap, links, member.clone(), metrics.clone())?;
        let handle = vault.clone();
        let reread = move || handle.report(Event::Vault(kernel::Event::Readable));
        failed_reads.follow(disk.view(), reread)?;
        let handle = vault.clone();
        follow_room(config.disk.clone(), move |it| {
            handle.report(Event::Room(it))
        })?;
        tracing::info!(seat = member.seat(), fleet = %member.founding().fleet, commit = admin.commit, "started");
        admin.vault.set(vault.clone()).ok();
        Peers {
            member: member.clone(),
            addresses,
            vault: vault.clone(),
            metrics,
        }
        .start(listener);
        let leave = async {
            stopping.await.ok();
            tokio::join!(calls.drain(), vault.call(Input::Leave));
        };
        let advance_ms = config.tpm.as_ref().and_then(|tpm| tpm.advance_ms);
        let tend = tpm::tend(&vault, &admin.metrics.tpm_writes);
        runtime.block_on(async {
            tokio::select! {
                Err(error) = driver.run(marker) => Err(error.into()),
                () = leave => Ok(()),
                Err(error) = tend => Err(error.into()),
                Err(error) = tpm::advance(&member, advance_ms) => Err(error.into()),
            }
        })
    }
}

/// Keeps the gateways and the peers' addresses as the file has them, so that neither needs a restart.
fn follow_config(file: PathBuf, first: &Config, gateways: Arc<Gateways>) -> io::Result<Addresses> {
    if first.gateways.is_empty() {
        tracing::warn!("`gateways` in the config is empty, so no call can reach this box");
    }
    gateways.set(&first.gateways);
    let (peers, names) = tokio::sync::watch::channel(first.peers.clone());
    Config::follow(file, move |config| {
        gateways.set(&config.gateways);
        peers.send_replace(config.peers);
    })?;
    Ok(Addresses::new(names))
}

/// Returns once the chip belongs to a fleet: it did already, or this box founds one, or a peer lets it in.
async fn belong(
    listener: &TcpListener,
    config: &Config,
    addresses: &Addresses,
    admin: &Admin,
) -> Result<Arc<Member>, BoxError> {
    let platform = &admin.platform;
    let member = match platform.member() {
        Some(member) => member.clone(),
        None => {
            tracing::info!(chip = %platform.identity(), "waiting to found a fleet, or to join one that seats this chip");
            tokio::select! {
                offer = admin.founding.wait() => platform.join(offer)?,
                offer = peers::seek_fleet(platform, listener, config, addresses) => platform.join(&offer)?,
            }
        }
    };
    let charter = &member.founding().charter;
    if charter.test_fleet {
        tracing::warn!("this is a test fleet: its seed is public, so it protects nothing");
    }
    // The fleet may have had any size since, and the list keeps a place for every seat that it has had.
    let (peers, seats) = (config.peers.len(), charter.seats.len());
    if peers < seats {
        return Err(BoxError::Peers { peers, seats });
    }
    Ok(member)
}

/// Gateways get the file descriptors that nothing else can need, so they cannot starve peers or the disk.
fn max_links(peers: usize) -> Result<usize, BoxError> {
    let limit = hushvault_link::files::most_open_files();
    let spare = limit.saturating_sub(OWN_FILES + 4 * peers + HANDSHAKES + ADMIN_CONNECTIONS);
    if spare < MIN_LINKS {
        Err(BoxError::FileLimit(limit))
    } else {
        Ok(spare.min(MAX_LINKS))
    }
}

fn one_thread_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}
