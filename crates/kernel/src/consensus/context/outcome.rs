//! How a request ends, and why a host cannot give one request's outcome to another.

use std::sync::Arc;

use hushvault_protocol::Version;
use hushvault_protocol::moving::Destination;
use hushvault_protocol::wire::{Answer, Hint};

use crate::ledger::command::Matched;
use crate::ledger::funds::Funds;
use crate::ledger::rows::Found;

pub(crate) enum Decision {
    Answer(Answer),
    Hint(Hint),
    /// The account must be read again, and nothing has been proposed.
    Unread,
    /// For a ticket that has no record. With how far home is applied.
    Funds(Funds, u64),
    /// The record in force.
    Located(Box<Found>),
    /// The same, if it has taken effect since the request was made.
    Settled(Box<Found>),
    /// The same for a `finish` whose record has been replaced. Its phone gets a ticket for this one.
    Next {
        at: Box<Found>,
        has_turn: bool,
    },
    /// The same for a reset whose key did not fit a record that has been replaced. It is judged by this one.
    Replaced(Box<Found>),
    /// An enrollment found a record there, which may be its own. With the guesses left.
    Taken(Box<Found>, u8),
    /// The account has left for good, with so many guesses. Nothing else earns a voucher.
    Left(Destination, u8),
    /// It has not left, and is at this version, or else locked. Nothing else earns a notice.
    Stayed(Option<Version>),
    Right {
        matched: Matched,
        guesses_left: u8,
    },
}

/// A decision, on its way through the host to the call that made the request.
pub struct Outcome(Decision, Receipt);

/// A request and its maker each hold one of a pair. Otherwise a host could try its own password on its own account,
/// and hand the match to a wrong try on someone else's.
#[derive(Clone, Default)]
pub struct Receipt(Arc<()>);

impl Outcome {
    pub fn is_right(&self) -> bool {
        matches!(self.0, Decision::Right { .. })
    }
}

impl Receipt {
    pub(crate) fn decide(self, decision: Decision) -> Outcome {
        Outcome(decision, self)
    }

    pub(crate) fn redeem(self, Outcome(decision, other): Outcome) -> Decision {
        if Arc::ptr_eq(&self.0, &other.0) {
            decision
        } else {
            Decision::Hint(Hint::GaveUp)
        }
    }

    /// For one of `Request::barriers`: this box has applied all that the log had committed when it was made.
    pub fn passed_barrier(self, outcome: Outcome) -> bool {
        matches!(self.redeem(outcome), Decision::Answer(Answer::NoAccount))
    }
}
