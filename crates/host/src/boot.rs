//! A box's life: take the chip, belong to a fleet, read the disk, then serve until told to stop.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use hushvault_kernel::hardware::Chip;
use hushvault_kernel::keys::{Keys, Seed};
use hushvault_kernel::{Journal, Start, Store, Vault};
use hushvault_protocol::signed_file::SignedFile;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{SetOnce, oneshot};
use tokio::time::timeout;

use crate::admin::Fleet;
use crate::admin::server::Admin;
use crate::any_chip::{AnyChip, Offer};
use crate::calls::Calls;
use crate::config::Config;
use crate::disk::FileDisk;
use crate::driver::Driver;
use crate::error::BoxError;
use crate::handle::Input;
use crate::metrics::Metrics;
use crate::peers::{self, Addresses, ChipTls, Member, Peers};
use crate::sockets::Port;
use crate::tuning::{
    ADMIN_CONNECTIONS, CHIP_PATIENCE, HANDSHAKES, MAX_LINKS, MIN_LINKS, OWN_FILES, PORT_PATIENCE,
    STOP_PATIENCE,
};
use crate::{disk_format, ledgers, process, random, tpm};

/// Runs a box until SIGTERM, which stops it gracefully, or SIGINT, which stops it at once. It takes over the
/// process, which must exit when this returns.
///
/// There is nothing to flush on the way out: whatever a box has acknowledged is already synced.
pub fn run(config: Config, config_file: PathBuf) -> Result<(), BoxError> {
    process::harden()?;
    let (booting, admin_port) = Booting::new(config)?;
    let admin = booting.admin.clone();
    one_thread_runtime()?.block_on(async {
        let (mut terminate, mut interrupt) = (
            signal(SignalKind::terminate())?,
            signal(SignalKind::interrupt())?,
        );
        // Handled, a limit on file size fails the write like a full disk. Unhandled, it kills without a word.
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
    })
}

/// A box whose config has proved sound.
struct Booting {
    config: Config,
    chip: AnyChip,
    disk: FileDisk,
    tls: ChipTls,
    gateway_port: Port,
    peer_port: Port,
    max_links: usize,
    admin: Arc<Admin>,
}

impl Booting {
    fn new(config: Config) -> Result<(Self, Port), BoxError> {
        let chip = AnyChip::hold(&config, CHIP_PATIENCE)?;
        let tls = ChipTls::new(chip.device())?.with_tpm(chip.tpm());
        let admin = Admin {
            chip: tls.chip,
            tpm: chip.tpm(),
            peers: config.peers.len(),
            metrics: Arc::new(Metrics::new(config.peers.len(), &config.disk)),
            founding: SetOnce::new(),
            keys: SetOnce::new(),
            fleet: SetOnce::new(),
            vault: Arc::default(),
        };
        let bind = |address| {
            Port::bind(address, PORT_PATIENCE).map_err(|error| BoxError::Listen(address, error))
        };
        let admin_port = bind(config.listen.admin)?;
        let booting = Self {
            disk: open_disk(&config.disk)
                .map_err(|error| BoxError::Disk(config.disk.clone(), error))?,
            gateway_port: bind(config.listen.gateways)?,
            peer_port: bind(config.listen.peers)?,
            max_links: max_links(config.peers.len())?,
            admin: Arc::new(admin),
            config,
            chip,
            tls,
        };
        Ok((booting, admin_port))
    }

