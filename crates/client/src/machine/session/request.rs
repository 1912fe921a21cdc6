//! The request in progress: its states, its start and its ends.

use std::collections::HashMap;
use std::time::Duration;

use hushvault_protocol::Version;
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::scope::Scope;
use hushvault_protocol::wire::Purpose;

use super::{Asked, State};
use crate::machine::attempt::Attempt;
use crate::machine::bookmark::{Bookmark, Write};
use crate::machine::memory::Typo;
use crate::machine::operation::{Goal, Operation};
use crate::machine::timing::TICKET_LIFE;
use crate::machine::{AppRequest, StretchResult, Turn};
use crate::password::Terms;
use crate::pepper::{Checks, Stake};
use crate::{Field, Obstacle, Outcome};

pub struct Running {
    pub operation: Operation,
    pub step: Step,
    pub attempt: Option<Attempt>,
    /// An earlier request left the attempt in doubt.
    pub is_repeat: bool,
    /// Another fleet answers for the account. No record here is in force, so it sends no `Finish`, and confirms no write.
    pub is_superseded: bool,
    /// When it began, the bookmark was of the app's latest write.
    pub knows_latest: bool,
    /// As of this version, no write in doubt has made its password wrong.
    pub cleared: Option<Version>,
    /// Which of the bookmark's writes were done at this version, as far as it has asked.
    pub traced: (Version, HashMap<Write, bool>),
    /// What it needs a ticket for.
    pub purpose: Purpose,
    pub started: Duration,
    pub clock: Clock,
    pub retries: Retries,
}

/// How things stood when the app made a request.
pub struct Announced {
    /// The bookmark was of the app's latest write.
    pub knows_latest: bool,
    /// The receipt has been saved, if it had to be.
    pub may_begin: bool,
}

#[derive(Clone, Copy)]
pub enum Step {
    /// Opening, stretching beside it, and finishing once both are done.
    Acting,
    /// Asking what became of a try or a write.
    Recalling(Subject),
    /// That answer had no version. A recall of this unused id hears the present one.
    Dating(Subject, Fate, ResetId),
    /// That fate did not show whose record is in force, so it asks about this write too.
    Tracing(Subject, Write),
}

#[derive(Clone, Copy)]
pub enum Subject {
    /// The request's attempt, and what to do if that may yet take effect.
    Own(IfAlive),
    /// The bookmark's last write.
    Bookmark,
    /// An earlier try with the same password.
    Typo(Typo),
}

#[derive(Clone, Copy)]
pub enum IfAlive {
    GoOn,
    /// Go on with the same attempt even if it is dead, since the fleet must know that it has lost a race.
    Persist,
    /// Another write is in its way.
    GiveUp,
    /// The account can take no further record.
    Reject,
}

#[derive(Clone, Copy)]
pub enum Fate {
    Unseen,
    Wrong { guesses_left: u8 },
    Changed,
    Enrolled { guesses_left: u8 },
}

/// Stretching does not count against the deadline.
#[derive(Clone, Copy)]
pub enum Clock {
    Stopped { left: Duration },
    Stretching { left: Duration, field: Field },
    Running { deadline: Duration },
}

#[derive(Default)]
pub struct Retries {
    /// How many `Finish` calls it has sealed since a box last proved that it has the record. A fresh `x` earns no more.
    pub finishes: u8,
    /// How often a ticket has proved useless, and when to open again after the last.
    pub agains: u32,
    pub reopen_at: Option<Duration>,
    /// Its tickets must be for the current record: one has shown another pepper or an older version, or a reset has found the allowance spent.
    pub needs_current: bool,
    /// Its first ticket is from before it began, and so may be for a record that had long been replaced.
    pub had_a_ticket: bool,
    pub told: Option<Obstacle>,
}

pub enum Ending {
    Prepared,
    With(Outcome),
}

impl Running {
    pub fn is_preparing(&self) -> bool {
        self.operation.goal == Goal::Prepare
    }

    pub fn attempt_in_doubt(&self) -> Option<&Attempt> {
        self.attempt.as_ref().filter(|it| it.unsettled > 0)
    }

    pub fn try_in_doubt(&self) -> Option<&Attempt> {
        self.attempt_in_doubt().filter(|it| it.share().is_some())
    }

