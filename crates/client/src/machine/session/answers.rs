//! What each sealed answer means, and whether it settles the attempt.
//!
//! An answer opens only under the key of the one call that it was made for, so a gateway can withhold or repeat
//! it, and no more. But a gateway can also give one call to several boxes, at any time. So only an answer that
//! every box would give from now on clears the doubt.

use hushvault_edge::envelope::SealedCall;
use hushvault_edge::exchange::ClientExchange;
use hushvault_protocol::envelope::Ticket;
use hushvault_protocol::token::Denial;
use hushvault_protocol::wire::{Aim, Answer, Objection, Purpose};

use super::recalls::success;
use super::request::{Ending, Fate, IfAlive, Running, Step, Subject};
use super::{Asked, Held, State};
use crate::machine::Turn;
use crate::machine::attempt::{Attempt, Deed, Record};
use crate::machine::operation::Goal;
use crate::machine::timing::{AFTER_FAILURE, Work};
use crate::password::Terms;
use crate::{Obstacle, Outcome, Spelling};

impl State {
    pub(super) fn answered(&mut self, answer: Answer, turn: &mut Turn) -> Option<Ending> {
        // What is in doubt when an account leaves the fleet is settled as after any erasure.
        let is_in_doubt = match self.asked.as_ref()? {
            Asked::Open { .. } => self.is_in_doubt(),
            Asked::Finish { .. } => (self.running.as_ref().and_then(Running::try_in_doubt))
                .is_some_and(|it| it.unsettled > 1),
            Asked::Recall => false,
        };
        let answer = match answer {
            Answer::Invalid(Objection::Moved) if is_in_doubt => Answer::NoAccount,
            answer => answer,
        };
        match (self.asked.take()?, answer) {
            (Asked::Open { .. }, answer) if let Some(finish) = self.finish_to_repeat(&answer) => {
                self.send_finish(finish, Work::InALane, None, turn)
            }
            // The vault may have lost its majority between then and the start of this request, so ask again.
            (Asked::Open { early: true, .. }, Answer::Locked) => None,
            // The app does not hear how a preparation ends, so that settles nothing.
            (_, Answer::Locked) if self.running.as_ref()?.is_preparing() => Some(Ending::Prepared),
            // It is for ever, so nothing that is still on its way can matter.
            (_, Answer::Locked) => self.wrote(Outcome::Locked),
            // A reset is no guess, and a current exchange is opened whatever is left of the allowance.
            (Asked::Open { .. }, Answer::AllowanceSpent)
                if let Some(running) = &mut self.running
                    && running.operation.resets()
                    && !running.retries.needs_current =>
            {
                running.retries.needs_current = true;
                None
            }
            (_, Answer::AllowanceSpent) => Some(self.fail(Obstacle::AllowanceSpent)),
            // It speaks for this `Finish` alone. An earlier one, under another ticket, may yet find room.
            (_, Answer::Barred) => {
                let reason = Obstacle::AllowanceSpent;
                self.ticket = None;
                match self.running.as_ref()?.attempt_in_doubt() {
                    Some(it) if it.unsettled == 1 => self.settle(Outcome::Refused { reason }),
                    _ => Some(self.fail(reason)),
                }
            }
            (Asked::Recall, answer) => self.recalled(answer, turn),
            // A box may lag, but not with a current exchange. That is older only after a rollback.
            (Asked::Open { purpose, early }, answer @ Answer::Exchange { version, .. })
                if version < self.highest_version =>
            {
                if std::mem::replace(&mut self.running.as_mut()?.retries.needs_current, true) {
                    self.highest_version = version;
                }
                self.opened(purpose, early, answer, turn)
            }
            (Asked::Open { purpose, early }, answer) => self.opened(purpose, early, answer, turn),
            (Asked::Finish { .. }, answer @ (Answer::Exchange { .. } | Answer::SameKey { .. })) => {
                self.next_ticket(answer, turn)
            }
            (Asked::Finish { exchange }, Answer::Invalid(Objection::Malformed))
                if let Some(attempt) = &mut self.running.as_mut()?.attempt
                    && let Some(finish) = attempt.unanchored.take() =>
            {
                attempt.last_finish = Some(finish.clone());
                let work = attempt.work();
                (self.ticket.iter_mut()).for_each(|it| it.takes_no_anchor = true);
                self.send_finish(finish, work, exchange, turn)
            }
            (Asked::Finish { exchange }, answer) => self.finished(exchange, answer, turn),
        }
    }

