//! Runs one call to its end: starts attempts, adds one when all have stalled, and decides the outcome.
//!
//! All attempts live in the call's own future. Once it returns or is dropped, none can send anything more.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use hushvault_protocol::Version;
use hushvault_protocol::wire::Refusal;
use tokio::time::{Instant, sleep_until};

use crate::attempt::{Call, Failure, Progress, Stage, Step};
use crate::plan::{Plan, Target};
use crate::{Client, Obstacle, Options, Outcome};

const MAX_ATTEMPTS_AT_ONCE: usize = 4;

/// How long `locked` waits for the verdict on a proof of the same try, which may be what locked the account.
const WAIT_FOR_LAST_VERDICT: Duration = Duration::from_secs(2);

/// Keeps the clock arithmetic in range whatever deadline is asked for.
const LONGEST_CALL: Duration = Duration::from_secs(24 * 60 * 60);

pub struct Failover<'a> {
    client: &'a Client,
    call: &'a Call<'a>,
    options: &'a Options,
    plan: Plan,
    deadline: Instant,
    attempts: Vec<Attempt<'a>>,
    /// A proof or an enrollment was sent on a connection that will never answer.
    lost_a_command: bool,
    /// A box has said `locked`, so no new attempt starts.
    locked: bool,
    obstacle: Obstacle,
    /// The latest version of the account that a box has shown. Every command that is awaited is for this one.
    version: Version,
}

struct Attempt<'a> {
    target: Target,
    step: Step<'a>,
    stalls_at: Instant,
    stalled: bool,
}

