//! What the account service does once a person has signed in. It uses ordinary libraries, and no code of ours.
//!
//! ```sh
//! cargo run -p hushvault-client --example issue_token -- fleet ana
//! ```

use std::path::Path;

use anyhow::{Context, Result, bail};
use aws_lc_rs::hmac;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};

/// Long enough to type a password a few times. Whoever steals a token can spend the account's guesses.
const LIFETIME_SECONDS: u64 = 600;

fn main() -> Result<()> {
    let [_, folder, account] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: issue_token FOLDER ACCOUNT");
    };
    println!("{}", issue(folder.as_ref(), account)?);
    Ok(())
}

/// The credentials, as the one word that an app parses.
pub fn issue(folder: &Path, account: &str) -> Result<String> {
    let expiry = get_current_timestamp() + LIFETIME_SECONDS;
    let fleet = read(&folder.join("fleet.json"))?;
    let mut head = pass(&folder.join("passes.json"), expiry)?;
    let (pepper, tag) = pepper(&fleet, &folder.join("pepper.key"), account)?;
    head.extend(pepper);
    let token = token(&fleet, &folder.join("issuer.key"), account, expiry, &tag)?;
    Ok(format!("{}~{token}", URL_SAFE_NO_PAD.encode(head)))
}

/// For the phone alone, and the tag by which it checks that.
fn pepper(fleet: &Value, secret: &Path, account: &str) -> Result<(Vec<u8>, String)> {
    let secret = hex::decode(text(secret)?)?;
    let secret = hmac::Key::new(hmac::HMAC_SHA256, &secret);
    let founders = hex::decode(fleet["pepper"].as_str().unwrap_or_default())?;
    let fingerprint = hmac::sign(&secret, b"hushvault v3 fingerprint");
    if founders != fingerprint.as_ref() {
        bail!("the pepper secret is not the one that the fleet was founded with");
    }
    let id = hex::decode(fleet["fleet"].as_str().context("the fleet has no id")?)?;
    let message = [b"hushvault v3 pepper", &id[..], account.as_bytes()].concat();
    let pepper = hmac::sign(&secret, &message);
    let message = [
        b"hushvault v6 tag",
        fingerprint.as_ref(),
        &id,
        account.as_bytes(),
    ]
    .concat();
    let tag = hmac::sign(
        &hmac::Key::new(hmac::HMAC_SHA256, pepper.as_ref()),
        &message,
    );
    Ok((pepper.as_ref().into(), hex::encode(&tag.as_ref()[..8])))
}

/// For gateways: a pass that names no account, and its key.
fn pass(passes: &Path, expiry: u64) -> Result<Vec<u8>> {
    let secrets = read(passes)?;
    let newest = secrets
        .as_array()
        .and_then(|secrets| secrets.last()?.as_str());
    let secret = hmac::Key::new(
        hmac::HMAC_SHA256,
        &hex::decode(newest.context("no secret for passes")?)?,
    );
    let minutes = u32::try_from(expiry.div_ceil(60))?;
    let pass = [&minutes.to_be_bytes()[..], &rand::random::<[u8; 12]>()].concat();
    let key = hmac::sign(&secret, &[b"hushvault v2 pass", &pass[..]].concat());
    Ok([&pass, key.as_ref()].concat())
}

/// For boxes: it travels only inside the seal.
fn token(fleet: &Value, key: &Path, account: &str, expiry: u64, tag: &str) -> Result<String> {
    let seed = read(key)?;
    let seed = hex::decode(
        seed.as_str()
            .context("the key file is not from `hushvault make issuer`")?,
    )?;
    let pair = Ed25519KeyPair::from_seed_unchecked(&seed)?;
    let kid = hex::encode(&pair.public_key().as_ref()[..8]);
    let header = Header {
        kid: Some(kid),
        ..Header::new(Algorithm::EdDSA)
    };
    let claims = json!({
        "sub": account,
        "aud": fleet["fleet"],
        "iat": get_current_timestamp(),
        "exp": expiry,
        "pepper_tag": tag,
        "jti": hex::encode(rand::random::<[u8; 16]>()),
    });
    let key = EncodingKey::from_ed_der(pair.to_pkcs8()?.as_ref());
    Ok(jsonwebtoken::encode(&header, &claims, &key)?)
}

fn read(path: &Path) -> Result<Value> {
    Ok(serde_json::from_str(&text(path)?)?)
}

fn text(path: &Path) -> Result<String> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').trim().into())
}
