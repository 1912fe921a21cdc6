//! From a stretched password to the secrets that enroll and recover. The client library does the stretching.
//!
//! Every step is frozen by `docs/vectors.json`: a change would make right passwords wrong.

use std::fmt;

use curve25519_dalek::Scalar;
use zeroize::ZeroizeOnDrop;

use crate::exchange::{Verifier, WrappedKey};
use crate::secret_bytes;
use crate::symmetric::{Key, Root};

secret_bytes! {
    /// The key of a person's chat backup. No box ever sees it.
    BackupKey, 32
}

/// A stretched password: as good as the password itself, for one account of one fleet.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Stretched {
    pub(crate) w0: Scalar,
    pub(crate) w1: Scalar,
    #[zeroize(skip)] // It zeroizes itself.
    wrap_key: Key,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stored key was not wrapped under this password")]
pub struct BadWrappedKey;

impl Stretched {
    /// Takes the output of Argon2id, with the pepper mixed in if the fleet has one.
    pub fn from_output(output: &[u8; 32]) -> Self {
        let root = Root::extract(output);
        let scalar = |label| Scalar::from_bytes_mod_order_wide(&root.expand(label));
        Self {
            w0: scalar(b"hushvault v1 w0"),
            w1: scalar(b"hushvault v1 w1"),
            wrap_key: root.key(b"hushvault v1 wrap"),
        }
    }

    pub fn verifier(&self) -> Verifier {
        Verifier::of(&self.w0, &self.w1)
    }

    pub fn wrap(&self, key: &BackupKey) -> WrappedKey {
        WrappedKey::new(self.wrap_key.seal(key.expose()))
    }

    pub fn unwrap(&self, wrapped: &WrappedKey) -> Result<BackupKey, BadWrappedKey> {
        self.wrap_key
            .open(wrapped.expose())
            .map(BackupKey)
            .ok_or(BadWrappedKey)
    }
}

impl fmt::Debug for Stretched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Stretched(..)")
    }
}
