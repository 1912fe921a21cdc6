//! Records: what the vault keeps for one account, sealed into a slot of a flat file.

use hushvault_protocol::wire::NewRecord;
use hushvault_protocol::{EnrollmentId, Version, public_bytes};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::base::{LOGS, encode};
use crate::keys::{AccountHash, Keys, TAG};

pub type Slot = u32;

/// The version of a free slot.
pub const NO_VERSION: Version = 0;

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub enrollment_id: EnrollmentId,
    /// Its cost must be valid, or it may not fit.
    pub body: NewRecord,
}

public_bytes! {
    /// A record as it lies in its slot: the same bytes on every box.
    Sealed, 185
}

/// Tells a proposed record from its rivals. Only a box can seal one, so nobody can search for a twin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Digest([u8; 8]);

impl Sealed {
    pub const ERASED: Self = Self([0; Locator::LEN]);

    /// Bytes of the wrong length become a record that does not open.
    pub fn from_slice(bytes: &[u8]) -> Self {
        bytes.try_into().map_or(Self::ERASED, Self)
    }

    pub(crate) fn digest(&self) -> Digest {
        let hash = blake3::hash(&self.0);
        Digest(std::array::from_fn(|at| hash.as_bytes()[at]))
    }

    pub(crate) fn open_proposed(&self, keys: &Keys, account: AccountHash) -> Option<Record> {
        self.open(keys, account, &[])
    }

    fn open(&self, keys: &Keys, account: AccountHash, context: &[u8]) -> Option<Record> {
        let mut buffer = Zeroizing::new(self.0);
        postcard::from_bytes(keys.records.open(account.0, context, &mut *buffer)?).ok()
    }
}

impl Record {
    /// It opens in no slot, so an enrollment that lost its race can never pass for the one that won.
    pub fn seal_proposed(&self, keys: &Keys, account: AccountHash) -> Sealed {
        self.seal(keys, account, &[])
    }

    fn seal(&self, keys: &Keys, account: AccountHash, context: &[u8]) -> Sealed {
        let mut sealed = Sealed::ERASED;
        postcard::to_slice(self, &mut sealed.0[..Locator::LEN - TAG])
            .expect("a record fits its slot");
        keys.records.seal(account.0, context, &mut sealed.0);
        sealed
    }
}

/// Where a record lies on the disk, and what the ledger says must be there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Locator {
    pub log: u8,
    pub slot: Slot,
    pub(crate) account: AccountHash,
    pub version: Version,
    /// Of the entry that wrote the record. A fork that a rollback abandoned may have used the same version, but a term
    /// has one leader, and so one history.
    pub(crate) term: u64,
}

pub const RECORD_FILES: [&str; LOGS] = [
    "records-0",
    "records-1",
    "records-2",
    "records-3",
    "records-4",
];

impl Locator {
    pub const LEN: usize = 185;

    pub fn file(&self) -> &'static str {
        RECORD_FILES[usize::from(self.log)]
    }

    pub fn offset(&self) -> u64 {
        slot_offset(self.slot)
    }

    pub(crate) fn open(&self, keys: &Keys, sealed: &Sealed) -> Option<Record> {
        sealed.open(keys, self.account, &encode(self))
    }

    /// Binding the whole locator means that a disk can withhold a record but never lie about it.
    pub(crate) fn seal(&self, keys: &Keys, record: &Record) -> Sealed {
        record.seal(keys, self.account, &encode(self))
    }
}

pub(crate) fn slot_offset(slot: Slot) -> u64 {
    u64::from(slot) * Locator::LEN as u64
}

const _: () = assert!(size_of::<Sealed>() == Locator::LEN);
