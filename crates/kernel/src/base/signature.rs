//! Ed25519, as chips, custodians and the fleet's root use it.

use ed25519_dalek::VerifyingKey;
use hushvault_protocol::public_bytes;

public_bytes! {
    /// An Ed25519 public key: a chip's, a custodian's or the fleet's root.
    PublicKey, 32
}

public_bytes! {
    /// An Ed25519 signature.
    Signature, 64
}

impl PublicKey {
    pub fn signed(&self, message: &[u8], signature: &Signature) -> bool {
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(message, &signature.0.into()).is_ok())
    }

    /// A key of small order, such as a placeholder of zeros. Anyone can sign for it to a lenient verifier.
    pub(crate) fn is_anyones(&self) -> bool {
        VerifyingKey::from_bytes(&self.0).is_ok_and(|key| key.is_weak())
    }
}
