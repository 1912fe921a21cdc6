//! Runs one [`Errand`] on a session's wires.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Mutex, PoisonError};
use std::task::{Poll, ready};

use hushvault_protocol::moving::Whereabouts;
use hushvault_protocol::token::Denial;
use hushvault_protocol::wire::{Answer, Objection};
use tokio::time::{Instant, sleep};

use super::{EVENTS_AT_ONCE, LONGEST_SLEEP, Wires};
use crate::machine::{Effect, Errand, Event, Question, Session};
use crate::{BadAccount, Obstacle, Outcome};

const OUTDATED: &str = "a fleet does not know how this app moves an account, so the key stays where it is; upgrade both, and switch them to their newest format";

/// `None` is a locked account.
pub type Heard = Result<Option<Whereabouts>, Outcome>;
type Tell<'a> = Mutex<&'a mut Option<Box<dyn FnMut(Obstacle) + Send>>>;

pub async fn ask(
    (session, wires): (&mut Session, &mut Wires),
    (epoch, tell): (Instant, &Tell<'_>),
    question: Question,
) -> Result<Answer, Outcome> {
    session.set_date(super::date());
    let mut errand = Errand::new(session, question, epoch.elapsed());
    let (mut timer, mut buffer) = (pin!(sleep(LONGEST_SLEEP)), Vec::new());
    let answer = poll_fn(|context| {
        for _ in 0..EVENTS_AT_ONCE {
            let (now, wake_at) = (epoch.elapsed(), errand.wake_at(session));
            let event = match wires.poll(context, &mut buffer) {
                Poll::Ready(event) => event,
                Poll::Pending if wake_at <= now => Event::Timer,
                Poll::Pending => {
                    timer
                        .as_mut()
                        .reset(epoch + wake_at.min(now + LONGEST_SLEEP));
                    ready!(timer.as_mut().poll(context));
                    Event::Timer
                }
            };
            let ending = errand.handle(session, epoch.elapsed(), event, &mut rand::rng());
            while let Some(effect) = session.next_effect() {
                match effect {
                    Effect::Obstacle(obstacle) => {
                        let mut tell = tell.lock().unwrap_or_else(PoisonError::into_inner);
                        tell.iter_mut().for_each(|tell| tell(obstacle));
                    }
                    effect => wires.carry_out(effect),
                }
            }
            if let Some(ending) = ending {
                return Poll::Ready(ending);
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    });
    let answer = answer.await.map_err(|reason| match errand.is_in_doubt() {
        true => Outcome::Unknown { reason },
        false if errand.is_rejected() => failure(reason),
        false => Outcome::Refused { reason },
    });
    match answer? {
        Answer::Denied(denial) if errand.is_in_doubt() && denial != Denial::OutOfScope => {
            let reason = Obstacle::Credentials;
            Err(Outcome::Unknown { reason })
        }
        // A gateway may deliver it again once the budget is raised.
        Answer::AllowanceSpent if errand.is_in_doubt() => {
            let reason = Obstacle::AllowanceSpent;
            Err(Outcome::Unknown { reason })
        }
        answer => Ok(answer),
    }
}

pub fn whereabouts_in(answer: Answer) -> Heard {
    match answer {
        Answer::Whereabouts(whereabouts) => Ok(Some(whereabouts)),
        Answer::Locked => Ok(None),
        Answer::Denied(denial) => Err(BadAccount::Token(denial).into()),
        Answer::Invalid(Objection::Malformed) => Err(invalid(OUTDATED)),
        // It has left, and an order could still undo that.
        Answer::Invalid(Objection::Moved) => Err(failure(Obstacle::Moving)),
        Answer::Invalid(objection) => Err(invalid(objection)),
        Answer::AllowanceSpent => Err(failure(Obstacle::AllowanceSpent)),
        _ => Err(failure(Obstacle::FalseFleet)),
    }
}

pub fn invalid(reason: impl ToString) -> Outcome {
    let reason = reason.to_string();
    Outcome::Invalid { reason }
}

pub fn failure(reason: Obstacle) -> Outcome {
    match reason {
        Obstacle::BadPass | Obstacle::Credentials => Outcome::Denied {
            reason: reason.to_string(),
        },
        _ => Outcome::Refused { reason },
    }
}
