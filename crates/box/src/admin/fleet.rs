//! A box's signed word on which fleet it belongs to.

use hushvault_core::amendment::InForce;
use hushvault_core::charter::{Charter, PublicKey, Signature};
use hushvault_core::hardware::Chip;
use hushvault_core::keys::{Keys, fleet_id};
use hushvault_protocol::FleetId;
use hushvault_protocol::envelope::FleetKey;
use hushvault_protocol::fleet::{FleetFile, Gateway, RootKey};
use hushvault_protocol::format::Format;
use hushvault_protocol::signed_file::SignedFile;
use serde::{Deserialize, Serialize};

use crate::any_chip::AnyChip;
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

/// The admin port is plain HTTP. The chip's signature keeps whoever sits in between from passing off a
/// key of their own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedFleet {
    pub fleet: Fleet,
    pub chip: PublicKey,
    pub signature: Signature,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fleet's description did not come from the expected chip; do not ship its key")]
pub struct ForgedFleet;

impl Fleet {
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

    /// The file that the amendment with that serial ordered.
    pub fn later_file(&self, in_force: &InForce, serial: u32) -> Option<FleetFile> {
        let (_, edition) = in_force.editions().find(|(its, _)| *its == serial)?;
        Some(edition.replacing(self.file(Vec::new()), serial))
    }

    /// Nothing in it is the caller's, and so the founders' file, whose addresses nobody ordered, is never signed.
    /// A box that lags signs an older file, which the fleet has ordered too, and which phones have got past.
    pub(super) fn sign_latest_file(&self, keys: &Keys, committed: &InForce) -> Option<SignedFile> {
        let file = self.later_file(committed, committed.editions().next_back()?.0)?;
        Some(SignedFile::new(&file, |digest| {
            Authority::of_fleet(keys).sign(digest).0
        }))
    }

    /// Whether this is the fleet with that `id`, and its root made the signature.
    pub(super) fn signed(&self, id: FleetId, digest: &[u8; 32], signature: &Signature) -> bool {
        self.id == id && self.bears_out_its_id() && self.root_key.signed(digest, signature)
    }

    fn bears_out_its_id(&self) -> bool {
        self.id == fleet_id(&self.root_key, &self.charter)
    }

    fn digest(&self) -> [u8; 32] {
        blake3::derive_key(
            "hushvault 1 fleet description",
            &hushvault_core::encode(self),
        )
    }
}

impl SignedFleet {
    pub(crate) fn new(keys: &Keys, charter: &Charter, chip: &AnyChip) -> Self {
        let root = Authority::of_fleet(keys);
        let fleet = Fleet {
            id: keys.fleet(),
            root_key: root.public(),
            key: keys.public_key(),
            charter: charter.clone(),
        };
        Self {
            signature: chip.sign(&fleet.digest()),
            chip: chip.device().key.public(),
            fleet,
        }
    }

    /// `chip` must be known beforehand: read from the chip itself, or from the founder's own charter.
    pub fn verify(self, chip: &PublicKey) -> Result<Fleet, ForgedFleet> {
        let Self {
            fleet, signature, ..
        } = self;
        let genuine = chip.signed(&fleet.digest(), &signature)
            && fleet.charter.seat_of(chip).is_some()
            && fleet.bears_out_its_id();
        if genuine { Ok(fleet) } else { Err(ForgedFleet) }
    }
}
