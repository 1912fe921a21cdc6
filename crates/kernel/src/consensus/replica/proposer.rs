//! The proposer gathers this box's commands for one log into batches, and sends each to the leader until it
//! is seen committed.
//!
//! A barrier adds nothing to its batch. Once the batch commits, the ledger reflects everything that was
//! acknowledged anywhere before the barrier was asked for, with no clock trusted.

mod commit_times;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use postcard::ser_flavors::Size;

use self::commit_times::CommitTimes;
use crate::base::tuning::{
    COMMAND_BYTES, HEAD_BYTES, LATE_TICKS, MAX_BATCH_BYTES, MAX_ENROLLMENTS, PATIENCE_TICKS,
    RESEND_TICKS,
};
use crate::base::{RequestId, encode};
use crate::consensus::context::Context;
use crate::consensus::frames::Batch;
use crate::governance::operator::Proposals;
use crate::ledger::command::Command;
use crate::ledger::dates::Dateline;
use crate::ledger::head::Head;
use crate::ledger::rulings::Ruling;
use crate::ledger::stamps::{CarriedHeads, Stamps};

/// What became of the commands and barriers that requests wait for, in the log's order.
pub(crate) type Rulings = Vec<(RequestId, Ruling)>;

#[derive(Default)]
struct Waiters {
    /// One for each of the batch's commands, in order.
    commands: Vec<Option<RequestId>>,
    barriers: Vec<Option<RequestId>>,
    attempts: usize,
    enrollments: usize,
}

struct Pending {
    waiters: Waiters,
    batch: Bytes,
    closed: Duration,
    sent: Option<Sent>,
}

/// To the leader of one term.
#[derive(Clone, Copy)]
struct Sent {
    term: u64,
    first: Duration,
    last: Duration,
}

#[derive(Default)]
pub(crate) struct Proposer {
    /// The batch that is still gathering.
    commands: Vec<Command>,
    heads: CarriedHeads,
    stamps: Stamps,
    /// No fewer than its commands take.
    bytes: usize,
    waiters: Waiters,
    /// When the first of its tokens and tickets ends.
    expiry: Option<u64>,
    closes: Duration,
    /// When a batch was last closed before its beat.
    hurried: Duration,
    number: u64,
    pending: BTreeMap<u64, Pending>,
    /// Of the batches that have committed, the one that left last: when it first did, and its number.
    got_through: (Duration, u64),
    times: CommitTimes,
    /// Attempts that should have committed by the last tick.
    pub late_attempts: usize,
    pub totals: Proposals,
}

impl Proposer {
    /// The command must rest on what this box's ledgers show now.
    pub fn commit(&mut self, cx: &Context, request_id: Option<RequestId>, command: Command) {
        assert!(command.needs_head().is_none(), "it would take another's");
        self.gather(cx, request_id, command);
    }

    /// The same for a command that is ruled on a head.
    pub fn commit_with(
        &mut self,
        cx: &Context,
        request_id: Option<RequestId>,
        (command, head): (Command, &Head),
    ) {
        let account = command.needs_head().map(|(account, _)| account);
        assert!(account == Some(head.account), "every box would believe it");
        self.gather(cx, request_id, command);
        self.heads.push(head);
    }

    fn gather(&mut self, cx: &Context, request_id: Option<RequestId>, command: Command) {
        let bytes = postcard::serialize_with_flavor(&command, Size::default());
        let bytes = bytes.map_or(MAX_BATCH_BYTES, |it| COMMAND_BYTES.max(it));
        if self.bytes + bytes + self.heads.bytes() + HEAD_BYTES > MAX_BATCH_BYTES {
            self.close_now(cx);
        }
        if self.commands.is_empty() {
            (self.stamps, self.bytes) = (cx.seen.map(Into::into), 0);
        }
        self.bytes += bytes;
        self.waiters.attempts += usize::from(command.attempt().is_some());
        self.waiters.enrollments += usize::from(matches!(
            command,
            Command::Enroll(_) | Command::EnrollIn(..)
        ));
        self.commands.push(command);
        self.waiters.commands.push(request_id);
    }

