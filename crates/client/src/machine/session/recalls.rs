//! Learning what became of an earlier try or write, which takes no password and so can cost no guess.
//!
//! A fate alone may speak of a record that is gone. So each is judged with the account's present version.

use hushvault_protocol::Version;
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::wire::{Objection, Purpose};

use super::State;
use super::request::{Ending, Fate, IfAlive, Step, Subject};
use crate::machine::Turn;
use crate::machine::attempt::Attempt;
use crate::machine::bookmark::{Bookmark, Verdict, Write};
use crate::machine::memory::Typo;
use crate::machine::operation::Goal;
use crate::{Obstacle, Outcome};

impl State {
    /// What to ask before the request goes on.
    pub(super) fn recall(&self) -> Option<Purpose> {
        let running = self.running.as_ref()?;
        match running.step {
            Step::Acting => None,
            Step::Recalling(Subject::Own(_)) => {
                let own = running.attempt.as_ref()?;
                (own.share().map(Purpose::Recall)).or(own.write().map(Write::recall))
            }
            Step::Recalling(Subject::Bookmark) => Some(self.memory.bookmark()?.sent.write.recall()),
            // This fleet has only its count.
            Step::Recalling(Subject::Typo(typo)) if typo.is_inherited => Some(Purpose::Status),
            Step::Recalling(Subject::Typo(typo)) => Some(Purpose::Recall(typo.share)),
            Step::Dating(.., unused) => Some(Purpose::RecallReset(unused)),
            Step::Tracing(_, write) => Some(write.recall()),
        }
    }

    /// No proof goes to a version that a write in doubt may have made, since that may have another password.
    pub(super) fn guard_the_password(&mut self) {
        if let (Some(running), Some(bookmark)) = (&mut self.running, self.memory.bookmark())
            && matches!(running.step, Step::Acting)
            && running.operation.tries_a_password()
            && Some(self.highest_version) > running.cleared
            // The fleet knows a write that has taken effect by its share, and does not compare it again.
            && !bookmark.is_only(running.attempt.as_ref().and_then(Attempt::write))
        {
            running.step = Step::Recalling(match running.try_in_doubt() {
                Some(own) if own.last < self.highest_version => Subject::Own(IfAlive::GoOn),
                _ => Subject::Bookmark,
            });
        }
    }

    /// Another write is in the way. The fleet knows whether a try that has left came first, so ask it.
    pub(super) fn overtaken(&mut self) -> Option<Ending> {
        match self.running.as_ref()?.try_in_doubt() {
            Some(_) => self.recall_own(IfAlive::GiveUp),
            None => Some(self.fail(Obstacle::Overtaken)),
        }
    }

    pub(super) fn recall_own(&mut self, if_alive: IfAlive) -> Option<Ending> {
        self.running.as_mut()?.step = Step::Recalling(Subject::Own(if_alive));
        None
    }

    /// The record has another pepper. What has left for an earlier one is recalled first, as it may have come before.
    pub(super) fn deny_for_the_pepper(&mut self) -> Option<Ending> {
        let (running, reason) = (self.running.as_ref()?, Obstacle::OtherPepper);
        match (running.attempt_in_doubt()).filter(|it| it.last < self.highest_version) {
            None => Some(self.fail(reason)),
            // It has had no effect, and every version that it named is gone.
            Some(attempt) if attempt.first > attempt.last => {
                let reason = reason.to_string();
                self.settle(Outcome::Denied { reason })
            }
            Some(_) => self.recall_own(IfAlive::GoOn),
        }
    }

    pub(super) fn date(&mut self, subject: Subject, fate: Fate, turn: &mut Turn) -> Option<Ending> {
        self.running.as_mut()?.step = Step::Dating(subject, fate, ResetId(turn.bytes()));
        None
    }

    /// That was the subject's fate, and the account has since been at this version.
    pub(super) fn judge(
        &mut self,
        subject: Subject,
        fate: Fate,
        version: Version,
    ) -> Option<Ending> {
        self.highest_version = self.highest_version.max(version);
        (self.ticket).take_if(|held| held.record.is_some_and(|it| it.version < version));
        self.memory.bound_by(self.highest_version);
        let (running, present) = (self.running.as_mut()?, self.highest_version);
        running.step = Step::Acting;
        match subject {
            Subject::Own(if_alive) => self.judge_own(if_alive, fate, present),
            Subject::Bookmark if running.operation.goal == Goal::Resume => {
                self.resumed(self.memory.bookmark()?, fate, present)
            }
            Subject::Bookmark => self.judge_before_a_try(self.memory.bookmark()?, fate, present),
            Subject::Typo(typo) => self.judge_typo(typo, fate, present),
        }
    }

