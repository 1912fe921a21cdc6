//! Attackers. They reuse tokens and connections, never retry, and do as little arithmetic as they can.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use hushvault_client::{Connection, ConnectionError, Request};
use hushvault_protocol::exchange::{Binding, Proof, Share, Try};
use hushvault_protocol::token::Issuer;
use hushvault_protocol::wire::{Finish, Response, SERVER_NAME};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::by_hand;
use super::driver::{DEADLINE, Driver};
use super::people::{Person, Typed, rank, stream};
use super::recorder::{Answer, now_us};
use super::schedule::{Clock, arrivals};
use super::timing::DROPPED;
use super::workload::{AttackKind, Phase};
use crate::history::{Call, Got, Line};

/// The most connections that wait for their next request, in each site.
pub const IDLE: usize = 200;
/// How many requests a `tokenless` attacker sends before it reads an answer.
const PIPELINE: usize = 1000;

pub struct Hostile {
    driver: Arc<Driver>,
    clock: Arc<Clock>,
    /// Bounds the requests that are under way at once.
    room: Arc<Semaphore>,
    /// For each site, and then for each box that an attack may aim at.
    idle: Vec<Mutex<VecDeque<Connection>>>,
    stolen_key: Issuer,
    start_unix_ms: u64,
}

#[derive(Clone, Copy)]
struct Strike {
    kind: AttackKind,
    account: u64,
    site: usize,
    due: f64,
    hang_up: bool,
    only_box: Option<usize>,
    insider: bool,
}

/// How far a request came.
enum Reach {
    Nowhere,
    /// The box refused the handshake.
    Door,
    Sent,
    /// The box gave its share, and the attacker left it at that.
    Abandoned,
    /// `unknown` from the moment that a proof is sent until the box answers.
    Answered(Answer),
}

impl Hostile {
    pub fn new(
        driver: Arc<Driver>,
        clock: Arc<Clock>,
        room: Arc<Semaphore>,
        stolen_key: Issuer,
        start_unix_ms: u64,
    ) -> Arc<Self> {
        let idle = (0..driver.sites() + driver.layout.boxes.len()).map(|_| Mutex::default()).collect();
        Arc::new(Self { driver, clock, room, idle, stolen_key, start_unix_ms })
    }

    pub fn play(self: &Arc<Self>, runtime: &Handle) {
        self.driver.workload.timeline().for_each(|(span, phase)| self.play_phase(&span, phase, runtime));
    }

    fn play_phase(self: &Arc<Self>, span: &Range<usize>, phase: &Phase, runtime: &Handle) {
        let Driver { workload, part, people, .. } = &*self.driver;
        let shares = part.shares(&phase.shares(self.driver.sites()));
        let rates = phase.attacks.iter().map(|attack| attack.rate);
        let (Ok(sites), Ok(attacks)) = (WeightedIndex::new(&shares), WeightedIndex::new(rates)) else {
            return;
        };
        let stream = |name| stream(workload.seed, &format!("hostile {name} {part} {}", span.start));
        let mut random = stream("choices");
        for due in arrivals(stream("times"), span, attacks.total_weight() * sites.total_weight()) {
            let attack = phase.attacks[random.sample(&attacks)];
            let (kind, rank) =
                (attack.kind, rank(&mut random, attack.accounts(workload.accounts), attack.zipf));
            let account = if kind == AttackKind::Own { people.attackers_own(rank) } else { rank };
            let strike = Strike {
                kind,
                account,
                site: random.sample(&sites),
                due,
                hang_up: random.random_bool(attack.hang_up),
                only_box: attack.only_box,
                insider: attack.insider,
            };
            self.clock.sleep_until(due);
            match (self.room.clone().try_acquire_owned(), self.clone()) {
                (Ok(place), this) => drop(runtime.spawn(async move { (this.strike(strike).await, place) })),
                (Err(_), _) => self.count(strike, DROPPED),
            }
        }
    }

    async fn strike(&self, strike: Strike) {
        let (person, start_us) = (self.driver.people.enrolled(strike.account), now_us());
        let mut reach = Reach::Nowhere;
        let finished = timeout(DEADLINE, self.send(strike, &person, &mut reach)).await.is_ok();
        let ending = match &reach {
            Reach::Nowhere => return self.count(strike, "unreachable"),
            Reach::Door => "turned_away",
            Reach::Sent if finished => "closed",
            Reach::Sent => "ignored",
            Reach::Abandoned => "abandoned",
            Reach::Answered(answer) => answer.got.into(),
        };
        self.count(strike, ending);
        self.clock.note(self.clock.now(), |second| second.hostile_achieved += 1);
        // What was turned away is left out. The checker then holds the vault to its having had no effect.
        if let Reach::Answered(answer) = reach
            && (answer.is_answered() || answer.got == Got::Unknown)
        {
            let typed = if strike.kind == AttackKind::Own { Typed::Right } else { Typed::wrong() };
            let forged =
                matches!(strike.kind, AttackKind::Forged | AttackKind::Garbage | AttackKind::Tokenless);
            self.driver
                .history
                .write(Line::Recover(Call { forged, ..answer.call(&person, typed, start_us) }));
        }
    }

