//! How a call ends.

use hushvault_client::{self as rust, BackupKey, Obstacle};
use zeroize::Zeroizing;

/// `docs/apps.md` says what to show a person for each of these. Printing one never shows the key.
// This is not the client's own type, because Kotlin cannot compare its `u8` with a plain number.
#[derive(Debug, uniffi::Enum)]
#[uniffi::export(Debug)]
pub enum Outcome {
    /// This enrollment is committed. With fewer than ten guesses left, warn the person.
    Enrolled {
        guesses_left: i32,
    },
    /// A different enrollment was there first.
    Exists,
    /// The new password or key is in force at every site.
    Changed,
    /// The record is gone. The account may enroll again, with the guesses that it had left.
    Erased,
    Key {
        key: BackupKey,
        guesses_left: i32,
    },
    Wrong {
        guesses_left: i32,
        /// This call repeated or resumed a try that had been counted already, and the record may have been replaced since.
        /// So the password may be right by now. To try it again is a new guess.
        is_outdated: bool,
    },
    Active {
        guesses_left: i32,
    },
    /// The account was deleted, or spent all its guesses.
    Locked,
    NoAccount,
    /// Nothing was counted or stored, and nothing will be.
    Refused {
        obstacle: Obstacle,
    },
    /// A proof or a write was sent and got no answer that settles it. It may take effect, even later.
    Unknown {
        obstacle: Obstacle,
    },
    Denied {
        reason: String,
    },
    Invalid {
        reason: String,
    },
}

impl From<rust::Outcome> for Outcome {
    fn from(outcome: rust::Outcome) -> Self {
        use rust::Outcome::*;
        match outcome {
            Enrolled { guesses_left } => Self::Enrolled {
                guesses_left: guesses_left.into(),
            },
            Exists => Self::Exists,
            Changed => Self::Changed,
            Erased => Self::Erased,
            Key { key, guesses_left } => Self::Key {
                key,
                guesses_left: guesses_left.into(),
            },
            Wrong {
                guesses_left,
                is_outdated,
            } => Self::Wrong {
                guesses_left: guesses_left.into(),
                is_outdated,
            },
            Active { guesses_left } => Self::Active {
                guesses_left: guesses_left.into(),
            },
            Locked => Self::Locked,
            NoAccount => Self::NoAccount,
            Refused { reason } => Self::Refused { obstacle: reason },
            Unknown { reason } => Self::Unknown { obstacle: reason },
            Denied { reason } => Self::Denied { reason },
            Invalid { reason } => Self::Invalid { reason },
        }
    }
}

uniffi::custom_type!(BackupKey, Vec<u8>, {
    remote,
    lower: |key| key.expose().to_vec(),
    try_lift: |bytes| Ok(backup_key(bytes)?),
});

#[derive(Debug, thiserror::Error)]
#[error("a backup key is 32 bytes, and this has {0}")]
pub struct BadKey(usize);

pub fn backup_key(bytes: Vec<u8>) -> Result<BackupKey, BadKey> {
    let bytes = Zeroizing::new(bytes);
    bytes
        .as_slice()
        .try_into()
        .map(BackupKey::new)
        .map_err(|_| BadKey(bytes.len()))
}

/// Why a call has no answer.
#[uniffi::remote(Enum)]
pub enum Obstacle {
    Unreachable,
    Certificate,
    NoAnswer,
    FalseFleet,
    BadPass,
    Credentials,
    Overload,
    NoMajority,
    AllowanceSpent,
    Cost,
    Overtaken,
    OtherPepper,
    NotYet,
    EarlierChange,
    MaybeChanged,
    NotSaved,
    OwnChange,
    Moving,
}

#[uniffi::export]
pub fn raw_obstacle_reason(obstacle: Obstacle) -> String {
    obstacle.to_string()
}

#[uniffi::export]
pub fn raw_code(is_denied: bool, reason: String) -> String {
    match is_denied {
        true => rust::Outcome::Denied { reason }.code().into(),
        false => rust::Outcome::Invalid { reason }.code().into(),
    }
}