    fn recalled(&mut self, answer: Answer, turn: &mut Turn) -> Option<Ending> {
        let running = self.running.as_mut()?;
        let (subject, fate) = match (running.step, &answer) {
            (Step::Recalling(it), &Answer::Unseen { version }) => {
                return self.judge(it, Fate::Unseen, version);
            }
            (
                Step::Tracing(it, write),
                Answer::Unseen { .. } | Answer::Wrong { .. } | Answer::Changed,
            ) => {
                return self.traced(it, write, matches!(answer, Answer::Changed));
            }
            (Step::Dating(it, fate, _), &Answer::Unseen { version }) => {
                return self.judge(it, fate, version);
            }
            (Step::Recalling(it), &Answer::Wrong { guesses_left })
            | (Step::Recalling(it @ Subject::Typo(_)), &Answer::Active { guesses_left }) => {
                (it, Fate::Wrong { guesses_left })
            }
            (Step::Recalling(it), Answer::Changed) => (it, Fate::Changed),
            _ => {
                let purpose = self.recall()?;
                return self.opened(purpose, false, answer, turn);
            }
        };
        // A locked account has no version.
        let is_locked = matches!(fate, Fate::Wrong { guesses_left: 0 });
        let resumes_latest = running.operation.goal == Goal::Resume && running.knows_latest;
        match subject {
            // What this very request has done needs no date.
            Subject::Own(_) if is_locked || !running.is_repeat => {
                running.step = Step::Acting;
                match self.finish_to_repeat(&answer) {
                    Some(finish) => self.send_finish(finish, Work::InALane, None, turn),
                    None => self.finished(None, answer, turn),
                }
            }
            _ if !is_locked => self.date(subject, fate, turn),
            Subject::Bookmark if resumes_latest => self.wrote(Outcome::Wrong {
                guesses_left: 0,
                is_outdated: false,
            }),
            _ => self.wrote(Outcome::Locked),
        }
    }

    /// A `Finish` that another write has overtaken gets its next ticket unasked.
    fn next_ticket(&mut self, answer: Answer, turn: &mut Turn) -> Option<Ending> {
        let is_same_key = matches!(answer, Answer::SameKey { .. });
        (self.ticket, self.running.as_mut()?.retries.had_a_ticket) = (None, false);
        if let Some(ending) = self.opened(Purpose::Exchange, false, answer, turn) {
            return Some(ending);
        }
        let attempt = self.running.as_mut()?.attempt.as_mut()?;
        let held = self.ticket.as_mut()?;
        held.holds_key_of = attempt.share().filter(|_| is_same_key);
        let record = held.record.filter(|it| it.version > attempt.last)?;
        if is_same_key {
            attempt.carry_key_to(record.version);
        }
        // To a try, the answer says all that a recall would.
        attempt.share()?;
        attempt.first = record.version;
        let own = Subject::Own(IfAlive::GoOn);
        (attempt.is_outdated_by(&record)).then(|| self.judge(own, Fate::Unseen, record.version))?
    }

    fn opened(
        &mut self,
        purpose: Purpose,
        early: bool,
        answer: Answer,
        turn: &mut Turn,
    ) -> Option<Ending> {
        let is_in_doubt = self.is_in_doubt();
        let running = self.running.as_mut()?;
        match (purpose, answer) {
            (
                Purpose::Exchange,
                Answer::Exchange {
                    ticket,
                    share,
                    version,
                    cost,
                }
                | Answer::SameKey {
                    ticket,
                    share,
                    version,
                    cost,
                },
            ) if version >= self.highest_version => {
                // If the record has moved on, no box lags, and to wait would only lose the next race too.
                if std::mem::replace(&mut self.highest_version, version) < version {
                    running.retries.agains = 0;
                }
                if running.try_in_doubt().is_some_and(|it| it.last < version) {
                    if running.is_repeat {
                        // Its password was typed for an earlier record.
                        running.step = Step::Recalling(Subject::Own(IfAlive::GoOn));
                    } else if std::mem::take(&mut running.retries.had_a_ticket) {
                        // Otherwise a `wrong` might be the earlier record's, and could not spare the same typo.
                        running.step = Step::Recalling(Subject::Own(IfAlive::Persist));
                    }
                }
                let shown = running.operation.checks.shown_by(&ticket);
                let spelling = shown.unwrap_or(Spelling::Folded);
                self.hold(
                    *ticket,
                    Some(Record {
                        share,
                        version,
                        terms: Terms { cost, spelling },
                        has_our_pepper: shown.is_some(),
                    }),
                    turn,
                )
            }
            (Purpose::Write, Answer::Ticket(ticket)) => self.hold(*ticket, None, turn),
            (Purpose::Status, Answer::Active { .. } | Answer::NoAccount)
                if running.operation.goal == Goal::Delete =>
            {
                running.purpose = Purpose::Write;
                None
            }
            (Purpose::Status, Answer::Active { guesses_left }) => {
                self.settle(Outcome::Active { guesses_left })
            }
            // What comes next can only be an enrollment, so prepare for that.
            (Purpose::Exchange, Answer::NoAccount) if running.is_preparing() => {
                running.purpose = Purpose::Write;
                None
            }
            // The account may have enrolled between then and the start of this request, so ask again.
            (_, Answer::NoAccount) if early => None,
            (Purpose::Exchange, Answer::NoAccount) if is_in_doubt => self.overtaken(),
            (_, Answer::NoAccount | Answer::Invalid(_)) if is_in_doubt => {
                Some(self.fail(Obstacle::Overtaken))
            }
            (_, Answer::Denied(_)) if is_in_doubt => Some(self.fail(Obstacle::Credentials)),
            (_, Answer::NoAccount) => Some(Ending::With(Outcome::NoAccount)),
            (_, Answer::Denied(denial)) => Some(Ending::With(Outcome::Denied {
                reason: denial.to_string(),
            })),
            (_, Answer::Invalid(flaw)) => Some(Ending::With(Outcome::Invalid {
                reason: flaw.to_string(),
            })),
            _ => self.open_again(turn),
        }
    }

