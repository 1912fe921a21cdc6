//! Records: what the vault keeps for one account.

use hushvault_protocol::wire::NewRecord;
use hushvault_protocol::{EnrollmentId, Version, public_bytes};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::governance::keys::{AccountHash, Keys, TAG};

/// The version of a name that has never had a record.
pub const NO_VERSION: Version = 0;

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub enrollment_id: EnrollmentId,
    /// Its cost must be valid, or it may not fit.
    pub body: NewRecord,
}

public_bytes! {
    /// A record as a command proposes it, for one account alone.
    Sealed, 185
}

impl Sealed {
    pub(crate) fn open_proposed(&self, keys: &Keys, account: AccountHash) -> Option<Record> {
        let mut buffer = Zeroizing::new(self.0);
        postcard::from_bytes(keys.records.open(account.0, &[], &mut *buffer)?).ok()
    }
}

impl Record {
    pub fn seal_proposed(&self, keys: &Keys, account: AccountHash) -> Sealed {
        let mut sealed = Sealed([0; _]);
        let room = size_of::<Sealed>() - TAG;
        postcard::to_slice(self, &mut sealed.0[..room]).expect("a record fits");
        keys.records.seal(account.0, &[], &mut sealed.0);
        sealed
    }
}
