//! Sealed calls: from the bytes that a gateway delivers to the bytes that go back.
//!
//! A box keeps nothing between two calls. What an exchange needs travels in its [`ticket`], so any box can
//! finish what another has opened, and a gateway may deliver any call anywhere, any number of times.
//!
//! This is where the curve operations are, so a box runs it away from the vault's thread. Each stage takes a
//! batch, whose calls share the processor's vectors and nothing else. A lone call is a batch of one.

mod finish;
mod open;
mod reading;
#[cfg(test)]
mod tests;
mod ticket;

use std::sync::Arc;
use std::time::SystemTime;

use hushvault_curves::arithmetic;
use hushvault_protocol::EnrollmentId;
use hushvault_protocol::arithmetic::only;
use hushvault_protocol::envelope::{AnswerKey, Envelope, FinishEnvelope, Unsealed};
use hushvault_protocol::pace::Pace;
use hushvault_protocol::reset::ResetCheck;
use hushvault_protocol::token::{Bearer, Denial, Issuers};
use hushvault_protocol::wire::{Answer, Finish, Hint, Objection, Open, Purpose, Reply};
use serde::Serialize;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use self::finish::{Finished, Unjudged};
use self::reading::Reader;
pub use self::reading::{Extent, Reading};
pub(crate) use self::ticket::{Precedence, Ticket};
use crate::base::encode;
use crate::context::{Decision, Outcome, Receipt};
use crate::keys::{AccountHash, Keys};
use crate::ledger::record::Locator;
use crate::requests::{Grant, Operation, Request};

/// What a call is checked against. None of it matters for the count, so it may be slightly out of date.
#[derive(Clone, Copy)]
pub struct Circumstances<'a> {
    pub now: SystemTime,
    pub era: u32,
    pub issuers: &'a Issuers,
}

/// How a call ends.
pub struct Ending {
    pub reply: Reply,
    /// The name of the answer or hint, for the metrics.
    pub name: &'static str,
}

impl From<Hint> for Ending {
    fn from(hint: Hint) -> Self {
        Self {
            reply: Reply::Hint(hint),
            name: hint.into(),
        }
    }
}

/// What to do next for a call. Each step takes the call along, so none can be taken twice.
pub enum Step {
    End(Ending),
    /// Give this to the vault, and its answer to [`Requesting::answered`].
    Request(Request, Requesting),
    /// Read what [`Reading::wants`], and give it to [`Reading::read_all`]. Failing that, a peer has the record.
    Read(Locator, Box<Reading>),
}

/// A call that has opened, and has a valid token or a ticket. Admission decides whether it goes on.
pub struct Call {
    pub caller: Caller,
    line: Line,
    content: Content,
}

/// All that admission may know of a call.
#[derive(Clone, Copy)]
pub struct Caller {
    /// Keyed hashes.
    pub token: [u8; 5],
    pub account: [u8; 5],
    /// Its ticket has expired.
    pub expired: bool,
}

enum Content {
    /// With the token's expiry.
    Open(Ticket, Purpose, u64),
    Finish {
        ticket: Ticket,
        finish: Box<Finish>,
        current: bool,
    },
}

/// The way back to one caller.
struct Line {
    keys: Arc<Keys>,
    answers: AnswerKey,
    era: u32,
    /// If the call counts on its token or ticket.
    grant: Option<Grant>,
    goes_first: bool,
    has_waited: bool,
    entropy: Zeroizing<[u8; 32]>,
    pace: Pace,
}

impl Call {
    /// Its answer will tell the phone this pace.
    pub fn with_pace(mut self, pace: Pace) -> Self {
        self.line.pace = pace;
        self
    }

    /// `entropy` must be fresh for every batch, even of the same bytes.
    pub fn unseal_all(
        keys: &Arc<Keys>,
        circumstances: Circumstances,
        calls: &[&[u8]],
        entropy: [u8; 32],
    ) -> Vec<Result<Self, Ending>> {
        let mut opens = unseal_opens(keys, circumstances, calls).into_iter();
        let unseal = |(place, bytes): (usize, &&[u8])| {
            let unsealed = match Envelope::of(bytes).ok_or(Hint::Unreadable)? {
                Envelope::Open(_) => opens.next().expect("each open has a result"),
                Envelope::Finish(envelope) => unseal_finish(keys, circumstances, envelope),
            };
            let Unsealed { message, answers } = unsealed.ok_or(Hint::Unreadable)?;
            let digest: [u8; 32] = Sha256::digest(bytes).into();
            let line = Line {
                keys: keys.clone(),
                answers,
                era: circumstances.era,
                grant: None,
                goes_first: false,
                has_waited: false,
                entropy: keys.harden(&entropy, place, &digest),
                pace: Pace::default(),
            };
            match message {
                None => Err(line.ending(Answer::Invalid(Objection::Malformed))),
                Some(Err(denial)) => Err(line.ending(Answer::Denied(denial))),
                Some(Ok(content)) => Ok(Self {
                    caller: content.caller(keys, circumstances.now),
                    line,
                    content,
                }),
            }
        };
        calls.iter().enumerate().map(unseal).collect()
    }

