//! What each kind of attacker sends, and what of it goes into the history.

use std::cell::Cell;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use hushvault_edge::envelope::{SealedCall, TicketExt};
use hushvault_edge::exchange::Prover;
use hushvault_edge::packet::{CallId, Packer};
use hushvault_edge::pass::Credentials;
use hushvault_protocol::envelope::Ticket;
use hushvault_protocol::exchange::{Binding, Proof, Share};
use hushvault_protocol::wire::{self, Aim, Finish, Open, Purpose, Reply};

use super::Hostile;
use super::lines::Line;
use super::recordings::Recording;
use crate::bench::people::{Person, Typed};
use crate::bench::recorder::{Answer, now_us};
use crate::bench::workload::{Attack, AttackKind};
use crate::history::{self, Call, Got};

/// A `replay` uses so many call ids on each pass, which is too few to make a gateway suspect the pass.
const REPLAYED_IDS: u64 = 30;

/// What one request can leave for another.
#[derive(Clone)]
pub struct Loot {
    person: Person,
    credentials: Credentials,
    holding: Holding,
}

#[derive(Clone)]
enum Holding {
    /// To send again. If it was turned away the first time, it is as new to a box as a fresh one.
    Open(SealedCall),
    Ticket(Exchange),
}

/// A ticket, and the box's share in it.
type Exchange = (Box<Ticket>, Share);

/// One request. It may be dropped at any point, so it holds all that is known so far.
pub struct Attempt<'a> {
    hostile: &'a Hostile,
    attack: &'a Attack,
    account: u64,
    loot: Option<Loot>,
    start_us: u64,
    /// `unknown` from the moment that a proof is sent, until a box says what became of it.
    answer: Option<Answer>,
    pub has_left: bool,
    pub sealed_an_open: bool,
    /// What a `replay` sends in place of a new call, and on which pass.
    pub replaying: Option<(Arc<Recording>, Arc<Credentials>)>,
    /// The `finish` of a `replay` that had nothing to send again.
    pub recorded: Option<(SealedCall, Credentials)>,
}

/// A sealed answer, or the name of whatever came in its place.
type Heard = Result<wire::Answer, &'static str>;

impl<'a> Attempt<'a> {
    pub fn new(hostile: &'a Hostile, attack: &'a Attack, account: u64, loot: Option<Loot>) -> Self {
        let start_us = now_us();
        Self {
            hostile,
            attack,
            account,
            loot,
            start_us,
            answer: None,
            has_left: false,
            sealed_an_open: false,
            replaying: None,
            recorded: None,
        }
    }

