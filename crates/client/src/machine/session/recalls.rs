//! Learning what became of an earlier try or reset, which takes no password and so can cost no guess.
//!
//! A change or a reset makes the old password wrong. So no proof goes to a later version of the record until the
//! phone knows whether a change of its own has made that version.
//!
//! One write's fate does not say which password is in force. So a resumption recalls every write in the receipt, and
//! so does any request that finds one to have taken effect. Only then does the app hear of them, all at once.

use hushvault_protocol::Version;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::wire::{Answer, Objection, Purpose};

use super::{Asked, Ending, Running, State};
use crate::machine::Turn;
use crate::machine::attempt::Attempt;
use crate::machine::operation::Goal;
use crate::machine::receipt::{Entry, Kind, padded};
use crate::{Obstacle, Outcome};

/// What a request knows of the attempt that it carries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// This request made it.
    New,
    /// An earlier request left it in doubt.
    TakenUp,
    /// It was taken up, and had had no effect when it was recalled.
    Alive,
    /// It has had none, and its version is gone.
    Dead,
    /// It has taken effect, and another write may have come after it.
    Followed,
}

/// What a request has heard of the receipt's writes. They stay in the receipt until the app is told.
#[derive(Default)]
pub(super) struct Survey {
    pub done: Vec<Share>,
    /// Each with the version whose password it speaks for.
    not_yet: Vec<(Share, Version)>,
    /// The latest write was counted as wrong, and this is its result.
    wrong: Option<(Share, Outcome)>,
}

impl Survey {
    fn has(&self, share: Share) -> bool {
        self.done.contains(&share)
            || self.not_yet.iter().any(|(it, _)| *it == share)
            || self.wrong.as_ref().is_some_and(|(it, _)| *it == share)
    }
}

impl Asked {
    pub(super) fn recalled(&self) -> Option<Share> {
        match *self {
            Self::Open {
                purpose: Purpose::Recall(share),
                ..
            } => Some(share),
            Self::Open {
                purpose: Purpose::RecallReset(id),
                ..
            } => Some(padded(id)),
            _ => None,
        }
    }
}

impl Running {
    fn recalls_all(&self) -> bool {
        self.operation.goal == Goal::Resume || !self.survey.done.is_empty()
    }

    fn share_in_doubt(&self) -> Option<(Share, Version)> {
        let attempt = self.attempt.as_ref().filter(|it| it.unsettled > 0)?;
        Some((attempt.share()?, attempt.version))
    }

    /// A reset is recalled once, when it is taken up. From then on its `Finish` hears all that there is to know.
    fn reset_taken_up(&self) -> Option<Entry> {
        let entry = self.attempt.as_ref()?.entry()?;
        (entry.kind == Kind::Reset && self.standing == Standing::TakenUp).then_some(entry)
    }
}

impl State {
    /// What to ask about before the request goes on.
    pub(super) fn to_recall(&self) -> Option<Purpose> {
        let running = self.running.as_ref()?;
        if let Some((_, unused)) = running.unconfirmed {
            return Some(Purpose::RecallReset(unused));
        }
        if let Some(reset) = running.reset_taken_up() {
            return Some(reset.recall());
        }
        let own = running.share_in_doubt();
        let earlier = self.receipt.newest_first().find(|entry| {
            let is_own = own.is_some_and(|(share, _)| share == entry.share);
            match running.recalls_all() {
                _ if is_own => false,
                true => !running.survey.has(entry.share),
                false => self.may_outdate(running, entry),
            }
        });
        let is_unsure = earlier.is_some() || self.is_past_resuming(running);
        let own = own.filter(|(_, version)| match running.standing {
            _ if running.is_stuck => true,
            Standing::New => *version < self.highest_version && is_unsure,
            Standing::TakenUp => true,
            Standing::Alive => *version < self.highest_version,
            Standing::Dead | Standing::Followed => false,
        });
        (own.map(|(share, _)| Purpose::Recall(share))).or(earlier.map(|entry| entry.recall()))
    }

    /// Whether this request would try a password on a later record than `not_yet` spoke of.
    fn is_past_resuming(&self, running: &Running) -> bool {
        running.operation.tries_a_password()
            && self.resumed_at.is_some_and(|at| at < self.highest_version)
    }

