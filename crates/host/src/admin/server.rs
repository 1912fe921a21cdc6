//! Answers the admin API's calls.

use std::sync::Arc;

use hushvault_kernel::Status;
use hushvault_kernel::amendment::Amendment;
use hushvault_kernel::charter::{Charter, PublicKey};
use hushvault_kernel::keys::Keys;
use hushvault_kernel::order::{OrderError, Signed, SignedOrder};
use hushvault_protocol::signed_file::{Document, SignedFile};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{SetOnce, oneshot};
use tokio::task::JoinSet;

use super::{Fleet, Question, Report};
use crate::certificates::Authority;
use crate::connection_limit::{ConnectionLimit, Place};
use crate::handle::{Input, VaultHandle};
use crate::http::{BadRequest, Connection, Request};
use crate::metrics::Metrics;
use crate::tpm::evidence::{Challenge, Claim, Evidence};
use crate::tpm::{self, TpmError, TpmHandle};
use crate::tuning::{ADMIN_CONNECTIONS, ADMIN_PATIENCE, MAX_ADMIN_REQUEST_BYTES};

const TEXT: &str = "text/plain; charset=utf-8";
const BAD_REQUEST: &str = "400 Bad Request";
const CONFLICT: &str = "409 Conflict";
const UNAVAILABLE: &str = "503 Service Unavailable";

/// What the admin API can see of a box. The cells fill in order as the box comes up.
pub struct Admin {
    pub chip: PublicKey,
    pub tpm: Option<Arc<TpmHandle>>,
    /// How many peers the config lists.
    pub peers: usize,
    pub metrics: Arc<Metrics>,
    /// The charter that this box has been asked to found a fleet on.
    pub founding: SetOnce<Charter>,
    pub keys: SetOnce<Arc<Keys>>,
    pub fleet: SetOnce<SignedFile<Fleet>>,
    pub vault: Arc<SetOnce<VaultHandle>>,
}

pub enum Call {
    Ready,
    Metrics,
    Status,
    Report(Question),
    Found(Signed<Charter>),
    Fleet,
    FleetFile,
    Order(Box<SignedOrder>),
    Amendment(Box<Signed<Amendment>>),
    Evidence,
    Challenge(Challenge),
}