    fn judge_own(&mut self, if_alive: IfAlive, fate: Fate, present: Version) -> Option<Ending> {
        let running = self.running.as_mut()?;
        let attempt = running.attempt.as_mut()?;
        // A reset goes on from version to version, since it tries no password.
        let is_dead = attempt.last < present && attempt.share().is_some();
        match (fate, if_alive) {
            (Fate::Wrong { guesses_left }, _) => {
                let is_outdated = attempt.first < present || running.is_superseded;
                self.was_wrong(guesses_left, is_outdated)
            }
            (Fate::Changed, _) => {
                let outcome = success(attempt.write()?);
                self.took_effect_earlier(outcome, present)
            }
            (Fate::Enrolled { guesses_left }, _) => {
                self.took_effect_earlier(Outcome::Enrolled { guesses_left }, present)
            }
            // These two would go on to a later record here as well.
            (Fate::Unseen, _)
                if running.is_superseded
                    && (running.operation.goal == Goal::Recover || running.operation.resets()) =>
            {
                // If it may yet arrive, it stays in the bookmark.
                running.attempt.take_if(|it| it.last >= present);
                self.settle(Outcome::NoAccount)
            }
            (Fate::Unseen, _) if running.is_superseded && !is_dead => {
                Some(self.fail(Obstacle::Overtaken))
            }
            (Fate::Unseen, _) if is_dead && !matches!(if_alive, IfAlive::Persist) => {
                self.try_is_dead(present)
            }
            (Fate::Unseen, IfAlive::GoOn | IfAlive::Persist) => {
                attempt.first = present;
                self.recall_a_typo()
            }
            (Fate::Unseen, IfAlive::GiveUp) => Some(self.fail(Obstacle::Overtaken)),
            (Fate::Unseen, IfAlive::Reject) => {
                let reason = Objection::TooManyChanges.to_string();
                self.settle(Outcome::Invalid { reason })
            }
        }
    }

    /// The request's own try has had no verdict, but another with its password may have had one since.
    fn recall_a_typo(&mut self) -> Option<Ending> {
        let running = self.running.as_mut()?;
        let typo = self.memory.typo(&running.operation.intent)?;
        running.step = Step::Recalling(Subject::Typo(typo));
        None
    }

    /// The request's try has had no effect, and its version is gone.
    fn try_is_dead(&mut self, present: Version) -> Option<Ending> {
        let running = self.running.as_mut()?;
        let own = running.attempt.as_ref()?.write();
        let others = self.memory.bookmark().filter(|it| !it.is_only(own));
        if !running.is_repeat || running.operation.goal == Goal::Recover {
            // It was never counted, so a second `x` is no second guess. The request goes on as if it began now.
            (running.attempt, running.is_repeat) = (None, false);
            if others.is_none() {
                self.memory.end_bookmark();
            }
            return self.recall_a_typo();
        }
        let reason = match others.is_some_and(|it| it.floor < present) {
            true => self.explain(Subject::Own(IfAlive::GoOn))?,
            false => Obstacle::Overtaken,
        };
        self.memory.tell(present);
        self.settle(Outcome::Refused { reason })
    }

    /// The app will go by a repeat's success. So its record must be in force, with no later write on its way.
    fn took_effect_earlier(&mut self, outcome: Outcome, present: Version) -> Option<Ending> {
        let running = self.running.as_ref()?;
        let (attempt, goal) = (running.attempt.as_ref()?, running.operation.goal);
        let others = (self.memory.bookmark()).filter(|it| !it.is_only(attempt.write()));
        let is_refuted = self.memory.refutes(&running.operation.intent, present);
        if !attempt.may_be_replaced_at(present)
            && others.is_none_or(|it| it.sent.last < present)
            && !self.memory.may_enroll_at(present)
            && !is_refuted
            && !running.is_superseded
        {
            return self.had_made(present, outcome);
        }
        let reason = match is_refuted || attempt.write().is_none() {
            true => Obstacle::MaybeChanged,
            false => self.explain(Subject::Own(IfAlive::GoOn))?,
        };
        self.memory.tell(present);
        match goal {
            // These have done away with their own password, and must not be made anew.
            Goal::ChangePassword | Goal::Erase => Some(self.fail(reason)),
            _ => self.settle(Outcome::Unknown { reason }),
        }
    }

