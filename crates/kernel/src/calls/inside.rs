//! For the simulator alone: the inside of calls, without their cryptography. No box is built with this.

use hushvault_protocol::AccountId;
use hushvault_protocol::envelope::{AnswerKey, Envelope};
use hushvault_protocol::exchange::Proof;
use hushvault_protocol::wire::Finish;

use super::ticket::Ticket;
use crate::context::Outcome;
use crate::keys::{AccountHash, Keys, TryId};
use crate::ledger::command::Attempt;
use crate::requests::{Operation, Request, Trying};

/// The key of a call's answers, and its message if it is a `Finish`.
pub fn look_inside(keys: &Keys, call: &[u8]) -> Option<(AnswerKey, Option<Finish>)> {
    match Envelope::of(call)? {
        Envelope::Open(envelope) => Some((keys.envelopes.open(envelope)?.answers, None)),
        Envelope::Finish(envelope) => {
            let (_, unsealed) = keys.envelopes.finish::<Ticket>(envelope)?;
            Some((unsealed.answers, Some(unsealed.message?)))
        }
    }
}

/// Makes load: right tries on an account's first record.
pub struct Rehearsal(AccountHash, Proof);

impl Rehearsal {
    pub fn new(keys: &Keys, account: &AccountId, proof: &Proof) -> Self {
        Self(keys.hash(account), proof.clone())
    }

    pub fn right_try(&self, number: u64) -> Request {
        let Self(account, proof) = self;
        let attempt = Attempt::new(*account, 1, TryId(number.to_le_bytes()), proof, proof);
        Request {
            account: *account,
            operation: Operation::Try(Trying {
                attempt,
                successor: None,
                earlier: Vec::new(),
            }),
        }
    }

    pub fn succeeded(outcome: &Outcome) -> bool {
        matches!(outcome, Outcome::Right { .. })
    }
}
