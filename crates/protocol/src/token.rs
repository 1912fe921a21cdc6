//! Account tokens: JWTs that the account service signs with Ed25519 (RFC 8037).
//!
//! They keep strangers from spending someone's guesses. Neither secrecy nor the count depends on them. A box
//! holds only public keys, so its host can mint nothing.

use std::iter::zip;
use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ed25519_dalek::{Signature, VerifyingKey};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use crate::arithmetic::{Arithmetic, Library, only};
use crate::scope::Scope;
use crate::signature::Signer;
use crate::{AccountId, FleetId, public_bytes};

const MAX_ISSUERS: usize = 8;
/// Bounds how long a stolen token can spend its owner's guesses, and how long two issuers need overlap.
pub const MAX_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// An issuer's clock may be this far ahead of a box's. Libraries date a token with the moment of signing.
const CLOCK_SLACK: Duration = Duration::from_secs(30);
/// One algorithm, as RFC 8037 and RFC 9864 name it.
const ALGORITHMS: [&str; 2] = ["EdDSA", "Ed25519"];

public_bytes! {
    /// An issuer's Ed25519 public key.
    IssuerKey, 32
}

public_bytes! {
    /// Tells tokens apart for flood control. Its holder cannot respell a token to get another.
    Fingerprint, 6
}

public_bytes! {
    /// The start of an issuer's public key, which a token gives as its `kid`.
    IssuerName, 8
}

/// What a valid token says.
#[derive(Clone, Debug)]
pub struct Bearer {
    pub account: AccountId,
    pub fingerprint: Fingerprint,
    pub issuer: IssuerName,
    pub scope: Scope,
    /// When the token is valid, in seconds since the Unix epoch. Its start is a floor under the time of day.
    pub valid: Range<u64>,
}

/// Why a token was turned down. The message is the `reason` of a `denied` response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    #[error(
        "the token is not a JWT with sub, aud, exp, and iat or nbf; get one from the account service"
    )]
    Malformed,
    #[error("the token must be signed with Ed25519 (EdDSA) and have no critical extensions")]
    Algorithm,
    #[error(
        "the token's kid is missing, or names no issuer in this fleet's charter; check the account service's key"
    )]
    UnknownKey,
    #[error("the token's signature is wrong; get one from the account service")]
    Forged,
    #[error("the token is for another fleet; check the fleet file")]
    OtherFleet,
    #[error(
        "the token is for another account, so nothing was sent; do not change the account to match it"
    )]
    OtherAccount,
    #[error("the token has expired; get a new one")]
    Expired,
    #[error("the token is not valid yet; check the account service's clock")]
    Early,
    #[error("the token lasts for more than 24 hours; issue shorter ones, with times in seconds")]
    LongLived,
    #[error(
        "a scope must list some of status, enroll, recover, change, erase, reset, delete and move, with one space between them"
    )]
    BadScope,
    #[error(
        "the token's scope does not allow this call; get one that does from the account service"
    )]
    OutOfScope,
}

/// The issuers whose tokens a fleet accepts. Several let an old key and its successor overlap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<IssuerKey>", into = "Vec<IssuerKey>")]
pub struct Issuers(Vec<Signer>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadIssuers {
    #[error("a fleet needs 1 to {MAX_ISSUERS} issuers of tokens")]
    Count,
    #[error("{0} is not an Ed25519 public key, or is one that anyone can sign for")]
    Weak(IssuerKey),
    #[error("the issuer {0} is named twice")]
    Repeated(IssuerKey),
}

impl TryFrom<Vec<IssuerKey>> for Issuers {
    type Error = BadIssuers;

    fn try_from(keys: Vec<IssuerKey>) -> Result<Self, BadIssuers> {
        if !(1..=MAX_ISSUERS).contains(&keys.len()) {
            return Err(BadIssuers::Count);
        }
        let mut issuers = Self(Vec::new());
        for key in keys {
            let signer = Signer::new(&key.0).ok_or(BadIssuers::Weak(key))?;
            if issuers.includes(name_of(signer.key())) {
                return Err(BadIssuers::Repeated(key));
            }
            issuers.0.push(signer);
        }
        Ok(issuers)
    }
}

impl From<Issuers> for Vec<IssuerKey> {
    fn from(issuers: Issuers) -> Self {
        issuers.keys().collect()
    }
}

impl Issuers {
    pub fn keys(&self) -> impl Iterator<Item = IssuerKey> {
        self.0.iter().map(|it| IssuerKey(it.key().to_bytes()))
    }

    /// Costs at most one signature check for each token, and none unless all else about it is right.
    pub fn verify_all(
        &self,
        arithmetic: &dyn Arithmetic,
        tokens: &[&str],
        fleet: &FleetId,
        now: SystemTime,
    ) -> impl Iterator<Item = Result<Bearer, Denial>> {
        let mut tokens: Vec<_> = tokens.iter().map(|it| self.read(it, fleet, now)).collect();
        for signer in &self.0 {
            let readable = tokens.iter_mut().flatten();
            let (signed, verdicts): (Vec<_>, Vec<_>) = readable
                .filter(|token| token.bearer.issuer == name_of(signer.key()))
                .map(|token| (token.signed, &mut token.is_genuine))
                .unzip();
            if !signed.is_empty() {
                for (verdict, found) in zip(verdicts, signer.verify_all(arithmetic, &signed)) {
                    *verdict = found;
                }
            }
        }
        tokens.into_iter().map(|token| {
            let token = token?;
            token
                .is_genuine
                .then_some(token.bearer)
                .ok_or(Denial::Forged)
        })
    }

    /// One token by the [`Library`], for tools and tests.
    pub fn verify(&self, token: &str, fleet: &FleetId, now: SystemTime) -> Result<Bearer, Denial> {
        only(self.verify_all(&Library, &[token], fleet, now))
    }

    /// Checks all but the signature.
    fn read<'a>(
        &self,
        token: &'a str,
        fleet: &FleetId,
        now: SystemTime,
    ) -> Result<Claimed<'a>, Denial> {
        let parts = Parts::of(token)?;
        let header: Header = decode_json(parts.header)?;
        if !ALGORITHMS.contains(&&*header.alg) || header.crit.is_some() {
            return Err(Denial::Algorithm);
        }
        let issuer = header
            .kid
            .and_then(|kid| self.named(&kid))
            .ok_or(Denial::UnknownKey)?;
        let claims: Claims = decode_json(parts.claims)?;
        let valid = claims.check(fleet, now)?;
        let (scope, account) = (claims.scope()?, claims.account()?);

        // Both the decoding and the check are strict, so a signature has one spelling and one fingerprint.
        let signature = BASE64.decode(parts.signature).map_err(|_| Denial::Forged)?;
        let signature = Signature::from_slice(&signature).map_err(|_| Denial::Forged)?;
        let fingerprint = Fingerprint(std::array::from_fn(|at| signature.r_bytes()[at]));
        Ok(Claimed {
            bearer: Bearer {
                account,
                fingerprint,
                issuer: name_of(issuer),
                scope,
                valid,
            },
            signed: (parts.signed.as_bytes(), signature),
            is_genuine: false,
        })
    }

    pub fn includes(&self, issuer: IssuerName) -> bool {
        self.0.iter().any(|it| name_of(it.key()) == issuer)
    }

    fn named(&self, name: &str) -> Option<&VerifyingKey> {
        let name = IssuerName(hex::FromHex::from_hex(name).ok()?);
        self.0
            .iter()
            .map(Signer::key)
            .find(|key| name_of(key) == name)
    }
}

