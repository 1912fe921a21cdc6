//! What each sealed answer means, and whether it settles the attempt.
//!
//! An answer opens only under the key of the one call that it was made for, so a gateway can withhold or repeat
//! it, and no more. But a gateway can also give one call to several boxes, at any time. So only an answer that
//! every box would give from now on clears the doubt.

use hushvault_edge::envelope::SealedCall;
use hushvault_edge::exchange::ClientExchange;
use hushvault_protocol::envelope::Ticket;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::wire::{Aim, Answer, MAX_EARLIER, Objection, Purpose};

use super::recalls::Standing;
use super::{Asked, Ending, Held, State};
use crate::machine::Turn;
use crate::machine::attempt::{Attempt, Deed, Record};
use crate::machine::operation::Goal;
use crate::machine::receipt::Receipt;
use crate::machine::timing::{AFTER_FAILURE, COMMIT};
use crate::password::Terms;
use crate::{Obstacle, Outcome, Spelling};

impl State {
    pub(super) fn answered(&mut self, answer: Answer, turn: &mut Turn) -> Option<Ending> {
        let asked = self.asked.take()?;
        if let Some(share) = asked.recalled() {
            match answer {
                Answer::Unseen { version }
                    if let Some(running) = &mut self.running
                        && let Some((answer, _)) = running.unconfirmed.take() =>
                {
                    if let Answer::Wrong { guesses_left } = answer
                        && running.operation.goal == Goal::Resume
                    {
                        return self.latest_was_wrong(guesses_left, Some(version));
                    }
                    let attempt = running.attempt.as_mut()?;
                    if let Answer::Wrong { guesses_left } = answer {
                        let is_outdated = attempt.first_version < Some(version);
                        return self.was_wrong(guesses_left, is_outdated);
                    }
                    attempt.is_followed = attempt.may_be_replaced_at(version);
                    attempt.is_dated = false;
                    return self.finished(None, answer, turn);
                }
                Answer::Unseen { version } => return self.unseen(share, version),
                Answer::Wrong { .. }
                    if self.is_own(share)
                        && let Some(finish) = self.finish_to_repeat(&answer) =>
                {
                    return self.send_finish(finish, COMMIT, None, turn);
                }
                // It was counted before this request began, and its password may have become the right one since.
                Answer::Wrong { guesses_left: 1.. }
                    if self.is_own(share)
                        && let Some(running) = &mut self.running
                        && running.standing == Standing::TakenUp =>
                {
                    running.unconfirmed = Some((answer, ResetId(turn.bytes())));
                    return None;
                }
                Answer::Wrong { .. } | Answer::Changed if self.is_own(share) => {
                    return self.finished(None, answer, turn);
                }
                Answer::Wrong { guesses_left } => {
                    return self.earlier_was_wrong(share, guesses_left, turn);
                }
                Answer::Changed => {
                    self.running.as_mut()?.survey.done.push(share);
                    return None;
                }
                Answer::Locked => return self.wrote(Outcome::Locked),
                _ => {}
            }
        }
        match (asked, answer) {
            (Asked::Open { .. }, answer) if let Some(finish) = self.finish_to_repeat(&answer) => {
                self.send_finish(finish, COMMIT, None, turn)
            }
            // The vault may have lost its majority between then and the start of this request, so ask again.
            (Asked::Open { early: true, .. }, Answer::Locked) => None,
            // It is for ever, so nothing that is still on its way can matter.
            (_, Answer::Locked) => self.wrote(Outcome::Locked),
            // A reset is no guess, and a current exchange is opened whatever is left of the allowance.
            (Asked::Open { .. }, Answer::AllowanceSpent)
                if let Some(running) = &mut self.running
                    && matches!(running.operation.goal, Goal::ResetPassword | Goal::Repair)
                    && !running.needs_current =>
            {
                running.needs_current = true;
                None
            }
            (_, Answer::AllowanceSpent) => Some(self.fail(Obstacle::AllowanceSpent)),
            (Asked::Open { purpose, early }, answer) => self.opened(purpose, early, answer, turn),
            (Asked::Finish { .. }, answer @ (Answer::Exchange { .. } | Answer::SameKey { .. })) => {
                self.next_ticket(answer, turn)
            }
            (Asked::Finish { exchange }, answer) => self.finished(exchange, answer, turn),
        }
    }

