//! The pepper: a secret from the account service, without which not even a box can test a password.
//!
//! No box or gateway ever sees one, only these two things that are derived from it.

use crate::public_bytes;

public_bytes! {
    /// What a record keeps of its pepper and of its password's spelling, so that a phone with others spends no guess.
    PepperCheck, 16
}

impl PepperCheck {
    /// On a fleet with no pepper, it shows that a record's password is folded. Other records there have no check.
    pub const NO_PEPPER: Self = Self(*b"v5 has no pepper");
}

public_bytes! {
    /// Names the secret that a fleet's peppers come from, so that the account service can refuse any other.
    PepperFingerprint, 32
}