/// What a token says, which counts only once its signature has been found genuine.
struct Claimed<'a> {
    bearer: Bearer,
    signed: (&'a [u8], Signature),
    is_genuine: bool,
}

/// A token names its issuer by the first 16 hex digits of the public key.
pub fn kid(key: &VerifyingKey) -> String {
    hex::encode(name_of(key).0)
}

fn name_of(key: &VerifyingKey) -> IssuerName {
    IssuerName(std::array::from_fn(|at| key.as_bytes()[at]))
}

/// Whether a token claims to be for this account of this fleet. A client has no key to check the signature with.
///
/// Nothing gives a client the name in a token: ten guesses belong to a name, so an account service that could
/// choose the name would get ten more for each.
pub fn check_claims(token: &str, fleet: &FleetId, account: &AccountId) -> Result<(), Denial> {
    let claims: Claims = decode_json(Parts::of(token)?.claims)?;
    if !claims.aud.includes(fleet) {
        return Err(Denial::OtherFleet);
    }
    if claims.account()? == *account {
        Ok(())
    } else {
        Err(Denial::OtherAccount)
    }
}

/// What a token claims to allow, so that a client need not begin what a box would deny halfway.
pub fn claimed_scope(token: &str) -> Result<Scope, Denial> {
    decode_json::<Claims>(Parts::of(token)?.claims)?.scope()
}

/// What a token says of the pepper that comes with it. Only a phone can check that, and boxes ignore it.
pub fn claimed_pepper_tag(token: &str) -> Result<Option<String>, Denial> {
    #[derive(Deserialize)]
    struct Tagged {
        pepper_tag: Option<String>,
    }
    Ok(decode_json::<Tagged>(Parts::of(token)?.claims)?.pepper_tag)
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
        Ok(Self {
            signed,
            header,
            claims,
            signature,
        })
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
    iat: Option<f64>,
    /// A `null` is `Some`, since a service that has slipped must not allow everything.
    #[serde(default, deserialize_with = "present")]
    scope: Option<Value>,
}

impl Claims {
    /// When the token is valid, if that includes `now`.
    fn check(&self, fleet: &FleetId, now: SystemTime) -> Result<Range<u64>, Denial> {
        // Only tokens' dates keep a host from setting its clock back, so each must have one. The slack comes off the
        // date itself, so that the floor which it gives is never ahead of the clock of the box that took it.
        let dates = self.nbf.into_iter().chain(self.iat);
        let date = dates.reduce(f64::max).ok_or(Denial::Malformed)?;
        let start = date - CLOCK_SLACK.as_secs_f64();
        let now = now.duration_since(UNIX_EPOCH).unwrap_or_default();
        let now = now.as_secs_f64();
        if !self.aud.includes(fleet) {
            Err(Denial::OtherFleet)
        } else if now >= self.exp {
            Err(Denial::Expired)
        } else if self.exp > date + MAX_LIFETIME.as_secs_f64() {
            Err(Denial::LongLived)
        } else if now < start {
            Err(Denial::Early)
        } else {
            Ok(start as u64..self.exp.ceil() as u64)
        }
    }

    fn scope(&self) -> Result<Scope, Denial> {
        match &self.scope {
            None => Ok(Scope::UNSTATED),
            Some(Value::String(words)) => words.parse(),
            Some(Value::Array(words)) => {
                Scope::of(words.iter().map(|it| it.as_str().unwrap_or_default()))
            }
            Some(_) => Err(Denial::BadScope),
        }
    }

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

fn present<'a, D: Deserializer<'a>>(claim: D) -> Result<Option<Value>, D::Error> {
    Value::deserialize(claim).map(Some)
}

fn decode_json<T: DeserializeOwned>(part: &str) -> Result<T, Denial> {
    let json = BASE64.decode(part).map_err(|_| Denial::Malformed)?;
    serde_json::from_slice(&json).map_err(|_| Denial::Malformed)
}
