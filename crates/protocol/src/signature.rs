//! Checks Ed25519 signatures (RFC 8032), and accepts exactly what `ed25519-dalek`'s `verify_strict` does.
//!
//! Each is judged by itself. In "batch verification", one with a part of small order passes or fails by its neighbours.

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Signature, VerifyingKey};
use sha2::{Digest, Sha512};

use crate::arithmetic::{Arithmetic, Bytes};

/// The encodings of the points of small order.
static SMALL_ORDER: LazyLock<[Bytes; 8]> =
    LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));

/// A public key `A` that is not of small order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signer {
    key: VerifyingKey,
    /// `−A` and `−2¹²⁸·A`.
    pub(crate) negatives: [EdwardsPoint; 2],
}

impl Signer {
    pub fn new(key: &Bytes) -> Option<Self> {
        let key = VerifyingKey::from_bytes(key).ok()?;
        let (negative, shift) = (-key.to_edwards(), Scalar::from(u128::MAX) + Scalar::ONE);
        (!key.is_weak()).then(|| Self {
            key,
            negatives: [negative, negative * shift],
        })
    }

    pub fn key(&self) -> &VerifyingKey {
        &self.key
    }

    /// Whether this key has signed each message.
    pub fn verify_all(
        &self,
        arithmetic: &dyn Arithmetic,
        signed: &[(&[u8], Signature)],
    ) -> Vec<bool> {
        let scalars = |(message, signature): &(&[u8], Signature)| {
            let hash = Sha512::new_with_prefix(signature.r_bytes())
                .chain_update(self.key.as_bytes())
                .chain_update(message);
            [
                Scalar::from_bytes_mod_order(*signature.s_bytes()),
                Scalar::from_bytes_mod_order_wide(&hash.finalize().into()),
            ]
        };
        let scalars: Vec<_> = signed.iter().map(scalars).collect();
        let commitments = arithmetic.commitments(self, &scalars);
        // Both comparisons are of bytes, so only the canonical spellings of s and R pass.
        (signed.iter().zip(&scalars).zip(&commitments))
            .map(|(((_, signature), [s, _]), r)| {
                signature.s_bytes() == s.as_bytes()
                    && signature.r_bytes() == r
                    && !SMALL_ORDER.contains(r)
            })
            .collect()
    }
}
