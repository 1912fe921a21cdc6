//! For the simulator alone: the inside of calls, without their cryptography. No box is built with this.

use hushvault_protocol::envelope::{AnswerKey, Envelope};
use hushvault_protocol::wire::Finish;

use super::ticket::Ticket;
use crate::keys::Keys;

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
