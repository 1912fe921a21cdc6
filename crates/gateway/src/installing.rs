//! What `deploy/install-gateway` asks of the program before it replaces any file.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hushvault_protocol::text;
use toml_edit::DocumentMut;

use crate::passes::Passes;
use crate::{Config, links};

/// The config in `file`, with this `site`. It fails if a gateway could not start on that and the secrets beside it, or if
/// those would undo a rotation of the pass secret in the folder `installed`.
pub fn config_to_install(file: &Path, site: u8, installed: &Path) -> Result<String> {
    let config = Config::load(file)?;
    // The script installs no other files.
    let [key, passes] = ["link.key", "passes.json"].map(|it| file.with_file_name(it));
    read(&key, links::parse_key)?;
    let offered = read(&passes, Passes::from_json)?;
    let in_service = match std::fs::read(installed.join("passes.json")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        other => other.context("cannot read the passes.json that is in service")?,
    };
    // A damaged file holds no secret to keep.
    if let Ok(in_service) = parse(&in_service, Passes::from_json) {
        ensure!(
            offered.keeps_newest_of(&in_service),
            "passes.json lacks this gateway's newest secret, so it would turn down the passes that phones now hold. \
             Use the file that is in service, or rotate as the runbook says"
        );
    }
    let mut document: DocumentMut = text::clean(&std::fs::read(file)?)?.parse()?;
    if config.site != site {
        document["site"] = toml_edit::value(i64::from(site));
    }
    Ok(document.to_string())
}

fn read<T>(path: &Path, parser: fn(&[u8]) -> Result<T>) -> Result<T> {
    let read = || parse(&std::fs::read(path)?, parser);
    read().with_context(|| format!("cannot use {}", path.display()))
}

fn parse<T>(bytes: &[u8], parser: fn(&[u8]) -> Result<T>) -> Result<T> {
    parser(text::clean(bytes)?.as_bytes())
}