    /// The vault's thread.
    fn serve(self, config_file: PathBuf, stopping: oneshot::Receiver<()>) -> Result<(), BoxError> {
        let Self {
            config,
            mut chip,
            disk,
            tls,
            gateway_port,
            peer_port,
            max_links,
            admin,
        } = self;
        let runtime = one_thread_runtime()?;
        let _inside = runtime.enter();
        let listener = peer_port.listen()?;
        let member = runtime.block_on(belong(&mut chip, tls, &listener, &config, &admin))?;
        admin.keys.set(member.keys.clone()).ok();
        let fleet = SignedFile::new(&Fleet::of(&member.keys), |digest| chip.sign(digest).0);
        admin.fleet.set(fleet).ok();

        // Calls come first, so that they are refused promptly however long the disk takes to read.
        let metrics = admin.metrics.clone();
        let calls = Calls::new(
            member.keys.clone(),
            member.seat(),
            config.disk.clone(),
            admin.vault.clone(),
            metrics.clone(),
        );
        let calls = calls.start(gateway_port, config.workers(), max_links)?;

        let (driver, vault) = {
            let Member {
                keys, membership, ..
            } = &member;
            let ledgers = ledgers::load(&disk, keys);
            let (journal, found) = Journal::open(disk.view(), chip, keys, random());
            let (tenure, tuning) = (membership.tenure, config.tuning());
            let start = Start {
                keys: keys.clone(),
                tenure,
                entropy: random(),
                tuning,
                found,
                ledgers,
            };
            Driver::new(
                Vault::new(start, Duration::ZERO),
                journal,
                std::array::from_fn(|_| Store::new(disk.view(), keys.clone())),
                metrics.clone(),
            )?
        };
        tracing::info!(seat = member.seat(), fleet = %member.keys.fleet(), "started");
        admin.vault.set(vault.clone()).ok();
        let site_delay = Duration::from_millis(config.site_delay_ms.unwrap_or(0));
        let addresses = Addresses::follow(config_file, config.peers)?;
        Peers {
            member,
            addresses,
            site_delay,
            vault: vault.clone(),
            metrics,
        }
        .start(listener);
        let leave = async {
            stopping.await.ok();
            tokio::join!(calls.drain(), vault.call(Input::Leave));
        };
        runtime.block_on(async {
            tokio::select! {
                Err(error) = driver.run() => Err(error.into()),
                () = leave => Ok(()),
                error = tpm::keep(admin.tpm.clone(), &vault, &admin.metrics.tpm_writes) => Err(error.into()),
            }
        })
    }
}

/// Returns once the chip belongs to a fleet: it did already, or this box founds one, or a peer lets it in.
async fn belong(
    chip: &mut AnyChip,
    tls: ChipTls,
    listener: &TcpListener,
    config: &Config,
    admin: &Admin,
) -> Result<Member, BoxError> {
    let membership = match chip.membership() {
        Some(membership) => membership.clone(),
        None => {
            tracing::info!(chip = %tls.chip, "waiting to found a fleet, or to join one that seats this chip");
            let offer = tokio::select! {
                // A founder chooses the charter, but never a secret seed.
                charter = admin.founding.wait() => {
                    let seed = if charter.test_fleet { Seed::public_for_tests() } else { Seed::new(random()) };
                    Offer::of_founder(seed, charter.clone())
                }
                offer = peers::seek_fleet(&tls, listener, &config.peers) => offer,
            };
            let membership = offer.membership.clone();
            chip.join(offer)?;
            membership
        }
    };
    if membership.charter.test_fleet {
        tracing::warn!("this is a test fleet: its seed is public, so it protects nothing");
    }
    let (peers, seats) = (config.peers.len(), membership.charter.seats.len());
    if peers != seats {
        return Err(BoxError::Peers { peers, seats });
    }
    Ok(Member {
        keys: Arc::new(Keys::new(&membership)),
        membership,
        tls,
    })
}

fn open_disk(folder: &Path) -> io::Result<FileDisk> {
    let mut disk = FileDisk::open(folder)?;
    disk_format::claim(&mut disk).map_err(io::Error::other)?;
    Ok(disk)
}

/// Gateways get the file descriptors that nothing else can need, so they cannot starve peers or the disk.
fn max_links(peers: usize) -> Result<usize, BoxError> {
    let limit = process::raise_file_limit();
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
