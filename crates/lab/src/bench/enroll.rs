//! Enrolls the workload's accounts before the clock starts, over connections that stay open.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hushvault_client::{Connection, ConnectionError, Request};
use hushvault_protocol::EnrollmentId;
use hushvault_protocol::wire::{Enroll, Refusal, Response};
use tokio::time::{sleep, timeout};

use super::driver::{DEADLINE, Driver, Queue};
use super::people::{Person, Typed};
use super::recorder::now_us;
use crate::history::Got;

/// A connection carries one enrollment a commit, so the number of connections sets the pace.
const CONNECTIONS_PER_BOX: usize = 350;
/// With fewer, handshakes would cost more than the connection gains.
const ACCOUNTS_PER_CONNECTION: u64 = 8;
const PATIENCE: Duration = Duration::from_secs(120);

pub async fn run(driver: &Arc<Driver>) -> Result<()> {
    let accounts = driver.part.slice(driver.workload.accounts, driver.sites());
    if driver.filled {
        // The checker holds the fleet to these enrollments as it would to any other.
        accounts.for_each(|number| {
            driver.history.enroll(&driver.people.enrolled(number), now_us(), Got::Enrolled)
        });
        return Ok(());
    }
    let boxes = driver.boxes_in(driver.part.sites(driver.sites()));
    let worthwhile = (accounts.end - accounts.start).div_ceil(ACCOUNTS_PER_CONNECTION) as usize;
    let workers =
        (boxes.len() * driver.part.calls_per_box(CONNECTIONS_PER_BOX)).min(worthwhile).min(driver.sockets);
    Queue::work("enrolling", accounts, workers, |worker, queue| {
        let mut line =
            Line { driver: driver.clone(), to_box: boxes.start + worker % boxes.len(), open: None };
        async move {
            while let Some(number) = queue.take() {
                line.enroll(&line.driver.people.enrolled(number)).await?;
            }
            Ok(())
        }
    })
    .await
}

struct Line {
    driver: Arc<Driver>,
    to_box: usize,
    open: Option<Connection>,
}

impl Line {
    async fn enroll(&mut self, person: &Person) -> Result<()> {
        let (token, password) = (self.driver.tokens.token(&person.account), person.password(Typed::Right));
        let body = Enroll {
            enrollment_id: EnrollmentId(rand::random()),
            verifier: password.verifier(),
            wrapped_key: password.wrap(&person.key()),
            version: 0,
        };
        let (name, start_us, since) = (person.account.as_str(), now_us(), Instant::now());
        loop {
            let answer = timeout(DEADLINE, self.call(Request::Enroll { token: &token, body: &body })).await;
            match &answer {
                Ok(Ok(Response::Enrolled)) => break,
                Ok(Ok(Response::Exists)) => bail!(
                    "account {name} is already enrolled; choose fresh ones with --first-account, or skip the enroll step"
                ),
                Ok(Ok(Response::Denied { reason } | Response::Invalid { reason })) => {
                    bail!("cannot enroll {name}: {reason}")
                }
                Ok(Ok(Response::Refused { reason: Refusal::Overload, .. })) => {}
                _ => (self.open, self.to_box) = (None, (self.to_box + 1) % self.driver.layout.boxes.len()),
            }
            ensure!(
                since.elapsed() < PATIENCE,
                "no box enrolled {name} within {PATIENCE:?}; the last answer was {answer:?}"
            );
            sleep(Duration::from_millis(rand::random_range(50..500))).await;
        }
        self.driver.history.enroll(person, start_us, Got::Enrolled);
        Ok(())
    }

    async fn call(&mut self, request: Request<'_>) -> Result<Response, ConnectionError> {
        let connection = match self.open.take() {
            Some(open) => open,
            None => self.driver.connect(self.to_box).await?,
        };
        self.open.insert(connection).call(request).await
    }
}