    /// Whether that write may have replaced the password that this request is about to try, or be taken for another
    /// device's that has.
    fn may_outdate(&self, running: &Running, entry: &Entry) -> bool {
        let is_harmless = self.doubted.iter().any(|(intent, attempt)| {
            attempt.entry().is_some_and(|it| it.share == entry.share)
                && match entry.kind {
                    Kind::Reset => intent.leads_to(&running.operation.intent),
                    _ => !intent.tries_as(&running.operation.intent),
                }
        });
        running.operation.tries_a_password()
            && ((matches!(entry.kind, Kind::Password | Kind::Reset) && !is_harmless)
                || self.is_past_resuming(running))
            && entry.earliest < self.highest_version
    }

    /// Another write is in the way. The fleet knows whether a try that has left came first, so ask it.
    pub(super) fn overtaken(&mut self) -> Option<Ending> {
        let running = self.running.as_mut()?;
        running.is_stuck = running.share_in_doubt().is_some();
        (!running.is_stuck).then(|| self.fail(Obstacle::Overtaken))
    }

    /// The record has another pepper. What has left for an earlier one is recalled first, as it may have come before.
    pub(super) fn deny_for_the_pepper(&mut self) -> Option<Ending> {
        let (running, reason) = (self.running.as_mut()?, Obstacle::OtherPepper);
        let is_behind = |it: &&Attempt| it.unsettled > 0 && it.version < self.highest_version;
        match running.attempt.as_ref().filter(is_behind) {
            None => Some(self.fail(reason)),
            Some(attempt) if attempt.share().is_some() => self.overtaken(),
            // A recall has not found this reset, and every version that it named is gone.
            Some(reset) if reset.first_version > Some(reset.version) => {
                let reason = reason.to_string();
                self.settle(Outcome::Denied { reason })
            }
            Some(_) => {
                running.standing = Standing::TakenUp;
                None
            }
        }
    }

    /// With nothing left to recall, a request stops if its password may be wrong by now.
    pub(super) fn refuse_if_overtaken(&mut self) -> Option<Ending> {
        let (running, reason) = (self.running.as_ref()?, Obstacle::Overtaken);
        if running.recalls_all() {
            return self.report();
        }
        let is_over = running.standing == Standing::Dead;
        let is_stale = self.is_past_resuming(running);
        if is_over || is_stale {
            self.undo.resumed_at = self.resumed_at.take();
        }
        match is_over {
            true => self.refuse(reason),
            false => is_stale.then(|| self.fail(reason)),
        }
    }

    /// A receipt without the latest write cannot show that it had no effect. It may have been an enrollment.
    fn refuse(&mut self, reason: Obstacle) -> Option<Ending> {
        let running = self.running.as_ref()?;
        match running.operation.goal == Goal::Resume && !running.knows_latest {
            true => Some(self.fail(reason)),
            false => self.settle(Outcome::Refused { reason }),
        }
    }

    pub(super) fn is_own(&self, share: Share) -> bool {
        self.running.as_ref().is_some_and(|running| {
            running
                .share_in_doubt()
                .is_some_and(|(own, _)| own == share)
                || running.reset_taken_up().is_some()
        })
    }

    /// The try has had no effect so far, and the account is at this version.
    pub(super) fn unseen(&mut self, share: Share, version: Version) -> Option<Ending> {
        let highest = self.highest_version.max(version);
        self.highest_version = highest;
        self.ticket
            .take_if(|held| held.record.is_some_and(|record| record.version < highest));
        if !self.is_own(share) {
            let running = self.running.as_mut()?;
            let entry = self.receipt.newest_first().find(|it| it.share == share)?;
            // Behind a live write, a dead one may be what the app asks about. It stays, so the next try is refused.
            let may_be_meant = running.operation.goal == Goal::Resume
                && !running.survey.not_yet.is_empty()
                && !running.knows_latest;
            if (may_be_meant || self.receipt.keep_if_alive(share, highest)) && running.recalls_all()
            {
                (running.survey.not_yet).push((share, entry.version.min(highest)));
            }
            return None;
        }
        let running = self.running.as_mut()?;
        let attempt = running.attempt.as_mut()?;
        if std::mem::take(&mut running.is_stuck) && attempt.version >= highest {
            let reason = Objection::TooManyChanges.to_string();
            return match running.is_at_the_limit {
                true => self.settle(Outcome::Invalid { reason }),
                false => Some(self.fail(Obstacle::Overtaken)),
            };
        }
        if attempt.version >= highest || attempt.share().is_none() {
            // If it takes effect from here on, it does so after every write that has.
            (running.standing, attempt.is_followed) = (Standing::Alive, false);
            (attempt.first_version, attempt.is_dated) = (Some(highest), false);
        } else if running.standing == Standing::New || running.operation.goal == Goal::Recover {
            // It was never counted, so a second `x` is no second guess. The request goes on as if it began now.
            self.receipt.remove(share);
            (running.standing, running.attempt) = (Standing::New, None);
        } else {
            running.standing = Standing::Dead;
        }
        None
    }

