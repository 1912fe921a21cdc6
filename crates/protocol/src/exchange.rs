//! The password exchange: SPAKE2+ (RFC 9383) on ristretto255, with the client's proof first.
#![allow(unused_variables, dead_code)]

use crate::{AccountId, FleetId, TryId, public_bytes, secret_bytes};

public_bytes! {
    /// One side's public share: an encoded ristretto255 point.
    Share, 32
}

secret_bytes! {
    /// A key confirmation. It has no `==`: in a box, only a committed command compares two.
    Proof, 32
}

secret_bytes! {
    /// What a box checks a password against: the scalar `w0`, then the point `L`.
    Verifier, 64
}

secret_bytes! {
    /// The backup key, encrypted under a key that only the password gives.
    WrappedKey, 48
}

secret_bytes! {
    /// A wrapped key, encrypted once more under the exchange's key.
    Parcel, 64
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a valid ristretto255 encoding")]
pub struct BadPoint;

impl Verifier {
    /// Checks both encodings. Enrollment refuses a verifier that fails.
    pub fn validate(&self) -> Result<(), BadPoint> {
        todo!()
    }
}

/// What both sides bind into the transcript.
#[derive(Clone)]
pub struct Binding {
    pub fleet: FleetId,
    pub account: AccountId,
    pub try_id: TryId,
}

/// The box's side, after it has sent its share.
pub struct BoxExchange;

impl BoxExchange {
    pub fn begin(binding: Binding, verifier: &Verifier, entropy: &[u8; 64]) -> (Self, Share) {
        todo!()
    }

    /// Gives the proof that the right password would make. Only the public share can make this fail.
    pub fn finish(self, client: &Share) -> Result<(Proof, BoxReply), BadPoint> {
        todo!()
    }
}

/// What the box may say once a committed command has found that the proofs match.
pub struct BoxReply;

impl BoxReply {
    pub fn release(self, key: &WrappedKey) -> (Proof, Parcel) {
        todo!()
    }
}
