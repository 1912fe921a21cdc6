//! Sealed calls: from the bytes that a gateway delivers to the bytes that go back.
//!
//! A box keeps nothing between two calls. What an exchange needs travels in its [`ticket`], so any box can
//! finish what another has opened, and a gateway may deliver any call anywhere, any number of times.
//!
//! This is where the curve operations are, so a box runs it away from the vault's thread. Each stage takes a
//! batch, whose calls share the processor's vectors and nothing else. A lone call is a batch of one.

mod answering;
pub mod events;
mod finish;
mod moving;
mod open;
mod reading;
pub(crate) mod requests;
#[cfg(test)]
mod tests;
mod ticket;
mod ties;

use std::sync::Arc;
use std::time::SystemTime;

use hushvault_curves::arithmetic;
use hushvault_protocol::AccountId;
use hushvault_protocol::arithmetic::only;
use hushvault_protocol::bytes::Wiped;
use hushvault_protocol::envelope::{AnswerKey, Envelope, FinishEnvelope, Unsealed};
use hushvault_protocol::pace::{Pace, QuickSites};
use hushvault_protocol::token::{Bearer, Denial, IssuerKey, Issuers};
use hushvault_protocol::wire::{Answer, Finish, Hint, Objection, Open, Purpose, Reply, Ties};
use serde::Serialize;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

pub use self::answering::Requesting;
use self::answering::Waiting;
use self::finish::Finished;
pub use self::reading::{Extent, Reading};
pub use self::ticket::OpeningId;
pub(crate) use self::ticket::{Precedence, Ticket};
use crate::base::encode;
use crate::base::hardware::Position;
use crate::calls::requests::{Grant, Operation, Read, Request, unused};
use crate::governance::keys::Keys;
use crate::ledger::funds::Funds;
use crate::store::Shelf;

/// What a call is checked against. None of it matters for the count, so it may be slightly out of date.
#[derive(Clone, Copy)]
pub struct Circumstances<'a> {
    pub now: SystemTime,
    pub opening: OpeningId,
    pub issuers: &'a Issuers,
    pub shelf: &'a Arc<Shelf>,
}

/// With what a whole batch shares.
type At<'a> = (Circumstances<'a>, ticket::ShortOpening);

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
    /// Read what [`Reading::wants`], and give it to [`Reading::read`].
    Read(Box<Reading>),
}

/// A call that has opened, and whose token or ticket may be valid. Admission decides whether it goes on.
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
    Open(Ticket, (AccountId, Purpose), u64),
    Finish {
        ticket: Ticket,
        finish: Box<Finish>,
        ties: Ties,
        current: bool,
    },
    /// An `open` whose token names none of these. This box may have yet to hear of its issuer.
    UnknownIssuer(Vec<IssuerKey>),
}

/// The way back to one caller.
struct Line {
    keys: Arc<Keys>,
    shelf: Arc<Shelf>,
    /// How often it has read its account.
    reads: u8,
    answers: AnswerKey,
    opening: Arc<OpeningId>,
    /// If the call counts on its token or ticket.
    grant: Option<Grant>,
    funds: Funds,
    goes_first: bool,
    has_waited: bool,
    entropy: Zeroizing<[u8; 32]>,
    pace: Pace,
    quick_sites: QuickSites,
}

impl Call {
    /// Its answer will tell the phone this pace.
    pub fn with_pace(mut self, pace: Pace) -> Self {
        self.line.pace = pace;
        self
    }

    /// Its answer will tell the phone that the box is short of CPU.
    pub fn at_a_busy_box(mut self) -> Self {
        self.line.pace.is_busy = true;
        self
    }

    /// `entropy` must be fresh for every batch, even of the same bytes.
    pub fn unseal_all(
        keys: &Arc<Keys>,
        circumstances: Circumstances,
        calls: &[&[u8]],
        entropy: [u8; 32],
    ) -> Vec<Result<Self, Ending>> {
        let at = (circumstances, circumstances.opening.short(keys));
        let opening = Arc::new(circumstances.opening);
        let mut opens = unseal_opens(keys, at, calls).into_iter();
        let unseal = |(place, bytes): (usize, &&[u8])| {
            let unsealed = match Envelope::of(bytes).ok_or(Hint::Unreadable)? {
                Envelope::Open(_) => opens.next().expect("each open has a result"),
                Envelope::Finish(envelope) => unseal_finish(keys, at, envelope),
            };
            let Unsealed { message, answers } = unsealed.ok_or(Hint::Unreadable)?;
            let digest: [u8; 32] = Sha256::digest(bytes).into();
            let line = Line {
                keys: keys.clone(),
                shelf: circumstances.shelf.clone(),
                reads: 0,
                answers,
                opening: opening.clone(),
                grant: None,
                funds: Funds::Unstated,
                goes_first: false,
                has_waited: false,
                entropy: keys.harden(&entropy, place, &digest),
                pace: Pace::default(),
                quick_sites: QuickSites::default(),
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
            Content::Finish { current: false, .. } | Content::UnknownIssuer(_) => None,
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
                ties,
                current,
            } => finish::start(self.line, ticket, (*finish, ties), current, finished),
            Content::UnknownIssuer(known) => {
                // Log 0 is the first to enact an amendment.
                let stored = unused(0, Position::GENESIS);
                let read = Operation::Read(Read::UnknownIssuer(known));
                self.line.request_with(stored, read, Waiting::Answer)
            }
        }
    }
}

