//! From a typed password to the secrets that enroll and recover. Only the phone runs this.
//!
//! Every step is frozen by `docs/vectors.json`: a change would make right passwords wrong.

use std::fmt;

use argon2::{Algorithm, Argon2, Block, Params, Version};
use curve25519_dalek::Scalar;
use sha2::{Digest, Sha256};
use unicode_normalization::UnicodeNormalization;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::exchange::{Verifier, WrappedKey};
use crate::fleet::{BadStretching, Stretching};
use crate::symmetric::{Key, Root};
use crate::{AccountId, FleetId, secret_bytes};

secret_bytes! {
    /// The key of a person's chat backup. No box ever sees it.
    BackupKey, 32
}

/// A typed password in NFKC, so that two keyboards that show the same text give the same bytes.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Password(String);

impl Password {
    pub fn new(typed: &str) -> Self {
        // A string that grew would leave copies behind.
        let mut normal = String::with_capacity(typed.nfkc().map(char::len_utf8).sum());
        normal.extend(typed.nfkc());
        Self(normal)
    }

    pub fn expose(&self) -> &str {
        &self.0
    }

    /// Runs Argon2id, which at the standard cost takes a large fraction of a second.
    pub fn stretch(
        &self,
        fleet: &FleetId,
        account: &AccountId,
        cost: Stretching,
    ) -> Result<Stretched, BadStretching> {
        cost.validate()?;
        let params =
            Params::new(cost.memory_kib, cost.passes, cost.lanes, None).map_err(|_| BadStretching)?;
        let mut memory = Zeroizing::new(vec![Block::default(); params.block_count()]);
        let mut output = Zeroizing::new([0; 32]);
        let salt = salt(fleet, account);
        Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
            .hash_password_into_with_memory(self.0.as_bytes(), &salt, &mut *output, &mut *memory)
            .map_err(|_| BadStretching)?;
        Ok(Stretched::from_output(&output))
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Password(..)")
    }
}

/// The salt needs no message from a box, so the phone stretches before it connects.
fn salt(fleet: &FleetId, account: &AccountId) -> [u8; 32] {
    Sha256::digest([b"hushvault v1 salt", &fleet.0[..], account.as_str().as_bytes()].concat()).into()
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
    /// Takes the output of Argon2id, for a caller that computes it some other way.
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
        self.wrap_key.open(wrapped.expose()).map(BackupKey).ok_or(BadWrappedKey)
    }
}

impl fmt::Debug for Stretched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Stretched(..)")
    }
}
