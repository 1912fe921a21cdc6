//! Passes: what a gateway admits calls on.
//!
//! The token stays inside the seal, since whoever holds it can spend the account's guesses. A pass is worth
//! nothing at a box and names no account. It comes with a key that is never sent, so an eavesdropper cannot
//! use it up.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;

use crate::symmetric::mac;
use crate::token::Denial;
use crate::{public_bytes, secret_bytes};

/// The longest token that fits into a call.
pub const MAX_TOKEN: usize = 1500;

secret_bytes! {
    /// Shared by the account service and the gateways. It is no secret of the vault: it only keeps junk out.
    PassSecret, 32
}

public_bytes! {
    /// Its expiry in minutes since the Unix epoch, as 4 bytes, big-endian. Then 12 random bytes.
    Pass, 16
}

secret_bytes! {
    /// Authenticates the packets that are sent on one pass.
    PassKey, 32
}

impl Pass {
    pub fn new(expiry_unix_s: u64, id: [u8; 12]) -> Self {
        let minutes = u32::try_from(expiry_unix_s.div_ceil(60))
            .unwrap_or(u32::MAX)
            .to_be_bytes();
        Self(std::array::from_fn(|at| {
            if at < 4 { minutes[at] } else { id[at - 4] }
        }))
    }

    pub fn expiry_unix_s(&self) -> u64 {
        u64::from(u32::from_be_bytes(std::array::from_fn(|at| self.0[at]))) * 60
    }
}

impl PassSecret {
    pub fn key_of(&self, pass: &Pass) -> PassKey {
        PassKey(mac(&self.0, &[b"hushvault v2 pass", &pass.0]))
    }

    /// Does the account service's job. Give each token a pass of its own.
    pub fn credentials(&self, pass: Pass, token: String) -> Credentials {
        Credentials {
            key: self.key_of(&pass),
            pass,
            token,
        }
    }
}

/// All that an app gets from the account service. As text it is one word: the pass and its key, `~`, the token.
#[derive(Clone)]
pub struct Credentials {
    pub pass: Pass,
    pub key: PassKey,
    pub token: String,
}

impl FromStr for Credentials {
    type Err = Denial;

    fn from_str(word: &str) -> Result<Self, Denial> {
        let (pass, token) = word.split_once('~').ok_or(Denial::Malformed)?;
        let bytes = BASE64.decode(pass).map_err(|_| Denial::Malformed)?;
        let (pass, key) = bytes.split_first_chunk().ok_or(Denial::Malformed)?;
        let key = key
            .try_into()
            .ok()
            .filter(|_| token.len() <= MAX_TOKEN)
            .ok_or(Denial::Malformed)?;
        Ok(Self {
            pass: Pass(*pass),
            key: PassKey(key),
            token: token.into(),
        })
    }
}

impl fmt::Display for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}~{}",
            BASE64.encode([&self.pass.0[..], &self.key.0].concat()),
            self.token
        )
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Credentials(..)")
    }
}