/// `None` if the envelope does not open.
type Opening = Option<Unsealed<Result<Content, Denial>>>;

/// One result for each call that has the shape of an `open`.
fn unseal_opens(keys: &Keys, at: At, calls: &[&[u8]]) -> Vec<Opening> {
    let Circumstances { issuers, now, .. } = at.0;
    let envelopes = calls.iter().filter_map(|bytes| match Envelope::of(bytes)? {
        Envelope::Open(envelope) => Some(envelope),
        Envelope::Finish(_) => None,
    });
    let envelopes = Vec::from_iter(envelopes);
    let opens = Vec::from_iter(keys.envelopes.open_all(arithmetic(), &envelopes));
    let messages = opens.iter().flatten().flat_map(|it| &it.message);
    let (tokens, fleet) = (Vec::from_iter(messages.map(|it| &*it.token)), keys.fleet());
    let mut bearers = issuers.verify_all(arithmetic(), &tokens, &fleet, now);
    let mut check = |open: &Open| match bearers.next().expect("each token has a verdict") {
        Err(Denial::UnknownKey) => Ok(Content::UnknownIssuer(issuers.keys().collect())),
        bearer => check_bearer(keys, at, open, bearer?),
    };
    let checked = opens.iter().map(|opened| {
        opened.as_ref().map(|it| Unsealed {
            message: it.message.as_ref().map(&mut check),
            answers: it.answers.clone(),
        })
    });
    checked.collect()
}

fn unseal_finish(keys: &Keys, at: At, envelope: FinishEnvelope) -> Opening {
    let (ticket, Unsealed { message, answers }) = Ticket::open(keys, envelope)?;
    let message = message.map(|finish| {
        if !ticket.scope.may_finish(&finish) {
            return Err(Denial::OutOfScope);
        }
        let (finish, ties) = finish.without_ties();
        Ok(Content::Finish {
            ties,
            current: ticket.is_current(at),
            ticket,
            finish: Box::new(finish),
        })
    });
    Some(Unsealed { message, answers })
}

fn check_bearer(keys: &Keys, at: At, open: &Open, bearer: Bearer) -> Result<Content, Denial> {
    // The name is the app's. Whoever could choose it by choosing the token would get ten guesses for each.
    if bearer.account != open.account {
        return Err(Denial::OtherAccount);
    }
    if !bearer.scope.may_open(open.purpose) {
        return Err(Denial::OutOfScope);
    }
    let ticket = Ticket::new(keys, at, &bearer);
    let asked = (bearer.account, open.purpose);
    Ok(Content::Open(ticket, asked, bearer.valid.end))
}

impl Content {
    fn caller(&self, keys: &Keys, now: SystemTime) -> Caller {
        let (Self::Open(ticket, ..) | Self::Finish { ticket, .. }) = self else {
            // Anyone can make such tokens, so all count as one.
            return Caller {
                token: [0; _],
                account: [0; _],
                expired: true,
            };
        };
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
            .update(&Wiped(encode(&(purpose, of))))
            .finalize_xof()
            .fill(&mut *bytes);
        bytes
    }

    fn ending(self, answer: Answer) -> Ending {
        let mut salt = self.random("answer's salt", &answer);
        // The key is this call's own, so the other 96 bits need only tell its replays apart.
        salt[..3].copy_from_slice(&self.pace.to_bytes());
        self.quick_sites.hide_in(&mut salt, &answer);
        let sealed = self.answers.seal(&answer, *salt);
        Ending {
            reply: Reply::Answer(sealed.into()),
            name: answer.into(),
        }
    }

    fn answer(self, answer: Answer) -> Step {
        Step::End(self.ending(answer))
    }
}
