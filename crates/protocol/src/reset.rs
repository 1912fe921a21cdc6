//! How a phone that still holds the backup key shows so, in order to replace a forgotten password.
//!
//! Nothing here depends on any password, so a reset is no guess and tells nothing about one.

use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::{public_bytes, secret_bytes};

public_bytes! {
    /// Names one reset through all its retries.
    ResetId, 16
}

secret_bytes! {
    /// Derived from the backup key, for one account of one fleet. It does not give the key away.
    ResetSecret, 32
}

secret_bytes! {
    /// What a record keeps of the secret: enough to recognise it, and not enough to present it.
    ResetCheck, 16
}

impl ResetSecret {
    pub fn check(&self) -> ResetCheck {
        let hash = Sha256::new()
            .chain_update(b"hushvault v2 reset check")
            .chain_update(self.0)
            .finalize();
        ResetCheck(std::array::from_fn(|at| hash[at]))
    }
}

impl ResetCheck {
    pub fn accepts(&self, secret: &ResetSecret) -> bool {
        self.is(&secret.check())
    }

    pub fn is(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}
