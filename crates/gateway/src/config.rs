//! The config file.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// `docs/configuration.md` describes each field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub site: u8,
    /// Every box's `listen.gateways` as `host:port`, by seat.
    pub boxes: Vec<String>,
    /// A JSON list of the secrets that passes may be made with. It is read again when it changes.
    pub pass_secrets: PathBuf,
    /// A one-way delay, in both directions, on links to boxes of other sites: for rehearsals on one machine.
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
    pub https: Option<SocketAddr>,
    /// Plain HTTP, for a proxy that has ended TLS.
    pub http: Option<SocketAddr>,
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

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read the config {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("the config {0} is wrong (see docs/configuration.md): {1}")]
    Wrong(PathBuf, String),
}

impl Config {
    /// Relative paths in the file start from the file's own folder.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text =
            std::fs::read_to_string(path).map_err(|error| ConfigError::Unreadable(path.into(), error))?;
        let wrong = |why| ConfigError::Wrong(path.into(), why);
        let mut config: Self = toml::from_str(&text).map_err(|error| wrong(error.to_string()))?;
        let folder = path.parent().unwrap_or(Path::new(""));
        let of_tls = config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        for path in of_tls.chain([&mut config.pass_secrets]) {
            *path = folder.join(&path);
        }
        config.validate().map_err(wrong)?;
        Ok(config)
    }

    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    pub(crate) fn workers(&self) -> usize {
        self.workers.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from).min(8))
    }

    fn validate(&self) -> Result<(), String> {
        let rule = |holds, otherwise: &str| if holds { Ok(()) } else { Err(otherwise.to_owned()) };
        let Listen { https, http, datagrams, .. } = self.listen;
        rule((1..=255).contains(&self.boxes.len()), "`boxes` needs 1 to 255 addresses")?;
        for address in &self.boxes {
            let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
            rule(port.is_some(), &format!("the box `{address}` is not of the form host:port"))?;
        }
        rule(https.or(http).or(datagrams).is_some(), "`listen` needs `https`, `http` or `datagrams`")?;
        rule(https.is_none() || self.tls.is_some(), "`listen.https` needs a `[tls]` section")?;
        rule(self.workers.is_none_or(|n| (1..=256).contains(&n)), "`workers` must be from 1 to 256")?;
        rule(self.site_delay_ms <= 1000, "`site_delay_ms` must be at most 1000")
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
        assert!(hosts.split_whitespace().map(|host| format!("{host}:7000")).eq(config.boxes));
        assert_eq!(config.pass_secrets, example.join("passes.json"));
    }
}
