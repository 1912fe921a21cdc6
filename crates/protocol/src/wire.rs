//! The JSON bodies of the four HTTPS calls. `docs/protocol.md` is their specification.

use serde::{Deserialize, Serialize};

use crate::EnrollmentId;
use crate::exchange::{Parcel, Proof, Share, Verifier, WrappedKey};

/// The name in every box's certificate. The pinned root, not the name, identifies the fleet.
pub const SERVER_NAME: &str = "box.hushvault.internal";

/// The most bytes in one request, head and body together.
pub const MAX_REQUEST: usize = 4096;

/// What a box with no time for a handshake sends in its place: TLS's fatal alert `internal_error`.
pub const OVERLOAD_ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 80];

/// `POST /v1/enroll`, with `Authorization: Bearer TOKEN`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enroll {
    pub enrollment_id: EnrollmentId,
    pub verifier: Verifier,
    pub wrapped_key: WrappedKey,
}

/// `POST /v1/begin`, with a token. (`POST /v1/status` has a token and no body.)
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Begin {
    /// The same in every automatic retry of one typed password, so that the fleet counts them as one.
    pub share: Share,
}

/// `POST /v1/finish`, the next request on the connection that began. It needs no token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finish {
    pub proof: Proof,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum Response {
    /// Answers `begin`. It says nothing about any password.
    Share {
        share: Share,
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
    /// The command went to the log, and the box does not know what became of it. Retry with the same id.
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
}
