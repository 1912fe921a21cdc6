//! A fleet that another build's own `hushvault up` founds and runs, so that its configs, disks and links may be any.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use hushvault_protocol::fleet::Stretching;

use super::process::Process;
use super::{GLANCE, Options, Pins};
use crate::ceremony::Ceremony;

/// `up` starts the servers that lie beside it, as `NAME --config …/NUMBER/config.toml`. This stands in for each. It pins
/// the real one, which then sizes its thread pools by itself.
const PINNED: &str = r#"#!/bin/sh
sed -i '/^workers = /d' "$2"
exec taskset -c "$(cat "$0-$(basename "$(dirname "$2")").cores")" "$0.real" "$@"
"#;

/// Dropping it kills `up`, and with it the fleet.
pub struct OtherBuild {
    _up: Process,
}

impl OtherBuild {
    /// Returns once the fleet is ready. `scratch` is an empty folder.
    pub fn start(options: &Options, pins: &Pins, scratch: &Path) -> Result<Self> {
        let layout = options.layout()?;
        ensure!(
            layout.uneven.is_none() && !options.tpms,
            "another build's fleet can have no uneven map and no TPMs; run that build's own `hushvault limit`"
        );
        let command = scratch.join("hushvault");
        fs::copy(options.program_named("hushvault")?, &command)?;
        for member in layout.members() {
            let name = member.program();
            let cores = Vec::from_iter(pins.of(member).iter().map(usize::to_string)).join(",");
            fs::write(
                scratch.join(format!("{name}-{}.cores", member.number())),
                cores,
            )?;
            if member.number() == 0 {
                symlink(
                    options.program_named(name)?,
                    scratch.join(format!("{name}.real")),
                )?;
                fs::write(scratch.join(name), PINNED)?;
                fs::set_permissions(scratch.join(name), Permissions::from_mode(0o755))?;
            }
        }

        let log_path = scratch.join("log");
        let (log, mut up) = (File::create(&log_path)?, Command::new(&options.program));
        up.args(["tethered", &std::process::id().to_string(), "--"])
            .arg(std::path::absolute(command)?)
            .args(["up", "--dir"])
            .arg(&options.dir)
            .arg(format!("--sites={}", options.sites))
            .arg(format!("--boxes-per-site={}", options.boxes_per_site))
            .arg(format!("--gateways-per-site={}", options.gateways_per_site))
            .arg(format!("--rtt-ms={}", layout.rtt_ms))
            .args((options.stretching != Stretching::STANDARD).then_some("--cheap-stretching"))
            // Under cargo it would build its servers.
            .env_remove("CARGO")
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        let up = Process::spawn(up, Some(&pins.rest)).context("cannot run the other build")?;
        let deadline = Instant::now() + 3 * Ceremony::PATIENCE;
        loop {
            let may_yet = up.is_alive() && Instant::now() < deadline;
            let said = fs::read_to_string(&log_path)?;
            if said.lines().any(|line| line.starts_with("ready")) {
                return Ok(Self { _up: up });
            }
            ensure!(may_yet, "the other build's `up` did not get ready: {said}");
            std::thread::sleep(GLANCE);
        }
    }
}
