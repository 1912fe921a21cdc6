//! What the process does for its chip, and what it refuses to take from its host.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use hushvault_chip::tpm::{BUILT, DEVICE, TpmConfig, TpmHandle, the_hosts_own};
use hushvault_chip::{ChipError, ChipKey, HeldChip};
use hushvault_kernel::Tuning;
use hushvault_kernel::governance::Charter;
use hushvault_kernel::releases::{DatedApprovals, Lineage};
use rustix::process::{DumpableBehavior, Resource, Rlimit, set_dumpable_behavior, setrlimit};

const LAB: bool = cfg!(feature = "lab");

/// How long a box waits for a predecessor that is stopping to let go of a stand-in.
pub const CHIP_PATIENCE: Duration = Duration::from_secs(5);

pub fn take_chip(
    path: &Path,
    key: Option<&Path>,
    tpm: Option<&TpmConfig>,
) -> Result<HeldChip, ChipError> {
    // With a second chip, a host could found a fleet of its own. It would pass off that fleet's vault as the true
    // one, and read or make the true one's frames through that fleet's links.
    static TAKEN: AtomicBool = AtomicBool::new(false);
    if TAKEN.swap(true, SeqCst) {
        return Err(ChipError::Twice);
    }
    harden().map_err(ChipError::Unhardened)?;
    match tpm.cloned() {
        // On a stand-in, an approved release would serve the operator's own fleet while its TPM still unseals.
        None if BUILT && !LAB && Path::new(DEVICE).exists() => Err(ChipError::Unused),
        None => HeldChip::stand_in(path, key.map(ChipKey::read).transpose()?, CHIP_PATIENCE),
        Some(mut config) => {
            // Whoever names the connection is on the bus, and reads the root.
            if !LAB {
                config.connection = the_hosts_own();
            } else if BUILT && !config.connection.starts_with("swtpm:") {
                return Err(ChipError::LabBuild);
            }
            // The keeper is this very release, whatever has become of its file.
            HeldChip::on_tpm(path, &config, Path::new("/proc/self/exe"))
        }
    }
}

/// With `lab`, a config can leave a chip unsealed and set the kernel's timeouts.
pub fn may_serve(charter: &Charter) -> Result<(), ChipError> {
    match LAB && charter.production {
        true => Err(ChipError::LabBuild),
        false => Ok(()),
    }
}

/// Makes this process the keeper of its parent's marks.
pub fn keep_marks() -> Result<(), ChipError> {
    harden().map_err(ChipError::Unhardened)?;
    hushvault_chip::tpm::keep_marks()
}

/// Call before any secret is read.
fn harden() -> io::Result<()> {
    // No core file, and no debugger or /proc/PID/mem for other processes of the same user.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    setrlimit(
        Resource::Core,
        Rlimit {
            current: Some(0),
            maximum: Some(0),
        },
    )?;
    // A box that has lost a thread must not look alive. The fleet is built to survive a dead one.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // The report waits for standard error, which may be blocked.
        let give_up = || {
            std::thread::sleep(std::time::Duration::from_secs(2));
            std::process::abort()
        };
        std::thread::Builder::new().spawn(give_up).ok();
        report(panic);
        std::process::abort();
    }));
    Ok(())
}

/// The bound on a rollback is counted in ticks. So a host sets only what it trades for speed.
pub fn permitted(wanted: Tuning) -> Tuning {
    if LAB {
        return wanted;
    }
    Tuning {
        batch: wanted.batch,
        rebuild_bytes_per_s: wanted.rebuild_bytes_per_s,
        ..Tuning::default()
    }
}

/// Looks after the keeper, and brings the TPM up to the approvals and custodians in force.
pub fn tend(
    tpm: &TpmHandle,
    approved: Option<(DatedApprovals, Lineage)>,
    lineage: &Lineage,
) -> Result<u64, ChipError> {
    let anchor = tpm.anchor();
    anchor.check_keeper()?;
    if let Some((next, signers)) = approved
        && next.serial > anchor.approved().serial
        && anchor.obeys(&signers)
    {
        let serial = next.serial;
        anchor.approve(next)?;
        tracing::info!(
            serial,
            "the TPM now unseals for the releases of this amendment, and no others"
        );
    }
    anchor.remember(lineage)?;
    Ok(tpm.writes())
}
