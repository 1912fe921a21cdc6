//! Reading what a box has signed.

use ed25519_dalek::VerifyingKey;
use hushvault_protocol::signed_file::{Document, SignedFile};
use hushvault_protocol::text;

/// Where a gateway serves the fleet file.
pub const PATH: &str = "/v2/fleet";
/// The most bytes of a signed file.
pub const MAX_LEN: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error("it is not a signed fleet file that this release can read")]
    Unreadable,
    #[error("this fleet's root did not sign it; distrust whoever served it")]
    Forged,
}

/// A signed fleet file, of which only the shape has been checked.
pub fn parse(bytes: &[u8]) -> Result<SignedFile, Unfit> {
    if bytes.len() > MAX_LEN {
        return Err(Unfit::Unreadable);
    }
    let json = text::decode(bytes).map_err(|_| Unfit::Unreadable)?;
    serde_json::from_str(json).map_err(|_| Unfit::Unreadable)
}

/// Takes the document out of a signed file.
pub trait SignedFileExt<T> {
    /// The document, if this Ed25519 key signed it.
    fn signed_by(&self, key: &[u8; 32]) -> Result<T, Unfit>;

    /// Only to learn which key to check it with.
    fn unverified(&self) -> Result<T, Unfit>;
}

impl<T: Document> SignedFileExt<T> for SignedFile<T> {
    fn signed_by(&self, key: &[u8; 32]) -> Result<T, Unfit> {
        let (_, digest, signature) = self.parts();
        VerifyingKey::from_bytes(key)
            .and_then(|key| key.verify_strict(&digest, &signature.into()))
            .map_err(|_| Unfit::Forged)?;
        self.unverified()
    }

    fn unverified(&self) -> Result<T, Unfit> {
        let (text, ..) = self.parts();
        serde_json::from_str(text).map_err(|_| Unfit::Unreadable)
    }
}