    /// A try of the receipt's was counted as wrong.
    pub(super) fn earlier_was_wrong(
        &mut self,
        share: Share,
        guesses_left: u8,
        turn: &mut Turn,
    ) -> Option<Ending> {
        self.note_wrong(share);
        let entry = self.receipt.newest_first().find(|it| it.share == share)?;
        let running = self.running.as_mut()?;
        if !entry.is_latest || running.operation.goal != Goal::Resume {
            self.receipt.remove(share);
        } else if guesses_left == 0 {
            return self.latest_was_wrong(guesses_left, None);
        } else {
            // Its password may have become the right one since.
            running.unconfirmed = Some((Answer::Wrong { guesses_left }, ResetId(turn.bytes())));
        }
        None
    }

    /// The account is at this version. A locked one has none, and nothing more to recall.
    pub(super) fn latest_was_wrong(
        &mut self,
        guesses_left: u8,
        present: Option<Version>,
    ) -> Option<Ending> {
        let entry = self.receipt.newest_first().find(|it| it.is_latest)?;
        let outcome = Outcome::Wrong {
            guesses_left,
            is_outdated: present.is_some_and(|it| entry.is_resent || entry.version < it),
        };
        self.running.as_mut()?.survey.wrong = Some((entry.share, outcome));
        present.is_none().then(|| self.report())?
    }

    /// Every write in the receipt has been recalled.
    fn report(&mut self) -> Option<Ending> {
        let running = self.running.as_mut()?;
        let (survey, goal) = (std::mem::take(&mut running.survey), running.operation.goal);
        let (standing, resumes) = (running.standing, goal == Goal::Resume);
        let is_done = |entry: &Entry| survey.done.contains(&entry.share);
        let latest = (self.receipt.newest_first()).find(|it| it.is_latest && is_done(it));
        // The app now hears of a reset, and may mean the same request as a new one. An old `changed` would then be false.
        for (_, attempt) in &mut self.doubted {
            attempt.is_followed |=
                (attempt.entry()).is_some_and(|it| it.kind == Kind::Reset && is_done(&it));
        }
        self.news = self.receipt.take_news(&survey.done);
        // Whatever may yet arrive guards the next try.
        let not_yet_at = (survey.not_yet.iter())
            .filter(|(share, _)| self.receipt.newest_first().any(|it| it.share == *share))
            .map(|(_, version)| *version)
            .min();
        if let Some((share, outcome)) = survey.wrong {
            self.receipt.remove(share);
            self.resumed_at = not_yet_at.or(self.resumed_at);
            // The app now hears of it, so the same request is a new try, as after any `wrong`.
            let settled = (self.doubted).extract_if(.., |(_, it)| it.share() == Some(share));
            self.undo.attempts.extend(settled);
            return Some(Ending::With(outcome));
        }
        self.undo.resumed_at = std::mem::replace(&mut self.resumed_at, not_yet_at);
        let reason = match not_yet_at {
            _ if !survey.done.is_empty() => Obstacle::EarlierChange,
            Some(_) => Obstacle::NotYet,
            None => Obstacle::Overtaken,
        };
        match (latest.filter(|_| resumes).map(|it| it.kind), standing) {
            (Some(Kind::Erasure), _) => self.wrote(Outcome::Erased),
            (Some(_), _) => self.wrote(Outcome::Changed),
            _ if resumes && not_yet_at.is_none() => self.refuse(reason),
            (_, Standing::Dead) => self.refuse(reason),
            // A change of password and an erasure have done away with their own password, and must not be made anew.
            (_, Standing::Followed) if !matches!(goal, Goal::ChangePassword | Goal::Erase) => {
                self.settle(Outcome::Unknown { reason })
            }
            _ => Some(self.fail(reason)),
        }
    }
}
