//! The one form in which a box signs a document, so that anyone may carry it: a later `fleet.json` for phones, and
//! reports for operators. Those who read one check it with `hushvault-edge`.

use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::fleet::FleetFile;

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

    /// The text, its digest and the signature, none of them checked.
    pub fn parts(&self) -> (&str, [u8; 32], &[u8; 64]) {
        (&self.file, Self::digest(&self.file), &self.signature)
    }

    fn digest(file: &str) -> [u8; 32] {
        Sha256::digest([T::PURPOSE, file].concat()).into()
    }
}