    pub fn deadline(&self) -> Option<Duration> {
        match self.clock {
            Clock::Running { deadline } => Some(deadline),
            Clock::Stopped { .. } | Clock::Stretching { .. } => None,
        }
    }

    pub fn stretched(&mut self, result: StretchResult) {
        if let Clock::Stretching { left, field } = self.clock {
            self.clock = Clock::Stopped { left };
            self.operation.stretched(field, result);
        }
    }
}

impl State {
    pub(super) fn restore(&mut self, stored: Bookmark) {
        self.memory.set_bookmark(match self.memory.bookmark() {
            Some(own) => own.merged(stored),
            None => stored,
        });
    }

    pub(super) fn start(&mut self, request: AppRequest, turn: &mut Turn) -> Option<Ending> {
        self.abandon();
        let is_superseded = std::mem::take(&mut self.is_superseded);
        let (only_looks, writes) = (request.only_looks(), request.writes());
        if !only_looks {
            self.memory.outcome_arrived(true);
            self.password_set_at = None;
        }
        if let AppRequest::Resume { receipt } = &request {
            let Some(stored) = Bookmark::parse(receipt, &self.binding) else {
                let reason = "the receipt is damaged, or for another account or fleet".into();
                return Some(Ending::With(Outcome::Invalid { reason }));
            };
            self.restore(stored);
        }
        let announced = self.announced.take_if(|_| !only_looks);
        let Announced {
            knows_latest,
            may_begin,
        } = announced.unwrap_or_else(|| self.announce(&request));
        let operation = match self.operation(request) {
            Ok(operation) => operation,
            Err(reason) => return Some(Ending::With(Outcome::Invalid { reason })),
        };
        let attempt = self.memory.take_up(&operation.intent);
        let purpose = match operation.goal {
            // A status is invalid if the key may be in a predecessor that the file leaves out.
            Goal::Delete if attempt.is_none() && self.fleet.file().predecessor.is_none() => {
                Purpose::Status
            }
            _ => operation.purpose(),
        };
        let subject = match &attempt {
            _ if operation.goal == Goal::Resume => Some(Subject::Bookmark),
            Some(_) => (purpose == Purpose::Exchange).then_some(Subject::Own(IfAlive::GoOn)),
            None => self.memory.typo(&operation.intent).map(Subject::Typo),
        };
        self.courier.set_preparing(operation.goal == Goal::Prepare);
        // An older ticket could pass it off as earlier than a reset that ended before it, whose password would then stay.
        if operation.resets() {
            (self.ticket, self.asked) = (None, None);
        }
        let is_new = attempt.is_none() && subject.is_none();
        match &mut self.asked {
            // The person was quicker than the preparation, whose `open` will do. A status needs one of its own.
            Some(Asked::Open {
                purpose: asked,
                early,
            }) if *asked == purpose && purpose != Purpose::Status && is_new => {
                *early = true;
            }
            _ => self.stop(),
        }
        self.ticket
            .take_if(|held| turn.now > held.since + TICKET_LIFE);
        // A write will take over the bookmark's name, so it first asks what became of that one.
        let cleared = (self.memory.bookmark().map(|it| it.floor)).filter(|_| !writes);
        let may_begin = may_begin && (self.save.is_some() || !operation.replaces_the_password());
        let needed_scope: Option<fn(Scope) -> bool> = match operation.goal {
            _ if attempt.is_some() => None,
            Goal::ChangePassword => Some(Scope::may_change),
            // A token for another job has no tag, and that is not what is wrong with it.
            Goal::Enroll => Some(Scope::may_enroll),
            Goal::Repair => Some(|it| it.may_open(Purpose::Reset)),
            _ => None,
        };
        let stake = match operation.goal {
            _ if attempt.is_some() || !may_begin => None,
            Goal::Enroll => Some(Stake::NewRecord),
            Goal::Repair => Some(Stake::StoredKey),
            _ => None,
        };
        self.running = Some(Running {
            operation,
            step: subject.map_or(Step::Acting, Step::Recalling),
            is_repeat: attempt.is_some(),
            is_superseded,
            attempt,
            knows_latest,
            cleared,
            traced: Default::default(),
            purpose,
            started: turn.now,
            clock: Clock::Stopped {
                left: self.options.deadline,
            },
            retries: Retries {
                had_a_ticket: self.ticket.is_some(),
                ..Retries::default()
            },
        });
        if let Some(Err(denial)) = needed_scope.map(|it| self.check_scope(it)) {
            return Some(Ending::With(denial.into()));
        }
        if let Some(Err(denial)) = stake.map(|it| self.check_pepper(it)) {
            return Some(Ending::With(denial));
        }
        (!may_begin).then(|| self.fail(Obstacle::NotSaved))
    }

