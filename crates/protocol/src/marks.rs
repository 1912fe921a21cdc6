//! How a phone tells, with no password, whether a record that it once saw is in force. A rollback gives versions out again.
//!
//! Neither mark follows from any part of the record that depends on the password.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::reset::ResetCheck;
use crate::{EnrollmentId, public_bytes};

public_bytes! {
    Mark, 16
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    pub key: Mark,
    pub record: Mark,
}

impl Mark {
    pub fn of_key(check: &ResetCheck) -> Self {
        Self::hash(Sha256::new_with_prefix(b"hushvault v7 key mark").chain_update(check.expose()))
    }

    /// `change` is the box's id for the write that made the record, or empty if that was its enrollment or its arrival.
    pub fn of_record(enrollment: &EnrollmentId, change: &[u8]) -> Self {
        let hash = Sha256::new_with_prefix(b"hushvault v7 record mark").chain_update(enrollment.0);
        Self::hash(hash.chain_update(change))
    }

    fn hash(hash: Sha256) -> Self {
        let hash = hash.finalize();
        Self(std::array::from_fn(|at| hash[at]))
    }
}
