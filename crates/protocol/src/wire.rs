//! The JSON bodies of the HTTPS calls. `docs/protocol.md` is their specification.

use serde::{Deserialize, Serialize};

use crate::exchange::{Parcel, Proof, Share, Verifier, WrappedKey};
use crate::{EnrollmentId, Version};

/// The name in every box's certificate. The pinned root, not the name, identifies the fleet.
pub const SERVER_NAME: &str = "box.hushvault.internal";

/// The most bytes in one request, head and body together.
pub const MAX_REQUEST: usize = 4096;

/// What a box with no time for a handshake sends in its place: TLS's fatal alert `internal_error`.
pub const OVERLOAD_ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 80];

/// What a box without a majority sends in its place, when many knock: the fatal alert `access_denied`.
pub const NO_MAJORITY_ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 49];

/// `POST /v1/enroll`, with `Authorization: Bearer TOKEN`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enroll {
    pub enrollment_id: EnrollmentId,
    pub verifier: Verifier,
    pub wrapped_key: WrappedKey,
    /// Zero, or what a `vacant` answer said. The enrollment takes effect at this version only.
    #[serde(default)]
    pub version: Version,
}

/// `POST /v1/begin`, with a token. (`POST /v1/status` has a token and no body.)
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Begin {
    /// The same in every automatic retry of one typed password, so that the fleet counts them as one.
    pub share: Share,
}

/// `POST /v1/finish`, the next request on the connection that began. It needs no token.
/// `POST /v1/erase` takes its place to erase the record, with the same body.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finish {
    pub proof: Proof,
}

/// `POST /v1/change`, in place of `finish`. If the proof is right, this becomes the account's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub proof: Proof,
    pub verifier: Verifier,
    pub wrapped_key: WrappedKey,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum Response {
    /// Answers `begin`. It says nothing about any password.
    Share {
        share: Share,
        /// Of the record that the exchange is with.
        version: Version,
    },
    Key {
        proof: Proof,
        parcel: Parcel,
        guesses_left: u8,
    },
    /// Answers `finish`, or the `begin` of a try that is already counted.
    Wrong {
        guesses_left: u8,
    },
    Enrolled,
    Exists,
    /// Answers an `enroll` that named another version. It stored nothing, and never will.
    Vacant {
        version: Version,
    },
    /// Answers `change` or `erase`, or the `begin` of a try whose change has already taken effect.
    Changed,
    Active {
        guesses_left: u8,
    },
    Locked,
    NoAccount,
    /// This request counted and stored nothing, and never will.
    Refused {
        reason: Refusal,
        retry_after_ms: u32,
    },
    /// The command went to the log, and the box does not know what became of it. Retry with the same share or id.
    Unknown,
    Denied {
        reason: String,
    },
    Invalid {
        reason: String,
    },
}

/// Why a box refused. The names double as metric labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// The box is not seated or not in touch with a majority. Another box may be.
    NoMajority,
    Overload,
    /// The record changed during the exchange, or the box must first fetch it. Begin again.
    Again,
    /// The fleet has judged all the wrong guesses that its custodians allow, and judges no try until they allow more.
    AllowanceSpent,
}
