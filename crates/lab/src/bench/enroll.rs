//! Enrolls the workload's accounts before the clock starts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hushvault_client::{Options, Outcome};

use super::driver::{Driver, Queue};
use super::people::{Person, Typed};
use super::recorder::now_us;
use crate::history::Got;
use crate::machine;

/// An enrollment takes one commit, so the number that are under way sets the pace.
const CALLS_PER_BOX: usize = 200;
/// More would only wait for this machine's own cores.
const CALLS_PER_CORE: usize = 100;
const PATIENCE: Duration = Duration::from_secs(120);

pub async fn run(driver: &Arc<Driver>) -> Result<()> {
    let accounts = driver.part.slice(driver.workload.accounts, driver.sites());
    if driver.filled {
        // The checker holds the fleet to these enrollments as it would to any other.
        accounts.for_each(|number| {
            driver.history.enroll(
                &driver.people.enrolled(number),
                now_us(),
                Got::Enrolled.into(),
            )
        });
        return Ok(());
    }
    let sites = driver.part.sites(driver.sites());
    let workers =
        driver.layout.boxes_in(sites.clone()).len() * driver.part.calls_per_box(CALLS_PER_BOX);
    let workers = workers
        .min(CALLS_PER_CORE * machine::cores())
        .min(driver.sockets / 2);
    Queue::work("enrolling", accounts, workers, |worker, queue| {
        let (driver, site) = (driver.clone(), sites.start + worker % sites.len());
        async move {
            while let Some(number) = queue.take() {
                enroll(&driver, &driver.people.enrolled(number), site).await?;
            }
            Ok(())
        }
    })
    .await
}

async fn enroll(driver: &Driver, person: &Person, site: usize) -> Result<()> {
    let (name, start_us, since) = (person.account.as_str(), now_us(), Instant::now());
    let options = Options {
        site: Some(site),
        deadline: PATIENCE,
        ..Options::default()
    };
    let mut phone = driver.phone(person, 0, options);
    let enrolled = loop {
        match phone
            .enroll(person.password(Typed::Right), &person.key())
            .await
        {
            enrolled @ Outcome::Enrolled { .. } => break enrolled,
            Outcome::Exists => bail!(
                "account {name} is already enrolled; choose fresh ones with --first-account, or skip the enroll step"
            ),
            Outcome::Refused { .. } if since.elapsed() < PATIENCE => {
                tokio::time::sleep(Duration::from_millis(rand::random_range(50..500))).await;
            }
            other => bail!(
                "cannot enroll {name} after {:.0?}. {other}",
                since.elapsed()
            ),
        }
    };
    driver.history.enroll(person, start_us, enrolled.into());
    Ok(())
}
