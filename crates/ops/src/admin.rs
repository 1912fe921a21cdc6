//! A client for a box's admin port. Whoever owns the host can answer in the box's stead, so every answer is
//! bounded in size and time, and a decision may rest only on one that is signed.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use hushvault_edge::signed_file::SignedFileExt;
use hushvault_kernel::amendment::Amendment;
use hushvault_kernel::governance::{Charter, PublicKey};
use hushvault_kernel::keys::fleet_id;
use hushvault_kernel::order::{Signed, SignedOrder};
use hushvault_kernel::{Seat, Status};
use hushvault_link::dial;
use hushvault_platform::{Fleet, Question, Report};
use hushvault_protocol::FleetId;
use hushvault_protocol::signed_file::SignedFile;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

const PATIENCE: Duration = Duration::from_secs(2);
/// A long answer may take as long as it needs at this rate, but must not stand still for `STANDSTILL`.
const SLOWEST_BYTES_PER_S: u32 = 16_000;
const STANDSTILL: Duration = Duration::from_secs(5);
const CEREMONY_PATIENCE: Duration = Duration::from_secs(60);
const GLANCE: Duration = Duration::from_millis(200);
const MAX_ANSWER: u64 = 4 << 20;
/// How many characters of a refusal are shown to a person.
const MAX_REASON: usize = 200;

/// One box's admin address, as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admin(pub String);

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("it is down ({0})")]
    Down(#[from] io::Error),
    #[error("it did not answer within {PATIENCE:?}")]
    Silent,
    #[error("it is still starting ({0})")]
    Starting(String),
    #[error("it refused ({0})")]
    Refused(String),
    #[error("its answer is not a box's; check the admin address")]
    Garbled,
    #[error(
        "its answer is altered, old or another fleet's; check the fleet file, then distrust that host"
    )]
    Forged,
    #[error("it answers as box {0}; list the admin addresses by seat")]
    OtherSeat(Seat),
}

impl AdminError {
    /// Its chip is blank, if the host is to be believed: such a box can sign nothing for the fleet.
    pub fn is_unfounded(&self) -> bool {
        matches!(self, Self::Starting(why) if why.starts_with("unfounded"))
    }
}

/// The admin ports of one fleet's boxes.
#[derive(Clone, Debug)]
pub struct Admins {
    /// From the caller's own fleet file, and never from a host.
    pub fleet: FleetId,
    pub ports: Vec<Admin>,
}

impl Admins {
    /// Asks all the boxes at once. The answers are in the order of the ports.
    pub async fn reports(&self) -> Vec<Result<Status, AdminError>> {
        join_all(self.ports.iter().map(|admin| admin.report(self.fleet))).await
    }

    /// Returns once no box says that it is reading its disk. That takes minutes with a large ledger, and a host can
    /// say so for ever, so a ceremony among hosts that may lie does not wait like this.
    pub async fn wait_until_loaded(&self) {
        join_all(
            self.ports
                .iter()
                .map(|admin| admin.wait_until_loaded(self.fleet)),
        )
        .await;
    }

    /// The reports of the boxes that answer, as they signed them and as they read.
    pub async fn signed_reports(&self, after: Option<u32>) -> Vec<(SignedFile<Report>, Report)> {
        let ports = self.ports.iter();
        let answers = join_all(ports.map(|admin| admin.signed_report(self.fleet, after))).await;
        answers.into_iter().flatten().collect()
    }

    /// The report of the box that knows most amendments, with the first of those `after` a serial.
    pub async fn latest_report(&self, after: Option<u32>) -> Option<(SignedFile<Report>, Report)> {
        latest(self.signed_reports(after).await)
    }

    /// The same, to draft an order on. A box that is behind, as on an emptied disk, knows only an old charter. So it
    /// takes a box that is ready, or a majority whose disks hold all that they have acknowledged.
    pub async fn current_report(&self) -> anyhow::Result<Option<(SignedFile<Report>, Report)>> {
        let reports = self.signed_reports(None).await;
        let boxes = one_for_each_seat(reports.iter().map(|(_, it)| it.status.clone()));
        let Some((signed, report)) = latest(reports) else {
            return Ok(None);
        };
        let is_sound = |it: &&Status| it.logs[0].copy >= it.marks.logs[0];
        anyhow::ensure!(
            boxes.iter().any(|it| it.ready)
                || boxes.iter().filter(is_sound).count()
                    >= report.status.in_force.charter.majority(),
            "no box that answers is ready, and too few have their disks to tell which orders are in force; \
             list every box in --admins, and start those that are down"
        );
        Ok(Some((signed, report)))
    }
}

