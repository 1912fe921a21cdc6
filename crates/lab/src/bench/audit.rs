//! After the last phase: asks for what the run should have left behind. The checker judges the answers.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use hushvault_client::Options;
use hushvault_protocol::GUESSES;
use serde::{Deserialize, Serialize};

use super::driver::{Driver, Queue};
use super::people::{Person, Typed};
use super::timing::Timing;
use super::workload::AttackKind;
use crate::history::Got;

const SAMPLE: u64 = 5000;
const ATTACKED_SAMPLE: u64 = 200;
const CALLS_PER_BOX: usize = 40;
/// Each lasts up to the client's deadline.
const ATTEMPTS: usize = 6;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Audit {
    pub enrolled_during_run: u64,
    pub sampled: u64,
    pub written: u64,
    pub guessed_until_locked: u64,
    /// Accounts of the above on which the audit could not be completed.
    pub unanswered: u64,
}

pub async fn run(driver: &Arc<Driver>, timing: &Timing) -> Result<Audit> {
    let (workload, sites) = (&driver.workload, driver.sites());
    let attacked = workload.aimed_at(&AttackKind::ON_OTHERS);
    let (sample, attacked_sample) = (SAMPLE.min(workload.accounts), ATTACKED_SAMPLE.min(attacked));
    let spread = |nth: u64, sample: u64, over: u64| driver.people.enrolled(nth * over / sample);
    let sampled: Vec<_> = driver
        .part
        .slice(sample, sites)
        .map(|nth| spread(nth, sample, workload.accounts))
        .collect();
    let guessed: Vec<_> = driver
        .part
        .slice(attacked_sample, sites)
        .map(|nth| spread(nth, attacked_sample, attacked))
        .collect();

    let writes = timing.writes.iter().enumerate();
    let written: Vec<_> = writes
        .flat_map(|(site, count)| (0..*count).filter_map(move |nth| driver.writer(site, nth)))
        .collect();

    let mut audit = Audit {
        enrolled_during_run: timing.newcomers,
        sampled: sampled.len() as u64,
        written: written.len() as u64,
        guessed_until_locked: guessed.len() as u64,
        unanswered: 0,
    };
    let auditor = Arc::new(Auditor {
        driver: driver.clone(),
        run: timing.conditions.name(timing.part),
        sampled,
        written,
        guessed,
        unanswered: 0.into(),
    });
    let visits =
        audit.enrolled_during_run + audit.sampled + audit.written + audit.guessed_until_locked;
    let boxes = driver.layout.boxes_in(driver.part.sites(sites)).len();
    let workers = (boxes * driver.part.calls_per_box(CALLS_PER_BOX)).min(driver.most_sockets / 2);
    Queue::work("auditing", 0..visits, workers, |_, queue| {
        auditor.clone().work(queue)
    })
    .await?;
    audit.unanswered = auditor.unanswered.load(Ordering::Relaxed);
    Ok(audit)
}

struct Auditor {
    driver: Arc<Driver>,
    run: String,
    guessed: Vec<Person>,
    sampled: Vec<Person>,
    written: Vec<Person>,
    unanswered: AtomicU64,
}

impl Auditor {
    async fn work(self: Arc<Self>, queue: Arc<Queue>) -> Result<()> {
        // A worker gives up after one silence, or a vault that is down would hold the audit for hours.
        let mut answered = true;
        while let Some(visit) = queue.take() {
            answered = answered && self.visit(visit as usize).await.is_some();
            self.unanswered
                .fetch_add((!answered).into(), Ordering::Relaxed);
        }
        Ok(())
    }

    async fn visit(&self, visit: usize) -> Option<Got> {
        if let Some(person) = self.guessed.get(visit) {
            return self.guess_until_locked(person).await;
        }
        let visit = visit - self.guessed.len();
        if let Some(person) = self.written.get(visit) {
            return self.ask(person, Typed::New).await;
        }
        let visit = visit - self.written.len();
        match self.sampled.get(visit) {
            Some(person) => self.ask(person, Typed::Right).await,
            None => {
                self.ask(
                    &self
                        .driver
                        .people
                        .newcomer(&self.run, (visit - self.sampled.len()) as u64),
                    Typed::Right,
                )
                .await
            }
        }
    }

    /// Follows each wrong password with the right one, which must work until the lock and never after.
    async fn guess_until_locked(&self, person: &Person) -> Option<Got> {
        for _ in 0..=GUESSES {
            if self.ask(person, Typed::wrong()).await? != Got::Wrong {
                break;
            }
            self.ask(person, Typed::Right).await?;
        }
        self.ask(person, Typed::Right).await
    }

    async fn ask(&self, person: &Person, typed: Typed) -> Option<Got> {
        for _ in 0..ATTEMPTS {
            let site = rand::random_range(self.driver.part.sites(self.driver.sites()));
            let mut phone = self.driver.phone(
                person,
                0,
                Options {
                    site: Some(site),
                    ..Options::default()
                },
            );
            let answer = self.driver.try_password(&mut phone, person, typed).await;
            if answer.is_answered() {
                return Some(answer.got);
            }
        }
        None
    }
}

impl Audit {
    pub fn plus(self, other: Self) -> Self {
        Self {
            enrolled_during_run: self.enrolled_during_run + other.enrolled_during_run,
            sampled: self.sampled + other.sampled,
            written: self.written + other.written,
            guessed_until_locked: self.guessed_until_locked + other.guessed_until_locked,
            unanswered: self.unanswered + other.unanswered,
        }
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            enrolled_during_run,
            sampled,
            written,
            guessed_until_locked,
            unanswered,
        } = self;
        write!(
            f,
            "Audit: asked for the keys of {enrolled_during_run} new, {written} rewritten and {sampled} older accounts, "
        )?;
        write!(
            f,
            "and guessed at {guessed_until_locked} until they locked; {unanswered} went unanswered."
        )
    }
}
