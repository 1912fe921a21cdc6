//! Ed25519, as chips, custodians and the fleet's root use it.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use curve25519_dalek::edwards::CompressedEdwardsY;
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
        UnparsedPublicKey::new(&ED25519, &self.0)
            .verify(message, &signature.0)
            .is_ok()
    }

    /// Anyone can sign for a key of small order, such as a placeholder of zeros.
    pub(crate) fn is_anyones(&self) -> bool {
        CompressedEdwardsY(self.0)
            .decompress()
            .is_some_and(|point| point.is_small_order())
    }
}
