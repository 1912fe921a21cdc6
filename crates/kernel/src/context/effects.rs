//! What the vault leaves for the box to carry out.

use bytes::Bytes;
use hushvault_protocol::wire::{Answer, Hint};

use crate::admission::Usage;
use crate::base::{RequestId, Seat};
use crate::disk::journal::JournalJob;
use crate::disk::store::StoreJob;
use crate::ledger::command::Matched;
use crate::ledger::record::{Locator, Sealed};
use crate::operator::Notice;

pub enum Effect {
    /// Frames may be lost, repeated or reordered.
    Send { to: Seat, frame: Bytes },
    /// Each request gets exactly one, within `tuning::OUTCOME_TICKS`.
    Outcome {
        request_id: RequestId,
        outcome: Outcome,
    },
    /// Run it with `Journal::run`. Only one is under way at a time.
    Journal(JournalJob),
    /// Run these with `Store::run`, in order. The core bounds how many wait.
    Store(StoreJob),
    /// For the operator's log. It names no account.
    Notice(Notice),
    /// Give these to `Recent::note_all`.
    Usage(Vec<Usage>),
}

/// How a request ends. It goes straight to the call that made the request.
pub enum Outcome {
    Answer(Answer),
    Hint(Hint),
    /// Where the record in force is.
    Located(Locator),
    /// An enrollment found a record there, which may be its own. With the guesses left.
    Taken(Locator, u8),
    Fetched(Option<Box<Sealed>>),
    Right {
        matched: Matched,
        guesses_left: u8,
    },
}

impl Outcome {
    /// For one of `Request::barriers`: this box has applied all that the log had committed when it was asked.
    pub fn passed_barrier(&self) -> bool {
        matches!(self, Self::Answer(Answer::NoAccount))
    }
}