fn latest(reports: Vec<(SignedFile<Report>, Report)>) -> Option<(SignedFile<Report>, Report)> {
    let reports = reports.into_iter();
    reports.max_by_key(|(_, it)| (it.status.in_force.serial(), it.status.in_force.revision))
}

/// The report, if the root of the fleet with that id signed it.
pub fn genuine_report(signed: &SignedFile<Report>, id: FleetId) -> Option<Report> {
    let root = signed.unverified().ok()?.fleet.root_key;
    let mut report = signed.signed_by(&root.0).ok()?;
    // The box signs this as it came from the host, which chooses the names of its files.
    report.status.halted = report.status.halted.as_deref().map(printable);
    if let Some(program) = &mut report.program {
        program.commit = printable(&program.commit);
    }
    // Anyone can make a root and an id of their own, and sign for the true fleet's id, seats and custodians.
    let is_ours = report.fleet.id == id && report.status.in_force.fleet == id;
    (is_ours && bears_out_its_id(&report.fleet)).then_some(report)
}

/// The fleet, if this chip of its own signed for it. The chip must be known beforehand, from the founder's own charter.
pub fn genuine_fleet(signed: &SignedFile<Fleet>, chip: &PublicKey) -> Option<Fleet> {
    let fleet = signed.signed_by(&chip.0).ok()?;
    (fleet.charter.seat_of(chip).is_some() && bears_out_its_id(&fleet)).then_some(fleet)
}

fn bears_out_its_id(fleet: &Fleet) -> bool {
    fleet.id == fleet_id(&fleet.root_key, &fleet.charter)
}

/// A host can pass on another box's report, or keep a retired chip running. Each seat's latest chip counts once.
pub fn one_for_each_seat(reports: impl IntoIterator<Item = Status>) -> Vec<Status> {
    let mut reports = Vec::from_iter(reports);
    reports.sort_by_key(|status| status.incarnation.tenure().generation);
    let by_seat = BTreeMap::from_iter(
        reports
            .into_iter()
            .map(|status| (status.incarnation.seat(), status)),
    );
    by_seat.into_values().collect()
}

/// Refusals are not signed, so the one to show is the one that most hosts give.
pub fn commonest_refusal(answers: &[Result<(), AdminError>]) -> String {
    let refusals: Vec<_> = (answers.iter().filter_map(|it| it.as_ref().err()))
        .map(|why| (matches!(why, AdminError::Refused(_)), why.to_string()))
        .collect();
    let count = |refusal| refusals.iter().filter(|other| *other == refusal).count();
    // Boxes that are away say nothing about the order.
    let commonest = refusals.iter().max_by_key(|it| (it.0, count(*it)));
    commonest.map(|(_, why)| why.clone()).unwrap_or_default()
}

impl Admin {
    pub async fn is_ready(&self) -> bool {
        self.call("GET /ready", "").await.is_ok()
    }

    pub async fn metrics(&self) -> Result<String, AdminError> {
        self.call("GET /metrics", "").await
    }

    /// Not signed, and so only for a lab that watches its own processes.
    pub async fn status(&self) -> Result<Status, AdminError> {
        self.get("/status").await
    }

    /// The status, as a box of `fleet` signed it during this call. No error repeats the host's own words.
    pub async fn report(&self, fleet: FleetId) -> Result<Status, AdminError> {
        Ok(self.signed_report(fleet, None).await?.1.status)
    }

    async fn wait_until_loaded(&self, fleet: FleetId) {
        let mut is_loading = false;
        loop {
            match self.report(fleet).await {
                Err(AdminError::Starting(why)) if why == "loading" => is_loading = true,
                // Loading can keep a machine too busy to answer.
                Err(AdminError::Silent) if is_loading => {}
                _ => return,
            }
            tokio::time::sleep(GLANCE).await;
        }
    }

