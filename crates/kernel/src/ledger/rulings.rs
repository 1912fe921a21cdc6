//! What the ledger says: of a committed command, and of a try or an account that a box asks about.

use hushvault_protocol::Version;

use crate::governance::keys::TryId;
use crate::ledger::command::Matched;

/// What became of a committed command.
pub(crate) enum Ruling {
    Right(Matched),
    /// The try is wrong, and its lane holds it.
    Held,
    /// It is wrong, and only repeats the try with this id, which is counted or now held.
    Retyped(KnownBy, TryId),
    /// Nothing was compared: the attempt has no pardon for the try that the lane holds, the record is outdated,
    /// or the lane is crowded or has spent its allowance. Or a write names a round of the budgets that is over.
    Declined,
    Enrollment(Enrolling),
    /// It did nothing. It may rest on a token that has expired, or whose issuer this log has retired, or on too old a head.
    Void,
    /// Any other command, or a barrier.
    Passed,
}

/// What shows a try to repeat an earlier one.
#[derive(Clone, Copy)]
pub(crate) enum KnownBy {
    /// The one in this place of the call.
    Memo(u8),
    Tag,
}

/// What became of a committed enrollment.
#[derive(Debug, PartialEq)]
pub(crate) enum Enrolling {
    /// With the guesses left.
    Enrolled(u8),
    /// An enrollment was there first, which may be this same one. With its version and the guesses left.
    Taken(Version, u8),
    /// The account has no record, and is at another version than the enrollment named.
    Vacant(Version),
    /// The account is locked, or a change is under way.
    Barred(NoRecord),
    /// Its guesses have gone to another fleet.
    Left,
    /// A record is parked, which it may not evict.
    Parked,
    /// The budget for writes is spent.
    Full,
    /// The proposed record did not open.
    Unreadable,
}

/// Why an account has no record in force.
#[derive(Debug, PartialEq)]
pub(crate) enum NoRecord {
    NoAccount,
    Locked,
    /// The change to this version is under way. Whoever meets it must finish it, and then look again.
    Unsettled(Version),
}

/// The answer that a try gets from its home ledger alone, with no comparison.
#[derive(Debug, PartialEq)]
pub(crate) enum Known {
    Wrong {
        guesses_left: u8,
    },
    /// This try's change has taken effect.
    Changed,
    /// The record that it was made against has been replaced, and it was not counted.
    Superseded,
    NoRecord(NoRecord),
}
