//! `fleet.json`: all that an app ships.

use serde::{Deserialize, Serialize};

use crate::FleetId;
use crate::format::Format;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetFile {
    #[serde(default)]
    pub version: Format<1>,
    pub fleet: FleetId,
    /// The pinned root certificate, in PEM.
    pub root: String,
    pub stretching: Stretching,
    /// The fleet's secrets are public. A client refuses it unless its caller allows test fleets.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub test_fleet: bool,
    /// For each site, its boxes as `host:port`. Boxes are numbered through all sites in this order.
    pub sites: Vec<Vec<String>>,
}

/// The Argon2id cost, fixed at founding: a change would make right passwords wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretching {
    pub memory_kib: u32,
    pub passes: u32,
    pub lanes: u32,
}

impl Stretching {
    /// RFC 9106's second recommendation.
    pub const STANDARD: Self = Self { memory_kib: 64 * 1024, passes: 3, lanes: 4 };
    /// The least that Argon2id allows, for load tests.
    pub const CHEAP: Self = Self { memory_kib: 8, passes: 1, lanes: 1 };
}