    pub(crate) async fn signed_report(
        &self,
        fleet: FleetId,
        after: Option<u32>,
    ) -> Result<(SignedFile<Report>, Report), AdminError> {
        let question = Question {
            nonce: hex::encode(rand::random::<[u8; 16]>()),
            after,
            statement: false,
        };
        match self.ask("/report", &question).await {
            Ok(signed) => {
                let report = genuine_report(&signed, fleet).filter(|it| it.question == question);
                Ok((signed, report.ok_or(AdminError::Forged)?))
            }
            Err(AdminError::Starting(why)) => Err(AdminError::Starting(
                if why.starts_with("unfounded") {
                    "unfounded"
                } else {
                    "loading"
                }
                .into(),
            )),
            Err(AdminError::Refused(_)) => Err(AdminError::Garbled),
            Err(error) => Err(error),
        }
    }

    pub async fn fleet(&self) -> Result<SignedFile<Fleet>, AdminError> {
        self.get("/fleet").await
    }

    pub async fn fleet_file(&self) -> Result<SignedFile, AdminError> {
        self.get("/fleet-file").await
    }

    pub async fn found(&self, charter: &Signed<Charter>) -> Result<(), AdminError> {
        self.post("/found", charter).await
    }

    pub async fn order(&self, order: &SignedOrder) -> Result<(), AdminError> {
        self.post("/order", order).await
    }

    pub async fn amendment(&self, amendment: &Signed<Amendment>) -> Result<(), AdminError> {
        self.post("/amendment", amendment).await
    }

    /// It lists the first of the amendments `after` a serial.
    pub async fn statement(
        &self,
        nonce: &str,
        after: u32,
    ) -> Result<SignedFile<Report>, AdminError> {
        let question = Question {
            nonce: nonce.into(),
            after: Some(after),
            statement: true,
        };
        self.ask("/report", question).await
    }

    /// Asks until the box gives an answer or a refusal, for a minute at most. It may be starting, or its TPM busy.
    pub(crate) async fn patiently<T>(
        &self,
        ask: impl AsyncFn(&Self) -> Result<T, AdminError>,
    ) -> Result<T, AdminError> {
        let deadline = Instant::now() + CEREMONY_PATIENCE;
        loop {
            match ask(self).await {
                Err(AdminError::Down(_) | AdminError::Silent | AdminError::Starting(_))
                    if Instant::now() < deadline =>
                {
                    tokio::time::sleep(GLANCE / 4).await
                }
                answer => return answer,
            }
        }
    }

    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        path: &str,
        body: impl Serialize,
    ) -> Result<T, AdminError> {
        let answer = self
            .call(
                &format!("POST {path}"),
                &serde_json::json!(body).to_string(),
            )
            .await?;
        serde_json::from_str(&answer).map_err(|_| AdminError::Garbled)
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, AdminError> {
        serde_json::from_str(&self.call(&format!("GET {path}"), "").await?)
            .map_err(|_| AdminError::Garbled)
    }

    async fn post(&self, path: &str, body: &impl Serialize) -> Result<(), AdminError> {
        let body = serde_json::to_string(body).expect("our own types always serialize");
        self.call(&format!("POST {path}"), &body).await.map(drop)
    }

    async fn call(&self, call: &str, body: &str) -> Result<String, AdminError> {
        let answer = self.send(call, body.as_bytes()).await?;
        Ok(String::from_utf8_lossy(&answer).into())
    }

    /// `call` is a method and a path.
    pub async fn send(&self, call: &str, body: &[u8]) -> Result<Vec<u8>, AdminError> {
        self.send_allowing(Duration::ZERO, call, body).await
    }

    /// The same, for an answer that may be long. A host can draw this out for minutes, so ask others meanwhile.
    pub(crate) async fn download(&self, call: &str, body: &[u8]) -> Result<Vec<u8>, AdminError> {
        let per_byte = Duration::from_secs(1) / SLOWEST_BYTES_PER_S;
        self.send_allowing(per_byte, call, body).await
    }

    async fn send_allowing(
        &self,
        per_byte: Duration,
        call: &str,
        body: &[u8],
    ) -> Result<Vec<u8>, AdminError> {
        let (host, length) = (&self.0, body.len());
        let head = format!(
            "{call} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n"
        );
        let request = [head.as_bytes(), body].concat();
        let reason = |why: Vec<u8>| printable(&String::from_utf8_lossy(&why));
        let addresses = dial::look_up(host.clone()).await?;
        let stream = match dial::connect(&addresses, PATIENCE).await {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => Err(AdminError::Silent)?,
            connected => connected?,
        };
        let answer = Self::exchange(stream, &request, per_byte).await?;
        match split(&answer).ok_or(AdminError::Garbled)? {
            (200, body) => Ok(body),
            (503, why) => Err(AdminError::Starting(reason(why))),
            (_, why) => Err(AdminError::Refused(reason(why))),
        }
    }

    async fn exchange(
        mut stream: TcpStream,
        request: &[u8],
        per_byte: Duration,
    ) -> Result<Vec<u8>, AdminError> {
        let mut deadline = Instant::now() + PATIENCE;
        let sent = timeout_at(deadline, stream.write_all(request)).await;
        sent.map_err(|_| AdminError::Silent)??;
        let (mut stream, mut answer) = (stream.take(MAX_ANSWER), Vec::new());
        loop {
            let read = timeout_at(deadline, stream.read_buf(&mut answer)).await;
            match read.map_err(|_| AdminError::Silent)?? {
                0 if answer.is_empty() => Err(io::Error::from(io::ErrorKind::UnexpectedEof))?,
                0 => return Ok(answer),
                bytes => {
                    deadline = (deadline + per_byte * bytes as u32).min(Instant::now() + STANDSTILL)
                }
            }
        }
    }
}

