//! The config file. The operator writes it, so nothing that matters for safety comes from here.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hushvault_link::dial::{VACANT, is_address};
use hushvault_link::handshake::GatewayId;
use hushvault_platform::{Offer, TpmConfig};
use hushvault_protocol::FleetId;
use serde::{Deserialize, Serialize};

use crate::kernel::Tuning;
use crate::kernel::governance::PublicKey;
use crate::tuning::{CONFIG_GLANCE, MAX_GATEWAYS};

/// `docs/deploying.md` describes each field. A release for real hosts refuses those that only the lab needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub chip: PathBuf,
    /// The key that a stand-in is sealed under. Only the lab may do without.
    // With it a copy of the chip's file gives nothing, a gain that was not measured. It has no default, since the
    // operator must keep the key apart, and losing it loses the chip. Set it for every stand-in: a release demands it.
    // See journal/bugs/stand-in-is-not-sealed.md.
    pub chip_key: Option<PathBuf>,
    /// The folder for everything else that the box writes.
    pub disk: PathBuf,
    /// Every box's peer address as `host:port`, by seat, this box's included.
    pub peers: Vec<String>,
    /// The gateways that may link. It has no default, so a file that is cut short cannot read as an empty list.
    pub gateways: Vec<GatewayId>,
    /// A blank chip joins only this fleet, and founds none.
    // No stranger can then spoil a chip that is installed later, a gain that was not measured. It is off because a
    // fleet has no id until it is founded. Set it then. See journal/bugs/stranger-spoils-a-blank-chip.md.
    pub fleet: Option<FleetId>,
    /// Without `fleet`, a blank chip founds or joins only a fleet whose charter these custodians have signed.
    /// Only the lab may do without both.
    // No stranger can then spoil a founding chip, a gain that was not measured. It has no default, since the keys are
    // each fleet's own. Set it before the boxes first start. See journal/bugs/stranger-spoils-a-blank-chip.md.
    pub founders: Option<Vec<PublicKey>>,
    #[cfg_attr(not(feature = "lab"), serde(skip))]
    pub tick_ms: Option<u64>,
    pub batch_ms: Option<u64>,
    /// With `false`, a leader sends straight to every follower. That is for comparisons.
    #[cfg_attr(not(feature = "lab"), serde(skip))]
    pub relays: Option<bool>,
    /// How fast this box fetches what it lacks, in MB a second. What it lends is limited in proportion.
    pub rebuild_mb_s: Option<u64>,
    /// How long a sweep takes, so that a small fleet's boxes write segments.
    #[cfg_attr(not(feature = "lab"), serde(skip))]
    pub sweep_s: Option<u64>,
    /// Threads for calls. The default is one for each core.
    pub workers: Option<usize>,
    /// A one-way delay on frames to other sites, for rehearsals on one machine.
    // Asked for 40 ms, frames took 39.3 to 40.9 ms from the 1st to the 99th percentile. It is off because it only slows
    // a real fleet. Set it when the sites have no distance of their own. See journal/box-threads.md.
    #[cfg_attr(not(feature = "lab"), serde(skip))]
    pub site_delay_ms: Option<u64>,
    pub listen: Listen,
    /// Without it, `chip` is a stand-in file.
    // With it an unapproved program gets no secrets, and old files open nothing by an ordinary order. That gain was not
    // measured. It is off because it needs a TPM and a measured image, and has run only on `swtpm`. Set it on every box
    // of a fleet whose charter names TPMs. See journal/tpm-chip.md and journal/bugs/tpm-rollback-gives-guesses.md.
    pub tpm: Option<TpmConfig>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    pub gateways: SocketAddr,
    pub peers: SocketAddr,
    pub admin: SocketAddr,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read the config {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("the config {0} is wrong (see docs/deploying.md): {1}")]
    Wrong(PathBuf, String),
}