    pub fn unseal(
        keys: &Arc<Keys>,
        circumstances: Circumstances,
        bytes: &[u8],
        entropy: [u8; 32],
    ) -> Result<Self, Ending> {
        only(Self::unseal_all(keys, circumstances, &[bytes], entropy).into_iter())
    }

    pub fn start_all(calls: Vec<Self>) -> Vec<Step> {
        let finished = finish::exchanges(&calls);
        let start = |(call, finished): (Self, _)| call.start_with(finished);
        calls.into_iter().zip(finished).map(start).collect()
    }

    pub fn start(self) -> Step {
        only(Self::start_all(vec![self]).into_iter())
    }

    fn start_with(mut self, finished: Option<Finished>) -> Step {
        self.line.grant = match &self.content {
            Content::Finish { current: false, .. } => None,
            Content::Finish { ticket, .. } => Some(ticket.grant()),
            Content::Open(ticket, _, expiry) => Some(Grant {
                expiry: *expiry,
                is_ticket: false,
                ..ticket.grant()
            }),
        };
        match self.content {
            Content::Open(ticket, purpose, _) => open::start(self.line, ticket, purpose),
            Content::Finish {
                ticket,
                finish,
                current,
            } => finish::start(self.line, ticket, *finish, current, finished),
        }
    }
}

/// `None` if the envelope does not open.
type Opening = Option<Unsealed<Result<Content, Denial>>>;

/// One result for each call that has the shape of an `open`.
fn unseal_opens(keys: &Keys, circumstances: Circumstances, calls: &[&[u8]]) -> Vec<Opening> {
    let Circumstances { issuers, now, .. } = circumstances;
    let envelopes = calls.iter().filter_map(|bytes| match Envelope::of(bytes)? {
        Envelope::Open(envelope) => Some(envelope),
        Envelope::Finish(_) => None,
    });
    let envelopes = Vec::from_iter(envelopes);
    let opens = Vec::from_iter(keys.envelopes.open_all(arithmetic(), &envelopes));
    let messages = opens.iter().flatten().flat_map(|it| &it.message);
    let (tokens, fleet) = (Vec::from_iter(messages.map(|it| &*it.token)), keys.fleet());
    let mut bearers = issuers.verify_all(arithmetic(), &tokens, &fleet, now);
    let mut check = |open: &Open| {
        let bearer = bearers.next().expect("each token has a verdict")?;
        check_bearer(keys, circumstances, open, bearer)
    };
    let checked = opens.iter().map(|opened| {
        opened.as_ref().map(|it| Unsealed {
            message: it.message.as_ref().map(&mut check),
            answers: it.answers.clone(),
        })
    });
    checked.collect()
}

fn unseal_finish(keys: &Keys, circumstances: Circumstances, envelope: FinishEnvelope) -> Opening {
    let (ticket, Unsealed { message, answers }) = keys.envelopes.finish::<Ticket>(envelope)?;
    let message = message.map(|finish| {
        Ok(Content::Finish {
            current: ticket.is_current(circumstances),
            ticket,
            finish: Box::new(finish),
        })
    });
    Some(Unsealed { message, answers })
}

fn check_bearer(
    keys: &Keys,
    circumstances: Circumstances,
    open: &Open,
    bearer: Bearer,
) -> Result<Content, Denial> {
    // The name is the app's. Whoever could choose it by choosing the token would get ten guesses for each.
    if bearer.account != open.account {
        return Err(Denial::OtherAccount);
    }
    let ticket = Ticket::new(circumstances, keys.hash(&open.account), &bearer);
    Ok(Content::Open(ticket, open.purpose, bearer.valid.end))
}