/// A host must not get to draw on the operator's terminal.
pub(crate) fn printable(reason: &str) -> String {
    reason
        .trim()
        .chars()
        .filter(|it| matches!(it, ' '..='~'))
        .take(MAX_REASON)
        .collect()
}

fn split(answer: &[u8]) -> Option<(u16, Vec<u8>)> {
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(body) = head.parse(answer).ok()? else {
        return None;
    };
    Some((head.code?, answer[body..].into()))
}

/// Every box's [`Admin::status`], in the order of `admins`.
pub async fn survey(admins: &[Admin]) -> Vec<Result<Status, AdminError>> {
    join_all(admins.iter().map(Admin::status)).await
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn a_refusal_counts_for_more_than_any_number_of_boxes_that_are_away() {
        let refused = AdminError::Refused("too early".into());
        let answers = [AdminError::Silent, refused, AdminError::Silent].map(Err);
        assert_eq!(commonest_refusal(&answers), "it refused (too early)");
    }

    /// How many of these excuses a box gives before the wait for it ends. `None` is silence.
    async fn excuses_heard(excuses: &[Option<&str>]) -> usize {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let admins = Admins {
            fleet: FleetId([1; 32]),
            ports: vec![Admin(listener.local_addr().unwrap().to_string())],
        };
        let mut heard = 0;
        let serve = async {
            for excuse in excuses {
                let (mut stream, _) = listener.accept().await.unwrap();
                heard += 1;
                if let Some(why) = excuse {
                    let answer = format!("HTTP/1.1 503 Service Unavailable\r\n\r\n{why}");
                    stream.write_all(answer.as_bytes()).await.unwrap();
                    stream.shutdown().await.unwrap();
                }
                stream.read_to_end(&mut Vec::new()).await.unwrap();
            }
            std::future::pending().await
        };
        tokio::select! {
            () = admins.wait_until_loaded() => {}
            () = serve => {}
        }
        heard
    }

    /// The answer comes in 25 parts of this size, over more than `PATIENCE`.
    async fn download_in_parts(bytes: usize) -> Result<Vec<u8>, AdminError> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let admin = Admin(listener.local_addr().unwrap().to_string());
        tokio::spawn(async move {
            let (mut stream, _) = listener.accept().await?;
            stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
            for _ in 0..25 {
                stream.write_all(&vec![0; bytes]).await?;
                tokio::time::sleep(PATIENCE / 20).await;
            }
            stream.shutdown().await?;
            stream.read_to_end(&mut Vec::new()).await
        });
        admin.download("POST /events", &[]).await
    }

    /// See `journal/bugs/gap-beside-live-boxes.md`.
    #[tokio::test]
    async fn a_long_answer_crosses_a_slow_link_but_a_trickle_is_given_up() {
        let (slow, trickle) = tokio::join!(download_in_parts(50_000), download_in_parts(1));
        assert_eq!(slow.unwrap().len(), 1_250_000);
        assert!(matches!(trickle, Err(AdminError::Silent)));
    }

    #[tokio::test]
    async fn only_a_box_that_is_loading_is_waited_for() {
        let (loading, unfounded) = (Some("loading: its disk"), Some("unfounded: no fleet"));
        assert_eq!(
            excuses_heard(&[loading, None, loading, unfounded, loading]).await,
            4
        );
        assert_eq!(excuses_heard(&[None, loading]).await, 1);
    }
}
