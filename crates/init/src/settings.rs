//! What the operator has written: `host.toml` for the init, and `config.toml` for the box.

use std::fs::File;
use std::io::{Read, read_to_string};
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, ensure};
use hushvault_control::{CHIP_FILE, HostKey};
use serde::Deserialize;

use crate::volume;

const MAX_FILE: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub key: HostKey,
    /// Where the operator's channel listens.
    pub control: SocketAddr,
    #[serde(default)]
    pub name_servers: Vec<IpAddr>,
    #[serde(default)]
    pub time_servers: Vec<String>,
    pub network: Vec<Network>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub interface: String,
    pub address: IpAddr,
    pub prefix: u8,
    pub router: Option<IpAddr>,
}

pub fn read_text(path: &str) -> Result<String> {
    let text = File::open(path).and_then(|file| read_to_string(file.take(MAX_FILE as u64 + 1)));
    let text =
        text.with_context(|| format!("cannot read {path}, which must be a plain file in UTF-8"))?;
    ensure!(text.len() <= MAX_FILE, "{path} is over 1 MiB");
    Ok(text)
}

impl Settings {
    pub fn read() -> Result<Self> {
        // The whole error would quote a line, which may have the key.
        toml::from_str(&read_text(volume::SETTINGS)?)
            .map_err(|error| anyhow::anyhow!("host.toml is wrong: {}", error.message()))
    }
}

/// The box checks the rest. These keep the chip's files out of what is emptied.
pub fn check_config(text: &str) -> Result<()> {
    ensure!(text.len() <= MAX_FILE, "the config is over 1 MiB");
    let config: toml::Table = text.parse().context("the config is not TOML")?;
    for (field, path) in [("chip", CHIP_FILE), ("disk", volume::DISK)] {
        let is_right = config.get(field).and_then(toml::Value::as_str) == Some(path);
        ensure!(
            is_right,
            "on the boot image, the config must have {field} = \"{path}\""
        );
    }
    ensure!(
        config.contains_key("tpm"),
        "on the boot image, the config must have a table [tpm]"
    );
    Ok(())
}

/// A config is sent whole, so an operator with an old copy would bring a stolen key back.
pub fn check_gateways(text: &str, revoked: &str) -> Result<()> {
    let config: toml::Table = text.parse()?;
    let listed = config.get("gateways").and_then(toml::Value::as_array);
    for id in listed.into_iter().flatten().filter_map(toml::Value::as_str) {
        ensure!(
            !revoked.lines().any(|it| it.eq_ignore_ascii_case(id)),
            "that config is an old copy, since the gateway {id} is revoked. Get the latest, or run `hushvault config revoke-gateway` for it"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_config_that_lists_a_revoked_gateway_is_refused_however_it_spells_it() {
        let listing = |id| check_gateways(&format!("gateways = ['00', {id}] # ab"), "ab\ncd\n");
        listing("'ef'").unwrap();
        for id in ["'ab'", "\"CD\"", "\"\\u0061b\""] {
            assert!(listing(id).unwrap_err().to_string().contains("is revoked"));
        }
    }

    #[test]
    fn a_config_must_keep_its_files_where_the_init_expects_them() {
        let good = "chip = \"/data/chip/chip\"\ndisk = \"/data/disk\"\n[tpm]\n";
        check_config(good).unwrap();
        check_config(&format!("\u{feff}{}", good.replace('\n', "\r\n"))).unwrap();
        for (from, to, complaint) in [
            ("/data/chip/", "/data/disk/", "must have chip ="),
            ("/data/disk", "/data", "must have disk ="),
            ("[tpm]", "", "[tpm]"),
            ("[tpm]", "[tpm", "not TOML"),
        ] {
            let refusal = check_config(&good.replace(from, to)).unwrap_err();
            assert!(refusal.to_string().contains(complaint), "{refusal}");
        }
    }
}
