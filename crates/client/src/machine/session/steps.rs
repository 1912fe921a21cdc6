//! What a request sends next.

use std::time::Duration;

use hushvault_edge::envelope::{SealedCall, TicketExt};
use hushvault_edge::exchange::ClientExchange;
use hushvault_edge::pass::MAX_PASS_S;
use hushvault_protocol::MAX_VERSION;
use hushvault_protocol::wire::{Finish, Objection, Open, Purpose};

use super::request::{Clock, Ending};
use super::{Asked, State};
use crate::machine::attempt::{Attempt, Deed, MOST_FINISHES};
use crate::machine::bookmark::{Bookmark, Sent};
use crate::machine::held_password::Need;
use crate::machine::operation::Goal;
use crate::machine::timing::{TELL_AFTER, TELL_SILENCE_AFTER, Work};
use crate::machine::{Effect, Stretch, Turn};
use crate::password::{Job, Recipe, Terms};
use crate::{Obstacle, Outcome};

impl State {
    /// Takes whichever steps are due: recalling, opening, stretching beside it, and finishing once both are done.
    pub(super) fn advance(&mut self, turn: &mut Turn) -> Option<Ending> {
        if turn.is_past(self.running.as_ref()?.deadline()) || self.courier.is_hopeless() {
            let reason = self.courier.obstacle();
            return Some(match self.is_denied() || self.is_in_doubt() {
                true => self.fail(reason),
                false => Ending::With(Outcome::Refused { reason }),
            });
        }
        self.guard_the_password();
        let recall = self.recall();
        let running = self.running.as_mut()?;
        running.retries.reopen_at.take_if(|at| *at <= turn.now);
        let has_ticket =
            (self.ticket.as_ref()).is_some_and(|held| held.purpose() == running.purpose);
        if has_ticket && running.is_preparing() {
            return Some(Ending::Prepared);
        }
        let (purpose, early) = (running.purpose, false);
        if self.asked.is_none() && running.retries.reopen_at.is_none() {
            let exactly = match purpose {
                Purpose::Exchange if running.retries.needs_current => Purpose::CurrentExchange,
                Purpose::Exchange if running.operation.resets() => Purpose::Reset,
                other => other,
            };
            match recall {
                Some(recall) => self.open(recall, Asked::Recall, turn),
                None if has_ticket => {}
                None => self.open(exactly, Asked::Open { purpose, early }, turn),
            }
        }
        self.tell(turn);
        if recall.is_none()
            && let Some(ending) = self.stretch(turn)
        {
            return Some(ending);
        }
        let running = self.running.as_mut()?;
        let deadline = match running.clock {
            Clock::Stopped { left } => turn.now.saturating_add(left),
            Clock::Running { deadline } => deadline,
            Clock::Stretching { .. } => return None,
        };
        running.clock = Clock::Running { deadline };
        (has_ticket && self.asked.is_none() && recall.is_none()).then(|| self.finish(turn))?
    }

    /// Anyone can forge the gateways' word. So it denies a call only if the phone's own clock bears it out.
    pub(super) fn is_denied(&self) -> bool {
        let (now, expiry) = (self.date / 1000, self.credentials.pass.expiry_unix_s());
        self.courier.is_hopeless()
            && matches!(
                self.courier.obstacle(),
                Obstacle::Credentials | Obstacle::BadPass
            )
            && now > 0
            && (expiry <= now || expiry > now + MAX_PASS_S)
    }

    fn open(&mut self, purpose: Purpose, asked: Asked, turn: &mut Turn) {
        let open = Open {
            account: self.binding.account.clone(),
            token: self.credentials.token.clone(),
            purpose,
        };
        let call = self.fleet.recipient.seal(&open, &mut turn.random);
        let work = match open.purpose {
            Purpose::Status
            | Purpose::Origin
            | Purpose::Marks
            | Purpose::Whereabouts(_)
            | Purpose::CurrentExchange
            | Purpose::Recall(_)
            | Purpose::RecallReset(_) => Work::AtHome,
            Purpose::Exchange | Purpose::Reset | Purpose::Write | Purpose::Move => Work::None,
        };
        self.courier
            .send(call, work, self.credentials.clone(), turn);
        self.asked = Some(asked);
    }

