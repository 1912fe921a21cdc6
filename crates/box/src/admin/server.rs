//! Answers the admin API's calls.

use std::sync::Arc;

use hushvault_core::Status;
use hushvault_core::amendment::Amendment;
use hushvault_core::charter::{Charter, PublicKey};
use hushvault_core::keys::Keys;
use hushvault_core::order::{OrderError, Signed, SignedOrder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{SetOnce, oneshot};
use tokio::task::JoinSet;

use super::{SignedFleet, SignedReport, SignedStatement};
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
    pub fleet: SetOnce<SignedFleet>,
    pub vault: Arc<SetOnce<VaultHandle>>,
}

pub enum Call {
    Ready,
    Metrics,
    Status,
    Report(String),
    Found(Charter),
    Fleet,
    FleetFile,
    Order(Box<SignedOrder>),
    Amendment(Box<Signed<Amendment>>),
    Statement(String),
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
            Call::Report(nonce) => {
                let (status, fleet) = (self.status().await?, self.fleet.wait().await.fleet.clone());
                Ok(json(&SignedReport::new(
                    self.keys.wait().await,
                    fleet,
                    nonce,
                    status,
                )))
            }
            Call::Found(charter) => self.found(charter).await,
            Call::Fleet => self.fleet.get().map(json).ok_or_else(|| self.not_running()),
            Call::FleetFile => {
                let (committed, fleet) = (
                    self.status().await?.in_force,
                    &self.fleet.wait().await.fleet,
                );
                let signed = fleet.sign_latest_file(self.keys.wait().await, &committed);
                signed.as_ref().map(json).ok_or(Problem(
                    CONFLICT,
                    "the custodians have ordered no fleet file".into(),
                ))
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
            Call::Statement(nonce) => {
                readiness(&self.status().await?)?;
                self.catch_up().await?;
                let status = self.status().await?;
                let fleet = self.fleet.wait().await.fleet.clone();
                Ok(json(&SignedStatement::new(
                    self.keys.wait().await,
                    fleet,
                    nonce,
                    status,
                )))
            }
        }
    }

    /// Readiness goes by this box's clock. With its links delayed, a ready box could be made to sign for the past.
    async fn catch_up(&self) -> Result<(), Problem> {
        let vault = self.vault()?;
        let passes = hushvault_core::Request::barriers().map(|barrier| {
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

    async fn found(&self, charter: Charter) -> Result<Page, Problem> {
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
            tpm::can_found(self.tpm.as_deref(), &charter)
                .map_err(|why| Problem(BAD_REQUEST, why))?;
            self.founding.set(charter.clone()).ok();
        }
        let signed = self.fleet.wait().await;
        if signed.fleet.charter != charter {
            return Err(Problem(
                CONFLICT,
                "this box belongs to a fleet with another charter, for good".into(),
            ));
        }
        Ok(json(signed))
    }

    /// A chip that booted blank, and what it can truly claim now.
    fn witness(&self) -> Result<(&TpmHandle, &Evidence, Claim), Problem> {
        let claim = match self.fleet.get() {
            None => Some(Claim::Blank),
            // Seat 0 takes no offer, so a box that belongs to the charter that it was asked to found made the seed.
            Some(SignedFleet { fleet, .. }) => {
                (self.founding.get() == Some(&fleet.charter)).then_some(Claim::Founded(fleet.id))
            }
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
        ("POST", "/statement") => body(&request).map(Call::Statement),
        ("POST", "/order") => body(&request).map(Call::Order),
        _ => Err(Problem(
            "404 Not Found",
            "try GET /ready, /metrics, /status, /fleet, /fleet-file or POST /report, /found, /order, /amendment, /statement".into(),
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

fn json(value: &impl Serialize) -> Page {
    (
        "application/json",
        serde_json::to_string(value).expect("our own types always serialize"),
    )
}
