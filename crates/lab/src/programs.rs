//! Where the lab finds the programs that production runs.

use std::collections::BTreeSet;
use std::env;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result, ensure};

/// The program `name`, which lies beside `hushvault`, the path of that command.
///
/// `cargo run` and `cargo test -p` build only the command itself. So under cargo this builds the other program
/// first, once for each process, and no fleet ever runs one that is missing or stale.
pub fn sibling(hushvault: &Path, name: &str) -> Result<PathBuf> {
    static BUILT: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    let program = hushvault.with_file_name(name);
    let mut built = BUILT.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(cargo) = our_cargo().filter(|_| !built.contains(&program)) {
        build(cargo, &program).with_context(|| format!("cannot build {name}"))?;
        built.insert(program.clone());
    }
    ensure!(
        program.exists(),
        "{} is missing; `cargo build --release` makes it, and so does \
         `cargo install --locked --features lab --git URL hushvault hushvault-box hushvault-gateway`",
        program.display()
    );
    Ok(program)
}

/// The cargo that started this process, if it did so in the workspace that this code was built from.
fn our_cargo() -> Option<Command> {
    let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2)?;
    Path::new(&env::var_os("CARGO_MANIFEST_DIR")?)
        .strip_prefix(workspace)
        .ok()?;
    let mut cargo = Command::new(env::var_os("CARGO")?);
    cargo.current_dir(workspace).stdin(Stdio::null());
    // What cargo told us about our own package would make some build scripts run again.
    let ours = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in env::vars_os().filter(|(name, _)| name.to_str().is_some_and(ours)) {
        cargo.env_remove(name);
    }
    Some(cargo)
}

fn build(mut cargo: Command, program: &Path) -> Result<()> {
    let parts = || {
        let folder = program.parent()?;
        Some((
            folder.parent()?,
            folder.file_name()?.to_str()?,
            program.file_name()?,
        ))
    };
    let (target, folder, name) = parts().context("it is not in a folder that cargo made")?;
    // Cargo settles on the features that it chose for this process, and so reuses what it built. Tests bring features
    // of their own, and each program is built for its package's test `program`.
    if env::var_os("CARGO_BIN_EXE_hushvault").is_some() {
        cargo.args(["test", "--no-run", "--workspace", "--test", "program"]);
    } else {
        cargo.args(["build", "--bin"]).arg(name);
    }
    if folder != "debug" {
        cargo.args(["--profile", folder]);
    }
    cargo.args(hushvault_chip::tpm::BUILT.then_some("--features=tpm"));
    let output = cargo.arg("--target-dir").arg(target).output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
