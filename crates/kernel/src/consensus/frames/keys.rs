//! What boxes say to each other of the epochs' keys.

use serde::{Deserialize, Serialize};

use crate::base::keyring::{Epoch, Erased};
use crate::base::{Signature, encode};
use crate::governance::amendment::Tenure;
use crate::governance::releases::SignedApprovals;

/// What a box's chip has durably, and what its disk needs.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub tenure: Tenure,
    pub era: u32,
    pub epochs: Vec<Epoch>,
    pub erased: Erased,
    /// It has every record, in files of this epoch or a later one.
    pub swept_into: Epoch,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum KeyFrame {
    Request(KeyRequest),
    Keys(WrappedKeys),
    /// In place of keys, for a TPM that still unseals for a retired release. It may be unable to read the amendment.
    Approvals(SignedApprovals),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct KeyRequest {
    /// A public key that ends with the process. Nothing on a disk is ever wrapped to it.
    pub wrap_to: Vec<u8>,
    /// See `Chip::unseals_for`.
    pub unseals_for: u32,
    /// The chip's.
    pub signature: Signature,
}

impl KeyRequest {
    pub fn digest(wrap_to: &[u8], unseals_for: u32) -> [u8; 32] {
        blake3::derive_key("hushvault 1 key request", &encode(&(wrap_to, unseals_for)))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WrappedKeys {
    /// The giver's.
    pub era: u32,
    pub bytes: Vec<u8>,
}
