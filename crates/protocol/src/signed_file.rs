//! The one form in which a box signs a document, so that anyone may carry it: a later `fleet.json` for phones, and
//! reports for operators.

use std::marker::PhantomData;

use ed25519_dalek::VerifyingKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::fleet::FleetFile;

/// Where a gateway serves the fleet file.
pub const PATH: &str = "/v2/fleet";
/// The most bytes of a signed file.
pub const MAX_LEN: usize = 64 << 10;

/// What a box can sign.
pub trait Document: Serialize + DeserializeOwned {
    /// Keeps a signature on one kind of document from passing for another. None is the start of another.
    const PURPOSE: &str;
}

impl Document for FleetFile {
    const PURPOSE: &str = "hushvault v2 fleet file";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedFile<T = FleetFile> {
    /// Signed as text, so that an old reader can check a file with fields that it has never heard of.
    file: String,
    #[serde(with = "crate::bytes")]
    signature: [u8; 64],
    #[serde(skip)]
    kind: PhantomData<T>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error("it is not a signed fleet file that this release can read")]
    Unreadable,
    #[error("this fleet's root did not sign it; distrust whoever served it")]
    Forged,
}

impl<T: Document> SignedFile<T> {
    /// `sign` signs a digest with Ed25519.
    pub fn new(file: &T, sign: impl FnOnce(&[u8; 32]) -> [u8; 64]) -> Self {
        let file = serde_json::to_string(file).expect("our own types always serialize");
        Self {
            signature: sign(&Self::digest(&file)),
            file,
            kind: PhantomData,
        }
    }

    /// The document, if this Ed25519 key signed it.
    pub fn signed_by(&self, key: &[u8; 32]) -> Result<T, Unfit> {
        VerifyingKey::from_bytes(key)
            .and_then(|key| key.verify_strict(&Self::digest(&self.file), &self.signature.into()))
            .map_err(|_| Unfit::Forged)?;
        self.unverified()
    }

    /// Only to learn which key to check it with.
    pub fn unverified(&self) -> Result<T, Unfit> {
        serde_json::from_str(&self.file).map_err(|_| Unfit::Unreadable)
    }

    fn digest(file: &str) -> [u8; 32] {
        Sha256::digest([T::PURPOSE, file].concat()).into()
    }
}

impl SignedFile {
    /// Checks only the shape.
    pub fn parse(bytes: &[u8]) -> Result<Self, Unfit> {
        if bytes.len() > MAX_LEN {
            return Err(Unfit::Unreadable);
        }
        serde_json::from_slice(bytes).map_err(|_| Unfit::Unreadable)
    }
}