/// A content type and a body.
type Page = (&'static str, String);

/// An HTTP status and the reason for it.
pub struct Problem(&'static str, String);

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
                Ok((content_type, body)) => {
                    connection.respond("200 OK", content_type, body.as_bytes())
                }
                Err(Problem(status, why)) => {
                    connection.respond(status, TEXT, format!("{why}\n").as_bytes())
                }
            }
        }
    }

    async fn answer(&self, call: Call) -> Result<Page, Problem> {
        match call {
            Call::Ready => readiness(&self.status().await?),
            Call::Metrics => Ok((
                "text/plain; version=0.0.4",
                self.metrics.render(self.status().await.ok().as_ref()),
            )),
            Call::Status => Ok(json(&self.status().await?)),
            Call::Report(question) => self.report(question).await,
            Call::Found(signed) => self.found(signed).await,
            Call::Fleet => self.fleet.get().map(json).ok_or_else(|| self.not_running()),
            Call::FleetFile => {
                // Nothing in it is the caller's, and so the founders' file, whose addresses nobody ordered, is never signed.
                // A box that lags signs an older file, which the fleet has ordered too, and which phones have got past.
                let Some((serial, edition)) = self.status().await?.in_force.edition else {
                    let why = "the custodians have ordered no fleet file";
                    return Err(Problem(CONFLICT, why.into()));
                };
                let keys = self.keys.wait().await;
                let founders = Fleet::of(keys).file(Vec::new());
                Ok(signed_by_root(keys, &edition.replacing(founders, serial)))
            }
            Call::Order(order) => self.submit(|reply| Input::Order(order, reply)).await,
            Call::Amendment(signed) => {
                tpm::can_amend(self.tpm.as_deref(), &signed.order)
                    .map_err(|why| Problem(BAD_REQUEST, why))?;
                self.submit(|reply| Input::Amendment(signed, reply)).await
            }
            Call::Evidence => Ok(json(self.witness()?.1)),
            Call::Challenge(challenge) => {
                let (tpm, _, claim) = self.witness()?;
                let answer = tpm.answer(challenge, claim).await;
                Ok(json(&answer.map_err(|error| {
                    Problem(UNAVAILABLE, error.to_string())
                })?))
            }
        }
    }

    async fn report(&self, question: Question) -> Result<Page, Problem> {
        if question.statement {
            readiness(&self.status().await?)?;
            self.catch_up().await?;
        }
        let status = self.status().await?;
        let after = question.after.unwrap_or(u32::MAX);
        let amendments = self.vault()?.call(|reply| Input::Amendments(after, reply));
        let keys = self.keys.wait().await;
        let report = Report {
            question,
            fleet: Fleet::of(keys),
            status,
            amendments: amendments.await.ok_or_else(|| self.not_running())?,
        };
        Ok(signed_by_root(keys, &report))
    }

    /// Readiness goes by this box's clock. With its links delayed, a ready box could be made to sign for the past.
    async fn catch_up(&self) -> Result<(), Problem> {
        let vault = self.vault()?;
        let passes = hushvault_kernel::Request::barriers().map(|barrier| {
            let vault = vault.clone();
            async move {
                vault
                    .request(barrier)
                    .await
                    .is_some_and(|outcome| outcome.passed_barrier())
            }
        });
        if JoinSet::from_iter(passes).join_all().await.contains(&false) {
            return Err(Problem(
                UNAVAILABLE,
                "no majority confirms that this box is up to date".into(),
            ));
        }
        Ok(())
    }

    async fn submit(
        &self,
        order: impl FnOnce(oneshot::Sender<Result<(), OrderError>>) -> Input,
    ) -> Result<Page, Problem> {
        let taken = self
            .vault()?
            .call(order)
            .await
            .ok_or_else(|| self.not_running())?;
        taken.map_err(|error| Problem(BAD_REQUEST, error.to_string()))?;
        Ok((TEXT, "taken; /status shows what comes of it\n".into()))
    }

    async fn found(&self, signed: Signed<Charter>) -> Result<Page, Problem> {
        let charter = &signed.order;
        charter
            .validate()
            .map_err(|error| Problem(BAD_REQUEST, error.to_string()))?;
        if !self.fleet.initialized() {
            // One founder for each charter, or two calls would make two fleets that share their chips.
            if charter.seat_of(&self.chip) != Some(0) {
                return Err(Problem(
                    BAD_REQUEST,
                    "only the box in seat 0 of a charter founds its fleet".into(),
                ));
            }
            if charter.seats.len() != self.peers {
                let why = format!(
                    "the charter has {} seats, but the config {} peers",
                    charter.seats.len(),
                    self.peers
                );
                return Err(Problem(BAD_REQUEST, why));
            }
            signed
                .check_heirs(&[], charter)
                .map_err(|error| Problem(BAD_REQUEST, error.to_string()))?;
            tpm::can_found(self.tpm.as_deref(), charter)
                .map_err(|why| Problem(BAD_REQUEST, why))?;
            self.founding.set(charter.clone()).ok();
        }
        if self.keys.wait().await.founding().charter != *charter {
            return Err(Problem(
                CONFLICT,
                "this box belongs to a fleet with another charter, for good".into(),
            ));
        }
        Ok(json(self.fleet.wait().await))
    }

    /// A chip that booted blank, and what it can truly claim now.
    fn witness(&self) -> Result<(&TpmHandle, &Evidence, Claim), Problem> {
        let claim = match self.keys.get() {
            None => Some(Claim::Blank),
            // Seat 0 takes no offer, so a box that belongs to the charter that it was asked to found made the seed.
            Some(keys) => (self.founding.get() == Some(&keys.founding().charter))
                .then_some(Claim::Founded(keys.fleet())),
        };
        let witness = self
            .tpm
            .as_deref()
            .and_then(|tpm| Some((tpm, tpm.evidence()?, claim?)));
        witness.ok_or_else(|| Problem(CONFLICT, TpmError::NotBlank.to_string()))
    }

    async fn status(&self) -> Result<Status, Problem> {
        self.vault()?
            .call(Input::Status)
            .await
            .ok_or_else(|| self.not_running())
    }

    fn vault(&self) -> Result<&VaultHandle, Problem> {
        self.vault.get().ok_or_else(|| self.not_running())
    }

    fn not_running(&self) -> Problem {
        let why = match self.fleet.get() {
            Some(_) => "loading: this box is still reading its disk",
            None => "unfounded: this box belongs to no fleet yet",
        };
        Problem(UNAVAILABLE, why.into())
    }
}

pub fn decode(request: Result<Request, BadRequest>) -> Result<Call, Problem> {
    let request = request.map_err(|bad| Problem(bad.status(), bad.to_string()))?;
    match (request.method, request.path) {
        ("GET", "/ready") => Ok(Call::Ready),
        ("GET", "/metrics") => Ok(Call::Metrics),
        ("GET", "/status") => Ok(Call::Status),
        ("POST", "/report") => body(&request).map(Call::Report),
        ("POST", "/found") => body(&request).map(Call::Found),
        ("GET", "/evidence") => Ok(Call::Evidence),
        ("POST", "/challenge") => body(&request).map(Call::Challenge),
        ("GET", "/fleet") => Ok(Call::Fleet),
        ("GET", "/fleet-file") => Ok(Call::FleetFile),
        ("POST", "/amendment") => body(&request).map(Call::Amendment),
        ("POST", "/order") => body(&request).map(Call::Order),
        _ => Err(Problem(
            "404 Not Found",
            "try GET /ready, /metrics, /status, /fleet, /fleet-file or POST /report, /found, /order, /amendment".into(),
        )),
    }
}

fn body<T: DeserializeOwned>(request: &Request) -> Result<T, Problem> {
    serde_json::from_slice(request.body)
        .map_err(|error| Problem(BAD_REQUEST, format!("bad JSON body: {error}")))
}

fn readiness(status: &Status) -> Result<Page, Problem> {
    match &status.halted {
        Some(why) => Err(Problem(UNAVAILABLE, format!("halted: {why}"))),
        None if status.ready => Ok((TEXT, "ready\n".into())),
        None => Err(Problem(
            UNAVAILABLE,
            "not seated, not in touch with a majority, or stopping".into(),
        )),
    }
}

fn signed_by_root(keys: &Keys, document: &impl Document) -> Page {
    let root = Authority::of_fleet(keys);
    json(&SignedFile::new(document, |digest| root.sign(digest).0))
}

fn json(value: &impl Serialize) -> Page {
    (
        "application/json",
        serde_json::to_string(value).expect("our own types always serialize"),
    )
}
