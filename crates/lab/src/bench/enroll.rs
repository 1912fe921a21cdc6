//! Enrolls the workload's accounts, and gives them their past, before the clock starts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hushvault_client::{Options, Outcome};
use hushvault_protocol::GUESSES;

use super::driver::{Driver, Phone, Queue};
use super::people::{Person, Typed};
use super::recorder::{Answer, now_us};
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
        // The checker holds the fleet to these calls as it would to any other.
        accounts.for_each(|number| {
            let (history, person) = (&driver.history, driver.people.enrolled(number));
            history.enroll(&person, now_us(), Got::Enrolled.into());
            for spent in 1..=person.wrong_guesses(&driver.workload.past) {
                let answer = Answer::counted(Got::Wrong, GUESSES - spent);
                history.recover(&person, Typed::Wrong(spent.into()), now_us(), &answer);
            }
        });
        return Ok(());
    }
    let sites = driver.part.sites(driver.sites());
    let workers =
        driver.layout.boxes_in(sites.clone()).len() * driver.part.calls_per_box(CALLS_PER_BOX);
    let workers = workers
        .min(CALLS_PER_CORE * machine::cores())
        .min(driver.most_sockets / 2);
    Queue::work("enrolling", accounts, workers, |worker, queue| {
        let (driver, site) = (driver.clone(), sites.start + worker % sites.len());
        async move {
            while let Some(number) = queue.take() {
                let site = match driver.workload.past.is_empty() {
                    true => site,
                    false => driver.people.site_of(number),
                };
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
            Outcome::Refused { .. } if since.elapsed() < PATIENCE => pause().await,
            other => bail!(
                "cannot enroll {name} after {:.0?}. {other}",
                since.elapsed()
            ),
        }
    };
    driver.history.enroll(person, start_us, enrolled.into());
    age(driver, person, &mut phone).await
}

/// Mistypes as often as the account's past says. The right password follows, which has the typos refunded.
async fn age(driver: &Driver, person: &Person, phone: &mut Phone) -> Result<()> {
    let typos = person.wrong_guesses(&driver.workload.past);
    let right = (1..GUESSES).contains(&typos).then_some(Typed::Right);
    for typed in (0..typos).map(|_| Typed::wrong()).chain(right) {
        let since = Instant::now();
        loop {
            let answer = driver.try_password(phone, person, typed).await;
            match answer.got {
                _ if answer.is_answered() => break,
                Got::Refused if since.elapsed() < PATIENCE => pause().await,
                got => bail!(
                    "cannot give {} its past: a try got `{}` after {:.0?}",
                    person.account.as_str(),
                    <&str>::from(got),
                    since.elapsed()
                ),
            }
        }
    }
    Ok(())
}

async fn pause() {
    tokio::time::sleep(Duration::from_millis(rand::random_range(50..500))).await;
}
