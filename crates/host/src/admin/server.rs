//! Answers the admin API's calls.

use std::sync::Arc;

use hushvault_link::VERSIONS as GATEWAY_LINKS;
use hushvault_platform::{Challenge, ChipError, Member, Offer, Platform, Question};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, SetOnce};
use tokio::time::{Instant, sleep};

use super::events::Desk;
use super::restart_lock::RestartLock;
use crate::config::Config;
use crate::connection_limit::{ConnectionLimit, Place};
use crate::handle::{Vault, VaultHandle};
use crate::http::{BadRequest, Connection, HttpRequest};
use crate::kernel::amendment::{Amendment, Provision};
use crate::kernel::events::Unanswered;
use crate::kernel::governance::Charter;
use crate::kernel::order::{OrderError, Signed, SignedOrder};
use crate::kernel::{State, Status};
use crate::metrics::Metrics;
use crate::release::FullStatus;
use crate::tuning::{
    ADMIN_CONNECTIONS, ADMIN_PATIENCE, ADMIN_REST, LONGEST_ADMIN_REST, MAX_ADMIN_REQUEST_BYTES,
};

const TEXT: &str = "text/plain; charset=utf-8";
const BAD_REQUEST: &str = "400 Bad Request";
const CONFLICT: &str = "409 Conflict";
const UNAVAILABLE: &str = "503 Service Unavailable";

/// What the admin API can see of a box. The cells fill in order as the box comes up.
pub struct Admin {
    pub platform: Platform,
    pub config: Config,
    pub commit: &'static str,
    pub restart_lock: RestartLock,
    pub metrics: Arc<Metrics>,
    /// The fleet that this box has been asked to found.
    pub founding: SetOnce<Offer>,
    pub member: SetOnce<Arc<Member>>,
    pub vault: Arc<SetOnce<VaultHandle>>,
    /// Held by the one call that may have the vault make or check signatures.
    pub turn: Mutex<()>,
    pub events: Desk,
}

pub enum Call {
    Ready,
    Serving,
    Metrics,
    Status,
    Report(Question),
    Found(Signed<Charter>),
    Fleet,
    FleetFile,
    Order(Box<SignedOrder>),
    Amendment(Box<Signed<Amendment>>),
    LockRestarts(u64),
    UnlockRestarts(u64),
    Events(Vec<u8>),
    Evidence,
    Challenge(Challenge),
}

