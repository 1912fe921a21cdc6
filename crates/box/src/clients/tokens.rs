//! The account service's keys, which can be rotated without restarting a box.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use hushvault_protocol::token::TokenKeys;
use zeroize::Zeroizing;

use crate::{BoxError, lock};

pub struct TokenFile {
    path: PathBuf,
    keys: Mutex<Arc<TokenKeys>>,
    /// A hash of the file as last read, or `None` if it could not be read.
    seen: Mutex<Option<blake3::Hash>>,
}

impl TokenFile {
    pub fn open(path: &Path) -> Result<Self, BoxError> {
        let text = read(path)?;
        let keys = Mutex::new(Arc::new(parse(path, &text)?));
        Ok(Self { path: path.into(), keys, seen: Mutex::new(Some(blake3::hash(&text))) })
    }

    pub fn keys(&self) -> Arc<TokenKeys> {
        lock(&self.keys).clone()
    }

    /// A missing or half-written file leaves the old keys in force.
    pub fn reload(&self) {
        let text = read(&self.path);
        let hash = text.as_ref().ok().map(|text| blake3::hash(text));
        if std::mem::replace(&mut *lock(&self.seen), hash) == hash {
            return;
        }
        match text.and_then(|text| parse(&self.path, &text)) {
            Ok(keys) => {
                *lock(&self.keys) = Arc::new(keys);
                tracing::info!("reloaded the token keys");
            }
            Err(error) => tracing::warn!(%error, "keeping the old token keys"),
        }
    }
}

fn read(path: &Path) -> Result<Zeroizing<Vec<u8>>, BoxError> {
    std::fs::read(path)
        .map(Zeroizing::new)
        .map_err(|error| BoxError::TokenKeys(path.into(), error.to_string()))
}

fn parse(path: &Path, text: &[u8]) -> Result<TokenKeys, BoxError> {
    // The parser's own message might quote a secret.
    let shape = r#"expected [{"kid": "1", "secret": "<64 hex digits>"}], with 1 to 8 keys"#;
    serde_json::from_slice(text).map_err(|_| BoxError::TokenKeys(path.into(), shape.into()))
}
