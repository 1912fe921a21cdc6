//! The desk: where this box's own clients wait for one log.
//!
//! Commands and queries gather into a batch, which goes to the leader until it is seen committed. A query
//! adds nothing to its batch. That the batch commits is its read barrier: the ledger then reflects
//! everything that was acknowledged anywhere before the query came, with no clock trusted.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hushvault_protocol::TryId;
use hushvault_protocol::wire::Refusal;

use crate::command::{Batch, Command, Matched};
use crate::context::Context;
use crate::keys::AccountHash;
use crate::record::{Locator, Sealed};
use crate::{Ledger, Ticket, encode};

const MAX_WAITING: usize = 20_000;
const MAX_BATCH: usize = 1024;
const RESEND_TICKS: u32 = 40;
/// Before a batch is sent, and again after.
const PATIENCE_TICKS: u32 = 70;

/// From a conversation to the vault.
pub struct Ask {
    pub(crate) log: usize,
    pub(crate) want: Want,
}

pub(crate) enum Want {
    Commit(Command),
    Query(Query),
    /// The slot on this disk did not open.
    Record(Locator),
}

#[derive(Clone, Copy)]
pub(crate) enum Query {
    Begin(AccountHash, TryId),
    Status(AccountHash),
}

/// From the vault to a conversation.
pub struct Answer(pub(crate) Outcome);

pub(crate) enum Outcome {
    Located(Locator),
    Fetched(Option<Box<Sealed>>),
    Right {
        matched: Matched,
        guesses_left: u8,
    },
    Wrong {
        guesses_left: u8,
    },
    Active {
        guesses_left: u8,
    },
    Enrolled,
    /// An enrollment was there first, which may be this same one.
    Taken(Locator),
    Locked,
    NoAccount,
    Refused(Refusal),
    Unknown,
}

impl Outcome {
    pub const AGAIN: Self = Self::Refused(Refusal::Again);
}

#[derive(Default)]
struct Waiters {
    /// One for each of the batch's commands, in order.
    commands: Vec<Ticket>,
    queries: Vec<(Ticket, Query)>,
}

impl Waiters {
    fn len(&self) -> usize {
        self.commands.len() + self.queries.len()
    }
}

struct Pending {
    waiters: Waiters,
    batch: Bytes,
    closed: Duration,
    sent: Option<Sent>,
}

struct Sent {
    first: Duration,
    last: Duration,
    term: u64,
}

#[derive(Default)]
pub(crate) struct Desk {
    /// The batch that is still gathering.
    commands: Vec<Command>,
    waiters: Waiters,
    closes: Duration,
    number: u64,
    pending: BTreeMap<u64, Pending>,
    waiting: usize,
}

impl Desk {
    pub fn commit(&mut self, cx: &mut Context, ticket: Ticket, command: Command) {
        if self.make_room(cx, ticket) {
            self.commands.push(command);
            self.waiters.commands.push(ticket);
        }
    }

    pub fn query(&mut self, cx: &mut Context, ledger: &Ledger, ticket: Ticket, query: Query) {
        // An exchange may start from a stale ledger: it tells the client nothing, and the log judges its end.
        if let Query::Begin(account, try_id) = query
            && let Ok(locator) = ledger.admit(account, try_id)
        {
            cx.answer(ticket, Outcome::Located(locator));
        } else if self.make_room(cx, ticket) {
            self.waiters.queries.push((ticket, query));
        }
    }

    fn make_room(&mut self, cx: &mut Context, ticket: Ticket) -> bool {
        if self.waiting >= MAX_WAITING {
            cx.answer(ticket, Outcome::Refused(Refusal::Overload));
            return false;
        }
        if self.waiters.len() >= MAX_BATCH {
            self.close(cx);
        }
        self.waiting += 1;
        true
    }

    fn close(&mut self, cx: &Context) {
        self.number += 1;
        let batch =
            Batch { origin: cx.me, number: self.number, commands: std::mem::take(&mut self.commands) };
        let waiters = std::mem::take(&mut self.waiters);
        let pending = Pending { waiters, batch: encode(&batch).into(), closed: cx.now, sent: None };
        self.pending.insert(self.number, pending);
        self.closes = cx.now + cx.pace.batch / 2;
    }

    pub fn wake_at(&self) -> Option<Duration> {
        (self.waiters.len() > 0).then_some(self.closes)
    }

    /// Closes the batch if its time has come, and says whether it did.
    pub fn close_if_due(&mut self, cx: &Context) -> bool {
        let due = self.wake_at().is_some_and(|at| at <= cx.now);
        if due {
            self.close(cx);
        }
        due
    }

    /// The batches that the leader of `term` has not been sent, or may have lost.
    pub fn unsent(&mut self, cx: &Context, term: u64) -> Vec<Bytes> {
        let due = |sent: &Sent| sent.term != term || !cx.within(RESEND_TICKS, sent.last);
        let batches = self.pending.values_mut().filter(|pending| pending.sent.as_ref().is_none_or(due));
        let send = |pending: &mut Pending| {
            let first = pending.sent.as_ref().map_or(cx.now, |sent| sent.first);
            pending.sent = Some(Sent { first, last: cx.now, term });
            pending.batch.clone()
        };
        batches.map(send).collect()
    }

    /// One of this box's batches has been applied, with these outcomes for its commands.
    pub fn committed(&mut self, cx: &mut Context, ledger: &Ledger, number: u64, outcomes: Vec<Outcome>) {
        let Some(Pending { waiters, .. }) = self.pending.remove(&number) else { return };
        self.waiting -= waiters.len();
        for (ticket, outcome) in waiters.commands.into_iter().zip(outcomes) {
            cx.answer(ticket, outcome);
        }
        for (ticket, query) in waiters.queries {
            let outcome = match query {
                Query::Begin(account, try_id) => {
                    ledger.admit(account, try_id).map_or_else(|x| x, Outcome::Located)
                }
                Query::Status(account) => ledger.standing(account),
            };
            cx.answer(ticket, outcome);
        }
    }

    /// Lets go of those who have waited too long, or of everyone if the box has stopped `serving`.
    pub fn give_up(&mut self, cx: &mut Context, serving: bool) {
        if !serving && self.waiters.len() > 0 {
            self.close(cx);
        }
        let since = |pending: &Pending| pending.sent.as_ref().map_or(pending.closed, |sent| sent.first);
        let late = |_: &u64, pending: &mut Pending| !serving || !cx.within(PATIENCE_TICKS, since(pending));
        for (_, Pending { waiters, sent, .. }) in self.pending.extract_if(.., late).collect::<Vec<_>>() {
            self.waiting -= waiters.len();
            let refused = || Outcome::Refused(Refusal::NoMajority);
            // A command that has left this box may still commit, so it can no longer be called refused.
            for ticket in waiters.commands {
                cx.answer(ticket, if sent.is_some() { Outcome::Unknown } else { refused() });
            }
            waiters.queries.into_iter().for_each(|(ticket, _)| cx.answer(ticket, refused()));
        }
    }
}
