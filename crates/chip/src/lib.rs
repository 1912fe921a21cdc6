//! A box's chip: a TPM (`tpm`), or a file that stands in for one (`stand_in`).
//!
//! Whoever holds a chip through this crate has its secrets. So a box's host does not depend on it, and only
//! `hushvault-platform` does. The tools use it to make chips and to check evidence, and the tests to attack them.

mod blocks;
pub mod certificates;
mod error;
pub mod files;
mod home;
pub mod marks;
mod stand_in;
#[cfg(test)]
mod tests;
pub mod tpm;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hushvault_kernel::governance::Signature;
use hushvault_kernel::hardware::{Advance, Chip, Marks, Recall, SealingKey};
use hushvault_kernel::keyring::Keyring;
use hushvault_kernel::keys::Membership;
use hushvault_kernel::releases::DatedApprovals;
use hushvault_protocol::format::Format;
use serde::{Deserialize, Serialize};

use self::certificates::{SigningKey, certify};
pub use self::error::ChipError;
use self::error::Result;
use self::stand_in::StandIn;
pub use self::stand_in::{ChipKey, Claims};
use self::tpm::TpmHandle;

/// Covers the whole file. Every later format must keep it where it is, at the start of the device.
type OurFormat = Format<2>;

/// What a chip has before it joins a fleet.
#[derive(Serialize, Deserialize)]
pub struct Device {
    pub format: OurFormat,
    pub key: SigningKey,
    pub certificate: Vec<u8>,
    pub factory_root: Vec<u8>,
    pub sealing_key: SealingKey,
}

impl Device {
    pub fn new(key: SigningKey, factory: &SigningKey) -> Self {
        let (certificate, factory_root) = certify(&key, factory);
        Self {
            format: Format,
            key,
            certificate,
            factory_root,
            sealing_key: SealingKey::new(random()),
        }
    }
}

/// A chip that no other process can have while this lives. It comes from `stand_in` or `on_tpm`.
pub struct HeldChip {
    pub device: Device,
    path: PathBuf,
    membership: Option<Membership>,
    kind: Kind,
}

#[allow(clippy::large_enum_variant, reason = "a process has one")]
enum Kind {
    StandIn(StandIn),
    Tpm(Arc<TpmHandle>),
}

impl HeldChip {
    /// No command may pass the seed on: see journal/no-way-out-of-a-chip.md.
    pub fn membership(&self) -> Option<&Membership> {
        self.membership.as_ref()
    }

    pub fn tpm(&self) -> Option<&Arc<TpmHandle>> {
        match &self.kind {
            Kind::StandIn(_) => None,
            Kind::Tpm(tpm) => Some(tpm),
        }
    }

    /// The key that a blank chip asks for the secrets with. It is the same at every start, and no earlier copy has it.
    pub fn claimant(&mut self) -> Result<SigningKey> {
        match &mut self.kind {
            Kind::StandIn(file) => file.claimant(&self.path, &self.device),
            Kind::Tpm(_) => Ok(self.device.key.clone()),
        }
    }

    /// Only a stand-in that founded its fleet keeps them.
    pub fn claims(&self) -> Option<Claims> {
        let is_founder = self.membership.as_ref()?.tenure == Default::default();
        (is_founder && self.tpm().is_none()).then(|| Claims(self.path.clone()))
    }

    /// A TPM needs approvals that cover this release, and a stand-in takes none. A power cut leaves the chip blank
    /// or a member.
    ///
    /// `late` says that the fleet has opened. A TPM need not care: it can never be blank again under one identity.
    pub fn join(
        &mut self,
        membership: Membership,
        approved: Option<DatedApprovals>,
        late: bool,
    ) -> Result<()> {
        let path = &self.path;
        if self.membership.is_some() {
            return Err(ChipError::AlreadyMember(path.clone()));
        }
        check_mark(path, &membership)?;
        match (&mut self.kind, approved) {
            (Kind::StandIn(file), None) => file.join(&membership, late)?,
            (Kind::Tpm(tpm), Some(approved)) => tpm.join(&self.device, &membership, approved)?,
            _ => return Err(ChipError::OtherKind),
        }
        self.membership = Some(membership);
        Ok(())
    }
}

impl Chip for HeldChip {
    fn sealing_key(&self) -> SealingKey {
        self.device.sealing_key.clone()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.device.key.sign(message)
    }

    fn marks(&self) -> Marks {
        match &self.kind {
            Kind::StandIn(file) => file.marks.current().marks,
            Kind::Tpm(tpm) => tpm.anchor().marks(),
        }
    }

    fn recall(&self) -> Recall {
        match &self.kind {
            Kind::StandIn(file) if file.marks.current().lost => Recall::Lost,
            Kind::StandIn(file) if file.new_home.is_some() => Recall::Inexact,
            Kind::StandIn(file) if file.marks.trailer.may_lack_a_rise => Recall::Inexact,
            Kind::StandIn(_) => Recall::Exact,
            Kind::Tpm(tpm) => tpm.anchor().recall(),
        }
    }

    fn regain(&mut self) -> io::Result<()> {
        let regained = match &mut self.kind {
            Kind::StandIn(file) => file.regain(),
            Kind::Tpm(tpm) => tpm.anchor().regain(),
        };
        regained.map_err(io::Error::other)
    }

    fn intend(&mut self, marks: Marks) {
        match &mut self.kind {
            Kind::StandIn(file) => file.marks.intend(marks),
            Kind::Tpm(tpm) => tpm.anchor().intend(marks),
        }
    }

    fn raise(&mut self, marks: Marks) -> io::Result<()> {
        let raised = match &mut self.kind {
            Kind::StandIn(file) => file.marks.raise(marks),
            Kind::Tpm(tpm) => tpm.anchor().raise(marks),
        };
        raised.map_err(io::Error::other)
    }

    fn begin_advance(&self) -> Advance {
        let Some(tpm) = self.tpm().cloned() else {
            return Box::new(|| Ok(()));
        };
        let thread = std::thread::spawn(move || tpm.anchor().advance().map_err(io::Error::other));
        Box::new(|| thread.join().expect("an advance does not panic"))
    }

    fn keyring(&self) -> Keyring {
        match &self.kind {
            Kind::StandIn(file) => file.keyring.clone(),
            Kind::Tpm(tpm) => tpm.anchor().keyring(),
        }
    }

    fn keep(&mut self, keyring: &Keyring) -> io::Result<()> {
        let kept = match &mut self.kind {
            Kind::StandIn(file) => file.keep(keyring),
            Kind::Tpm(tpm) => tpm.anchor().keep(keyring),
        };
        kept.map_err(io::Error::other)
    }

    fn unseals_for(&self) -> u32 {
        self.tpm().map_or(0, |tpm| tpm.anchor().unseals_for())
    }
}

fn check_mark(path: &Path, membership: &Membership) -> Result<()> {
    let checked = membership.check_mark();
    checked.map_err(|error| ChipError::FalseMark(path.into(), error))
}

/// The one source of a box's entropy.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("a box cannot run without the system's randomness");
    bytes
}

/// A panic ends a box's whole process, so nobody lives to see a poisoned lock.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
