//! The keys that a chip can erase. `docs/proofs.md` says why none goes while it is needed.

use std::collections::BTreeMap;

use hushvault_protocol::secret_bytes;
use serde::{Deserialize, Serialize};

secret_bytes! {
    /// Seals all that a box writes in one *epoch*. Once every chip has erased it, no copy of those files opens.
    EpochKey, 32
}

/// Names one key: the epoch's number, and then a fingerprint, since a rollback can give a number a second key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// Its key follows from the fleet's seed, and so is never erased.
    pub const FOUNDING: Self = Self(0);

    pub fn of(number: u32, key: &EpochKey) -> Self {
        let [a, b, c, d, ..] = blake3::derive_key("hushvault 1 epoch's name", key.expose());
        Self(u64::from(number) << 32 | u64::from(u32::from_le_bytes([a, b, c, d])))
    }

    pub fn number(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Keyring {
    pub erased: Erased,
    pub keys: BTreeMap<Epoch, EpochKey>,
}

/// The chip has no key of an epoch `below` this one, and takes none from a box in this `era` or an earlier one.
///
/// A later era's reopening may need one again, to read the last copy of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Erased {
    pub era: u32,
    pub below: u32,
}

impl Keyring {
    pub fn newest(&self) -> Epoch {
        self.keys.keys().next_back().copied().unwrap_or_default()
    }

    /// Whether it lacks that key, and would take it from a box in this era.
    pub(crate) fn wants(&self, epoch: Epoch, era: u32) -> bool {
        !self.keys.contains_key(&epoch)
            && (epoch.number() >= self.erased.below || era > self.erased.era)
    }
}