impl<'a> Failover<'a> {
    pub fn new(client: &'a Client, call: &'a Call<'a>, options: &'a Options, plan: Plan) -> Self {
        Self {
            client,
            call,
            options,
            plan,
            deadline: Instant::now() + options.deadline.min(LONGEST_CALL),
            attempts: Vec::new(),
            lost_a_command: false,
            locked: false,
            obstacle: Obstacle::Unreachable,
            version: call.only_from().unwrap_or(0),
        }
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub async fn run(&mut self) -> Outcome {
        loop {
            let now = Instant::now();
            if now >= self.deadline || self.is_hopeless() {
                return self.give_up();
            }
            if self.next_start().is_some_and(|start| start <= now) {
                self.start_attempt(now);
            }
            if let Some(watch) = &self.options.watch {
                watch.set(self.may_be_committed());
            }
            if let Some((attempt, result)) = self.next_event().await
                && let Some(outcome) = self.advance(attempt, result)
            {
                return outcome;
            }
        }
    }

    fn may_be_committed(&self) -> bool {
        self.lost_a_command || self.attempts.iter().any(|attempt| attempt.step.stage == Stage::Commit)
    }

    fn is_hopeless(&self) -> bool {
        self.attempts.is_empty() && (self.locked || self.plan.is_all_false())
    }

    fn give_up(&self) -> Outcome {
        if self.locked {
            Outcome::Locked
        } else if self.may_be_committed() {
            Outcome::Unknown
        } else {
            Outcome::Refused { reason: self.obstacle }
        }
    }

    /// Another attempt starts when the plan allows it and all that are running have stalled.
    fn next_start(&self) -> Option<Instant> {
        let chance = self.plan.next_chance().filter(|_| !self.locked)?;
        Some(self.attempts.iter().map(|attempt| attempt.stalls_at).fold(chance, Instant::max))
    }

    fn start_attempt(&mut self, now: Instant) {
        for attempt in self.attempts.iter_mut().filter(|attempt| !attempt.stalled) {
            attempt.stalled = true;
            self.plan.stalled(attempt.target);
        }
        let Some((target, number)) = self.plan.take(now) else { return };
        if self.attempts.len() == MAX_ATTEMPTS_AT_ONCE {
            self.abandon_least_promising(now);
        }
        self.wait_for(target, Step::connect(self.client, self.options.site, number));
    }

    fn abandon_least_promising(&mut self, now: Instant) {
        let promise = |index: &usize| (self.attempts[*index].step.stage, self.attempts[*index].stalls_at);
        if let Some(index) = (0..self.attempts.len()).min_by_key(promise) {
            let attempt = self.attempts.swap_remove(index);
            self.lost_a_command |= attempt.step.stage == Stage::Commit;
            self.plan.abandoned(attempt.target, now);
        }
    }

    fn wait_for(&mut self, target: Target, step: Step<'a>) {
        let stalls_at = Instant::now() + self.plan.patience(target, step.stage);
        self.attempts.push(Attempt { target, step, stalls_at, stalled: false });
    }

    /// Takes out the first attempt whose step ends, or gives `None` when it is time to look at the clock.
    async fn next_event(&mut self) -> Option<(Attempt<'a>, Result<Progress, Failure>)> {
        let wake = self.next_start().map_or(self.deadline, |start| start.min(self.deadline));
        let mut alarm = pin!(sleep_until(wake));
        poll_fn(|context| {
            for index in 0..self.attempts.len() {
                if let Poll::Ready(result) = self.attempts[index].step.work.as_mut().poll(context) {
                    return Poll::Ready(Some((self.attempts.swap_remove(index), result)));
                }
            }
            alarm.as_mut().poll(context).map(|()| None)
        })
        .await
    }

    fn advance(&mut self, attempt: Attempt<'a>, result: Result<Progress, Failure>) -> Option<Outcome> {
        if attempt.stalled && result.is_ok() {
            self.plan.was_only_slow();
        }
        if let Ok(Progress::Begun(.., version) | Progress::Vacant(_, version)) = result
            && version > self.version
        {
            self.move_on_to(version);
            if self.call.only_from().is_some() {
                return Some(Outcome::Refused { reason: Obstacle::Overtaken });
            }
        }
        let next = match result {
            Ok(Progress::Answered(outcome)) => return self.accept(attempt.target, outcome),
            Ok(Progress::Connected(connection) | Progress::Vacant(connection, _)) => {
                Ok(Step::ask(self.call, connection, self.version))
            }
            Ok(Progress::Begun(.., version)) if version < self.version => {
                Err(Failure::Refused { reason: Refusal::Again, retry_after: Duration::ZERO })
            }
            Ok(Progress::Begun(connection, share, _)) => Step::finish(self.call, connection, &share),
            Err(failure) => Err(failure),
        };
        match next {
            Ok(step) if step.stage == Stage::Commit && self.is_too_late(attempt.target) => {
                return Some(self.give_up());
            }
            Ok(step) => self.wait_for(attempt.target, step),
            Err(failure) => self.note_failure(&attempt, failure),
        }
        None
    }

    /// The box would have said so if a command for an earlier version had taken effect, and now none can. A key
    /// from one must not be reported either, since the same password may yet be counted wrong at this version.
    fn move_on_to(&mut self, version: Version) {
        for outdated in self.attempts.extract_if(.., |attempt| attempt.step.stage == Stage::Commit) {
            self.plan.abandoned(outdated.target, Instant::now());
        }
        (self.version, self.lost_a_command) = (version, false);
    }

    /// Boxes have been refusing, and not even another refusal could be back in time. One more command would
    /// only turn a clear `refused` into `unknown`.
    fn is_too_late(&self, target: Target) -> bool {
        let answer_due = Instant::now() + self.plan.patience(target, Stage::Share);
        self.obstacle >= Obstacle::NoMajority && !self.may_be_committed() && answer_due > self.deadline
    }

    fn accept(&mut self, target: Target, outcome: Outcome) -> Option<Outcome> {
        match outcome {
            Outcome::Locked => {
                self.locked = true;
                self.attempts.retain(|attempt| attempt.step.stage == Stage::Commit);
                self.deadline = self.deadline.min(Instant::now() + WAIT_FOR_LAST_VERDICT);
                None
            }
            // These would tell the caller that nothing was counted, which another attempt may have made untrue.
            Outcome::NoAccount | Outcome::Denied { .. } | Outcome::Invalid { .. }
                if self.may_be_committed() =>
            {
                self.plan.failed(target, Failure::Unanswered, Instant::now());
                None
            }
            outcome => Some(outcome),
        }
    }

    fn note_failure(&mut self, attempt: &Attempt, failure: Failure) {
        let turned_down = matches!(failure, Failure::Refused { .. });
        self.lost_a_command |= attempt.step.stage == Stage::Commit && !turned_down;
        self.obstacle = self.obstacle.max(match failure {
            Failure::Unreachable | Failure::Unanswered => Obstacle::Unreachable,
            Failure::FalseFleet => Obstacle::FalseFleet,
            Failure::Refused { reason: Refusal::NoMajority, .. } => Obstacle::NoMajority,
            Failure::Refused { reason: Refusal::AllowanceSpent, .. } => Obstacle::AllowanceSpent,
            Failure::Refused { .. } => Obstacle::Overload,
        });
        self.plan.failed(attempt.target, failure, Instant::now());
    }
}
