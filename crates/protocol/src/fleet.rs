//! `fleet.json`: all that an app ships.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::envelope::FleetKey;
use crate::format::Format;
use crate::pepper::PepperFingerprint;
use crate::{FleetId, public_bytes, text};

public_bytes! {
    /// The Ed25519 key that signs for the whole fleet.
    RootKey, 32
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetFile {
    pub version: Format<4>,
    pub fleet: FleetId,
    /// It signs later files. Without it, this file is never replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub root: Option<RootKey>,
    /// Of the amendment that made this file. The founders' has 0.
    #[serde(default)]
    pub serial: u32,
    /// Calls are sealed to this key, so it is what tells the fleet from an impostor.
    pub key: FleetKey,
    /// The cost for new records, and the one to try first for others.
    pub stretching: Stretching,
    /// The founders' cost. A broken box can sign files and answers, so clients take no cheaper one from either.
    pub least_stretching: Stretching,
    /// As in the charter. It must be there, if only as `null`, so that no slip turns the pepper off.
    #[serde(deserialize_with = "Option::deserialize")]
    pub pepper: Option<PepperFingerprint>,
    /// The fleet's secrets are public. A client refuses it unless its caller allows test fleets.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub test_fleet: bool,
    /// For each site, its gateways. They are not trusted: a false one can only fail to deliver.
    pub sites: Vec<Vec<Gateway>>,
    /// A name that DNS resolves to the nearest site, for a phone that does not know where it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nearest: Option<Gateway>,
    /// In PEM, the roots of the gateways' certificates, if they are not the web's usual ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway_roots: Option<String>,
    /// The fleet whose accounts move to this one. Only a file that an app ships may name one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<Box<FleetFile>>,
}

impl FleetFile {
    /// Parses the bytes of a `fleet.json`, with or without a byte order mark.
    pub fn from_json(bytes: impl AsRef<[u8]>) -> serde_json::Result<Self> {
        serde_json::from_str(text::decode(bytes.as_ref()).map_err(serde::de::Error::custom)?)
    }
}

/// It goes into the logs too, whose binary format can leave out no field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gateway {
    /// Such as `https://eu1.vault.example`, with no path.
    pub url: String,
    /// As `host:port`, if it takes datagrams.
    pub datagrams: Option<String>,
    /// Where its name leads, so that a phone need not wait for DNS. They may be stale.
    #[serde(default)]
    pub addresses: Vec<IpAddr>,
}

/// An Argon2id cost. Each record carries its own, since any other would make its right password wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretching {
    pub memory_kib: u32,
    pub passes: u32,
    pub lanes: u32,
}

impl Stretching {
    /// RFC 9106's second recommendation.
    pub const STANDARD: Self = Self {
        memory_kib: 64 * 1024,
        passes: 3,
        lanes: 4,
    };
    /// The least that Argon2id allows, for load tests.
    pub const CHEAP: Self = Self {
        memory_kib: 8,
        passes: 1,
        lanes: 1,
    };
    /// The most that a client accepts unless its app says otherwise, so that no record can exhaust a phone.
    pub const MOST: Self = Self {
        memory_kib: 256 * 1024,
        passes: 12,
        lanes: 255,
    };

    const MAX_MEMORY_KIB: u32 = 4 * 1024 * 1024;

    pub fn validate(self) -> Result<(), BadStretching> {
        let valid = (1..=255).contains(&self.passes)
            && (1..=255).contains(&self.lanes)
            && (8 * self.lanes..=Self::MAX_MEMORY_KIB).contains(&self.memory_kib);
        valid.then_some(()).ok_or(BadStretching)
    }

    /// In memory and in passes. More lanes than the least has would help a parallel attacker.
    pub fn lies_within(self, least: Self, most: Self) -> bool {
        (least.memory_kib..=most.memory_kib).contains(&self.memory_kib)
            && (least.passes..=most.passes).contains(&self.passes)
            && self.lanes <= least.lanes
    }

    /// The one with more work. Of two with the same, the one with more memory, and then with fewer lanes.
    pub fn or_dearer(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |cost| {
            let work = u64::from(cost.memory_kib) * u64::from(cost.passes);
            (work, cost.memory_kib, std::cmp::Reverse(cost.lanes))
        })
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "stretching needs 1 to 255 passes and lanes, and from 8 KiB a lane to 4 GiB; check the fleet file"
)]
pub struct BadStretching;