    /// Starts the next stretch, if one is needed. A proof on any terms but the record's would be counted wrong.
    fn stretch(&mut self, turn: &mut Turn) -> Option<Ending> {
        let running = self.running.as_mut()?;
        let left = match running.clock {
            Clock::Stopped { left } => left,
            Clock::Running { deadline } => deadline.saturating_sub(turn.now),
            Clock::Stretching { .. } => return None,
        };
        let (terms, is_confirmed) = match self.ticket.as_ref().and_then(|held| held.record) {
            Some(record) => (record.terms, true),
            None => (self.record_terms, false),
        };
        let is_acceptable = self.options.accepts(terms.cost, self.fleet.file());
        if running.operation.tries_a_password() && !is_acceptable {
            self.ticket = None;
            return Some(self.fail(Obstacle::Cost));
        }
        if is_acceptable {
            self.record_terms = terms;
        }
        // Gateways can keep a later file from the phone, and that must not make the record cheaper to guess at.
        let new_cost = self
            .fleet
            .file()
            .stretching
            .or_dearer(self.record_terms.cost);
        match running.operation.need(terms, Terms::new(new_cost)) {
            Need::Impossible if is_confirmed => return Some(self.fail(Obstacle::Cost)),
            Need::OtherText(reason) if is_confirmed => {
                self.ticket = None;
                return Some(match self.is_in_doubt() {
                    true => self.fail(Obstacle::Overtaken),
                    false => Ending::With(Outcome::Invalid {
                        reason: reason.into(),
                    }),
                });
            }
            Need::Nothing | Need::Impossible | Need::OtherText(_) => {}
            Need::Stretch(field, password, terms) => {
                running.clock = Clock::Stretching { left, field };
                self.stretches += 1;
                let recipe = self.recipe(terms);
                turn.emit(Effect::Stretch(Stretch {
                    serial: self.stretches,
                    field,
                    job: Job { password, recipe },
                }));
            }
        }
        None
    }

    pub(super) fn recipe(&self, terms: Terms) -> Recipe {
        let pepper = self.credentials.pepper.as_ref();
        Recipe::new(&self.binding.fleet, &self.binding.account, pepper, terms)
    }

