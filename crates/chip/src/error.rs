//! Why a chip cannot be used, and what to do about it.

use std::io;
use std::path::{Path, PathBuf};

use hushvault_kernel::keys::FalseMark;
use hushvault_kernel::releases::Measurement;
use hushvault_protocol::format::UnknownFormat;

pub(crate) type Result<T, E = ChipError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum ChipError {
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    #[error("another process holds the chip {0}; stop that box first")]
    Held(PathBuf),
    #[error("{0} is damaged or is not a chip; this box cannot run until it has a sound one")]
    Damaged(PathBuf),
    #[error("cannot use the chip {0}: {1}")]
    Format(PathBuf, UnknownFormat),
    #[error("the chip {0} is sealed under another key; give its own as `chip_key` in the config")]
    OtherChipKey(PathBuf),
    #[error("the chip {0} already belongs to a fleet, and can never join another")]
    AlreadyMember(PathBuf),
    #[error("cannot use the chip {0}: {1}")]
    FalseMark(PathBuf, FalseMark),
    #[error("the chip's certificate is not usable: {0}")]
    Certificate(#[from] rustls::Error),
    #[error("the operating system would not keep this process's memory private: {0}")]
    Unhardened(io::Error),
    #[error("a process takes one chip, which joins one fleet and starts one vault")]
    Twice,
    #[error("the charter is for another kind of chip than this box has")]
    OtherKind,
    #[error("this program was built without TPM support; build it with `--features tpm`")]
    NotBuilt,
    #[error(
        "this box was built with `lab`, so it takes no production fleet and no real TPM; run one from `deploy/build`"
    )]
    LabBuild,
    #[error("no TPM answers at `{0}`; check that the firmware has the TPM switched on")]
    Missing(String),
    #[error("this host has a TPM, so the box takes no stand-in chip; add `[tpm]` to the config")]
    Unused,
    #[error("the variable {0} could make the TPM's library give secrets away; unset it")]
    Variable(String),
    #[error("the certificate is for another endorsement key than this TPM has; get this TPM's own")]
    OtherKey,
    #[error(
        "the TPM no longer holds this chip: it was cleared, or is another machine's. If it is gone for good, \
         remove {0}, and have the custodians seat the new chip that the box then makes"
    )]
    Cleared(PathBuf),
    #[error(
        "the TPM unseals nothing for the measurement {0}: this is not a release that the custodians approve, or the \
         firmware has loaded a driver or an option ROM, or a box has already run since the machine booted. Boot an approved \
         release, and nothing before it"
    )]
    NotApproved(Measurement),
    #[error("the custodians have retired this release, {0}; boot one that they approve")]
    Retired(Measurement),
    #[error(
        "{0} is missing, damaged or another TPM's; put back a copy of this chip's own, which never changes"
    )]
    Unopened(PathBuf),
    #[error("only a blank TPM chip gives evidence, and a fleet's founder until it restarts")]
    NotBlank,
    #[error("another program has changed the TPM's {0}; reboot this machine")]
    Disturbed(&'static str),
    #[error(
        "the process that keeps the marks for the TPM has died, or did not start; reboot this machine"
    )]
    NoKeeper,
    #[error("the TPM failed: {0}")]
    Failed(String),
}

impl ChipError {
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self + Copy {
        |error| Self::Io(path.into(), error)
    }
}