    pub fn barrier(&mut self, request_id: Option<RequestId>) {
        self.waiters.barriers.push(request_id);
    }

    /// Closes the batch at the next poll, since a leader in another site does not keep this site's beat. It does so
    /// at most twice a beat.
    pub fn hurry(&mut self, cx: &Context) {
        if self.hurried + cx.tuning.batch / 2 <= cx.now {
            self.close_at_next_poll(cx);
        }
    }

    pub fn close_at_next_poll(&mut self, cx: &Context) {
        (self.closes, self.hurried) = (cx.now, cx.now);
    }

    /// What was proposed last rests on a token or ticket that ends then.
    pub fn expire_by(&mut self, expiry: u64) {
        self.expiry = self.expiry.into_iter().chain([expiry]).min();
    }

    /// Enrollments are large, and have only one log to go to. If it slows down, all who retry end up at it.
    pub fn is_full_of_enrollments(&self) -> bool {
        let waiters = self
            .pending
            .values()
            .map(|pending| &pending.waiters)
            .chain([&self.waiters]);
        waiters.map(|waiters| waiters.enrollments).sum::<usize>() >= MAX_ENROLLMENTS
    }

    /// How long a commit takes at present: as long as the last one took, or as the next has waited. `unmeasured`
    /// stands in for a last one that is too old to go by.
    pub fn commit_time(&self, cx: &Context, unmeasured: Duration) -> Duration {
        let last = self.is_measured(cx).then(|| self.times.last());
        // A batch that a later one has overtaken is lost, and says nothing of the log's pace.
        let next = self.pending.range(self.got_through.1..).next();
        let waited = next.map_or(Duration::ZERO, |(_, it)| cx.now - it.closed);
        waited.max(last.unwrap_or(unmeasured))
    }

    /// Whether the last commit is recent enough to go by.
    pub fn is_measured(&self, cx: &Context) -> bool {
        (self.times.last_at()).is_some_and(|at| cx.within(RESEND_TICKS, at))
    }

    pub fn last_commit_time(&self) -> Duration {
        self.times.last()
    }

    pub fn usual_commit_time(&self) -> Duration {
        self.times.usual()
    }

    /// Only the numbers go on, since an old batch may yet commit.
    pub fn forget(&mut self) {
        let Self { number, totals, .. } = std::mem::take(self);
        (self.number, self.totals) = (number, totals);
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.wake_at().is_none()
    }

    /// Closes the batch, if it has any commands, before its time.
    pub fn close_now(&mut self, cx: &Context) {
        if !self.commands.is_empty() {
            self.close(cx);
        }
    }

    fn close(&mut self, cx: &Context) {
        self.number += 1;
        if let Some(expiry) = self.expiry.take()
            && self.commands.iter().any(Command::rests_on_a_token)
        {
            let date = cx.date;
            (self.commands).insert(0, Command::Dateline(Dateline { date, expiry }));
            self.waiters.commands.insert(0, None);
        }
        let commands = std::mem::take(&mut self.commands);
        let batch = encode(&Batch {
            origin: cx.me,
            number: self.number,
            seen: cx.seen,
            stamps: std::mem::take(&mut self.stamps),
            commands,
            heads: std::mem::take(&mut self.heads),
        })
        .into();
        let waiters = std::mem::take(&mut self.waiters);
        self.pending.insert(
            self.number,
            Pending {
                waiters,
                batch,
                closed: cx.now,
                sent: None,
            },
        );
    }

    pub fn wake_at(&self) -> Option<Duration> {
        (!self.commands.is_empty() || !self.waiters.barriers.is_empty()).then_some(self.closes)
    }

