//! What the account service does once a person has signed in. It uses an ordinary JWT library, and no code of ours.
//!
//! ```sh
//! cargo run -p hushvault-client --example issue_token -- fleet/fleet.json fleet/issuer.key ana
//! ```

use std::path::Path;

use anyhow::{Context, Result, bail};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};

/// Long enough to type a password a few times. Whoever steals a token can spend the account's guesses.
const LIFETIME_SECONDS: u64 = 600;

fn main() -> Result<()> {
    let [_, fleet, key, account] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: issue_token FLEET.json ISSUER.key ACCOUNT");
    };
    println!("{}", issue(fleet.as_ref(), key.as_ref(), account)?);
    Ok(())
}

pub fn issue(fleet: &Path, key: &Path, account: &str) -> Result<String> {
    let (fleet, seed) = (read(fleet)?, read(key)?);
    let seed = hex::decode(seed.as_str().context("the key file is not from `hushvault make issuer`")?)?;
    let pair = Ed25519KeyPair::from_seed_unchecked(&seed)?;
    let kid = hex::encode(&pair.public_key().as_ref()[..8]);
    let header = Header { kid: Some(kid), ..Header::new(Algorithm::EdDSA) };
    let claims = json!({
        "sub": account,
        "aud": fleet["fleet"],
        "exp": get_current_timestamp() + LIFETIME_SECONDS,
        "jti": hex::encode(rand::random::<[u8; 16]>()),
    });
    let key = EncodingKey::from_ed_der(pair.to_pkcs8()?.as_ref());
    Ok(jsonwebtoken::encode(&header, &claims, &key)?)
}

fn read(path: &Path) -> Result<Value> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(serde_json::from_slice(&bytes)?)
}