    /// The try goes on if no write in doubt can have made its password wrong. Otherwise the app is told, once.
    fn judge_before_a_try(&mut self, it: Bookmark, fate: Fate, present: Version) -> Option<Ending> {
        let running = self.running.as_mut()?;
        running.cleared = Some(present);
        let intent = &running.operation.intent;
        let verdict = it.verdict(matches!(fate, Fate::Changed), present);
        let reason = match verdict {
            // The app has been told of this version already.
            _ if present <= it.floor => return None,
            Verdict::Unchanged => return None,
            Verdict::InForce if it.keeps_the_password() || it.sent.write.erases() => return None,
            Verdict::InForce if self.memory.sets_password_of(it.sent.write, intent) => return None,
            Verdict::InForce if running.knows_latest => Obstacle::EarlierChange,
            Verdict::Overtaken => Obstacle::Overtaken,
            // The person may think of a later change, which never left.
            Verdict::InForce | Verdict::Unsure => self.explain(Subject::Bookmark)?,
        };
        self.tell_verdict(verdict, present);
        Some(self.fail(reason))
    }

    /// Only the app's latest write has its result given. Any other's could be taken for that of a later call.
    fn resumed(&mut self, it: Bookmark, fate: Fate, present: Version) -> Option<Ending> {
        let is_superseded = self.running.as_ref()?.is_superseded;
        let verdict = match it.verdict(matches!(fate, Fate::Changed), present) {
            Verdict::InForce if is_superseded => Verdict::Unsure,
            verdict => verdict,
        };
        let reason = match (verdict, fate, it.sent.write.recall()) {
            (Verdict::Unsure, ..) => self.explain(Subject::Bookmark)?,
            (_, Fate::Wrong { guesses_left }, Purpose::Recall(share)) if it.is_latest => {
                let is_outdated = it.sent.first < present || is_superseded;
                self.memory.tell(present);
                self.memory.has_no_more_effect(it.sent.write);
                self.memory.was_wrong(share, is_outdated);
                return self.settle(Outcome::Wrong {
                    guesses_left,
                    is_outdated,
                });
            }
            (Verdict::InForce, ..) if it.is_latest => {
                return self.had_made(present, success(it.sent.write));
            }
            (Verdict::InForce, ..) => self.explain(Subject::Bookmark)?,
            (Verdict::Unchanged, ..) => Obstacle::NotYet,
            (Verdict::Overtaken, ..) => Obstacle::Overtaken,
        };
        self.tell_verdict(verdict, present);
        self.settle(match verdict {
            Verdict::Overtaken if it.is_latest => Outcome::Refused { reason },
            _ => Outcome::Unknown { reason },
        })
    }

    fn tell_verdict(&mut self, verdict: Verdict, present: Version) {
        match verdict {
            Verdict::InForce => self.memory.end_bookmark(),
            _ => self.memory.tell(present),
        }
    }

    /// While the record is the same, so is the verdict. Otherwise the request goes on as a new try.
    fn judge_typo(&mut self, typo: Typo, fate: Fate, present: Version) -> Option<Ending> {
        let is_outdated = typo.first < present;
        if is_outdated {
            self.memory.forget_typo(typo.share);
        }
        match fate {
            // That settles nothing: a try of the request's own may still arrive.
            Fate::Wrong { guesses_left } if present <= typo.last => {
                Some(Ending::With(Outcome::Wrong {
                    guesses_left,
                    is_outdated,
                }))
            }
            _ => None,
        }
    }
}

pub fn success(write: Write) -> Outcome {
    match write {
        Write::Erasure(_) => Outcome::Erased,
        Write::Password(_) | Write::Key(_) | Write::Reset(_) => Outcome::Changed,
    }
}