    fn finish(&mut self, turn: &mut Turn) -> Option<Ending> {
        let (running, held) = (self.running.as_mut()?, self.ticket.as_ref()?);
        // Every `Finish` passes here, under whichever ticket, so no retry gets round this.
        if (held.record).is_some_and(|record| !running.operation.may_touch(&record)) {
            // A ticket may be from before a repair, or from a box that has missed one.
            let may_be_repaired = !std::mem::replace(&mut running.retries.needs_current, true);
            self.ticket = None;
            return match may_be_repaired {
                true => self.advance(turn),
                false => self.deny_for_the_pepper().or_else(|| self.advance(turn)),
            };
        }
        if (running.operation.resets() || running.operation.tries_a_password())
            && (held.record).is_some_and(|it| it.version > self.acts_up_to)
        {
            self.ticket = None;
            return Some(self.fail(Obstacle::Overtaken));
        }
        // A change of password begins with a recovery. A typo in that must cost no guess if no record can follow.
        if running.operation.goal == Goal::ChangePassword
            && running.attempt_in_doubt().is_none()
            && held.record.is_some_and(|it| it.version >= MAX_VERSION - 1)
        {
            self.ticket = None;
            let reason = Objection::TooManyChanges.to_string();
            return Some(Ending::With(Outcome::Invalid { reason }));
        }
        let attempt = running
            .attempt
            .get_or_insert_with(|| Attempt::new(running.operation.deed(&self.binding, turn)));
        running.operation.refresh(&mut attempt.deed, &self.binding);
        let is_outdated = held.record.is_some_and(|it| attempt.is_outdated_by(&it));
        if is_outdated && attempt.unsettled == 0 {
            running.attempt = None;
            return self.advance(turn);
        }
        if is_outdated || (running.retries.finishes == MOST_FINISHES && !running.operation.resets())
        {
            return self.overtaken().or_else(|| self.advance(turn));
        }
        // A lean phone goes on at its next timer, which is in its thread's next round.
        #[cfg(feature = "load-tests")]
        if let Deed::Try { typed, .. } = &mut attempt.deed
            && held.record.is_some_and(|it| typed.joins_a_batch(&it.share))
        {
            running.retries.reopen_at.get_or_insert(turn.now);
            return None;
        }
        let earlier = &self.memory.unrefunded;
        let finish = attempt.finish(&self.binding, held.record, held.holds_key_of, earlier);
        let Some((finish, exchange)) = finish else {
            self.ticket = None;
            return Some(self.fail(Obstacle::FalseFleet));
        };
        let mut sealed = held.ticket.seal(&finish, turn.bytes());
        let unanchored = match (finish, &attempt.deed, &mut self.anchor) {
            (Finish::Try(it), Deed::Try { typed, .. }, Some(anchor)) if !held.takes_no_anchor => {
                let typo = self.memory.typo(&running.operation.intent);
                let anchor = (typo.and_then(|it| it.anchor)).unwrap_or_else(|| anchor.get());
                let anchored = Finish::AnchoredTry(it, typed.offset_from(&anchor));
                attempt.anchor = Some(anchor);
                Some(std::mem::replace(
                    &mut sealed,
                    held.ticket.seal(&anchored, turn.bytes()),
                ))
            }
            _ => None,
        };
        let last = held.record.map_or(0, |record| record.version);
        let first = attempt.first.min(last);
        let sent = attempt.write().map(|write| Sent {
            write,
            first,
            last,
            date: self.date,
        });
        if let Some(sent) = sent
            && !self.store(Bookmark::new(sent).after(self.memory.bookmark()))
        {
            return Some(self.fail(Obstacle::NotSaved));
        }
        let running = self.running.as_mut()?;
        let attempt = running.attempt.as_mut()?;
        running.retries.finishes = running.retries.finishes.saturating_add(1);
        attempt.unsettled = attempt.unsettled.saturating_add(1);
        (attempt.first, attempt.last, attempt.last_finish) = (first, last, Some(sealed.clone()));
        attempt.unanchored = unanchored;
        let work = attempt.work();
        self.send_finish(sealed, work, exchange, turn)
    }

    pub(super) fn send_finish(
        &mut self,
        sealed: SealedCall,
        work: Work,
        exchange: Option<ClientExchange>,
        turn: &mut Turn,
    ) -> Option<Ending> {
        self.courier
            .send(sealed, work, self.credentials.clone(), turn);
        self.asked = Some(Asked::Finish { exchange });
        None
    }

    pub(super) fn tell_at(&self) -> Option<Duration> {
        let (running, call, obstacle) = (
            self.running.as_ref()?,
            self.courier.call()?,
            self.courier.obstacle(),
        );
        let silence = if obstacle <= Obstacle::NoAnswer {
            TELL_SILENCE_AFTER
        } else {
            Duration::ZERO
        };
        let after = TELL_AFTER * u32::from(!call.must_wait_long());
        let due = (running.started + after).max(call.sent_at + silence);
        (running.retries.told < Some(obstacle)).then_some(due)
    }

    fn tell(&mut self, turn: &mut Turn) {
        if turn.is_past(self.tell_at())
            && let Some(running) = &mut self.running
        {
            let obstacle = self.courier.obstacle();
            turn.emit(Effect::Obstacle(*running.retries.told.insert(obstacle)));
        }
    }
}
