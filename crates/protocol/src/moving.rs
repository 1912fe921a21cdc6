//! How an account moves to a successor fleet, with its count.
//!
//! 1. The phone *parks* a record in the new fleet, where nothing is compared with it.
//! 2. The account *leaves* the old fleet, which erases its record and from then on signs a [`Voucher`] for anyone with a token.
//! 3. On that voucher it *arrives*: the parked record comes into force, with the guesses that were left.
//!
//! The fleets never talk. Of a name that has not left, the phone carries a [`Notice`], which ends a copy that is out of
//! date and hands a lock on.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::fleet::RootKey;
use crate::reset::ResetSecret;
use crate::wire::NewRecord;
use crate::{AccountId, EnrollmentId, FleetId, Version, public_bytes};

public_bytes! {
    /// Names the one fleet, and the one record in it, that an account's guesses go to.
    Destination, 16
}

impl Destination {
    /// With no record, only the count moves.
    pub fn new(fleet: &FleetId, record: Option<&EnrollmentId>) -> Self {
        let hash = Sha256::new_with_prefix(b"hushvault v5 destination")
            .chain_update(fleet.0)
            .chain_update(record.map_or(&[][..], |id| &id.0))
            .finalize();
        Self(std::array::from_fn(|at| hash[at]))
    }
}

/// The old fleet, as the app's file names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    pub fleet: FleetId,
    pub root: RootKey,
}

/// A fleet's word that it will never judge another guess for an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub to: Destination,
    pub guesses_left: u8,
    #[serde(with = "crate::bytes")]
    pub signature: [u8; 64],
}

impl Voucher {
    /// What the old fleet's root signs.
    pub fn digest(from: &FleetId, account: &AccountId, to: Destination, left: u8) -> [u8; 32] {
        let hash = Sha256::new_with_prefix(b"hushvault v5 voucher")
            .chain_update(from.0)
            .chain_update(to.0)
            .chain_update([left]);
        hash.chain_update(account.as_str()).finalize().into()
    }
}

/// A fleet's word that it will never give a voucher for a record of an account below some version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// `None` if the account is locked, which ends every version.
    pub version: Option<Version>,
    #[serde(with = "crate::bytes")]
    pub signature: [u8; 64],
}

impl Notice {
    /// The phone's own word. It counts only with a token that may delete the name, and so could end the copy anyway.
    pub fn unsigned(version: Version) -> Self {
        let (version, signature) = (Some(version), [0; _]);
        Self { version, signature }
    }

    /// What the old fleet's root signs.
    pub fn digest(from: &FleetId, account: &AccountId, version: Option<Version>) -> [u8; 32] {
        let hash = Sha256::new_with_prefix(b"hushvault v6 notice")
            .chain_update(from.0)
            .chain_update([u8::from(version.is_some())])
            .chain_update(version.unwrap_or_default().to_be_bytes());
        hash.chain_update(account.as_str()).finalize().into()
    }
}

/// Each is harmless to repeat, and is answered with the account's [`Whereabouts`].
#[derive(Clone, Serialize, Deserialize)]
pub enum Move {
    Park {
        id: EnrollmentId,
        /// Whose voucher it waits for, and the version there that it is a copy of.
        from: Predecessor,
        version: Version,
        record: NewRecord,
    },
    Leave {
        version: Version,
        to: Destination,
        /// A name with no record needs none.
        secret: Option<ResetSecret>,
    },
    Arrive {
        from: Predecessor,
        voucher: Voucher,
    },
    /// Asks the old fleet for a notice, and changes nothing.
    Ask,
    /// Gives it to the new one.
    Tell {
        from: Predecessor,
        notice: Notice,
    },
}

/// Where an account stands in one fleet, as of a moment after the call was made. Only the last two can be locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whereabouts {
    /// No record is in force. If one is parked for the predecessor that the call names, this is the version that it copies.
    Vacant(Version),
    Here(Version),
    /// Only to a `Park`: that very record is parked.
    Parked,
    /// This is for ever.
    Left(Voucher),
    /// From the predecessor that the call names. This is for ever too.
    Arrived,
    /// Only to an `Ask`: it has not left.
    Stayed(Notice),
}
