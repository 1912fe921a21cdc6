//! What the account service does once a person has signed in. It uses an ordinary JWT library, and no code of ours.
//!
//! ```sh
//! cargo run -p hushvault-client --example issue_token -- fleet/fleet.json fleet/token-keys.json ana
//! ```

use std::path::Path;

use anyhow::{Context, Result, bail};
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};

/// Long enough to type a password a few times. Whoever steals a token can spend the account's guesses.
const LIFETIME_SECONDS: u64 = 600;

fn main() -> Result<()> {
    let [_, fleet, keys, account] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: issue_token FLEET.json TOKEN-KEYS.json ACCOUNT");
    };
    println!("{}", issue(fleet.as_ref(), keys.as_ref(), account)?);
    Ok(())
}

/// Signs with the first key in the file.
pub fn issue(fleet: &Path, keys: &Path, account: &str) -> Result<String> {
    let (fleet, keys) = (read(fleet)?, read(keys)?);
    let text = |field: &str| keys[0][field].as_str().with_context(|| format!("the first key has no {field}"));
    let header = Header { kid: Some(text("kid")?.into()), ..Header::new(Algorithm::HS256) };
    let claims = json!({
        "sub": account,
        "aud": fleet["fleet"],
        "exp": get_current_timestamp() + LIFETIME_SECONDS,
        "jti": hex::encode(rand::random::<[u8; 16]>()),
    });
    // The key is the 32 bytes, not their 64 hex digits.
    let key = EncodingKey::from_secret(&hex::decode(text("secret")?)?)?;
    Ok(jsonwebtoken::encode(&header, &claims, &key)?)
}

fn read(path: &Path) -> Result<Value> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(serde_json::from_slice(&bytes)?)
}