    /// Closes the batch if its time has come, and says whether it did.
    pub fn close_if_due(&mut self, cx: &mut Context) -> bool {
        let due = self.wake_at().is_some_and(|at| at <= cx.now);
        if due {
            self.close(cx);
        }
        if self.closes <= cx.now {
            // Just in time for the next entry of a leader in this site.
            self.closes = cx.host.next_beat(cx, cx.tuning.batch / 10);
        }
        due
    }

    /// The batches that the leader of `term` has not been sent, or has probably lost.
    ///
    /// A late batch is more often queued than lost, and sending all again would lengthen that queue. So only
    /// the newest goes again, and the others once something that followed them has committed.
    pub fn unsent(&mut self, cx: &Context, term: u64) -> Vec<Bytes> {
        let newest = self.pending.last_key_value().map(|(number, _)| *number);
        let lost = |number, last| {
            !cx.within(RESEND_TICKS, last)
                && (Some(number) == newest || (last, number) < self.got_through)
        };
        let send = |(&number, pending): (_, &mut Pending)| {
            let first = match pending.sent.filter(|sent| sent.term == term) {
                Some(sent) => lost(number, sent.last).then_some(sent.first)?,
                None => cx.now,
            };
            pending.sent = Some(Sent {
                term,
                first,
                last: cx.now,
            });
            Some(pending.batch.clone())
        };
        self.pending.iter_mut().filter_map(send).collect()
    }

    /// One of this box's batches has been applied, with these rulings on its commands.
    pub fn committed(&mut self, now: Duration, number: u64, rulings: Vec<Ruling>) -> Rulings {
        let Some(Pending {
            waiters,
            closed,
            sent,
            ..
        }) = self.pending.remove(&number)
        else {
            return Vec::new();
        };
        // It may be the first copy that has committed, so a later one proves nothing.
        self.got_through = self
            .got_through
            .max(sent.map_or_else(Default::default, |sent| (sent.first, number)));
        self.totals.commits += 1;
        self.totals.commit_time = self.totals.commit_time.saturating_add(now - closed);
        self.times.record(now, now - closed);
        let barriers = waiters
            .barriers
            .into_iter()
            .map(|request_id| (request_id, Ruling::Passed));
        let all = waiters.commands.into_iter().zip(rulings).chain(barriers);
        all.filter_map(|(request_id, ruling)| Some((request_id?, ruling)))
            .collect()
    }

    /// Stops sending the batches that nobody waits for any longer, and counts what is late.
    pub fn tick(&mut self, cx: &Context, serving: bool) {
        self.pending
            .retain(|_, pending| serving && cx.within(PATIENCE_TICKS, pending.closed));
        // Distance is no backlog. But a queue that never drains must not pass for distance.
        let due =
            (self.times.usual() * 3 / 2).clamp(cx.ticks(LATE_TICKS), 2 * cx.ticks(LATE_TICKS));
        let late = (self.pending.values()).take_while(|pending| pending.closed + due < cx.now);
        self.late_attempts = late.map(|pending| pending.waiters.attempts).sum();
    }
}

#[cfg(test)]
mod tests {
    use hushvault_protocol::exchange::Proof;

    use super::*;
    use crate::fixtures::context;
    use crate::governance::keys::{AccountHash, TryId};
    use crate::ledger::command::{Attempt, Enrollment};
    use crate::ledger::record::Sealed;

    fn send_one(proposer: &mut Proposer, cx: &mut Context) {
        proposer.barrier(None);
        cx.situation.now += cx.tuning.tick;
        proposer.close_if_due(cx);
        assert_eq!(proposer.unsent(cx, 1).len(), 1);
    }

    fn sent_again(proposer: &mut Proposer, cx: &mut Context, term: u64) -> Vec<u64> {
        cx.situation.now += cx.ticks(RESEND_TICKS + 1);
        let number = |batch: Bytes| postcard::from_bytes::<Batch>(&batch).unwrap().number;
        proposer.unsent(cx, term).into_iter().map(number).collect()
    }

