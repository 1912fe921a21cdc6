//! Minting tokens, as the account service does. `hushvault-protocol` checks them.

use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ed25519_dalek::{Signer, SigningKey};
use hushvault_protocol::scope::Scope;
use hushvault_protocol::token::{IssuerKey, Issuers, kid};
use hushvault_protocol::{AccountId, FleetId, secret_bytes};
use serde::{Deserialize, Serialize};
use serde_json::json;

secret_bytes! {
    /// The private key of RFC 8032, from which an issuer's key pair follows.
    IssuerSeed, 32
}

/// The account service's signing key. In a file it is its seed, as a JSON string of 64 hex digits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "IssuerSeed", into = "IssuerSeed")]
pub struct Issuer(SigningKey);

impl Issuer {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        IssuerSeed::new(seed).into()
    }

    pub fn public_key(&self) -> IssuerKey {
        IssuerKey(self.0.verifying_key().to_bytes())
    }

    /// No two tokens are equal.
    pub fn mint(
        &self,
        fleet: &FleetId,
        account: &AccountId,
        now: SystemTime,
        lifetime: Duration,
    ) -> String {
        let now = now.duration_since(UNIX_EPOCH).unwrap_or_default();
        self.mint_with_id(
            fleet,
            account,
            now..now.saturating_add(lifetime),
            rand::random(),
        )
    }

    /// The same arguments give the same token. `valid` counts from the Unix epoch.
    pub fn mint_with_id(
        &self,
        fleet: &FleetId,
        account: &AccountId,
        valid: Range<Duration>,
        id: [u8; 12],
    ) -> String {
        self.mint_scoped(fleet, account, valid, id, Scope::UNSTATED, None)
    }

    /// Likewise, for only some operations, and with the tag of the pepper that goes with it.
    pub fn mint_scoped(
        &self,
        fleet: &FleetId,
        account: &AccountId,
        valid: Range<Duration>,
        id: [u8; 12],
        scope: Scope,
        pepper_tag: Option<String>,
    ) -> String {
        let header = json!({"alg": "EdDSA", "kid": kid(&self.0.verifying_key())});
        let mut claims = json!({
            "sub": account.as_str(),
            "aud": hex::encode(fleet.0),
            "iat": valid.start.as_secs(),
            "exp": valid.end.as_secs(),
            "jti": BASE64.encode(id),
        });
        if scope != Scope::UNSTATED {
            claims["scope"] = scope.to_string().into();
        }
        if let Some(tag) = pepper_tag {
            claims["pepper_tag"] = tag.into();
        }
        let signed = format!(
            "{}.{}",
            BASE64.encode(header.to_string()),
            BASE64.encode(claims.to_string())
        );
        format!(
            "{signed}.{}",
            BASE64.encode(self.0.sign(signed.as_bytes()).to_bytes())
        )
    }
}

impl From<IssuerSeed> for Issuer {
    fn from(seed: IssuerSeed) -> Self {
        Self(SigningKey::from_bytes(seed.expose()))
    }
}

impl From<Issuer> for IssuerSeed {
    fn from(issuer: Issuer) -> Self {
        Self::new(issuer.0.to_bytes())
    }
}

impl From<&Issuer> for Issuers {
    fn from(only: &Issuer) -> Self {
        Self::try_from(vec![only.public_key()]).expect("a key made from a seed is not weak")
    }
}
