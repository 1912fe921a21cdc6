//! The config file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hushvault_link::dial::{VACANT, is_address};
use hushvault_protocol::text;
use serde::{Deserialize, Serialize};

/// `docs/deploying.md` describes each field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub site: u8,
    /// Every box's `listen.gateways` as `host:port`, by seat, or `-` for a vacant seat. It is read again when it changes.
    pub boxes: Vec<String>,
    /// The key that boxes know this gateway by, from `hushvault make gateway`. It is read again when it changes.
    pub link_key: PathBuf,
    /// A JSON list of the secrets that passes may be made with. It is read again when it changes.
    pub pass_secrets: PathBuf,
    /// The signed fleet file to serve to phones. It need not exist yet, and is read again when it changes.
    // Phones then learn of other gateways or another cost with no release of the app, a gain that was not measured. It
    // has no default, since there is no later file until custodians order one. Set it on every real gateway, as the
    // shipped config does. See journal/fleet-file-over-the-air.md.
    pub fleet_file: Option<PathBuf>,
    /// A one-way delay, in both directions, on links to boxes of other sites: for rehearsals on one machine.
    // It is off because it only slows a real fleet. Set it as the boxes' is. It was not measured, and has no journal
    // entry: journal/box-threads.md has the boxes' delay, and docs/deploying.md this one.
    #[serde(default)]
    pub site_delay_ms: u64,
    /// Threads for phones. The default is one for each core, up to 8.
    pub workers: Option<usize>,
    pub listen: Listen,
    pub tls: Option<Tls>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    // It serves browsers, and phones whose datagrams are blocked. That gain was not measured. A try by HTTPS costs
    // gateways 493 to 532 µs of CPU, and one by datagram 163 to 194 (journal/figures-of-0.1.0.md). It has no default, since it
    // needs an address and `tls`. Set it on every real gateway that has no proxy. See journal/https-in-a-crowd.md.
    pub https: Option<SocketAddr>,
    /// Plain HTTP, for a proxy that has ended TLS.
    // A proxy can serve clients that lack TLS 1.3, a gain that was not measured. It is off because it has fewer
    // defences against floods. Set it only where nothing but the proxy can reach it. It has no journal entry: see
    // docs/deploying.md.
    pub http: Option<SocketAddr>,
    // Datagrams spare a phone its handshakes: on a link of 70 ms a cold try's p99 was 270 ms, and 482 by HTTPS alone,
    // in one run. It has no default, since it needs an address. Set it wherever UDP can reach the gateway, as the
    // shipped config does. See journal/client-timers.md.
    pub datagrams: Option<SocketAddr>,
    /// Serves `/ready` and `/metrics`.
    pub admin: SocketAddr,
}

/// PEM files, which are read again when they change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl Config {
    /// Relative paths in the file start from the file's own folder.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::parse(&std::fs::read(path)?);
        let mut config = read().with_context(|| {
            format!(
                "cannot use the config {} (see docs/deploying.md)",
                path.display()
            )
        })?;
        let of_tls = config
            .tls
            .iter_mut()
            .flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        for named in of_tls
            .chain([&mut config.link_key, &mut config.pass_secrets])
            .chain(&mut config.fleet_file)
        {
            *named = path.with_file_name(&named);
        }
        Ok(config)
    }

    pub fn parse(bytes: &[u8]) -> anyhow::Result<Self> {
        let parsed = toml::from_str(&text::clean(bytes)?).map_err(text::without_keys);
        let config: Self = parsed.map_err(anyhow::Error::msg)?;
        config.validate().map(|()| config)
    }

    pub(crate) fn address_of(&self, seat: u8) -> Option<&String> {
        self.boxes.get(usize::from(seat)).filter(|it| *it != VACANT)
    }

    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    pub(crate) fn workers(&self) -> usize {
        self.workers.unwrap_or_else(|| {
            std::thread::available_parallelism()
                .map_or(1, usize::from)
                .min(8)
        })
    }

    fn validate(&self) -> anyhow::Result<()> {
        let Listen {
            https,
            http,
            datagrams,
            ..
        } = self.listen;
        ensure!(
            self.boxes.len() <= 255 && self.boxes.iter().any(|it| it != VACANT),
            "`boxes` needs 1 to 255 addresses"
        );
        for address in self.boxes.iter().filter(|it| *it != VACANT) {
            ensure!(
                is_address(address),
                "the box `{address}` is not of the form host:port"
            );
        }
        ensure!(
            https.or(http).or(datagrams).is_some(),
            "`listen` needs `https`, `http` or `datagrams`"
        );
        ensure!(
            https.is_none() || self.tls.is_some(),
            "`listen.https` needs a `[tls]` section"
        );
        ensure!(
            self.workers.is_none_or(|n| (1..=256).contains(&n)),
            "`workers` must be from 1 to 256"
        );
        ensure!(
            self.site_delay_ms <= 1000,
            "`site_delay_ms` must be at most 1000"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_five_site_example_lists_every_box_by_seat() {
        let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/five-sites");
        let hosts = std::fs::read_to_string(example.join("hosts")).unwrap();
        let config = Config::load(&example.join("gateway.toml")).unwrap();
        assert!(
            hosts
                .split_whitespace()
                .map(|host| format!("{host}:7000"))
                .eq(config.boxes)
        );
        assert_eq!(config.pass_secrets, example.join("passes.json"));
    }
}
