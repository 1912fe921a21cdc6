//! The desk: gathers this box's commands for one log into batches, and sends each to the leader until it
//! is seen committed.
//!
//! A barrier adds nothing to its batch. Once the batch commits, the ledger reflects everything that was
//! acknowledged anywhere before the barrier was asked for, with no clock trusted.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::admission::{LogDelay, Sighting};
use crate::command::{Batch, Command};
use crate::context::Context;
use crate::errands::PATIENCE_TICKS;
use crate::ledger::rule::Ruling;
use crate::{Ticket, encode};

const MAX_BATCH: usize = 1024;
const MAX_ENROLLMENTS: usize = 384;
const RESEND_TICKS: u32 = 40;

#[derive(Default)]
struct Waiters {
    /// One for each of the batch's commands, in order.
    commands: Vec<Option<Ticket>>,
    barriers: Vec<Option<Ticket>>,
    enrollments: usize,
}

struct Pending {
    waiters: Waiters,
    batch: Bytes,
    closed: Duration,
    /// To the leader of which term, and when.
    sent: Option<(u64, Duration)>,
}

#[derive(Default)]
pub(crate) struct Desk {
    /// The batch that is still gathering.
    commands: Vec<Command>,
    waiters: Waiters,
    closes: Duration,
    number: u64,
    pending: BTreeMap<u64, Pending>,
    /// For the errands to collect.
    pub rulings: Vec<(Ticket, Ruling)>,
    pub delay: LogDelay,
}

impl Desk {
    pub fn commit(&mut self, cx: &Context, ticket: Option<Ticket>, command: Command) {
        if self.commands.len() >= MAX_BATCH {
            self.close(cx, Vec::new());
        }
        self.waiters.enrollments += usize::from(matches!(command, Command::Enroll(_)));
        self.commands.push(command);
        self.waiters.commands.push(ticket);
    }

    pub fn barrier(&mut self, ticket: Option<Ticket>) {
        self.waiters.barriers.push(ticket);
    }

    /// Enrollments are large, and have only one log to go to. If it slows down, all who retry end up at it, and
    /// their batches, sent again and again, would keep it slow.
    pub fn is_full_of_enrollments(&self) -> bool {
        let waiters = self.pending.values().map(|pending| &pending.waiters).chain([&self.waiters]);
        waiters.map(|waiters| waiters.enrollments).sum::<usize>() >= MAX_ENROLLMENTS
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.wake_at().is_none()
    }

    fn close(&mut self, cx: &Context, sightings: Vec<Sighting>) {
        self.number += 1;
        let commands = std::mem::take(&mut self.commands);
        let batch =
            encode(&Batch { origin: cx.me, number: self.number, seen: cx.seen, commands, sightings }).into();
        let waiters = std::mem::take(&mut self.waiters);
        self.pending.insert(self.number, Pending { waiters, batch, closed: cx.now, sent: None });
        self.closes = cx.now + cx.pace.batch / 4;
    }

    pub fn wake_at(&self) -> Option<Duration> {
        (!self.commands.is_empty() || !self.waiters.barriers.is_empty()).then_some(self.closes)
    }

    /// Closes the batch if its time has come, and says whether it did.
    pub fn close_if_due(&mut self, cx: &mut Context) -> bool {
        let due = self.wake_at().is_some_and(|at| at <= cx.now);
        if due {
            let sightings = std::mem::take(&mut cx.sightings);
            self.close(cx, sightings);
        }
        due
    }

    /// The batches that the leader of `term` has not been sent, or may have lost.
    pub fn unsent(&mut self, cx: &Context, term: u64) -> Vec<Bytes> {
        let due = |(to, at)| to != term || !cx.within(RESEND_TICKS, at);
        let batches = self.pending.values_mut().filter(|pending| pending.sent.is_none_or(due));
        let send = |pending: &mut Pending| {
            pending.sent = Some((term, cx.now));
            pending.batch.clone()
        };
        batches.map(send).collect()
    }

    /// One of this box's batches has been applied, with these rulings on its commands.
    pub fn committed(&mut self, now: Duration, number: u64, rulings: Vec<Ruling>) {
        let Some(Pending { waiters, closed, .. }) = self.pending.remove(&number) else { return };
        self.delay.committed(now, closed);
        let barriers = waiters.barriers.into_iter().map(|ticket| (ticket, Ruling::Passed));
        let all = waiters.commands.into_iter().zip(rulings).chain(barriers);
        self.rulings.extend(all.filter_map(|(ticket, ruling)| Some((ticket?, ruling))));
    }

    /// Stops sending the batches that nobody waits for any longer.
    pub fn give_up(&mut self, cx: &Context, serving: bool) {
        self.pending.retain(|_, pending| serving && cx.within(PATIENCE_TICKS, pending.closed));
    }
}
