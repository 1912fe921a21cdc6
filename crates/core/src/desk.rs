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

/// The commands that a box must not pile up.
#[derive(Clone, Copy, Default)]
pub(crate) struct Waiting {
    pub attempts: usize,
    enrollments: usize,
}

#[derive(Default)]
struct Waiters {
    /// One for each of the batch's commands, in order.
    commands: Vec<Option<Ticket>>,
    barriers: Vec<Option<Ticket>>,
    counted: Waiting,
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
    /// Of the pending batches and the one that is gathering.
    waiting: Waiting,
    /// The latest time at which a batch that has since committed was sent.
    got_through: Option<Duration>,
    /// For the errands to collect.
    pub rulings: Vec<(Ticket, Ruling)>,
    pub delay: LogDelay,
}

impl Desk {
    pub fn commit(&mut self, cx: &Context, ticket: Option<Ticket>, command: Command) {
        if self.commands.len() >= MAX_BATCH {
            self.close(cx, Vec::new());
        }
        for count in [&mut self.waiting, &mut self.waiters.counted] {
            count.attempts += usize::from(matches!(command, Command::Attempt(_)));
            count.enrollments += usize::from(matches!(command, Command::Enroll(_)));
        }
        self.commands.push(command);
        self.waiters.commands.push(ticket);
    }

    pub fn barrier(&mut self, ticket: Option<Ticket>) {
        self.waiters.barriers.push(ticket);
    }

    pub fn waiting(&self) -> Waiting {
        self.waiting
    }

    /// Enrollments are large, and have only one log to go to. If it slows down, all who retry end up at it.
    pub fn is_full_of_enrollments(&self) -> bool {
        self.waiting.enrollments >= MAX_ENROLLMENTS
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

    /// The batches that the leader of `term` has not been sent, or has probably lost.
    ///
    /// A late batch is more often queued than lost, and sending all again would lengthen that queue. So only
    /// the newest goes again, and the others once something that followed them has committed.
    pub fn unsent(&mut self, cx: &Context, term: u64) -> Vec<Bytes> {
        let newest = self.pending.last_key_value().map(|(number, _)| *number);
        let lost = |number, at| {
            !cx.within(RESEND_TICKS, at) && (Some(number) == newest || Some(at) <= self.got_through)
        };
        let due = |(number, pending): &(&u64, &mut Pending)| {
            pending.sent.is_none_or(|(to, at)| to != term || lost(**number, at))
        };
        let batches = self.pending.iter_mut().filter(due).map(|(_, pending)| pending);
        let send = |pending: &mut Pending| {
            pending.sent = Some((term, cx.now));
            pending.batch.clone()
        };
        batches.map(send).collect()
    }

    /// One of this box's batches has been applied, with these rulings on its commands.
    pub fn committed(&mut self, now: Duration, number: u64, rulings: Vec<Ruling>) {
        let Some(Pending { waiters, closed, sent, .. }) = self.pending.remove(&number) else { return };
        self.waiting.less(&waiters);
        self.got_through = self.got_through.max(sent.map(|(_, at)| at));
        self.delay.committed(now, closed);
        let barriers = waiters.barriers.into_iter().map(|ticket| (ticket, Ruling::Passed));
        let all = waiters.commands.into_iter().zip(rulings).chain(barriers);
        self.rulings.extend(all.filter_map(|(ticket, ruling)| Some((ticket?, ruling))));
    }

    /// Stops sending the batches that nobody waits for any longer.
    pub fn give_up(&mut self, cx: &Context, serving: bool) {
        let over = |_: &u64, pending: &mut Pending| !serving || !cx.within(PATIENCE_TICKS, pending.closed);
        self.pending.extract_if(.., over).for_each(|(_, pending)| self.waiting.less(&pending.waiters));
    }
}

impl Waiting {
    fn less(&mut self, done: &Waiters) {
        self.attempts -= done.counted.attempts;
        self.enrollments -= done.counted.enrollments;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::Enrollment;
    use crate::fixtures::context;
    use crate::keys::AccountHash;
    use crate::record::Sealed;

    fn send_one(desk: &mut Desk, cx: &mut Context) {
        desk.barrier(None);
        cx.now += cx.pace.tick;
        desk.close_if_due(cx);
        assert_eq!(desk.unsent(cx, 1).len(), 1);
    }

    fn sent_again(desk: &mut Desk, cx: &mut Context, term: u64) -> Vec<u64> {
        cx.now += cx.ticks(RESEND_TICKS + 1);
        let number = |batch: Bytes| postcard::from_bytes::<Batch>(&batch).unwrap().number;
        desk.unsent(cx, term).into_iter().map(number).collect()
    }

    #[test]
    fn a_slow_log_is_sent_only_the_newest_batch_again_until_one_has_overtaken_the_others() {
        let (mut desk, mut cx) = (Desk::default(), context(3));
        (0..5).for_each(|_| send_one(&mut desk, &mut cx));
        assert_eq!(sent_again(&mut desk, &mut cx, 1), [5]);
        desk.committed(cx.now, 3, Vec::new());
        assert_eq!(sent_again(&mut desk, &mut cx, 1), [1, 2, 5]);
        assert_eq!(sent_again(&mut desk, &mut cx, 2), [1, 2, 4, 5]);
    }

    #[test]
    fn enrollments_fill_the_desk_until_they_commit_or_are_given_up() {
        let (mut desk, mut cx) = (Desk::default(), context(3));
        let enrollment =
            Enrollment { account: AccountHash::unused(0), version: 0, record: Sealed::ERASED.into() };
        for commits in [true, false, true] {
            for _ in 0..MAX_ENROLLMENTS {
                assert!(!desk.is_full_of_enrollments());
                desk.commit(&cx, None, Command::Enroll(enrollment.clone()));
            }
            cx.now += cx.pace.tick;
            desk.close_if_due(&mut cx);
            assert!(desk.is_full_of_enrollments());
            if commits { desk.committed(cx.now, desk.number, Vec::new()) } else { desk.give_up(&cx, false) }
        }
    }
}
