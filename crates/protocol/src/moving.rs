//! How an account moves to a successor fleet, with its count.
//!
//! 1. The phone *parks* a record in the new fleet, where nothing is compared with it. It hears `Parked` only once no
//!    rollback can undo that, which on TPMs takes 25 minutes.
//! 2. The account *leaves* the old fleet, which erases its record. Once no rollback can undo that either, it signs a
//!    [`Voucher`] for anyone with a token. Until then it answers `Objection::Moved`.
//! 3. On that voucher it *arrives*: the parked record comes into force, with the guesses that were left.
//!
//! The fleets never talk. Of a name that has not left, the phone carries an [`Identity`], which names the record and ends
//! a copy of any other, or a [`Notice`], which hands a lock on.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::fleet::RootKey;
use crate::pepper::PepperCheck;
use crate::reset::ResetSecret;
use crate::wire::NewRecord;
use crate::{AccountId, EnrollmentId, FleetId, Version, public_bytes};

public_bytes! {
    /// Names the one fleet, and the one record in it, that an account's guesses go to.
    Destination, 16
}

public_bytes! {
    /// Names one record in one opening of its vault. Unlike a version, no rollback gives it out again. It says nothing
    /// of the password.
    RecordName, 16
}

impl RecordName {
    /// No copy has it.
    pub const NONE: Self = Self([0; _]);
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
    /// What the old fleet's root signs.
    pub fn digest(from: &FleetId, account: &AccountId, version: Option<Version>) -> [u8; 32] {
        let hash = Sha256::new_with_prefix(b"hushvault v6 notice")
            .chain_update(from.0)
            .chain_update([u8::from(version.is_some())])
            .chain_update(version.unwrap_or_default().to_be_bytes());
        hash.chain_update(account.as_str()).finalize().into()
    }
}

/// A fleet's word that an account had not left, and which record it had, at a time when some copy existed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The greatest there is, if the name is locked and an order could still undo that.
    pub version: Version,
    pub record: RecordName,
    /// The caller's choice. Nobody knows a copy's name beforehand, so an older identity cannot end a newer copy.
    pub copy: RecordName,
    #[serde(with = "crate::bytes")]
    pub signature: [u8; 64],
}

impl Identity {
    /// What the old fleet's root signs.
    pub fn digest(&self, from: &FleetId, account: &AccountId) -> [u8; 32] {
        let hash = Sha256::new_with_prefix(b"hushvault v7 identity")
            .chain_update(from.0)
            .chain_update(self.version.to_be_bytes())
            .chain_update(self.record.0)
            .chain_update(self.copy.0);
        hash.chain_update(account.as_str()).finalize().into()
    }
}

/// Each is harmless to repeat, and is answered with the account's [`Whereabouts`].
#[derive(Clone, Serialize, Deserialize)]
pub enum Move {
    /// As `Offer`, from a released app that knows a record only by its version.
    Park {
        id: EnrollmentId,
        /// Whose voucher it waits for, and the version there that it is a copy of.
        from: Predecessor,
        version: Version,
        record: NewRecord,
    },
    /// For a name with no record, or from such an app.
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
    /// Asks the old fleet for an identity with this copy's name, and changes nothing. From here on they need format 7.
    Identify(RecordName),
    /// Ends the copy that the identity names, if that is of another record. Parks the one that comes with it.
    Offer {
        from: Predecessor,
        identity: Identity,
        copy: Option<(EnrollmentId, NewRecord)>,
    },
    /// As `Leave`, if the record still has this name.
    LeaveAs {
        version: Version,
        record: RecordName,
        to: Destination,
        secret: ResetSecret,
    },
    /// Asks after the copy of an earlier `Offer`, and changes nothing. It takes the key, and no password.
    Inquire {
        from: Predecessor,
        record: RecordName,
        id: EnrollmentId,
        pepper_check: Option<PepperCheck>,
    },
}

/// Where an account stands in one fleet, as of a moment after the call was made. `Arrived` and `Stayed` can be locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whereabouts {
    /// No record is in force. If one is parked for the predecessor that the call names, this is the version that it copies.
    Vacant(Version),
    Here(Version),
    /// Only to a `Park`, an `Offer` or an `Inquire`: that very record is parked, and no rollback can undo that.
    Parked,
    /// This is for ever.
    Left(Voucher),
    /// From the predecessor that the call names. This is for ever too.
    Arrived,
    /// Only to an `Ask`, or to an `Identify` of a locked name: it has not left.
    Stayed(Notice),
    Identified(Identity),
    /// Only to an `Offer`: a copy with this name is parked. Come again with an identity that names it.
    InTheWay(RecordName),
    /// Only to an `Offer` or an `Inquire`: the record is parked, and a rollback could still undo that. Come again later.
    Early,
}