    /// A `Finish` that another write has overtaken gets its next ticket unasked.
    fn next_ticket(&mut self, answer: Answer, turn: &mut Turn) -> Option<Ending> {
        let is_same_key = matches!(answer, Answer::SameKey { .. });
        self.ticket = None;
        if let Some(ending) = self.opened(Purpose::Exchange, false, answer, turn) {
            return Some(ending);
        }
        let attempt = self.running.as_mut()?.attempt.as_mut()?;
        let record = (self.ticket.as_ref()?.record).filter(|it| it.version > attempt.version)?;
        if is_same_key {
            attempt.carry_key_to(record.version);
        }
        // The answer says all that a recall would.
        let share = attempt
            .share()
            .filter(|_| attempt.is_outdated_by(&record))?;
        self.unseen(share, record.version)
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
                    running.agains = 0;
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
        let Attempt {
            deed,
            unsettled,
            is_followed,
            is_dated,
            ..
        } = running.attempt.as_mut()?;
        match (deed, answer) {
            // It has taken effect, but perhaps before the other write. Its key need not be the one in force.
            (_, Answer::Changed | Answer::Enrolled { .. }) if *is_followed => {
                self.ticket = None;
                let Some(entry) = running.attempt.as_ref()?.entry() else {
                    let reason = Obstacle::Overtaken;
                    return self.settle(Outcome::Unknown { reason });
                };
                running.survey.done.push(entry.share);
                (running.standing, running.is_stuck) = (Standing::Followed, false);
                None
            }
            // The app may mean this as a new request, having seen that another device has undone the first.
            (_, answer @ (Answer::Changed | Answer::Enrolled { .. })) if *is_dated => {
                running.unconfirmed = Some((answer, ResetId(turn.bytes())));
                None
            }
            (
                Deed::Try {
                    typed,
                    aim: Aim::Recover,
                    ..
                },
                Answer::Key {
                    proof,
                    parcel,
                    guesses_left,
                },
            ) => {
                let wrapped = exchange.and_then(|exchange| exchange.open(&proof, &parcel).ok());
                let Some(key) = wrapped.and_then(|wrapped| typed.password().unwrap(&wrapped).ok())
                else {
                    self.ticket = None;
                    return Some(self.fail(Obstacle::FalseFleet));
                };
                self.wrong.clear();
                if running.operation.goal != Goal::ChangePassword {
                    return self.settle(Outcome::Key { key, guesses_left });
                }
                let version = self.ticket.as_ref()?.record?.version;
                let rewrap = running.operation.rewrap(&key, version, &self.binding, turn);
                (running.attempt, running.finishes) = (Some(Attempt::new(rewrap)), 0);
                None
            }
            (Deed::Try { .. }, Answer::Wrong { guesses_left }) => {
                self.was_wrong(guesses_left, false)
            }
            (
                Deed::Try {
                    aim: Aim::Erase, ..
                },
                Answer::Changed,
            ) => self.wrote(Outcome::Erased),
            (
                Deed::Try {
                    aim: Aim::Change(_),
                    ..
                }
                | Deed::Reset(_),
                Answer::Changed,
            ) => self.wrote(Outcome::Changed),
            (Deed::Enroll(_), Answer::Enrolled { guesses_left }) => {
                self.wrote(Outcome::Enrolled { guesses_left })
            }
            (Deed::Enroll(_), Answer::Exists) => self.settle(Outcome::Exists),
            // Every copy so far names an earlier version, and versions only rise.
            (Deed::Enroll(enroll), Answer::Vacant { version }) if version > enroll.version => {
                (enroll.version, *unsettled, running.finishes) = (version, 0, 0);
                (*is_followed, *is_dated) = (false, false);
                None
            }
            // The box has seen that this reset is not done, and that the record in force holds another key. Every copy
            // names its version, and has the same mismatch, or an earlier one, which nothing can replace any more.
            (Deed::Reset(_), Answer::Invalid(flaw @ Objection::OtherKey)) => {
                self.ticket = None;
                self.settle(Outcome::Invalid {
                    reason: flaw.to_string(),
                })
            }
            // Every copy under this version has the same flaw, and a recall shows whether an earlier one did more.
            (Deed::Try { .. }, Answer::Invalid(Objection::TooManyChanges)) if *unsettled > 1 => {
                (running.is_at_the_limit, self.ticket) = (true, None);
                self.overtaken()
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
                self.doubted
                    .retain(|(_, earlier)| earlier.share().is_some() || earlier.entry().is_some());
                self.settle(Outcome::NoAccount)
            }
            (_, Answer::Invalid(flaw)) => {
                self.ticket = None;
                self.settle(Outcome::Invalid {
                    reason: flaw.to_string(),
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
            (Deed::Try { .. }, Answer::Wrong { .. }) if running.standing == Standing::New => {
                attempt.last_finish.clone()
            }
            (Deed::Reset(_), Answer::NoAccount) => attempt.last_finish.clone(),
            _ => None,
        }
    }

    fn was_wrong(&mut self, guesses_left: u8, is_outdated: bool) -> Option<Ending> {
        let running = self.running.as_ref()?;
        // A reset that lost a race is done, though it made no version and its password is not in force.
        for (intent, attempt) in &mut self.doubted {
            attempt.is_followed |= matches!(attempt.deed, Deed::Reset(_))
                && intent.leads_to(&running.operation.intent);
        }
        self.note_wrong(running.attempt.as_ref()?.share()?);
        self.settle(Outcome::Wrong {
            guesses_left,
            is_outdated,
        })
    }

    /// The next right try names it, which gives it back to the fleet's allowance.
    pub(super) fn note_wrong(&mut self, share: Share) {
        if self.wrong.len() < MAX_EARLIER && !self.wrong.contains(&share) {
            self.wrong.push(share);
        }
    }

    fn hold(&mut self, ticket: Ticket, record: Option<Record>, turn: &Turn) -> Option<Ending> {
        self.ticket = Some(Held {
            ticket,
            record,
            since: turn.now,
        });
        None
    }

    /// The attempt stays as it is. If this keeps happening a box lags, so wait and ask another site.
    fn open_again(&mut self, turn: &Turn) -> Option<Ending> {
        let running = self.running.as_mut()?;
        if let Some(waits) = running.agains.checked_sub(1) {
            running.reopen_at = Some(turn.now + AFTER_FAILURE.after(waits));
            self.courier.move_on();
        }
        (running.agains, self.ticket) = (running.agains + 1, None);
        None
    }

    pub(super) fn wrote(&mut self, outcome: Outcome) -> Option<Ending> {
        self.forget_the_record();
        self.settle(outcome)
    }

    /// An old attempt, taken up again, would hear what it did to the old record and not to the new one.
    fn forget_the_record(&mut self) {
        (self.ticket, self.record_terms) = (None, Terms::new(self.fleet.file().stretching));
        self.undo.attempts.append(&mut self.doubted);
        self.undo.resumed_at = self.resumed_at.take().or(self.undo.resumed_at);
        self.receipt = Receipt::default();
        self.wrong.clear();
    }

    pub(super) fn settle(&mut self, outcome: Outcome) -> Option<Ending> {
        let running = self.running.as_mut()?;
        if let Some(attempt) = running.attempt.take() {
            if let Some(entry) = attempt.entry() {
                self.receipt.remove(entry.share);
            }
            // A right password that only recovers leaves nothing to learn, and must not linger.
            if !matches!(outcome, Outcome::Key { .. }) {
                self.undo
                    .attempts
                    .push((running.operation.intent.clone(), attempt));
            }
        }
        Some(Ending::With(outcome))
    }
}
