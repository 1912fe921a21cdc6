//! Where a server's config lies: in the operator's folder, or on a machine that `ssh` and `sudo` reach.

use std::fmt;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use hushvault_ops::files;

use crate::machines::Machine;

/// Neither `ssh`, `sudo` nor `cat` ends with this code.
const NO_FILE: i32 = 44;

impl Machine {
    fn run(&self, command: &str, input: &str) -> Result<Output> {
        let mut ssh = Command::new("ssh");
        ssh.args([self.name(), command]);
        let started = ssh.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut ssh = started.context("cannot run ssh")?;
        // If that is cut short, the command fails.
        (ssh.stdin.take()).map(|mut it| it.write_all(input.as_bytes()));
        Ok(ssh.wait_with_output()?)
    }
}

#[derive(Clone, Copy)]
pub enum Server {
    Box,
    Gateway,
}

impl Server {
    /// This folder, and then each machine.
    pub fn places(self, machines: &[Machine]) -> impl Iterator<Item = Place<'_>> {
        let machines = machines.iter().filter(|it| !it.is_vacant());
        std::iter::once(None)
            .chain(machines.map(Some))
            .map(move |machine| Place {
                server: self,
                machine,
            })
    }

    /// By the server's own parser.
    pub fn check(self, config: &str) -> Result<()> {
        match self {
            Self::Box => (hushvault_box::Config::parse(config).map(drop)).map_err(|it| anyhow!(it)),
            Self::Gateway => hushvault_gateway::Config::parse(config.as_bytes()).map(drop),
        }
    }

    pub fn file(self) -> &'static str {
        match self {
            Self::Box => "config.toml",
            Self::Gateway => "gateway.toml",
        }
    }

    fn installed(self) -> &'static str {
        match self {
            Self::Box => "/etc/hushvault/config.toml",
            Self::Gateway => "/etc/hushvault-gateway/gateway.toml",
        }
    }
}

pub struct Place<'a> {
    pub server: Server,
    machine: Option<&'a Machine>,
}

impl Place<'_> {
    /// `None` if the machine has no such file.
    pub fn read(&self) -> Result<Option<Vec<u8>>> {
        let Some(machine) = self.machine else {
            let bytes = files::read_bytes(Path::new(self.server.file()))?;
            return Ok(Some(bytes.to_vec()));
        };
        let path = self.server.installed();
        let command = format!("if sudo test ! -e {path}; then exit {NO_FILE}; fi; sudo cat {path}");
        let Output { status, stdout, .. } = machine.run(&command, "")?;
        if status.code() == Some(NO_FILE) {
            return Ok(None);
        }
        ensure!(status.success(), "cannot read {path}");
        Ok(Some(stdout))
    }

    /// In one step, so that no server reads half of it. A machine's file keeps its owner and mode.
    pub fn replace(&self, old: &[u8], new: &str) -> Result<()> {
        let Some(machine) = self.machine else {
            return files::publish_text(&std::fs::canonicalize(self.server.file())?, new);
        };
        let path = self.server.installed();
        let [old_hash, new_hash] = [old, new.as_bytes()].map(|it| hex::encode(digest(&SHA256, it)));
        // Writing over another operator's edit could bring back a key that it has revoked.
        let command = format!(
            "sudo cp -p {path} {path}.$$ && sudo tee {path}.$$ >/dev/null && sudo sync -f {path}.$$ && \
             sudo sha256sum {path}.$$ | grep -q {new_hash} && sudo sha256sum {path} | grep -q {old_hash} && \
             sudo mv {path}.$$ {path} && sudo sync -f {path} || {{ sudo rm -f {path}.$$; false; }}"
        );
        ensure!(
            machine.run(&command, new)?.status.success(),
            "cannot write {path}, or it has changed meanwhile"
        );
        Ok(())
    }
}

impl fmt::Display for Place<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.machine.map_or(self.server.file(), Machine::name))
    }
}
