//! One call of a move between fleets, or for the account's version. It involves no password and is harmless to repeat, so it leaves nothing to remember.

use std::time::Duration;

use hushvault_edge::envelope::TicketExt;
use hushvault_edge::password::NewRecordExt;
use hushvault_protocol::Version;
use hushvault_protocol::moving::{Move, Predecessor};
use hushvault_protocol::pepper::PepperCheck;
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::wire::{Answer, Finish, NewRecord, Open, Purpose};
use rand_core::CryptoRng;

use super::{Session, State};
use crate::machine::timing::{AFTER_FAILURE, TELL_SILENCE_AFTER, Work};
use crate::machine::{Effect, Event, Stretch, StretchResult, Turn, earliest};
use crate::password::{Job, Terms};
use crate::pepper::Checks;
use crate::{BackupKey, Field, Obstacle, Password, Spelling};

pub enum Question {
    Whereabouts(Predecessor),
    Step(Box<Move>),
    Version,
    Marks,
    Origin,
}

/// It borrows a session's courier, between that session's requests.
pub struct Errand {
    question: Question,
    open_at: Option<Duration>,
    tell_at: Option<Duration>,
    told: Option<Obstacle>,
    deadline: Duration,
    has_sent_a_write: bool,
    is_rejected: bool,
}

impl Errand {
    /// Give it [`Event::Timer`] to begin.
    pub fn new(Session { state, .. }: &mut Session, question: Question, now: Duration) -> Self {
        state.stop();
        state.courier.set_preparing(false);
        Self {
            question,
            open_at: Some(now),
            tell_at: Some(now + TELL_SILENCE_AFTER),
            told: None,
            deadline: now.saturating_add(state.options.deadline),
            has_sent_a_write: false,
            is_rejected: false,
        }
    }

    /// Whether it may have parked a copy, or left. The other steps only finish what an earlier call began.
    pub fn is_in_doubt(&self) -> bool {
        self.has_sent_a_write
    }

    /// Whether its pass is out of date, by the gateways and by this phone too.
    pub fn is_rejected(&self) -> bool {
        self.is_rejected
    }

    pub fn wake_at(&self, session: &Session) -> Duration {
        let soonest = earliest([session.state.courier.wake_at(), self.open_at, self.tell_at]);
        soonest.map_or(self.deadline, |it| it.min(self.deadline))
    }

    pub fn handle(
        &mut self,
        Session { state, effects }: &mut Session,
        now: Duration,
        event: Event,
        random: &mut dyn CryptoRng,
    ) -> Option<Result<Answer, Obstacle>> {
        let turn = &mut Turn {
            now,
            random,
            effects,
        };
        match (state.courier.handle(event, turn), &self.question) {
            (Some(Answer::Ticket(ticket)), Question::Step(step)) => {
                self.has_sent_a_write = matches!(
                    **step,
                    Move::Offer { copy: Some(_), .. } | Move::Leave { .. } | Move::LeaveAs { .. }
                );
                let finish = Finish::Move(state.binding.account.clone(), Move::clone(step));
                let sealed = ticket.seal(&finish, turn.bytes());
                (state.courier).send(sealed, Work::AtHome, state.credentials.clone(), turn);
            }
            (Some(Answer::Again), _) => {
                state.courier.move_on();
                self.open_at = Some(now + AFTER_FAILURE.after(1));
            }
            (Some(answer), _) => return Some(Ok(answer)),
            (None, _) => {}
        }
        self.is_rejected = state.is_denied();
        if now >= self.deadline || state.courier.is_hopeless() {
            let obstacle = state.courier.obstacle();
            state.courier.stop();
            return Some(Err(obstacle));
        }
        if self.open_at.take_if(|at| *at <= now).is_some() {
            self.open(state, turn);
        }
        self.tell_at.take_if(|at| *at <= now);
        let obstacle = state.courier.obstacle();
        if self.tell_at.is_none() && self.told < Some(obstacle) {
            turn.emit(Effect::Obstacle(*self.told.insert(obstacle)));
        }
        state.courier.advance(turn);
        None
    }

    fn open(&self, state: &mut State, turn: &mut Turn) {
        let (purpose, work) = match self.question {
            Question::Whereabouts(from) => (Purpose::Whereabouts(from), Work::AtHome),
            Question::Origin => (Purpose::Origin, Work::AtHome),
            Question::Marks => (Purpose::Marks, Work::AtHome),
            Question::Step(_) => (Purpose::Move, Work::None),
            // A recall of an unused id hears it.
            Question::Version => (Purpose::RecallReset(ResetId(turn.bytes())), Work::AtHome),
        };
        let open = Open {
            account: state.binding.account.clone(),
            token: state.credentials.token.clone(),
            purpose,
        };
        let sealed = state.fleet.recipient.seal(&open, &mut turn.random);
        (state.courier).send(sealed, work, state.credentials.clone(), turn);
    }
}

impl Session {
    pub(crate) fn stretch_to_park(&self, password: Password) -> Stretch {
        let recipe = (self.state).recipe(Terms::new(self.state.fleet.file().stretching));
        Stretch {
            serial: 0,
            field: Field::New,
            job: Job { password, recipe },
        }
    }

    pub(crate) fn record_to_park(&self, stretched: &StretchResult, key: &BackupKey) -> NewRecord {
        let (binding, cost) = (&self.state.binding, stretched.terms.cost);
        NewRecord::new(
            binding,
            &stretched.password,
            cost,
            self.check_to_park(),
            key,
        )
    }

    pub(crate) fn check_to_park(&self) -> Option<PepperCheck> {
        let State {
            binding,
            credentials,
            ..
        } = &self.state;
        Checks::new(credentials.pepper.as_ref(), binding).of(Spelling::Folded)
    }

    /// Of the record that last gave a key.
    pub(crate) fn version_of_the_key(&self) -> Option<Version> {
        self.state.version_of_the_key
    }
}