    async fn send(&self, strike: Strike, person: &Person, reach: &mut Reach) {
        let mut idle = self.idle(strike).pop_front();
        loop {
            let reused = idle.is_some();
            let mut connection = match idle.take() {
                Some(connection) => connection,
                None => {
                    let nearby = || rand::random_range(self.driver.boxes_in(strike.site..strike.site + 1));
                    let to_box = strike.only_box.unwrap_or_else(nearby);
                    self.clock.note(strike.due, |second| second.hostile_connections += 1);
                    // Boxed, or every request would carry the memory of a handshake.
                    match Box::pin(self.driver.connect(to_box)).await {
                        Ok(connection) => connection,
                        Err(ConnectionError::TurnedAway(_)) => return *reach = Reach::Door,
                        Err(_) => return,
                    }
                }
            };
            *reach = Reach::Sent;
            match self.converse(&mut connection, strike, person, reach).await {
                Ok(()) if !strike.hang_up => return self.keep(strike, connection),
                // The box may have closed it after an earlier request, and then never saw this one.
                Err(_) if reused && matches!(reach, Reach::Sent) => *reach = Reach::Nowhere,
                _ => return,
            }
        }
    }

    async fn converse(
        &self,
        connection: &mut Connection,
        strike: Strike,
        person: &Person,
        reach: &mut Reach,
    ) -> Result<(), ConnectionError> {
        let binding = self.driver.binding(person);
        let own = (strike.kind == AttackKind::Own)
            .then(|| Try::new(person.password(Typed::Right), &rand::random()));
        let response = if strike.kind == AttackKind::Garbage {
            connection.send_bytes(&garbage(strike.hang_up)).await?;
            connection.receive().await?
        } else if strike.kind == AttackKind::Tokenless {
            pipeline(connection).await?
        } else {
            let share = own.as_ref().map_or_else(new_point, Try::share);
            by_hand::begin(connection, &self.token(strike, &binding), share).await?
        };
        *reach = match response {
            Response::Share { .. } if strike.kind == AttackKind::Abandon => Reach::Abandoned,
            Response::Share { share, .. } => {
                *reach = Reach::Answered(Got::Unknown.into());
                Reach::Answered(match &own {
                    Some(typed) => by_hand::finish(connection, &binding, typed, &share).await?,
                    None => guess(connection).await?,
                })
            }
            // No proof was sent, so nothing can have been counted.
            Response::Unknown => Reach::Answered(Got::Refused.into()),
            other => Reach::Answered(other.into()),
        };
        Ok(())
    }

    /// But for an insider, the same token for an account all through the run, on every load machine.
    fn token(&self, strike: Strike, Binding { fleet, account, .. }: &Binding) -> String {
        let lifetime = Duration::from_secs(self.driver.workload.seconds() as u64 + 600);
        let id = if strike.insider { rand::random() } else { [0; 12] };
        let expiry = Duration::from_millis(self.start_unix_ms) + lifetime;
        let token = self.stolen_key.mint_with_id(fleet, account, expiry, id);
        if strike.kind == AttackKind::Forged { forge(token) } else { token }
    }

    fn idle(&self, strike: Strike) -> MutexGuard<'_, VecDeque<Connection>> {
        let pool = strike.only_box.map_or(strike.site, |number| self.driver.sites() + number);
        self.idle[pool].lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn keep(&self, strike: Strike, connection: Connection) {
        let mut idle = self.idle(strike);
        if idle.len() < IDLE {
            idle.push_back(connection);
        }
    }

    fn count(&self, strike: Strike, ending: &'static str) {
        self.clock.note(strike.due, |second| second.hostile.entry(strike.kind).or_default().add(ending));
    }
}

/// Changes a letter in the middle of the signature's scalar, so that only the whole check shows the fault.
fn forge(mut token: String) -> String {
    let at = token.len() - 20;
    token.replace_range(at..=at, if token[at..].starts_with('A') { "B" } else { "A" });
    token
}

/// A share that no try has had, for the price of one addition.
fn new_point() -> Share {
    thread_local!(static LAST: Cell<RistrettoPoint> = RistrettoPoint::from_uniform_bytes(&rand::random()).into());
    LAST.set(LAST.get() + RISTRETTO_BASEPOINT_POINT);
    Share(LAST.get().compress().0)
}

/// Any new share with a random proof is a wrong password to the box.
async fn guess(connection: &mut Connection) -> Result<Answer, ConnectionError> {
    let body = &Finish { proof: Proof::new(rand::random()) };
    Ok(connection.call(Request::Finish { body }).await?.into())
}

/// The shortest request that a box answers, many times over. Returns the last answer.
async fn pipeline(connection: &mut Connection) -> Result<Response, ConnectionError> {
    connection.send_bytes(&b"GET / HTTP/1.1\r\n\r\n".repeat(PIPELINE)).await?;
    for _ in 1..PIPELINE {
        connection.receive().await?;
    }
    connection.receive().await
}

/// Bare random bytes end a connection, so before its last request they go as the body of a request.
fn garbage(last: bool) -> Vec<u8> {
    let mut noise = vec![0; rand::random_range(1..=512)];
    rand::fill(&mut noise[..]);
    if last {
        return [&noise, &b"\r\n\r\n"[..]].concat();
    }
    let head =
        format!("POST /v1/finish HTTP/1.1\r\nHost: {SERVER_NAME}\r\nContent-Length: {}\r\n\r\n", noise.len());
    [head.as_bytes(), &noise].concat()
}