    fn finished(
        &mut self,
        exchange: Option<ClientExchange>,
        answer: Answer,
        turn: &mut Turn,
    ) -> Option<Ending> {
        let running = self.running.as_mut()?;
        let write = running.attempt.as_ref()?.write();
        let anchor = running.attempt.as_ref()?.anchor;
        let Attempt {
            deed, unsettled, ..
        } = running.attempt.as_mut()?;
        match (deed, answer) {
            (
                Deed::Try {
                    typed,
                    aim,
                    only_from,
                    ..
                },
                Answer::Key {
                    proof,
                    parcel,
                    guesses_left,
                },
            ) if matches!(aim, Aim::Recover) || only_from.is_some() => {
                let wrapped = exchange.and_then(|exchange| exchange.open(&proof, &parcel).ok());
                let Some(key) = wrapped.and_then(|wrapped| typed.password().unwrap(&wrapped).ok())
                else {
                    self.ticket = None;
                    return Some(self.fail(Obstacle::FalseFleet));
                };
                self.memory.unrefunded.clear();
                let held = self.ticket.as_mut()?;
                let version = *self.version_of_the_key.insert(held.record?.version);
                if running.operation.goal != Goal::ChangePassword {
                    // The app sees which key is in force, and that is all that such a bookmark could tell it.
                    let bookmark = self.memory.bookmark();
                    if bookmark.is_some_and(|it| it.keeps_the_password() && it.sent.last < version)
                    {
                        self.memory.end_bookmark();
                    }
                    return self.settle(Outcome::Key { key, guesses_left });
                }
                if only_from.is_some() {
                    // If the key is another, a rollback has ended every ticket under which the earlier one left.
                    *aim = running.operation.keeping(&key, &self.binding);
                } else {
                    let rewrap = running.operation.rewrap(&key, version, &self.binding, turn);
                    running.attempt = Some(Attempt::new(rewrap));
                }
                held.holds_key_of = running.attempt.as_ref()?.share();
                running.retries.finishes = 0;
                None
            }
            (Deed::Try { .. }, Answer::Wrong { guesses_left }) => {
                self.was_wrong(guesses_left, false)
            }
            (Deed::Try { typed, .. }, Answer::Repeated { guesses_left }) => {
                let share = typed.share();
                let ending = self.was_wrong(guesses_left, false);
                self.memory.was_a_repeat(share, anchor);
                ending
            }
            (_, Answer::Changed) if let Some(write) = write => self.wrote(success(write)),
            // An enrollment hears this even once its record is gone.
            (Deed::Enroll(_), Answer::Enrolled { guesses_left }) if running.is_repeat => {
                let own = Subject::Own(IfAlive::GoOn);
                self.date(own, Fate::Enrolled { guesses_left }, turn)
            }
            (Deed::Enroll(_), Answer::Enrolled { guesses_left }) => {
                self.wrote(Outcome::Enrolled { guesses_left })
            }
            (Deed::Enroll(_), Answer::Exists) => self.settle(Outcome::Exists),
            // Every copy so far names an earlier version, and versions only rise.
            (Deed::Enroll(enroll), Answer::Vacant { version }) if version > enroll.version => {
                (enroll.version, *unsettled, running.retries.finishes) = (version, 0, 0);
                running.is_repeat = false;
                None
            }
            // The box has seen that this reset is not done, and that the record in force holds another key. Every copy
            // names its version, and has the same mismatch, or an earlier one, which nothing can replace any more.
            // Likewise if the account has left, and for an enrollment and the record that is parked.
            (Deed::Reset(_), Answer::Invalid(flaw @ (Objection::OtherKey | Objection::Moved)))
            | (Deed::Enroll(_), Answer::Invalid(flaw @ Objection::Parked)) => {
                self.ticket = None;
                self.settle(Outcome::Invalid {
                    reason: flaw.to_string(),
                })
            }
            // Every copy under this version has the same flaw, and a recall shows whether an earlier one did more.
            (Deed::Try { .. } | Deed::Reset(_), Answer::Invalid(Objection::TooManyChanges))
                if *unsettled > 1 =>
            {
                self.ticket = None;
                self.recall_own(IfAlive::Reject)
            }
            // These two speak for this `Finish` alone. An earlier one, under another ticket, may have done more.
            (Deed::Try { .. }, Answer::NoAccount) if *unsettled > 1 => {
                self.ticket = None;
                self.overtaken()
            }
            (Deed::Enroll(_) | Deed::Delete, Answer::NoAccount) | (_, Answer::Invalid(_))
                if *unsettled > 1 =>
            {
                self.ticket = None;
                Some(self.fail(Obstacle::Overtaken))
            }
            // A reset hears this only if no copy of it is done, and every version that it named is gone.
            // Earlier tries and resets stay in doubt: they may have come before the erasure, or be it.
            (_, Answer::NoAccount) => {
                self.ticket = None;
                self.settle(Outcome::NoAccount)
            }
            (_, Answer::Invalid(flaw)) => {
                self.ticket = None;
                self.settle(Outcome::Invalid {
                    reason: flaw.to_string(),
                })
            }
            // The scope is in the ticket, so every box denies every copy of this `Finish`.
            (_, Answer::Denied(denial @ Denial::OutOfScope)) if *unsettled <= 1 => {
                self.settle(Outcome::Denied {
                    reason: denial.to_string(),
                })
            }
            // Another box may have had a copy while the token was still good.
            (_, Answer::Denied(_)) => {
                self.ticket = None;
                Some(self.fail(Obstacle::Credentials))
            }
            _ => self.open_again(turn),
        }
    }

