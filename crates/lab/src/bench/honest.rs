//! Honest people: they enroll, mistype, try again, and now and then vanish.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hushvault_protocol::GUESSES;
use hushvault_protocol::exchange::Try;
use hushvault_protocol::wire::Response;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::by_hand;
use super::driver::{DEADLINE, Driver};
use super::people::{People, Person, Typed, stream};
use super::recorder::{Answer, now_us};
use super::schedule::{Clock, arrivals};
use super::timing::{DROPPED, Second};
use super::workload::{AttackKind, Phase};
use crate::history::Got;

/// A client that vanishes after its proof does so within this time, which spans a commit.
const VANISH_WITHIN_S: f64 = 0.2;

pub struct Honest {
    driver: Arc<Driver>,
    clock: Arc<Clock>,
    run: String,
    /// Bounds the people who are being served at once.
    room: Arc<Semaphore>,
    /// When each of the last second's newcomers was acknowledged, and their number.
    fresh: Mutex<VecDeque<(f64, u64)>>,
}

struct Recovery {
    person: Person,
    attacked: bool,
    site: usize,
    due: f64,
    /// A try that follows a typo counts no later than this, so that it stays in its phase.
    phase_end: f64,
    typo: f64,
    vanish: f64,
    random: SmallRng,
}

impl Honest {
    pub fn new(driver: Arc<Driver>, clock: Arc<Clock>, run: String, room: Arc<Semaphore>) -> Arc<Self> {
        Arc::new(Self { driver, clock, run, room, fresh: Mutex::default() })
    }

    /// Starts everyone at their time, however the fleet is doing. Returns how many newcomers there were.
    pub fn play(self: &Arc<Self>, runtime: &Handle) -> u64 {
        let mut newcomers = 0;
        for (span, phase) in self.driver.workload.timeline() {
            self.play_phase(&span, phase, &mut newcomers, runtime);
        }
        newcomers
    }

    fn play_phase(
        self: &Arc<Self>,
        span: &Range<usize>,
        phase: &Phase,
        newcomers: &mut u64,
        runtime: &Handle,
    ) {
        let Driver { workload, part, .. } = &*self.driver;
        let shares = part.shares(&phase.shares(self.driver.sites()));
        let Ok(sites) = WeightedIndex::new(&shares) else { return };
        let everyone = phase.recoveries + phase.enrollments;
        let stream = |name| stream(workload.seed, &format!("honest {name} {part} {}", span.start));
        let mut choices = stream("choices");
        for due in arrivals(stream("times"), span, everyone * shares.iter().sum::<f64>()) {
            self.clock.sleep_until(due);
            let (this, site) = (self.clone(), choices.sample(&sites));
            let mut random = SmallRng::from_rng(&mut choices);
            let place = self.room.clone().try_acquire_owned();
            if random.random_bool(phase.enrollments / everyone) {
                let Ok(place) = place else {
                    self.note_drop(due, |second| second.enrollments.add(None));
                    continue;
                };
                let number = std::mem::replace(newcomers, *newcomers + 1);
                runtime.spawn(async move { (this.enroll(number, site, due).await, place) });
            } else {
                let recovery = self.recovery(phase, span, site, due, random);
                match place {
                    Ok(place) => drop(runtime.spawn(async move { (this.recover(recovery).await, place) })),
                    Err(_) => self.note_drop(due, |second| recovery.count(second, None)),
                }
            }
        }
    }

    fn recovery(
        &self,
        phase: &Phase,
        span: &Range<usize>,
        site: usize,
        due: f64,
        mut random: SmallRng,
    ) -> Recovery {
        let Driver { people, workload, .. } = &*self.driver;
        let number = people.pick_honest(&mut random, phase.zipf);
        let fresh = random.random_bool(phase.fresh).then(|| self.pick_fresh()).flatten();
        let attacked = fresh.is_none() && number < phase.aimed_at(&AttackKind::ON_OTHERS, workload.accounts);
        let person = fresh.unwrap_or_else(|| people.enrolled(number));
        let Phase { typo, vanish, .. } = *phase;
        Recovery { person, attacked, site, due, phase_end: span.end as f64 - 0.001, typo, vanish, random }
    }