    pub(super) fn operation(&self, request: AppRequest) -> Result<Operation, String> {
        Operation::new(
            request,
            self.fleet.file().stretching,
            Checks::new(self.credentials.pepper.as_ref(), &self.binding),
            self.options.least_strength,
        )
    }

    /// The attempt that an earlier call of this request has left in doubt.
    pub(super) fn repeated_by(&self, request: &AppRequest) -> Option<&Attempt> {
        let request = self.memory.has_doubts().then(|| request.clone())?;
        self.memory.in_doubt(&self.operation(request).ok()?.intent)
    }

    /// A write may never leave, whatever the reason, and `resume` must not then give it an earlier one's result.
    pub(super) fn announce(&mut self, request: &AppRequest) -> Announced {
        let latest = self.memory.bookmark().filter(|it| it.is_latest);
        let (knows_latest, mut may_begin) = (latest.is_some(), true);
        if let Some(latest) = latest
            && request.writes()
            && self.repeated_by(request).and_then(Attempt::write) != Some(latest.sent.write)
        {
            self.memory.unmark();
            may_begin = self.store(latest.unmarked());
        }
        Announced {
            knows_latest,
            may_begin,
        }
    }

    /// Gives false, and changes nothing, if the app could not save it.
    pub(super) fn store(&mut self, bookmark: Bookmark) -> bool {
        let is_saved =
            (self.save.as_mut()).is_none_or(|save| save(&bookmark.receipt(&self.binding)));
        if is_saved {
            self.memory.set_bookmark(bookmark);
        }
        is_saved
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        (self.running.as_ref())
            .is_some_and(|it| it.attempt_in_doubt().is_some() || it.operation.goal == Goal::Resume)
    }

    /// Once a `Finish` has left, no obstacle proves that it had no effect. Only a recall can.
    pub(super) fn fail(&self, reason: Obstacle) -> Ending {
        Ending::With(match reason {
            _ if self.is_in_doubt() => Outcome::Unknown { reason },
            Obstacle::BadPass | Obstacle::Credentials | Obstacle::OtherPepper => Outcome::Denied {
                reason: reason.to_string(),
            },
            _ => Outcome::Refused { reason },
        })
    }

    /// Ends the request with an outcome that leaves its attempt in no doubt.
    pub(super) fn settle(&mut self, outcome: Outcome) -> Option<Ending> {
        let running = self.running.as_mut()?;
        // A right password that only recovers leaves nothing to learn, and must not linger.
        if let Some(attempt) = running.attempt.take()
            && !matches!(outcome, Outcome::Key { .. })
        {
            self.memory
                .keep(running.operation.intent.clone(), attempt, true);
        }
        Some(Ending::With(outcome))
    }

    /// The same, if no earlier write matters any more.
    pub(super) fn wrote(&mut self, outcome: Outcome) -> Option<Ending> {
        self.remove_anchor();
        self.had_made(Version::MAX, outcome)
    }

    /// The same, for a write that made this version before the request began. Tries may have gone to it since.
    pub(super) fn had_made(&mut self, version: Version, outcome: Outcome) -> Option<Ending> {
        (self.ticket, self.record_terms) = (None, Terms::new(self.fleet.file().stretching));
        self.memory.start_afresh(version);
        self.settle(outcome)
    }

    /// Forgets the request in progress and its passwords, but for an attempt in doubt.
    pub(super) fn abandon(&mut self) {
        if let Some(running) = self.running.take()
            && let Some(attempt) = running.attempt.filter(|it| it.unsettled > 0)
        {
            self.memory.keep(running.operation.intent, attempt, false);
        }
    }

    pub(super) fn stop(&mut self) {
        self.abandon();
        self.courier.stop();
        self.asked = None;
    }
}