impl Content {
    fn caller(&self, keys: &Keys, now: SystemTime) -> Caller {
        let (Self::Open(ticket, ..) | Self::Finish { ticket, .. }) = self;
        Caller {
            token: keys.short_name(&ticket.token.0),
            account: keys.short_name(&ticket.account.0),
            expired: ticket.has_expired(now),
        }
    }
}

impl Line {
    /// Should the entropy repeat, a replayed call may meet another record. So the bytes depend on what they are for.
    fn random<const N: usize>(&self, purpose: &str, of: &impl Serialize) -> Zeroizing<[u8; N]> {
        let mut bytes = Zeroizing::new([0; N]);
        blake3::Hasher::new_keyed(&self.entropy)
            .update(&Zeroizing::new(encode(&(purpose, of))))
            .finalize_xof()
            .fill(&mut *bytes);
        bytes
    }

    fn ending(self, answer: Answer) -> Ending {
        let mut salt = self.random("answer's salt", &answer);
        // The key is this call's own, so the other 104 bits need only tell its replays apart.
        salt[..3].copy_from_slice(&self.pace.to_bytes());
        let sealed = self.answers.seal(&answer, *salt);
        Ending {
            reply: Reply::Answer(sealed.into()),
            name: answer.into(),
        }
    }

    fn answer(self, answer: Answer) -> Step {
        Step::End(self.ending(answer))
    }

    fn request(self, account: AccountHash, operation: Operation, waiting: Waiting) -> Step {
        let (mut request, receipt) = Request::new(account, operation);
        request.era = Some(self.era);
        request.grant = self.grant;
        (request.goes_first, request.has_waited) = (self.goes_first, self.has_waited);
        Step::Request(request, Requesting(receipt, Box::new((self, waiting))))
    }
}

/// A call that waits for the vault.
pub struct Requesting(Receipt, Box<(Line, Waiting)>);

enum Waiting {
    /// For an answer that it only has to pass on.
    Answer,
    /// A try or a reset. If another write overtakes it, it may get its ticket back for the next record, with no
    /// more time to live.
    Finish {
        ticket: Ticket,
        /// Only a recovery has one.
        verdict: Option<Unjudged>,
        /// Only a change that keeps the key has one.
        kept_key: Option<ResetCheck>,
    },
    /// A reset with this key, which its ticket's record does not hold. It may need the record that has replaced that.
    Mismatch(ResetCheck),
    /// For an answer, or else for where the account's record is.
    Locator(Ticket),
    /// For an answer, or else for where the record is that was there first.
    Enrollment(EnrollmentId),
}

impl Requesting {
    pub fn answered_all(calls: Vec<(Self, Outcome)>) -> Vec<Step> {
        let go_on = |(call, outcome): (Self, _)| call.answered(outcome);
        calls.into_iter().map(go_on).collect()
    }

    pub fn answered(self, outcome: Outcome) -> Step {
        let (line, waiting) = *self.1;
        match (waiting, self.0.redeem(outcome)) {
            (
                Waiting::Finish {
                    verdict: Some(unjudged),
                    ..
                },
                Decision::Right {
                    matched,
                    guesses_left,
                },
            ) => line.answer(unjudged.release(matched, guesses_left)),
            (Waiting::Enrollment(id), Decision::Taken(at, guesses_left)) => {
                let reader = Reader::Enrollment { id, guesses_left };
                line.read(at, reader)
            }
            (
                Waiting::Locator(mut ticket),
                found @ (Decision::Located(at) | Decision::Settled(at)),
            ) => {
                if let Decision::Settled(_) = found {
                    ticket.precedence = Precedence::HasWaited;
                }
                let reader = Reader::Open(ticket, None);
                line.read(at, reader)
            }
            (
                Waiting::Finish {
                    mut ticket,
                    kept_key,
                    ..
                },
                Decision::Next { at, has_turn },
            ) => {
                ticket.precedence = if has_turn {
                    Precedence::HasTurn
                } else {
                    Precedence::HandedOn
                };
                let reader = Reader::Open(ticket, kept_key);
                line.read(at, reader)
            }
            (Waiting::Mismatch(key), Decision::Replaced(at)) => {
                let reader = Reader::Mismatch(key);
                line.read(at, reader)
            }
            (_, Decision::Answer(answer)) => line.answer(answer),
            (_, Decision::Hint(hint)) => Step::End(hint.into()),
            // Each of the others is for a kind of call that did not ask.
            _ => Step::End(Hint::GaveUp.into()),
        }
    }
}
