//! Passes: what a gateway admits calls on.
//!
//! The token stays inside the seal, since whoever holds it can spend the account's guesses. A pass is worth
//! nothing at a box and names no account. It comes with a key that is never sent, so an eavesdropper cannot
//! use it up.

use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use hushvault_protocol::symmetric::mac;
use hushvault_protocol::{public_bytes, secret_bytes, text};
use zeroize::Zeroizing;

use crate::password::Pepper;

/// The longest token that fits into a call.
pub const MAX_TOKEN: usize = 1500;

secret_bytes! {
    /// Shared by the account service and the gateways. It is no secret of the vault: it only keeps junk out.
    PassSecret, 32
}

/// As long as a token may last, and five minutes for the rounding up and for clocks that differ.
pub const MAX_PASS_S: u64 = hushvault_protocol::token::MAX_LIFETIME.as_secs() + 300;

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

    /// What boxes count it by. The account service has chosen its bytes at random.
    pub fn name(&self) -> u64 {
        let bits = u128::from_be_bytes(self.0);
        (bits >> 64) as u64 ^ (bits as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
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
            pepper: None,
            token,
            predecessor: None,
        }
    }
}

/// All that an app gets from the account service. The pepper makes them a lasting secret, so they have no `Debug` or `Display`.
#[derive(Clone)]
pub struct Credentials {
    pub pass: Pass,
    pub key: PassKey,
    pub pepper: Option<Pepper>,
    pub token: String,
    /// Those for the old fleet, if the app's file names one. In the word they follow a comma.
    pub predecessor: Option<Box<Credentials>>,
}

/// Why a text is not credentials. No message quotes it, since it may hold a pepper.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCredentials {
    #[error("the credentials are empty; get them from the account service")]
    Empty,
    #[error(
        "the credentials hold a quote, a space, a line break, padding or another stray character; give the one word from the account service"
    )]
    Stray,
    #[error(
        "the credentials are not a pass and a JWT with a ~ between them; get all of them from the account service"
    )]
    Parts,
    #[error(
        "the credentials' part before the ~ is not 48 or 80 bytes in base64url; check the account service"
    )]
    Pass,
    #[error("the token is over {MAX_TOKEN} bytes long; issue one with fewer claims")]
    TooLong,
}

impl FromStr for Credentials {
    type Err = BadCredentials;

    fn from_str(word: &str) -> Result<Self, BadCredentials> {
        let word = text::word(word);
        let is_at_home = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.~,".contains(&byte);
        let parsed = match word.split_once(',') {
            _ if word.is_empty() => return Err(BadCredentials::Empty),
            Some((new, old)) => one(old, None).and_then(|old| one(new, Some(Box::new(old)))),
            None => one(word, None),
        };
        parsed.map_err(|why| match word.bytes().all(is_at_home) {
            true => why,
            false => BadCredentials::Stray,
        })
    }
}

fn one(word: &str, predecessor: Option<Box<Credentials>>) -> Result<Credentials, BadCredentials> {
    let (head, token) = word.split_once('~').ok_or(BadCredentials::Parts)?;
    if token.len() > MAX_TOKEN {
        return Err(BadCredentials::TooLong);
    }
    let parse = || {
        let bytes = Zeroizing::new(BASE64.decode(head).ok()?);
        let (pass, rest) = bytes.split_first_chunk()?;
        let (key, pepper) = rest.split_first_chunk()?;
        Some(Credentials {
            pass: Pass(*pass),
            key: PassKey(*key),
            pepper: match pepper {
                [] => None,
                bytes => Some(Pepper::new(bytes.try_into().ok()?)),
            },
            token: token.into(),
            predecessor,
        })
    };
    parse().ok_or(BadCredentials::Pass)
}

impl Credentials {
    /// As one word. The pepper stands before the `~`: after it, an older client would send it to a box as token.
    pub fn expose(&self) -> String {
        let pepper = self.pepper.as_ref().map_or(&[][..], |it| it.expose());
        let head = Zeroizing::new([&self.pass.0[..], &self.key.0, pepper].concat());
        let (head, token) = (BASE64.encode(head), &self.token);
        match &self.predecessor {
            Some(old) => format!("{head}~{token},{}", old.expose()),
            None => format!("{head}~{token}"),
        }
    }
}
