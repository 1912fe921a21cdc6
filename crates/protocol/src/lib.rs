//! What a box needs of the protocol: the messages, its side of the envelopes and of the exchange, checking a token,
//! and the form of what it signs. It has no I/O and no C, so that phones can link it too.
//!
//! ```text
//!  phone ──── `hushvault-edge` ────► gateway ──── `hushvault-link` ────► any box
//!        └──────────────── a call from `wire`, in an `envelope` ───────┘
//! ```
//!
//! `docs/protocol.md` is the specification.

extern crate self as hushvault_protocol;

pub mod arithmetic;
pub mod bytes;
pub mod envelope;
pub mod exchange;
pub mod fleet;
pub mod format;
mod kem;
pub mod marks;
pub mod moving;
pub mod pace;
pub mod pepper;
pub mod reset;
pub mod scope;
pub mod signature;
pub mod signed_file;
pub mod symmetric;
pub mod text;
pub mod token;
pub mod wire;
pub mod wrap;

use std::fmt;

/// Wrong guesses that an account gets, across the fleet and forever.
pub const GUESSES: u8 = 10;

/// Counts an account's enrollments, changes and erasures from 1, and is never reused.
pub type Version = u16;

/// Only an erasure may take an account to this version, and nothing beyond it.
pub const MAX_VERSION: Version = 1000;

public_bytes! {
    /// Names a fleet. It commits to the fleet's root key and to its founding charter.
    FleetId, 32
}

public_bytes! {
    /// Names one enrollment, so that a retry is recognised without comparing verifiers.
    EnrollmentId, 16
}

/// An account as the account service names it: 1 to 255 bytes of UTF-8.
#[derive(Clone, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct AccountId(String);

#[derive(Debug, thiserror::Error)]
#[error("an account name must be 1 to 255 bytes long")]
pub struct BadAccountId;

impl AccountId {
    pub fn new(name: impl Into<String>) -> Result<Self, BadAccountId> {
        let name = name.into();
        if (1..=255).contains(&name.len()) {
            Ok(Self(name))
        } else {
            Err(BadAccountId)
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for AccountId {
    type Error = BadAccountId;

    fn try_from(name: String) -> Result<Self, BadAccountId> {
        Self::new(name)
    }
}

/// Logs must not name people.
impl fmt::Debug for AccountId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("AccountId(..)")
    }
}