    #[test]
    fn a_slow_log_is_sent_only_the_newest_batch_again_until_one_has_overtaken_the_others() {
        let (mut proposer, mut cx) = (Proposer::default(), context(3));
        (0..5).for_each(|_| send_one(&mut proposer, &mut cx));
        assert_eq!(sent_again(&mut proposer, &mut cx, 1), [5]);
        proposer.committed(cx.now, 3, Vec::new());
        assert_eq!(sent_again(&mut proposer, &mut cx, 1), [1, 2, 5]);
        assert_eq!(sent_again(&mut proposer, &mut cx, 2), [1, 2, 4, 5]);
    }

    #[test]
    fn a_batch_that_was_sent_again_in_vain_does_not_make_the_others_look_lost() {
        let (mut proposer, mut cx) = (Proposer::default(), context(3));
        send_one(&mut proposer, &mut cx);
        assert_eq!(sent_again(&mut proposer, &mut cx, 1), [1]);
        (0..3).for_each(|_| send_one(&mut proposer, &mut cx));
        assert_eq!(sent_again(&mut proposer, &mut cx, 2), [1, 2, 3, 4]);
        proposer.committed(cx.now, 1, Vec::new());
        assert_eq!(sent_again(&mut proposer, &mut cx, 2), [4]);
    }

    #[test]
    fn a_commit_takes_as_long_as_the_last_did_or_the_next_has_waited() {
        let (mut proposer, mut cx) = (Proposer::default(), context(3));
        let ticks = |proposer: &Proposer, cx: &Context| {
            let time = proposer.commit_time(cx, cx.ticks(1));
            time.as_millis() / cx.tuning.tick.as_millis()
        };
        (0..3).for_each(|_| send_one(&mut proposer, &mut cx));
        cx.situation.now += cx.ticks(5);
        assert_eq!(ticks(&proposer, &cx), 7);
        proposer.committed(cx.now, 3, Vec::new());
        cx.situation.now += cx.ticks(RESEND_TICKS);
        assert_eq!(ticks(&proposer, &cx), 5, "the first two are lost");
        cx.situation.now += cx.ticks(1);
        assert_eq!(ticks(&proposer, &cx), 1);
    }

    #[test]
    fn attempts_are_a_backlog_only_once_they_are_late() {
        let (mut proposer, mut cx) = (Proposer::default(), context(3));
        let proof = Proof::new([0; _]);
        proposer.commit(
            &cx,
            None,
            Command::Attempt(Attempt::new(
                &cx.keys,
                (AccountHash::unused(0), 1, TryId([0; _])),
                &proof,
                &proof,
            )),
        );
        proposer.close_if_due(&mut cx);
        let late = [LATE_TICKS, 1, PATIENCE_TICKS].map(|ticks| {
            cx.situation.now += cx.ticks(ticks);
            proposer.tick(&cx, true);
            proposer.late_attempts
        });
        assert_eq!(late, [0, 1, 0]);
    }

    #[test]
    fn enrollments_fill_the_proposer_until_they_commit_or_are_given_up() {
        let (mut proposer, mut cx) = (Proposer::default(), context(3));
        let enrollment = Enrollment {
            account: AccountHash::unused(0),
            id: TryId([0; _]),
            version: 0,
            record: Sealed([0; _]).into(),
            may_evict: false,
        };
        let head = Head::vacant(enrollment.account, Default::default());
        for commits in [true, false, true] {
            for _ in 0..MAX_ENROLLMENTS {
                assert!(!proposer.is_full_of_enrollments());
                proposer.commit_with(&cx, None, (Command::Enroll(enrollment.clone()), &head));
            }
            cx.situation.now += cx.tuning.tick;
            proposer.close_if_due(&mut cx);
            assert!(proposer.is_full_of_enrollments());
            if commits {
                proposer.committed(cx.now, proposer.number, Vec::new());
            } else {
                proposer.tick(&cx, false)
            }
        }
    }
}
