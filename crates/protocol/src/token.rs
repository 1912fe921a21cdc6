//! Account tokens: JWTs signed with HS256 by the account service.
//!
//! They keep strangers from spending someone's guesses. Neither secrecy nor the count depends on them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_lc_rs::hmac;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{AccountId, FleetId, public_bytes, secret_bytes};

/// A token that names no key is tried against them all, so this bounds what a forgery costs.
const MAX_KEYS: usize = 8;

secret_bytes! {
    /// An HS256 key, which the account service shares with the boxes.
    TokenSecret, 32
}

public_bytes! {
    /// Tells tokens apart for flood control. Its holder cannot respell a token to get another.
    Fingerprint, 8
}

/// What a valid token says.
#[derive(Clone, Debug)]
pub struct Bearer {
    pub account: AccountId,
    pub fingerprint: Fingerprint,
}

/// Why a token was turned down. The message is the `reason` of a `denied` response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("the token is not a JWT with sub, aud and exp; get one from the account service")]
    Malformed,
    #[error("the token must be signed with HS256 and have no critical extensions")]
    Algorithm,
    #[error("the token names a key that this fleet does not have; get a new one")]
    UnknownKey,
    #[error("the token's signature is wrong; get one from the account service")]
    Forged,
    #[error("the token is for another fleet; check the fleet file")]
    OtherFleet,
    #[error("the token has expired; get a new one")]
    Expired,
    #[error("the token is not valid yet; check the account service's clock")]
    Early,
}

/// The keys that boxes accept: `[{"kid": "1", "secret": "<64 hex digits>"}, …]` in JSON.
///
/// The first one signs. To rotate, add a key at the end everywhere, move it to the front, then drop the old.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Vec<TokenKey>", into = "Vec<TokenKey>")]
pub struct TokenKeys(Vec<(TokenKey, hmac::Key)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenKey {
    pub kid: String,
    pub secret: TokenSecret,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("there must be 1 to {MAX_KEYS} token keys")]
pub struct BadTokenKeys;

impl TryFrom<Vec<TokenKey>> for TokenKeys {
    type Error = BadTokenKeys;

    fn try_from(keys: Vec<TokenKey>) -> Result<Self, BadTokenKeys> {
        if (1..=MAX_KEYS).contains(&keys.len()) { Ok(Self::prepare(keys)) } else { Err(BadTokenKeys) }
    }
}

impl From<TokenKeys> for Vec<TokenKey> {
    fn from(keys: TokenKeys) -> Self {
        keys.0.into_iter().map(|(key, _)| key).collect()
    }
}

impl TokenKeys {
    /// One fresh random key.
    pub fn generate() -> Self {
        Self::prepare(vec![TokenKey { kid: "1".into(), secret: TokenSecret::new(rand::random()) }])
    }

    fn prepare(keys: Vec<TokenKey>) -> Self {
        let with_mac = |key: TokenKey| {
            let mac = hmac::Key::new(hmac::HMAC_SHA256, key.secret.expose());
            (key, mac)
        };
        Self(keys.into_iter().map(with_mac).collect())
    }

    /// Does the account service's job. No two tokens are equal.
    pub fn mint(&self, fleet: &FleetId, account: &AccountId, now: SystemTime, lifetime: Duration) -> String {
        self.mint_with_id(fleet, account, since_epoch(now).saturating_add(lifetime), rand::random())
    }

    /// The same arguments give the same token. `expiry` counts from the Unix epoch.
    pub fn mint_with_id(
        &self,
        fleet: &FleetId,
        account: &AccountId,
        expiry: Duration,
        id: [u8; 12],
    ) -> String {
        let (key, mac) = &self.0[0];
        let header = json!({"alg": "HS256", "typ": "JWT", "kid": key.kid});
        let claims = json!({
            "sub": account.as_str(),
            "aud": hex::encode(fleet.0),
            "exp": expiry.as_secs(),
            "jti": BASE64.encode(id),
        });
        let signed = format!("{}.{}", BASE64.encode(header.to_string()), BASE64.encode(claims.to_string()));
        format!("{signed}.{}", BASE64.encode(hmac::sign(mac, signed.as_bytes())))
    }

    pub fn verify(&self, token: &str, fleet: &FleetId, now: SystemTime) -> Result<Bearer, Denial> {
        let parts = Parts::of(token)?;
        let fingerprint = self.check_signature(&parts)?;
        let claims: Claims = decode_json(parts.claims)?;
        let now = since_epoch(now).as_secs_f64();
        if !claims.aud.includes(fleet) {
            Err(Denial::OtherFleet)
        } else if now >= claims.exp {
            Err(Denial::Expired)
        } else if claims.nbf.is_some_and(|start| now < start) {
            Err(Denial::Early)
        } else {
            Ok(Bearer { account: claims.account()?, fingerprint })
        }
    }

    fn check_signature(&self, parts: &Parts) -> Result<Fingerprint, Denial> {
        let header: Header = decode_json(parts.header)?;
        if header.alg != "HS256" || header.crit.is_some() {
            return Err(Denial::Algorithm);
        }
        let named = |key: &TokenKey| header.kid.as_ref().is_none_or(|kid| *kid == key.kid);
        let mut candidates = self.0.iter().filter(|(key, _)| named(key)).peekable();
        candidates.peek().ok_or(Denial::UnknownKey)?;
        let signature = BASE64.decode(parts.signature).map_err(|_| Denial::Forged)?;
        if !candidates.any(|(_, mac)| hmac::verify(mac, parts.signed.as_bytes(), &signature).is_ok()) {
            return Err(Denial::Forged);
        }
        signature.first_chunk().copied().map(Fingerprint).ok_or(Denial::Forged)
    }
}

/// The account that a token claims, unchecked. A client needs it for the salt and has no key to check with.
pub fn claimed_account(token: &str) -> Result<AccountId, Denial> {
    decode_json::<Claims>(Parts::of(token)?.claims)?.account()
}

struct Parts<'a> {
    signed: &'a str,
    header: &'a str,
    claims: &'a str,
    signature: &'a str,
}