impl Config {
    /// Relative paths in the file start from the file's own folder.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = std::fs::read(path)
            .and_then(|bytes| Ok(hushvault_protocol::text::clean(&bytes)?))
            .map_err(|error| ConfigError::Unreadable(path.into(), error))?;
        let wrong = |why| ConfigError::Wrong(path.into(), why);
        let mut config = Self::parse(&text).map_err(wrong)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        for path in [&mut config.chip, &mut config.disk]
            .into_iter()
            .chain(&mut config.chip_key)
        {
            *path = folder.join(&path);
        }
        for path in config
            .tpm
            .iter_mut()
            .flat_map(|tpm| tpm.certificate.iter_mut().chain(&mut tpm.intermediates))
        {
            *path = folder.join(&path);
        }
        // Again, since a relative path may now lie within an absolute one.
        config.validate().map_err(wrong)?;
        Ok(config)
    }

    /// Relative paths stay as they are.
    pub fn parse(text: &str) -> Result<Self, String> {
        let config: Self = toml::from_str(text).map_err(hushvault_protocol::text::without_keys)?;
        config.validate().map(|()| config)
    }

    /// Rereads the file for ever, on a thread of its own, since a slow disk must not hold up the vault's.
    /// `apply` gets only a config that is sound.
    pub(crate) fn follow(path: PathBuf, apply: impl Fn(Self) + Send + 'static) -> io::Result<()> {
        let mut was_sound = true;
        let reread = move || loop {
            std::thread::sleep(CONFIG_GLANCE);
            let read = Self::load(&path);
            let is_news = std::mem::replace(&mut was_sound, read.is_ok());
            match read {
                Ok(config) => apply(config),
                Err(error) if is_news => tracing::warn!(
                    %error,
                    "the config has become wrong or unreadable; keeping the peers' last addresses and the last gateways"
                ),
                Err(_) => {}
            }
        };
        let thread = std::thread::Builder::new().name("config".into());
        thread.spawn(reread).map(drop)
    }

    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    /// Otherwise a blank chip would take any stranger's offer.
    pub fn check_names_a_fleet(&self) -> Result<(), String> {
        match (self.fleet, &self.founders) {
            (None, None) => Err("it needs `founders` or `fleet`".into()),
            _ => Ok(()),
        }
    }

    /// A chip joins for good, so a stranger's fleet would spoil it.
    pub(crate) fn check_offer(&self, offer: &Offer) -> Result<(), &'static str> {
        match (self.fleet, &self.founders) {
            (Some(fleet), _) if fleet != offer.fleet() => Err("that fleet is not the config's"),
            (None, Some(founders)) if !offer.is_founded_by(founders) => Err(
                "that charter is not the config's: its custodians must be the `founders`, and all must have signed it",
            ),
            _ => Ok(()),
        }
    }

    pub(crate) fn tuning(&self) -> Tuning {
        let usual = Tuning::default();
        Tuning {
            tick: self.tick_ms.map_or(usual.tick, Duration::from_millis),
            batch: self.batch_ms.map_or(usual.batch, Duration::from_millis),
            relays: self.relays.unwrap_or(usual.relays),
            rebuild_bytes_per_s: self
                .rebuild_mb_s
                .map_or(usual.rebuild_bytes_per_s, |mb| mb * 1_000_000),
            rollback: (self.tpm.as_ref().and_then(|tpm| tpm.rollback_ms))
                .map_or(usual.rollback, Duration::from_millis),
            sweep: self.sweep_s.map_or(usual.sweep, Duration::from_secs),
            ..usual
        }
    }

    pub(crate) fn workers(&self) -> usize {
        self.workers
            .unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from))
    }

    /// A stand-in remembers only for as long as nobody puts its file back, and keeps secrets only from those who lack its
    /// key. So no image of the disk or of the system may hold the chip, and no image of the chip or the disk its key.
    /// `volume_of` tells the file system of a path.
    pub fn check_apart(&self, volume_of: impl Fn(&Path) -> io::Result<u64>) -> Result<(), String> {
        if self.tpm.is_some() {
            return Ok(());
        }
        let key = self
            .chip_key
            .as_ref()
            .ok_or("a stand-in chip needs a `chip_key`")?;
        let volume =
            |path: &Path| volume_of(path).map_err(|error| format!("{}: {error}", path.display()));
        let (chip, disk) = (volume(&self.chip)?, volume(&self.disk)?);
        if chip == disk || chip == volume(Path::new("/"))? {
            return Err(
                "`chip` needs a volume of its own, or restoring an image would restore it too"
                    .into(),
            );
        }
        if [chip, disk].contains(&volume(key)?) {
            return Err("`chip_key` must be on neither the chip's volume nor the disk's".into());
        }
        Ok(())
    }

    fn validate(&self) -> Result<(), String> {
        let peers = Vec::from_iter(self.peers.iter().filter(|it| *it != VACANT));
        if peers.is_empty() || self.peers.len() > 255 {
            return Err("`peers` needs 1 to 255 addresses".into());
        }
        for peer in peers {
            if !is_address(peer) {
                return Err(format!("the peer `{peer}` is not of the form host:port"));
            }
        }
        if self.gateways.len() > MAX_GATEWAYS {
            return Err(format!("`gateways` may list at most {MAX_GATEWAYS}"));
        }
        let mut paths = [&self.chip, &self.disk].into_iter().chain(&self.chip_key);
        if paths.any(|it| it.as_os_str().is_empty()) {
            return Err("`chip`, `chip_key` and `disk` must not be empty".into());
        }
        if self.chip.starts_with(&self.disk) {
            return Err("`chip` must lie outside `disk`, which may be wiped".into());
        }
        if (self.chip_key.as_ref()).is_some_and(|key| key.starts_with(&self.disk)) {
            return Err("`chip_key` must lie outside `disk`, which may be wiped".into());
        }
        within("tick_ms", self.tick_ms, 1, 1000)?;
        within("batch_ms", self.batch_ms, 0, 1000)?;
        within("rebuild_mb_s", self.rebuild_mb_s, 5, 100_000)?;
        within("workers", self.workers.map(|n| n as u64), 1, 256)?;
        within("site_delay_ms", self.site_delay_ms, 0, 1000)
    }
}

fn within(field: &str, value: Option<u64>, least: u64, most: u64) -> Result<(), String> {
    if value.is_some_and(|value| value < least || value > most) {
        return Err(format!("`{field}` must be from {least} to {most}"));
    }
    Ok(())
}
