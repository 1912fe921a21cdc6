//! The operator's lists of machines: the files `hosts` and `gateways`, which have a line for each site.

use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use hushvault_link::dial::VACANT;
use hushvault_ops::files;

/// The boxes' machines, by seat, with - for a vacant one.
pub const HOSTS: &str = "hosts";
pub const GATEWAYS: &str = "gateways";

/// A name for `ssh`, which cannot pass for one of its options. An IPv6 address has brackets.
#[derive(Clone)]
pub struct Machine(String);

impl FromStr for Machine {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let fits = |it: char| it.is_ascii_alphanumeric() || "[]_.:@-".contains(it);
        let is_name = !name.is_empty() && !name.starts_with('-') && name.chars().all(fits);
        ensure!(
            is_name || name == VACANT,
            "{name:?} is not the name of a machine"
        );
        Ok(Self(name.into()))
    }
}

impl Machine {
    pub fn name(&self) -> &str {
        &self.0
    }

    pub fn is_vacant(&self) -> bool {
        self.0 == VACANT
    }

    pub fn address(&self, port: u16) -> String {
        match self.name() {
            VACANT => VACANT.into(),
            name => format!("{name}:{port}"),
        }
    }
}

pub fn read(path: impl AsRef<Path>) -> Result<Vec<Machine>> {
    let text = files::read_text(path.as_ref())?;
    let machines: Result<_> = text.split_whitespace().map(str::parse).collect();
    machines.with_context(|| {
        let path = path.as_ref().display();
        format!("{path} must have only names, with spaces between them")
    })
}

/// Those that are given, or else all of the file `hosts`. None is vacant.
pub fn or_all_hosts(mut given: Vec<Machine>) -> Result<Vec<Machine>> {
    if given.is_empty() {
        given = read(HOSTS).context("name the hosts, or list them in the file `hosts`")?;
    }
    given.retain(|it| !it.is_vacant());
    ensure!(!given.is_empty(), "no host is named");
    Ok(given)
}
