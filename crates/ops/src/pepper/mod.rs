//! Keeping the account service's pepper secret.

pub mod shares;

use std::path::Path;

use anyhow::{Context, Result};
use hushvault_client::pepper::{PepperFingerprint, PepperSecret};
use zeroize::Zeroizing;

use crate::files;

pub fn generate() -> PepperSecret {
    PepperSecret::new(rand::random())
}

/// As 64 hex digits, which only the file's owner can read. It never overwrites.
pub fn save(path: &Path, secret: &PepperSecret) -> Result<()> {
    files::create_private(
        path,
        Zeroizing::new(hex::encode(secret.expose())).as_bytes(),
    )
}

pub fn load(path: &Path) -> Result<PepperSecret> {
    let shown = path.display();
    let text = files::read_text(path)?;
    // The parser's own message would quote a character of the secret.
    let bytes = hex::FromHex::from_hex(text.trim()).ok();
    let bytes = bytes.with_context(|| format!("{shown} must hold 64 hex digits"))?;
    Ok(PepperSecret::new(bytes))
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the pepper secret is not the one that the fleet was founded with; restore that one from its shares"
)]
pub struct OtherSecret;

/// An enrollment has no record to compare its pepper with, so only this keeps a wrong secret from stranding it.
pub fn confirm(secret: &PepperSecret, founders: PepperFingerprint) -> Result<(), OtherSecret> {
    (secret.fingerprint() == founders)
        .then_some(())
        .ok_or(OtherSecret)
}
