//! One attempt: a call as one box hears it, one step at a time.

use std::pin::Pin;
use std::time::Duration;

use hushvault_protocol::Version;
use hushvault_protocol::exchange::{Binding, Share, Try, Verifier, WrappedKey};
use hushvault_protocol::wire::{Begin, Change, Enroll, Finish, Refusal, Response};

use crate::{Client, Connection, ConnectionError, Outcome, Request};

/// A box that refuses the handshake cannot say when to retry.
const AFTER_AN_ALERT: Duration = Duration::from_millis(250);

/// What every attempt of a call repeats. The same id or share goes to every box, so the fleet counts it once.
pub enum Call<'a> {
    Enroll { token: &'a str, body: Enroll },
    Try { token: &'a str, binding: Binding, typed: Box<Try>, aim: Aim },
    Status { token: &'a str },
}

/// What a try does if its password is right.
pub enum Aim {
    Recover,
    Change {
        verifier: Verifier,
        wrapped_key: WrappedKey,
        /// The key was read from this version of the record, and must not overwrite a later one.
        only_from: Option<Version>,
    },
    Erase,
}

impl Call<'_> {
    pub fn only_from(&self) -> Option<Version> {
        if let Self::Try { aim: Aim::Change { only_from, .. }, .. } = self { *only_from } else { None }
    }
}

/// What an attempt waits for, least advanced first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Handshake,
    Share,
    Status,
    /// A proof or an enrollment is on its way, so the fleet may commit it.
    Commit,
}

pub struct Step<'a> {
    pub stage: Stage,
    pub work: Pin<Box<dyn Future<Output = Result<Progress, Failure>> + Send + 'a>>,
}

pub enum Progress {
    Connected(Box<Connection>),
    Begun(Box<Connection>, Share, Version),
    /// The enrollment must be sent again, naming this version.
    Vacant(Box<Connection>, Version),
    Answered(Outcome),
}

#[derive(Clone, Copy)]
pub enum Failure {
    /// No connection was made, which cost the box nothing.
    Unreachable,
    FalseFleet,
    Refused {
        reason: Refusal,
        retry_after: Duration,
    },
    /// The connection broke, or the box answered `unknown` or nonsense.
    Unanswered,
}

impl From<ConnectionError> for Failure {
    fn from(error: ConnectionError) -> Self {
        match error {
            ConnectionError::Unreachable(_) => Self::Unreachable,
            ConnectionError::FalseFleet => Self::FalseFleet,
            ConnectionError::TurnedAway(reason) => Self::Refused { reason, retry_after: AFTER_AN_ALERT },
            ConnectionError::Broken(_) | ConnectionError::Garbled => Self::Unanswered,
        }
    }
}

impl<'a> Step<'a> {
    fn new(stage: Stage, work: impl Future<Output = Result<Progress, Failure>> + Send + 'a) -> Self {
        Self { stage, work: Box::pin(work) }
    }

    pub fn connect(client: &'a Client, from_site: usize, to_box: usize) -> Self {
        Self::new(Stage::Handshake, async move {
            Ok(Progress::Connected(Box::new(client.connect(from_site, to_box).await?)))
        })
    }

    /// Sends the call's first request.
    pub fn ask(call: &'a Call<'a>, mut connection: Box<Connection>, version: Version) -> Self {
        match call {
            Call::Enroll { token, body } => Self::new(Stage::Commit, async move {
                let body = &Enroll { version, ..body.clone() };
                match connection.call(Request::Enroll { token, body }).await? {
                    Response::Enrolled => Ok(Progress::Answered(Outcome::Enrolled)),
                    Response::Exists => Ok(Progress::Answered(Outcome::Exists)),
                    Response::Vacant { version: later } if later > version => {
                        Ok(Progress::Vacant(connection, later))
                    }
                    other => answer_to_any_request(other),
                }
            }),
            Call::Try { token, typed, aim, .. } => Self::new(Stage::Share, async move {
                let body = &Begin { share: typed.share() };
                match connection.call(Request::Begin { token, body }).await? {
                    Response::Share { share, version } => Ok(Progress::Begun(connection, share, version)),
                    other => answer_to_a_try(aim, other),
                }
            }),
            Call::Status { token } => Self::new(Stage::Status, async move {
                match connection.call(Request::Status { token }).await? {
                    Response::Active { guesses_left } => {
                        Ok(Progress::Answered(Outcome::Active { guesses_left }))
                    }
                    other => answer_to_any_request(other),
                }
            }),
        }
    }

    /// Answers the box's share with a proof.
    pub fn finish(
        call: &'a Call<'a>,
        mut connection: Box<Connection>,
        share: &Share,
    ) -> Result<Self, Failure> {
        let Call::Try { binding, typed, aim, .. } = call else { return Err(Failure::Unanswered) };
        let (exchange, proof) = typed.prove(binding, share).map_err(|_| Failure::Unanswered)?;
        Ok(Self::new(Stage::Commit, async move {
            let response = match aim {
                Aim::Recover => connection.call(Request::Finish { body: &Finish { proof } }).await?,
                Aim::Erase => connection.call(Request::Erase { body: &Finish { proof } }).await?,
                Aim::Change { verifier, wrapped_key, .. } => {
                    let body =
                        &Change { proof, verifier: verifier.clone(), wrapped_key: wrapped_key.clone() };
                    connection.call(Request::Change { body }).await?
                }
            };
            match response {
                Response::Key { proof, parcel, guesses_left } => {
                    let wrapped = exchange.open(&proof, &parcel).map_err(|_| Failure::Unanswered)?;
                    let key = typed.password().unwrap(&wrapped).map_err(|_| Failure::Unanswered)?;
                    Ok(Progress::Answered(Outcome::Key { key, guesses_left }))
                }
                other => answer_to_a_try(aim, other),
            }
        }))
    }
}

fn answer_to_a_try(aim: &Aim, response: Response) -> Result<Progress, Failure> {
    match (response, aim) {
        (Response::Wrong { guesses_left }, _) => Ok(Progress::Answered(Outcome::Wrong { guesses_left })),
        (Response::Changed, Aim::Change { .. }) => Ok(Progress::Answered(Outcome::Changed)),
        (Response::Changed, Aim::Erase) => Ok(Progress::Answered(Outcome::Erased)),
        (other, _) => answer_to_any_request(other),
    }
}

fn answer_to_any_request(response: Response) -> Result<Progress, Failure> {
    match response {
        Response::Locked => Ok(Progress::Answered(Outcome::Locked)),
        Response::NoAccount => Ok(Progress::Answered(Outcome::NoAccount)),
        Response::Denied { reason } => Ok(Progress::Answered(Outcome::Denied { reason })),
        Response::Invalid { reason } => Ok(Progress::Answered(Outcome::Invalid { reason })),
        Response::Refused { reason, retry_after_ms } => {
            Err(Failure::Refused { reason, retry_after: Duration::from_millis(retry_after_ms.into()) })
        }
        _ => Err(Failure::Unanswered),
    }
}