    /// A try may be the very one that locked the account, and a reset may have come before its erasure. Only their
    /// `Finish` can hear that, and not the `Open` that got this answer.
    fn finish_to_repeat(&self, answer: &Answer) -> Option<SealedCall> {
        let running = self.running.as_ref()?;
        let attempt = running.attempt.as_ref()?;
        match (&attempt.deed, answer) {
            (Deed::Try { .. }, Answer::Locked) => attempt.last_finish.clone(),
            // A recall has the present count, which another try may have been told. Only a repeat is meant to hear that.
            (Deed::Try { .. }, Answer::Wrong { .. }) if !running.is_repeat => {
                attempt.last_finish.clone()
            }
            (Deed::Reset(_), Answer::NoAccount) => attempt.last_finish.clone(),
            _ => None,
        }
    }

    pub(super) fn was_wrong(&mut self, guesses_left: u8, is_outdated: bool) -> Option<Ending> {
        let share = self.running.as_ref()?.attempt.as_ref()?.share()?;
        let ending = self.settle(Outcome::Wrong {
            guesses_left,
            is_outdated,
        });
        self.memory.was_wrong(share, is_outdated);
        ending
    }

    fn hold(&mut self, ticket: Ticket, record: Option<Record>, turn: &Turn) -> Option<Ending> {
        self.ticket = Some(Held {
            ticket,
            record,
            since: turn.now,
            takes_no_anchor: false,
            holds_key_of: None,
        });
        None
    }

    /// The attempt stays as it is. If this keeps happening a box lags, so wait and ask another site.
    fn open_again(&mut self, turn: &Turn) -> Option<Ending> {
        let running = self.running.as_mut()?;
        if let Some(waits) = running.retries.agains.checked_sub(1) {
            running.retries.reopen_at = Some(turn.now + AFTER_FAILURE.after(waits));
            self.courier.move_on();
        }
        (running.retries.agains, self.ticket) = (running.retries.agains + 1, None);
        None
    }
}