    /// Returns how it ended.
    pub async fn make(&mut self, line: &mut Line) -> io::Result<&'static str> {
        self.has_left = true;
        if let Some((recording, credentials)) = &self.replaying {
            let heard = self.ask(line, credentials, &recording.call).await?;
            recording.served.fetch_add(heard.is_ok().into(), Relaxed);
            return Ok(heard.map_or_else(|name| name, Into::into));
        }
        match self.attack.kind {
            AttackKind::Tokenless => line.pipeline().await,
            AttackKind::Garbage if rand::random() => {
                line.noise(&noise(rand::random_range(1..=512))).await
            }
            AttackKind::Garbage => {
                let (_, credentials) = self.sign_in();
                let reply = line
                    .call(&self.packer(&credentials), &self.false_open())
                    .await?;
                Ok(if let Some(Reply::Hint(hint)) = reply {
                    hint.into()
                } else {
                    "invalid"
                })
            }
            _ => self.converse(line).await,
        }
    }

    async fn converse(&mut self, line: &mut Line) -> io::Result<&'static str> {
        let loot = self.loot.take().unwrap_or_else(|| self.fresh_loot());
        let Loot {
            person,
            credentials,
            holding,
        } = loot.clone();
        self.loot = Some(loot);
        let exchange = match holding {
            Holding::Ticket(exchange) => exchange,
            Holding::Open(open) => match self.ask(line, &credentials, &open).await? {
                Ok(wire::Answer::Exchange { .. }) if self.attack.kind == AttackKind::Abandon => {
                    return Ok("abandoned");
                }
                Ok(wire::Answer::Exchange { ticket, share, .. }) => (ticket, share),
                other => return Ok(self.hear(other)),
            },
        };
        self.loot
            .iter_mut()
            .for_each(|loot| loot.holding = Holding::Ticket(exchange.clone()));
        self.finish(line, &credentials, &person, &exchange).await
    }

    async fn finish(
        &mut self,
        line: &mut Line,
        credentials: &Credentials,
        person: &Person,
        (ticket, box_share): &Exchange,
    ) -> io::Result<&'static str> {
        let binding = &Binding {
            fleet: self.hostile.driver.fleet().fleet,
            account: person.account.clone(),
        };
        let own = self
            .attack
            .kind
            .is_on_own()
            .then(|| Prover::new(person.password(Typed::Right), &rand::random()));
        let proved = own
            .as_ref()
            .map(|own| own.prove(binding, box_share))
            .transpose()
            .map_err(io::Error::other)?;
        // Any new share with a random proof is a wrong password to the box, and is counted as one.
        let (exchange, proof) = proved.unzip();
        let (share, proof) = (
            own.as_ref().map_or_else(new_point, Prover::share),
            proof.unwrap_or(Proof::new(rand::random())),
        );
        let account = binding.account.clone();
        let call = Finish::Try(wire::Try {
            account,
            share,
            proof,
            aim: Aim::Recover,
            earlier: Vec::new(),
        });

        self.answer = Some(Got::Unknown.into());
        let call = ticket.seal(&call, rand::random());
        if self.attack.kind == AttackKind::Replay {
            self.recorded = Some((call.clone(), credentials.clone()));
        }
        let heard = self.ask(line, credentials, &call).await?;
        let key = match (&heard, exchange.zip(own)) {
            (Ok(wire::Answer::Key { proof, parcel, .. }), Some((exchange, own))) => exchange
                .open(proof, parcel)
                .ok()
                .and_then(|wrapped| own.password().unwrap(&wrapped).ok()),
            _ => None,
        };
        let ending = self.hear(heard);
        self.answer
            .iter_mut()
            .for_each(|answer| answer.key = key.clone());
        Ok(ending)
    }

    async fn ask(
        &self,
        line: &mut Line,
        credentials: &Credentials,
        call: &SealedCall,
    ) -> io::Result<Heard> {
        Ok(
            match line.call(&self.packer(credentials), &call.bytes).await? {
                Some(Reply::Answer(sealed)) => call.answers.open(&sealed).ok_or("garbled"),
                Some(Reply::Hint(hint)) => Err(hint.into()),
                None => Err("invalid"),
            },
        )
    }

    /// A refusal settles nothing, since a gateway may have given the call to another box as well.
    fn hear(&mut self, heard: Heard) -> &'static str {
        if let Some(answer) = heard.as_ref().ok().and_then(Answer::of_box) {
            self.answer = Some(answer);
        }
        heard.map_or_else(|name| name, Into::into)
    }

    /// Writes the history's line, and gives what is worth keeping.
    ///
    /// What was turned away is left out. The checker then holds the vault to its having had no effect.
    pub fn conclude(self) -> Option<Loot> {
        let (loot, kind) = (self.loot?, self.attack.kind);
        let locked = self
            .answer
            .as_ref()
            .is_some_and(|it| it.got == Got::Locked || it.guesses_left == Some(0));
        if let Some(answer) = self
            .answer
            .filter(|answer| answer.is_answered() || answer.got == Got::Unknown)
        {
            let typed = if kind.is_on_own() {
                Typed::Right
            } else {
                Typed::wrong()
            };
            let call = Call {
                forged: kind == AttackKind::Forged,
                ..answer.call(&loot.person, typed, self.start_us)
            };
            self.hostile
                .driver
                .history
                .write(history::Line::Recover(call));
        }
        (!locked).then_some(loot)
    }

    /// But for an insider or a `replay`, the same token and pass for an account all through the run, on every load machine.
    fn sign_in(&self) -> (Person, Credentials) {
        let Hostile { driver, valid, .. } = self.hostile;
        let person = driver.people.enrolled(self.account);
        let id = if self.attack.insider || self.attack.kind == AttackKind::Replay {
            rand::random()
        } else {
            [0; 12]
        };
        let mut credentials = driver
            .tokens
            .credentials_with_id(&person.account, valid.clone(), id);
        if self.attack.kind == AttackKind::Forged {
            forge(&mut credentials.token);
        }
        (person, credentials)
    }

    fn fresh_loot(&mut self) -> Loot {
        self.sealed_an_open = true;
        let (person, credentials) = self.sign_in();
        Loot {
            holding: Holding::Open(self.seal_open(&person, &credentials)),
            person,
            credentials,
        }
    }

    fn seal_open(&self, person: &Person, credentials: &Credentials) -> SealedCall {
        let (account, token) = (person.account.clone(), credentials.token.clone());
        self.hostile.recipient.seal(
            &Open {
                account,
                token,
                purpose: Purpose::Exchange,
            },
            &mut rand::rng(),
        )
    }

    /// Random bytes in the shape of an `Open`, which a box can tell from one only by trying its key.
    fn false_open(&self) -> Vec<u8> {
        static MODEL: OnceLock<Vec<u8>> = OnceLock::new();
        let model = MODEL.get_or_init(|| {
            let (person, credentials) = self.sign_in();
            self.seal_open(&person, &credentials).bytes
        });
        [&model[..1], &noise(model.len() - 1)].concat()
    }

    fn packer<'c>(&self, credentials: &'c Credentials) -> Packer<'c> {
        let only_box = self
            .attack
            .only_box
            .and_then(|number| number.try_into().ok());
        let id = if self.replaying.is_some() {
            rand::random_range(..REPLAYED_IDS)
        } else {
            rand::random()
        };
        Packer {
            credentials,
            id: CallId(id.to_be_bytes()),
            only_box,
        }
    }
}

/// Changes a letter in the middle of the signature's scalar, so that only the whole check shows the fault.
fn forge(token: &mut String) {
    let at = token.len() - 20;
    token.replace_range(
        at..=at,
        if token[at..].starts_with('A') {
            "B"
        } else {
            "A"
        },
    );
}

/// A share that no try has had, for the price of one addition.
fn new_point() -> Share {
    thread_local!(static LAST: Cell<RistrettoPoint> = RistrettoPoint::from_uniform_bytes(&rand::random()).into());
    LAST.set(LAST.get() + RISTRETTO_BASEPOINT_POINT);
    Share(LAST.get().compress().0)
}

fn noise(length: usize) -> Vec<u8> {
    let mut noise = vec![0; length];
    rand::fill(&mut noise[..]);
    noise
}
