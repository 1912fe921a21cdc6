//! A typed password, and its stretching.
//!
//! Every step is frozen by `docs/vectors.json`: a change would make right passwords wrong.

use std::fmt;

use argon2::{Algorithm, Argon2, Block, Params, Version};
use hushvault_protocol::fleet::{BadStretching, Stretching};
use hushvault_protocol::password::Stretched;
use hushvault_protocol::{AccountId, FleetId};
use sha2::{Digest, Sha256};
use unicode_normalization::UnicodeNormalization;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::pepper::{self, Pepper};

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

    /// Runs Argon2id, which at the standard cost takes a large fraction of a second. The result depends on the
    /// text and these arguments alone.
    pub fn stretch(
        &self,
        fleet: &FleetId,
        account: &AccountId,
        pepper: Option<&Pepper>,
        cost: Stretching,
    ) -> Result<Stretched, BadStretching> {
        cost.validate()?;
        let params = Params::new(cost.memory_kib, cost.passes, cost.lanes, None)
            .map_err(|_| BadStretching)?;
        let mut memory = Zeroizing::new(vec![Block::default(); params.block_count()]);
        let mut output = Zeroizing::new([0; 32]);
        let salt = Zeroizing::new(match pepper {
            Some(pepper) => pepper::salt(pepper, fleet, account),
            None => salt(fleet, account),
        });
        Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
            .hash_password_into_with_memory(self.0.as_bytes(), &*salt, &mut *output, &mut *memory)
            .map_err(|_| BadStretching)?;
        if let Some(pepper) = pepper {
            *output = pepper::mix(pepper, &output);
        }
        Ok(Stretched::from_output(&output))
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Password(..)")
    }
}

/// The salt needs no message from a box, so the phone stretches while it opens.
fn salt(fleet: &FleetId, account: &AccountId) -> [u8; 32] {
    Sha256::digest(
        [
            b"hushvault v1 salt",
            &fleet.0[..],
            account.as_str().as_bytes(),
        ]
        .concat(),
    )
    .into()
}

/// A password, before or after stretching.
#[derive(Clone, Debug)]
pub enum Secret {
    Typed(Password),
    /// For load tests. It must be stretched with the credentials' pepper, and at the cost of the very file that the
    /// account was made with, or it counts as wrong. So an app passes only typed passwords. Its strength is not checked.
    Stretched(Stretched),
}

impl From<Password> for Secret {
    fn from(password: Password) -> Self {
        Self::Typed(password)
    }
}

impl From<Stretched> for Secret {
    fn from(password: Stretched) -> Self {
        Self::Stretched(password)
    }
}
