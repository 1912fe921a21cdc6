//! The pepper: a secret from the account service, without which not even a box can test a password.
//!
//! No box or gateway ever sees one, only these two things that are derived from it.

use crate::public_bytes;

public_bytes! {
    /// What a record keeps of its pepper, so that a phone with another one spends no guess.
    PepperCheck, 16
}

public_bytes! {
    /// Names the secret that a fleet's peppers come from, so that the account service can refuse any other.
    PepperFingerprint, 32
}