/// A content type and a body.
type Page = (&'static str, Vec<u8>);

/// An HTTP status and the reason for it.
pub struct Problem(&'static str, String);

impl From<ChipError> for Problem {
    fn from(error: ChipError) -> Self {
        match error {
            ChipError::NotBlank => Self(CONFLICT, error.to_string()),
            _ => Self(UNAVAILABLE, error.to_string()),
        }
    }
}

impl Admin {
    pub async fn run(self: Arc<Self>, listener: TcpListener) {
        ConnectionLimit::run(
            listener,
            ADMIN_CONNECTIONS,
            ADMIN_PATIENCE,
            move |tcp, place| self.clone().serve(tcp, place),
        )
        .await;
    }

    async fn serve(self: Arc<Self>, tcp: TcpStream, place: Place) {
        let mut connection = Connection::new(tcp, MAX_ADMIN_REQUEST_BYTES);
        while let Some(Some(call)) = place.wait(connection.next(decode)).await {
            match async { self.answer(call?).await }.await {
                Ok((content_type, body)) => connection.respond("200 OK", content_type, &body),
                Err(Problem(status, why)) => {
                    connection.respond(status, TEXT, format!("{why}\n").as_bytes())
                }
            }
        }
    }

    async fn answer(&self, call: Call) -> Result<Page, Problem> {
        match call {
            Call::Ready => self.unhindered(readiness).await,
            Call::Serving => self.unhindered(service).await,
            Call::Metrics => Ok(("text/plain; version=0.0.4", self.metrics().await.into())),
            Call::Status => Ok(json(&self.full_status().await?)),
            Call::Report(question) => self.report(question).await,
            Call::Found(signed) => self.found(signed).await,
            Call::Fleet => {
                let member = self.member.get().ok_or_else(|| self.not_running())?;
                Ok(json(member.fleet()))
            }
            Call::FleetFile => {
                let file = self.with(|member, vault| member.fleet_file(vault)).await?;
                let why = "the custodians have ordered no fleet file";
                Ok(json(&file.ok_or_else(|| Problem(CONFLICT, why.into()))?))
            }
            Call::Order(order) => taken(self.with(|_, vault| vault.submit(*order)).await?),
            Call::Amendment(signed) => self.amend(signed).await,
            Call::LockRestarts(run) => Ok(json(&self.restart_lock.take(run, Instant::now()))),
            Call::UnlockRestarts(run) => {
                self.restart_lock.release(run);
                Ok(json(&()))
            }
            Call::Events(sealed) => match self.events.answer(self.vault()?, &sealed).await {
                Ok(page) => Ok(("application/octet-stream", page)),
                Err(why @ Unanswered::NoMajority) => Err(Problem(CONFLICT, why.to_string())),
                Err(why) => Err(Problem(BAD_REQUEST, why.to_string())),
            },
            Call::Evidence => Ok(json(self.platform.evidence()?)),
            Call::Challenge(challenge) => Ok(json(&self.platform.answer(challenge).await?)),
        }
    }

    async fn report(&self, question: Question) -> Result<Page, Problem> {
        if question.statement {
            readiness(&self.status().await?)?;
        }
        let vault = self.vault()?;
        // Each barrier has a task, so that all five are under way together.
        let request = |barrier| {
            let vault = vault.clone();
            let task = tokio::spawn(async move {
                let (reply, mut outcomes) = tokio::sync::mpsc::unbounded_channel();
                vault.request(vec![(0, barrier)], reply).await?;
                Some(outcomes.recv().await?.1)
            });
            async { task.await.ok()? }
        };
        let why = "no majority confirms that this box is up to date";
        let asked = question.catch_up(request).await;
        let asked = asked.ok_or_else(|| Problem(UNAVAILABLE, why.into()))?;
        let commit = self.commit;
        let report =
            self.with(move |member, vault| member.report(vault, asked, commit, GATEWAY_LINKS));
        Ok(json(&report.await?))
    }

    /// An amendment must come through a box whose release it keeps. So some box is known to run what is left.
    async fn amend(&self, signed: Box<Signed<Amendment>>) -> Result<Page, Problem> {
        if let Provision::Releases(approvals) = &signed.order.change
            && let Some(release) = self.platform.measurement()
            && !approvals.cover(release)
        {
            let why =
                "the amendment retires the release that this box runs; upgrade the boxes first";
            return Err(Problem(BAD_REQUEST, why.into()));
        }
        if let Provision::Format { format } = signed.order.change {
            self.check_readers(format).await?;
        }
        taken(self.with(|_, vault| vault.amend(*signed)).await?)
    }

    async fn check_readers(&self, format: u16) -> Result<(), Problem> {
        if !(self.with(move |member, vault| member.majority_knows(vault, format))).await? {
            let why = format!("too few boxes know format {format}; upgrade the boxes first");
            return Err(Problem(BAD_REQUEST, why));
        }
        let seats = (self.with(move |it, vault| it.tpms_that_may_lack(vault, format))).await?;
        if !seats.is_empty() {
            let why = format!(
                "seats {seats:?} have not shown that they know format {format}, and a TPM that has missed the upgrade \
                 could never return; start and upgrade those boxes, or give their seats new chips"
            );
            return Err(Problem(BAD_REQUEST, why));
        }
        Ok(())
    }

    async fn found(&self, signed: Signed<Charter>) -> Result<Page, Problem> {
        let charter = &signed.order;
        charter
            .validate()
            .map_err(|error| Problem(BAD_REQUEST, error.to_string()))?;
        if !self.member.initialized() {
            if self.config.fleet.is_some() {
                let why = "the config names the fleet that this box is to join, so it founds none";
                return Err(Problem(CONFLICT, why.into()));
            }
            let (seats, peers) = (charter.seats.len(), self.config.peers.len());
            if seats != peers {
                let why = format!("the charter has {seats} seats, but the config {peers} peers");
                return Err(Problem(BAD_REQUEST, why));
            }
            let offer = self.platform.found(&signed);
            let offer = offer.map_err(|why| Problem(BAD_REQUEST, why))?;
            let wanted = self.config.check_offer(&offer);
            wanted.map_err(|why| Problem(CONFLICT, why.into()))?;
            self.founding.set(offer).ok();
        }
        let member = self.member.wait().await;
        if member.founding().charter != *charter {
            return Err(Problem(
                CONFLICT,
                "this box belongs to a fleet with another charter, for good".into(),
            ));
        }
        Ok(json(member.fleet()))
    }

    async fn unhindered(
        &self,
        judge: fn(&Status) -> Result<Page, Problem>,
    ) -> Result<Page, Problem> {
        let page = judge(&self.status().await?)?;
        let hindrance = (self.vault()?).with(|_, it| it.host().hindrance(it.situation()));
        if let Some(why) = hindrance.await.ok_or_else(|| self.not_running())? {
            return Err(Problem(UNAVAILABLE, why.into()));
        }
        Ok(page)
    }

    /// It is cheap, and waits for no turn, so a monitor sees the box through a flood of orders.
    async fn status(&self) -> Result<Status, Problem> {
        let status = self.vault()?.with(|_, vault| vault.status()).await;
        status.ok_or_else(|| self.not_running())
    }

    async fn full_status(&self) -> Result<FullStatus, Problem> {
        Ok(FullStatus {
            status: self.status().await?,
            program: self.vault()?.member.program(self.commit, GATEWAY_LINKS),
        })
    }

    async fn metrics(&self) -> String {
        let (Ok(full), Ok(vault)) = (self.full_status().await, self.vault()) else {
            return self.metrics.render(None, &[]);
        };
        let trips = vault.with(|_, it| it.host().round_trips(it.situation()));
        let trips = trips.await.unwrap_or_default();
        self.metrics.render(Some(&full.status), &trips) + &full.release_metrics()
    }

    /// Anyone can ask for this work, and it is done on Raft's thread. So callers take turns, with a rest after each.
    async fn with<T: Send + 'static>(
        &self,
        visit: impl FnOnce(&Member, &mut Vault) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let _turn = self.turn.lock().await;
        let timed = |member: &Member, vault: &mut Vault| {
            let began = Instant::now();
            (visit(member, vault), began.elapsed())
        };
        let done = self.vault()?.with(timed).await;
        let (done, took) = done.ok_or_else(|| self.not_running())?;
        sleep(LONGEST_ADMIN_REST.min(ADMIN_REST * took)).await;
        Ok(done)
    }

    fn vault(&self) -> Result<&VaultHandle, Problem> {
        self.vault.get().ok_or_else(|| self.not_running())
    }

    fn not_running(&self) -> Problem {
        let why = match self.member.get() {
            Some(_) => "loading: this box is still reading its disk",
            None => "unfounded: this box belongs to no fleet yet",
        };
        Problem(UNAVAILABLE, why.into())
    }
}

pub fn decode(request: Result<HttpRequest, BadRequest>) -> Result<Call, Problem> {
    let request = request.map_err(|bad| Problem(bad.status(), bad.to_string()))?;
    match (request.method, request.path) {
        ("GET", "/ready") => Ok(Call::Ready),
        ("GET", "/serving") => Ok(Call::Serving),
        ("GET", "/metrics") => Ok(Call::Metrics),
        ("GET", "/status") => Ok(Call::Status),
        ("POST", "/report") => body(&request).map(Call::Report),
        ("POST", "/found") => body(&request).map(Call::Found),
        ("POST", "/events") => Ok(Call::Events(request.body.into())),
        ("GET", "/evidence") => Ok(Call::Evidence),
        ("POST", "/challenge") => body(&request).map(Call::Challenge),
        ("GET", "/fleet") => Ok(Call::Fleet),
        ("GET", "/fleet-file") => Ok(Call::FleetFile),
        ("POST", "/amendment") => body(&request).map(Call::Amendment),
        ("POST", "/lock-restarts") => body(&request).map(Call::LockRestarts),
        ("POST", "/unlock-restarts") => body(&request).map(Call::UnlockRestarts),
        ("POST", "/order") => body(&request).map(Call::Order),
        _ => Err(Problem(
            "404 Not Found",
            "try GET /ready, /serving, /metrics, /status, /fleet, /fleet-file or POST /report, /found, /order, /amendment".into(),
        )),
    }
}

fn body<T: DeserializeOwned>(request: &HttpRequest) -> Result<T, Problem> {
    serde_json::from_slice(request.body)
        .map_err(|error| Problem(BAD_REQUEST, format!("bad JSON body: {error}")))
}

/// Operators' scripts empty the next disk on this word, so the box must be whole.
fn readiness(status: &Status) -> Result<Page, Problem> {
    let is_running = status.halted.is_none() && status.stall.is_none();
    match status.wholeness().filter(|_| is_running && !status.whole) {
        Some(why) => Err(Problem(UNAVAILABLE, format!("not whole: {why}"))),
        None => service(status).map(|_| (TEXT, "ready\n".into())),
    }
}

fn service(status: &Status) -> Result<Page, Problem> {
    let why = match (&status.halted, status.stall, status.wholeness()) {
        _ if status.ready => return Ok((TEXT, "serving\n".into())),
        (Some(why), ..) => format!("halted: {why}"),
        (_, Some(why), _) => format!("waiting: {why}"),
        (.., Some(why)) if status.state == Some(State::Abstaining) => format!("not present: {why}"),
        _ => "not seated, not in touch with a majority, or stopping".into(),
    };
    Err(Problem(UNAVAILABLE, why))
}

fn taken(outcome: Result<(), OrderError>) -> Result<Page, Problem> {
    outcome.map_err(|error| Problem(BAD_REQUEST, error.to_string()))?;
    Ok((TEXT, "taken; /status shows what comes of it\n".into()))
}

fn json(value: &impl Serialize) -> Page {
    (
        "application/json",
        serde_json::to_vec(value).expect("our own types always serialize"),
    )
}
