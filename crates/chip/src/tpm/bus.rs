//! What a chip asks of its TPM, and how it reaches it.

use std::path::PathBuf;

use hushvault_kernel::releases::Approvals;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::Root;
use super::boot::{Boot, Demand};
use super::evidence::{Challenge, Opened, Quote};
use crate::error::Result;

/// Room for the new releases before the old are removed.
pub(super) const SLOTS: u8 = 2 * Approvals::MAX_RELEASES as u8;

/// `docs/deploying.md` describes each field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TpmConfig {
    /// Whoever names the connection is on the bus, and reads the root. So only the lab's build lets a config do so.
    #[serde(default = "the_hosts_own")]
    #[cfg_attr(not(feature = "lab"), serde(skip))]
    pub connection: String,
    /// Another certificate for the endorsement key, in PEM, to show in place of the one in the TPM.
    // If the charter names only inspectors, a TPM that someone has merely bought is refused. That gain was not
    // measured. It is off because people must first inspect the host. Set it for real keys. See
    // journal/bugs/a-tpm-believes-its-host.md.
    pub certificate: Option<PathBuf>,
    /// The maker's certificates between its root and this TPM's own, in PEM.
    pub intermediates: Option<PathBuf>,
    /// Further advances, this far apart, so that tests can cut the power in one.
    // It is off because each advance is one of a TPM's 500,000 writes, and production gains nothing by it. Set it only
    // in tests, on a software TPM. No gain was measured. See journal/tpm-host.md.
    #[cfg_attr(not(feature = "lab"), serde(skip))]
    pub advance_ms: Option<u64>,
    /// Shortens what a rollback can undo of the logs that this box leads, so that tests can reach the bound.
    // It is off, which leaves 25 minutes, because a shorter bound wears a TPM faster. Set it only in tests, on a
    // software TPM. No gain was measured. See journal/bounding-a-rollback.md.
    #[cfg_attr(not(feature = "lab"), serde(skip))]
    pub rollback_ms: Option<u64>,
}

/// The operating system's way to the host's TPM.
pub const DEVICE: &str = "/dev/tpmrm0";

/// The connection to `DEVICE`.
pub fn the_hosts_own() -> String {
    format!("device:{DEVICE}")
}

/// A place in the TPM's memory that holds the root for one release.
pub(super) struct RootSlot {
    pub number: u8,
    pub policy: Vec<u8>,
    pub written: bool,
}

impl RootSlot {
    pub fn is_for(&self, release: Demand) -> bool {
        self.policy == release.policy()
    }
}

pub(super) trait Tpm: Send {
    /// How often this process has written the non-volatile memory, which wears out.
    fn writes(&self) -> u64;
    fn boot(&mut self) -> Result<Boot>;
    /// Extends PCR 4, so that until the next boot nobody can unseal the root or quote the release.
    fn cap(&mut self, boot: Boot) -> Result<()>;
    /// Only this release can compute it, only on this TPM, and only until the TPM is cleared.
    fn secret_of_release(&mut self, running: Demand, salt: u64) -> Result<Zeroizing<[u8; 32]>>;

    /// Makes the counter if it is missing. A new one starts above every counter that this TPM ever had.
    fn counter(&mut self) -> Result<u64>;
    /// Returns the new count.
    fn increment(&mut self) -> Result<u64>;

    fn slots(&mut self) -> Result<Vec<RootSlot>>;
    fn seal(&mut self, slot: u8, release: Demand, root: &Root) -> Result<()>;
    fn unseal(&mut self, slot: u8, running: Demand) -> Result<Root>;
    fn remove(&mut self, slot: u8) -> Result<()>;

    /// `None` unless that place exists, was written, and was made with this key.
    fn read_keyed(&mut self, place: u8, key: &[u8; 32]) -> Result<Option<Vec<u8>>>;
    /// With `anew`, it first replaces whatever is in that place.
    fn write_keyed(&mut self, place: u8, key: &[u8; 32], bytes: &[u8], anew: bool) -> Result<()>;

    /// Begins a session in one quick command. It has no secret of its own, so it is fit only for the keyed places.
    fn begin_keyed_session(&mut self) -> Result<()>;
    fn end_session(&mut self) -> Result<()>;

    /// Derives the endorsement key afresh, and returns its modulus. From then on, only that key's holder can
    /// read what we send or answer it. Call it before anything that is secret.
    fn endorse(&mut self) -> Result<Vec<u8>>;
    fn endorsement_certificate(&mut self) -> Result<Vec<u8>>;
    fn quote(&mut self, running: Demand, about: &[u8; 32]) -> Result<Quote>;
    fn activate(&mut self, challenge: &Challenge) -> Result<Opened>;
}

#[cfg(not(feature = "tpm"))]
pub(super) fn connect(_: &str) -> Result<Box<dyn Tpm>> {
    Err(crate::ChipError::NotBuilt)
}

pub(super) fn sha256(parts: &[&[u8]]) -> [u8; 32] {
    let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &parts.concat());
    digest.as_ref().try_into().expect("SHA-256 gives 32 bytes")
}
