//! One client connection: the exchange, and what the client may be told.

use std::sync::Arc;

use hushvault_protocol::exchange::{Binding, BoxExchange, BoxReply, Proof, Share, Verifier, WrappedKey};
use hushvault_protocol::wire::{Begin, Change, Enroll, Finish, Refusal, Response};
use hushvault_protocol::{AccountId, EnrollmentId, MAX_VERSION, Version};
use zeroize::Zeroizing;

use crate::command::{Attempt, Enrollment, Matched, Successor};
use crate::errands::{Answer, Ask, Outcome, Want};
use crate::keys::{Keys, TryId};
use crate::record::{Locator, NO_VERSION, Record, Sealed};

/// A request whose token, if it needs one, has been checked.
pub enum Request {
    Enroll(AccountId, Enroll),
    Begin(AccountId, Begin),
    Finish(Finish),
    Change(Change),
    Erase(Finish),
    Status(AccountId),
}

pub enum Step {
    /// Send this to the client. The conversation is then ready for the next request.
    Reply(Response),
    /// Give this to the vault, and its answer to `Conversation::answered`.
    Ask(Ask),
    /// Read `Locator::LEN` bytes there, and give whatever comes, even nothing, to `Conversation::read`.
    Read(Locator),
}

/// One client connection. It does the curve operations, so a box runs it away from the vault's thread.
pub struct Conversation {
    keys: Arc<Keys>,
    state: State,
    /// The record that is being read or fetched.
    reading: Option<Locator>,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Enrolling(EnrollmentId),
    Beginning {
        binding: Binding,
        share: Share,
        try_id: TryId,
        entropy: Zeroizing<[u8; 64]>,
    },
    /// The box's share is out. Any next request ends this state, so one share gets at most one proof.
    Begun(Box<Begun>),
    Finishing(Unjudged),
}

struct Begun {
    exchange: BoxExchange,
    locator: Locator,
    try_id: TryId,
    enrollment_id: EnrollmentId,
    key: WrappedKey,
}

impl Begun {
    /// From here to the commit nothing depends on the password.
    fn judge(self, proof: &Proof, successor: Option<Successor>) -> (Step, Unjudged) {
        let (expected, reply) = self.exchange.finish();
        let attempt = Attempt::new(self.locator, self.try_id, &expected, proof);
        (ask_about(self.locator, Want::Judge(attempt, successor)), Unjudged { reply, key: self.key })
    }

    fn change(self, keys: &Keys, Change { proof, verifier, wrapped_key }: Change) -> Step {
        if let Some(objection) = objection(&verifier, self.locator.version) {
            return invalid(objection);
        }
        let record = Record { enrollment_id: self.enrollment_id, verifier, wrapped_key };
        let sealed = record.seal(keys, self.locator.account, NO_VERSION);
        self.judge(&proof, Some(Successor::Record(sealed.into()))).0
    }

    fn erase(self, keys: &Keys, proof: &Proof) -> Step {
        let enrollment = keys.enrollment(self.locator.account, &self.enrollment_id);
        self.judge(proof, Some(Successor::Nothing { enrollment })).0
    }
}

/// The reply to a right password, held while the attempt is in the log.
struct Unjudged {
    reply: BoxReply,
    key: WrappedKey,
}

impl Unjudged {
    fn release(self, _: Matched, guesses_left: u8) -> Response {
        let (proof, parcel) = self.reply.release(&self.key);
        Response::Key { proof, parcel, guesses_left }
    }
}

impl Conversation {
    pub fn new(keys: Arc<Keys>) -> Self {
        Self { keys, state: State::Idle, reading: None }
    }

    pub fn request(&mut self, request: Request, entropy: [u8; 64]) -> Step {
        match (request, std::mem::take(&mut self.state)) {
            (Request::Enroll(account, enroll), _) => self.enroll(&account, enroll),
            (Request::Status(account), _) => {
                Step::Ask(Ask { account: self.keys.hash(&account), want: Want::Status })
            }
            (Request::Begin(account, Begin { share }), _) => {
                let hash = self.keys.hash(&account);
                let (binding, try_id) =
                    (Binding { fleet: self.keys.fleet(), account }, self.keys.try_id(hash, &share));
                self.state = State::Beginning { binding, share, try_id, entropy: Zeroizing::new(entropy) };
                Step::Ask(Ask { account: hash, want: Want::Begin(try_id) })
            }
            (Request::Finish(Finish { proof }), State::Begun(begun)) => {
                let (step, unjudged) = begun.judge(&proof, None);
                self.state = State::Finishing(unjudged);
                step
            }
            (Request::Change(change), State::Begun(begun)) => begun.change(&self.keys, change),
            (Request::Erase(Finish { proof }), State::Begun(begun)) => begun.erase(&self.keys, &proof),
            (Request::Finish(_) | Request::Change(_) | Request::Erase(_), _) => {
                invalid("a proof must directly follow begin, on the same connection")
            }
        }
    }