impl<'a> Parts<'a> {
    fn of(token: &'a str) -> Result<Self, Denial> {
        let (signed, signature) = token.rsplit_once('.').ok_or(Denial::Malformed)?;
        let (header, claims) = signed.split_once('.').ok_or(Denial::Malformed)?;
        Ok(Self { signed, header, claims, signature })
    }
}

#[derive(Deserialize)]
struct Header {
    alg: String,
    kid: Option<String>,
    crit: Option<IgnoredAny>,
}

/// RFC 7519 allows fractions in times, and a list of audiences.
#[derive(Deserialize)]
struct Claims {
    sub: String,
    aud: Audience,
    exp: f64,
    nbf: Option<f64>,
}

impl Claims {
    fn account(self) -> Result<AccountId, Denial> {
        AccountId::new(self.sub).map_err(|_| Denial::Malformed)
    }
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Audience {
    One(String),
    Many(Vec<String>),
}

impl Audience {
    fn includes(&self, fleet: &FleetId) -> bool {
        let is_fleet = |name: &String| hex::FromHex::from_hex(name) == Ok(fleet.0);
        match self {
            Self::One(name) => is_fleet(name),
            Self::Many(names) => names.iter().any(is_fleet),
        }
    }
}

fn decode_json<T: DeserializeOwned>(part: &str) -> Result<T, Denial> {
    let json = BASE64.decode(part).map_err(|_| Denial::Malformed)?;
    serde_json::from_slice(&json).map_err(|_| Denial::Malformed)
}

fn since_epoch(time: SystemTime) -> Duration {
    time.duration_since(UNIX_EPOCH).unwrap_or_default()
}