    fn fresh(&self) -> MutexGuard<'_, VecDeque<(f64, u64)>> {
        let mut fresh = self.fresh.lock().unwrap_or_else(PoisonError::into_inner);
        let too_old = self.clock.now() - 1.0;
        while fresh.pop_front_if(|(time, _)| *time < too_old).is_some() {}
        fresh
    }

    fn pick_fresh(&self) -> Option<Person> {
        let fresh = self.fresh();
        let (_, number) = fresh.get(rand::random_range(0..fresh.len().max(1)))?;
        Some(People::newcomer(&self.run, *number))
    }

    async fn enroll(&self, number: u64, site: usize, due: f64) {
        self.note_lag(due);
        let answer = self.driver.enroll(&People::newcomer(&self.run, number), site).await;
        let wait = (answer.got == Got::Enrolled).then(|| self.clock.since(due));
        if wait.is_some() {
            self.fresh().push_back((self.clock.now(), number));
        }
        self.note_answer(due, &answer);
        self.clock.note(due, |second| second.enrollments.add(wait));
    }

    async fn recover(&self, mut recovery: Recovery) {
        self.note_lag(recovery.due);
        for tries in 1.. {
            let typed =
                if recovery.random.random_bool(recovery.typo) { Typed::wrong() } else { Typed::Right };
            let counts_at = recovery.due.min(recovery.phase_end);
            if recovery.random.random_bool(recovery.vanish) {
                self.vanish(&mut recovery, typed).await;
                return self.clock.note(counts_at, |second| second.honest.add("vanished"));
            }
            let answer = self.driver.try_password(&recovery.person, typed, recovery.site).await;
            let wait = self.clock.since(recovery.due);
            self.note_answer(counts_at, &answer);
            match (typed, answer.got, answer.guesses_left) {
                // The checker confirms that ten wrong tries came before each lock.
                (_, Got::Locked, _) | (Typed::Wrong(_), Got::Wrong, Some(0)) => {
                    return self.clock.note(counts_at, |second| second.spent += 1);
                }
                (Typed::Wrong(_), Got::Wrong, _) if tries <= GUESSES => recovery.due = self.clock.now(),
                _ => {
                    let held = answer.key.is_some_and(|key| key.expose() == recovery.person.key().expose());
                    return self.clock.note(counts_at, |second| recovery.count(second, held.then_some(wait)));
                }
            }
        }
    }

    /// Drops the connection in the handshake, after it, after the box's share, or after the proof.
    async fn vanish(&self, recovery: &mut Recovery, typed: Typed) -> Option<()> {
        let Recovery { person, site, random, .. } = recovery;
        let (driver, start_us, steps) = (&self.driver, now_us(), random.random_range(0..6));
        let connecting = driver.connect(random.random_range(driver.boxes_in(*site..*site + 1)));
        let patience = if steps == 0 { Duration::ZERO } else { DEADLINE };
        let mut connection = timeout(patience, connecting).await.ok()?.ok().filter(|_| steps >= 1)?;
        if steps == 1 {
            // The end of the handshake leaves only with the first request.
            return connection.send_bytes(&[]).await.ok().and(None);
        }

        let (token, binding) = (driver.tokens.token(&person.account), driver.binding(person));
        let attempt = Try::new(person.password(typed), &rand::random());
        let begun = timeout(DEADLINE, by_hand::begin(&mut connection, &token, attempt.share())).await;
        let answer = match begun.ok()?.ok()? {
            Response::Share { .. } if steps == 2 => return None,
            Response::Share { share, .. } => {
                let stay = random.random_range(0.0..VANISH_WITHIN_S);
                let finishing = by_hand::finish(&mut connection, &binding, &attempt, &share);
                let heard = timeout(Duration::from_secs_f64(stay), finishing).await;
                heard.ok().and_then(Result::ok).unwrap_or(Got::Unknown.into())
            }
            other => Some(Answer::from(other)).filter(Answer::is_answered)?,
        };
        driver.history.recover(person, typed, start_us, &answer);
        Some(())
    }

    fn note_lag(&self, due: f64) {
        let lag = self.clock.since(due);
        self.clock.note(due, |second| second.lag.add(Some(lag)));
    }

    fn note_drop(&self, due: f64, fail: impl FnOnce(&mut Second)) {
        self.clock.note(due, |second| {
            second.honest.add(DROPPED);
            fail(second);
        });
    }

    fn note_answer(&self, due: f64, answer: &Answer) {
        self.clock.note(due, |second| second.honest.add(answer.got.into()));
        self.clock.note(self.clock.now(), |second| second.served += u64::from(answer.is_answered()));
    }
}

impl Recovery {
    fn count(&self, second: &mut Second, wait: Option<Duration>) {
        second.recoveries.entry(self.site).or_default().add(wait);
        if self.attacked {
            second.attacked.add(wait);
        }
    }
}