    /// Call with every response. A request that was turned away before it came here ends an exchange too,
    /// or exchanges could be saved up for ever and then finished where admission no longer knows them.
    pub fn replied(&mut self, response: &Response) {
        if !matches!(response, Response::Share { .. }) {
            self.state = State::Idle;
        }
    }

    fn enroll(
        &mut self,
        account: &AccountId,
        Enroll { enrollment_id, verifier, wrapped_key, version }: Enroll,
    ) -> Step {
        if let Some(objection) = objection(&verifier, version) {
            return invalid(objection);
        }
        let account = self.keys.hash(account);
        let record = Record { enrollment_id, verifier, wrapped_key }.seal(&self.keys, account, NO_VERSION);
        self.state = State::Enrolling(enrollment_id);
        Step::Ask(Ask { account, want: Want::Enroll(Enrollment { account, version, record: record.into() }) })
    }

    pub fn answered(&mut self, Answer(outcome): Answer) -> Step {
        let reading = self.reading.take();
        let response = match outcome {
            Outcome::Located(locator) | Outcome::Taken(locator) => {
                self.reading = Some(locator);
                return Step::Read(locator);
            }
            Outcome::Fetched(sealed) => {
                match reading.zip(sealed).and_then(|(at, sealed)| Some((at, at.open(&self.keys, &sealed)?))) {
                    Some((locator, record)) => return self.have_record(locator, record),
                    None => refused(Refusal::Again),
                }
            }
            Outcome::Right { matched, guesses_left } => match std::mem::take(&mut self.state) {
                State::Finishing(unjudged) => unjudged.release(matched, guesses_left),
                _ => Response::Unknown,
            },
            Outcome::Wrong { guesses_left } => Response::Wrong { guesses_left },
            Outcome::Active { guesses_left } => Response::Active { guesses_left },
            Outcome::Enrolled => Response::Enrolled,
            Outcome::Vacant(version) => Response::Vacant { version },
            Outcome::Changed => Response::Changed,
            Outcome::Locked => Response::Locked,
            Outcome::NoAccount => Response::NoAccount,
            Outcome::Refused(reason) => refused(reason),
            Outcome::Unknown | Outcome::Unsettled(_) => Response::Unknown,
        };
        match std::mem::take(&mut self.state) {
            // The record that could not be read may be this very enrollment, so `refused` could be a lie.
            State::Enrolling(_) if reading.is_some() => Step::Reply(Response::Unknown),
            _ => Step::Reply(response),
        }
    }

    pub fn read(&mut self, bytes: &[u8]) -> Step {
        let Some(locator) = self.reading.take() else { return Step::Reply(Response::Unknown) };
        match locator.open(&self.keys, &Sealed::from_slice(bytes)) {
            Some(record) => self.have_record(locator, record),
            None => {
                self.reading = Some(locator);
                ask_about(locator, Want::Record(locator))
            }
        }
    }

    fn have_record(&mut self, locator: Locator, record: Record) -> Step {
        Step::Reply(match std::mem::take(&mut self.state) {
            State::Beginning { binding, share, try_id, entropy } => {
                let Ok((exchange, share)) = BoxExchange::begin(binding, &record.verifier, share, &entropy)
                else {
                    return invalid("the share is not a valid ristretto255 point");
                };
                let Record { enrollment_id, wrapped_key: key, .. } = record;
                self.state = State::Begun(Begun { exchange, locator, try_id, enrollment_id, key }.into());
                Response::Share { share, version: locator.version }
            }
            // Comparing verifiers instead of ids would be a guess that nobody counts.
            State::Enrolling(id) if id == record.enrollment_id => Response::Enrolled,
            State::Enrolling(_) => Response::Exists,
            _ => Response::Unknown,
        })
    }
}

/// Why no record with this verifier may follow this version. The last version is kept for an erasure.
fn objection(verifier: &Verifier, follows: Version) -> Option<&'static str> {
    if verifier.validate().is_err() {
        return Some("the verifier is not a canonical scalar and a valid ristretto255 point");
    }
    (follows >= MAX_VERSION - 1).then_some("this account has been changed too often to take another record")
}

fn ask_about(locator: Locator, want: Want) -> Step {
    Step::Ask(Ask { account: locator.account, want })
}

fn refused(reason: Refusal) -> Response {
    let retry_after_ms = match reason {
        Refusal::Again => 0,
        Refusal::NoMajority => 100,
        Refusal::Overload => 250,
        Refusal::AllowanceSpent => 5000,
    };
    Response::Refused { reason, retry_after_ms }
}

fn invalid(reason: &str) -> Step {
    Step::Reply(Response::Invalid { reason: reason.into() })
}
