//! The signed fleet file, which a gateway only carries. Phones check it.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use hushvault_edge::signed_file;

use crate::reload::Reloaded;

#[derive(Clone)]
pub struct FleetFile(Option<Arc<Reloaded<Bytes>>>);

impl FleetFile {
    pub fn watch(path: Option<PathBuf>) -> anyhow::Result<Self> {
        let parse = |[bytes]: &[Vec<u8>; 1], in_use: Option<&Bytes>| {
            // The likely slip is to copy the plain `fleet.json` here.
            if !bytes.is_empty() {
                signed_file::parse(bytes)?;
            } else if in_use.is_some_and(|it| !it.is_empty()) {
                anyhow::bail!("it is empty or gone");
            }
            Ok(Bytes::copy_from_slice(bytes))
        };
        Ok(Self(
            path.map(|path| Reloaded::await_file(path, parse))
                .transpose()?,
        ))
    }

    /// Empty while there is none, which tells a phone that it need not ask the other gateways.
    pub fn bytes(&self) -> Bytes {
        self.0
            .as_ref()
            .map(|file| Bytes::clone(&file.get()))
            .unwrap_or_default()
    }

    pub fn is_stale(&self) -> bool {
        self.0.as_ref().is_some_and(|file| file.is_stale())
    }
}
