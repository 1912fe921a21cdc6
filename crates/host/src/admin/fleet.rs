//! A box's signed word on which fleet it belongs to.

use hushvault_kernel::charter::{Charter, PublicKey};
use hushvault_kernel::keys::Keys;
use hushvault_protocol::FleetId;
use hushvault_protocol::envelope::FleetKey;
use hushvault_protocol::fleet::{FleetFile, Gateway, RootKey};
use hushvault_protocol::format::Format;
use hushvault_protocol::signed_file::Document;
use serde::{Deserialize, Serialize};

use crate::certificates::Authority;

/// All that is public about a fleet. Every box of the fleet reports the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fleet {
    pub id: FleetId,
    pub root_key: PublicKey,
    /// What phones seal their calls to.
    pub key: FleetKey,
    pub charter: Charter,
}

/// A chip signs it, since a founder does not know the root yet. The admin port is plain HTTP, and whoever sits in
/// between could otherwise pass off a key of their own.
impl Document for Fleet {
    const PURPOSE: &str = "hushvault v2 fleet description";
}

impl Fleet {
    pub fn of(keys: &Keys) -> Self {
        Self {
            id: keys.fleet(),
            root_key: Authority::of_fleet(keys).public(),
            key: keys.public_key(),
            charter: keys.founding().charter.clone(),
        }
    }

    /// The one maker of `fleet.json`: founding writes this file, and a statement is checked against it. So a field
    /// that the file gains is checked from the day that it is added. Only addresses may be the caller's.
    pub fn file(&self, sites: Vec<Vec<Gateway>>) -> FleetFile {
        FleetFile {
            version: Format,
            fleet: self.id,
            root: Some(RootKey(self.root_key.0)),
            serial: 0,
            key: self.key,
            stretching: self.charter.stretching,
            least_stretching: self.charter.stretching,
            pepper: self.charter.pepper,
            test_fleet: self.charter.test_fleet,
            sites,
            nearest: None,
            gateway_roots: None,
        }
    }
}
