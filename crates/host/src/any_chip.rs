//! The chip that the config names, of either kind.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hushvault_kernel::amendment::Tenure;
use hushvault_kernel::charter::{Charter, Signature};
use hushvault_kernel::hardware::{Advance, Chip, Marks, SealingKey};
use hushvault_kernel::keys::{Membership, Seed};
use hushvault_kernel::releases::DatedApprovals;

use crate::chip::{Device, FileChip};
use crate::config::Config;
use crate::error::BoxError;
use crate::tpm::{BUILT, DEVICE, TpmChip, TpmError, TpmHandle};

#[allow(clippy::large_enum_variant, reason = "a process has one")]
pub enum AnyChip {
    File(FileChip),
    Tpm(TpmChip),
}

/// What a blank chip joins on. A fleet on TPMs has approvals, and no other does.
#[derive(Debug)]
pub struct Offer {
    pub membership: Membership,
    pub approved: Option<DatedApprovals>,
}

impl Offer {
    pub fn of_founder(seed: Seed, charter: Charter) -> Self {
        let approved = charter.tpm.clone().map(|terms| DatedApprovals {
            serial: 0,
            approvals: terms.approvals,
        });
        Self {
            membership: Membership {
                seed,
                charter,
                tenure: Tenure::default(),
            },
            approved,
        }
    }
}

impl AnyChip {
    pub fn hold(config: &Config, patience: Duration) -> Result<Self, BoxError> {
        Ok(match &config.tpm {
            // On a stand-in, an approved release would serve the operator's own fleet while its TPM still unseals.
            None if BUILT && !cfg!(feature = "lab") && Path::new(DEVICE).exists() => {
                return Err(TpmError::Unused.into());
            }
            None => Self::File(FileChip::hold(&config.chip, patience)?),
            Some(tpm) => Self::Tpm(TpmChip::open(&config.chip, tpm)?),
        })
    }

    pub fn device(&self) -> &Device {
        match self {
            Self::File(chip) => chip.device(),
            Self::Tpm(chip) => chip.device(),
        }
    }

    pub fn membership(&self) -> Option<&Membership> {
        match self {
            Self::File(chip) => chip.membership(),
            Self::Tpm(chip) => chip.membership(),
        }
    }

    pub fn tpm(&self) -> Option<Arc<TpmHandle>> {
        if let Self::Tpm(chip) = self {
            Some(chip.handle().clone())
        } else {
            None
        }
    }

    pub fn join(
        &mut self,
        Offer {
            membership,
            approved,
        }: Offer,
    ) -> Result<(), BoxError> {
        match (self, approved) {
            (Self::File(chip), None) => Ok(chip.join(membership)?),
            (Self::Tpm(chip), Some(approved)) => Ok(chip.join(membership, approved)?),
            _ => unreachable!(
                "the founder's charter and a peer's offer are checked for their kind of chip"
            ),
        }
    }

    fn either(&self) -> &dyn Chip {
        match self {
            Self::File(chip) => chip,
            Self::Tpm(chip) => chip,
        }
    }
}

impl Chip for AnyChip {
    fn sealing_key(&self) -> SealingKey {
        self.either().sealing_key()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.either().sign(message)
    }

    fn marks(&self) -> Marks {
        self.either().marks()
    }

    fn has_lost_marks(&self) -> bool {
        self.either().has_lost_marks()
    }

    fn raise(&mut self, marks: Marks) -> io::Result<()> {
        match self {
            Self::File(chip) => chip.raise(marks),
            Self::Tpm(chip) => chip.raise(marks),
        }
    }

    fn begin_advance(&self) -> Advance {
        self.either().begin_advance()
    }
}
