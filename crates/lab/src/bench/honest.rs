//! Honest people: they enroll, mistype, try again, and now and then vanish.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hushvault_client::{Account, Obstacle, Options};
use hushvault_protocol::GUESSES;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::driver::Driver;
use super::lock;
use super::people::{People, Person, Typed, stream};
use super::recorder::{Answer, now_us};
use super::schedule::{Clock, PREPARE_S, arrivals};
use super::timing::{DROPPED, Second};
use super::workload::{AttackKind, Phase, Way};
use crate::history::Got;

/// Half of those who vanish do so around their `Open`, and half within a time that spans a commit.
const VANISH_WITHIN_S: [f64; 2] = [0.003, 0.2];

pub struct Honest {
    driver: Arc<Driver>,
    clock: Arc<Clock>,
    run: String,
    /// Bounds the people who are being served at once.
    room: Arc<Semaphore>,
    newcomers: AtomicU64,
    /// When each of the last second's newcomers was acknowledged, and their number.
    fresh: Mutex<VecDeque<(f64, u64)>>,
}

/// Where a person is, and what their phone's link is like.
#[derive(Clone, Copy)]
struct Setting {
    site: usize,
    link_rtt_ms: u64,
    way: Way,
    copies: Option<u8>,
}

struct Recovery {
    person: Person,
    attacked: bool,
    setting: Setting,
    prepared: bool,
    due: f64,
    /// A try that follows a typo counts no later than this, so that it stays in its phase.
    phase_end: f64,
    typo: f64,
    vanish: f64,
    random: SmallRng,
}

impl Honest {
    pub fn new(
        driver: Arc<Driver>,
        clock: Arc<Clock>,
        run: String,
        room: Arc<Semaphore>,
    ) -> Arc<Self> {
        Arc::new(Self {
            driver,
            clock,
            run,
            room,
            newcomers: 0.into(),
            fresh: Mutex::default(),
        })
    }

    /// Starts everyone at their time, however the fleet is doing. Returns how many newcomers there were.
    pub fn play(self: &Arc<Self>, runtime: &Handle) -> u64 {
        // A prepared phase's apps start while the phase before it still runs, and its enrollments later than its apps.
        std::thread::scope(|scope| {
            for (span, phase) in self.driver.workload.timeline() {
                let enrolling = span.clone();
                scope.spawn(move || self.play_recoveries(&span, phase, runtime));
                scope.spawn(move || self.play_enrollments(&enrolling, phase, runtime));
            }
        });
        self.newcomers.load(Ordering::Relaxed)
    }

    /// When each person is due, where they are, and the source of their own choices.
    fn arrivals(
        &self,
        name: &str,
        span: &Range<usize>,
        phase: &Phase,
        rate: f64,
    ) -> impl Iterator<Item = (f64, Setting, SmallRng)> + use<> {
        let Driver { workload, part, .. } = &*self.driver;
        let shares = part.shares(&phase.shares(self.driver.sites()));
        let sites = WeightedIndex::new(&shares).ok();
        let stream = |what| {
            stream(
                workload.seed,
                &format!("honest {name} {what} {part} {}", span.start),
            )
        };
        let (
            mut choices,
            &Phase {
                link_rtt_ms,
                way,
                copies,
                ..
            },
        ) = (stream("choices"), phase);
        arrivals(stream("times"), span, rate * shares.iter().sum::<f64>()).map_while(move |due| {
            let setting = Setting {
                site: choices.sample(sites.as_ref()?),
                link_rtt_ms,
                way,
                copies,
            };
            Some((due, setting, SmallRng::from_rng(&mut choices)))
        })
    }

    fn play_enrollments(self: &Arc<Self>, span: &Range<usize>, phase: &Phase, runtime: &Handle) {
        for (due, setting, _) in self.arrivals("enrollments", span, phase, phase.enrollments) {
            self.clock.sleep_until(due);
            match (self.room.clone().try_acquire_owned(), self.clone()) {
                (Ok(place), this) => {
                    drop(runtime.spawn(async move { (this.enroll(setting, due).await, place) }))
                }
                (Err(_), _) => self.note_drop(due, |second| second.enrollments.add(None)),
            }
        }
    }

    fn play_recoveries(self: &Arc<Self>, span: &Range<usize>, phase: &Phase, runtime: &Handle) {
        for (due, setting, random) in self.arrivals("recoveries", span, phase, phase.recoveries) {
            self.clock
                .sleep_until(if phase.prepared { due - PREPARE_S } else { due });
            let recovery = self.recovery(phase, span, setting, due, random);
            match (self.room.clone().try_acquire_owned(), self.clone()) {
                (Ok(place), this) => {
                    drop(runtime.spawn(async move { (this.recover(recovery).await, place) }))
                }
                (Err(_), _) => self.note_drop(due, |second| recovery.count(second, None)),
            }
        }
    }

    fn recovery(
        &self,
        phase: &Phase,
        span: &Range<usize>,
        setting: Setting,
        due: f64,
        mut random: SmallRng,
    ) -> Recovery {
        let Driver {
            people, workload, ..
        } = &*self.driver;
        let number = people.pick_honest(&mut random, phase.zipf);
        let fresh = random
            .random_bool(phase.fresh)
            .then(|| self.pick_fresh())
            .flatten();
        let attacked =
            fresh.is_none() && number < phase.aimed_at(&AttackKind::ON_OTHERS, workload.accounts);
        let person = fresh.unwrap_or_else(|| people.enrolled(number));
        let Phase {
            typo,
            vanish,
            prepared,
            ..
        } = *phase;
        Recovery {
            person,
            attacked,
            setting,
            prepared,
            due,
            phase_end: span.end as f64 - 0.001,
            typo,
            vanish,
            random,
        }
    }

    fn fresh(&self) -> MutexGuard<'_, VecDeque<(f64, u64)>> {
        let mut fresh = lock(&self.fresh);
        let too_old = self.clock.now() - 1.0;
        while fresh.pop_front_if(|(time, _)| *time < too_old).is_some() {}
        fresh
    }

    fn pick_fresh(&self) -> Option<Person> {
        let fresh = self.fresh();
        let (_, number) = fresh.get(rand::random_range(0..fresh.len().max(1)))?;
        Some(People::newcomer(&self.run, *number))
    }

    fn phone(
        &self,
        person: &Person,
        Setting {
            site,
            link_rtt_ms,
            way,
            copies,
        }: Setting,
    ) -> Account {
        let usual = Options::default();
        let (https_only, copies) = (way == Way::Https, copies.unwrap_or(usual.copies));
        self.driver.phone(
            person,
            link_rtt_ms,
            Options {
                site: Some(site),
                https_only,
                copies,
                ..usual
            },
        )
    }

    async fn enroll(&self, setting: Setting, due: f64) {
        self.note_lag(due);
        let number = self.newcomers.fetch_add(1, Ordering::Relaxed);
        let person = People::newcomer(&self.run, number);
        let answer = self
            .driver
            .enroll(&mut self.phone(&person, setting), &person)
            .await;
        let wait = (answer.got == Got::Enrolled).then(|| self.clock.since(due));
        if wait.is_some() {
            self.fresh().push_back((self.clock.now(), number));
        }
        self.note_answer(due, &answer);
        self.clock.note(due, |second| second.enrollments.add(wait));
    }

    async fn recover(&self, mut recovery: Recovery) {
        let mut phone = self.phone(&recovery.person, recovery.setting);
        self.listen_for_obstacles(&mut phone, recovery.due);
        if recovery.prepared {
            // The person does not wait for an app that is still preparing.
            let _ = timeout(self.clock.until(recovery.due), phone.stand_by()).await;
            sleep(self.clock.until(recovery.due)).await;
        }
        self.note_lag(recovery.due);
        for tries in 1.. {
            let typed = if recovery.random.random_bool(recovery.typo) {
                Typed::wrong()
            } else {
                Typed::Right
            };
            let counts_at = recovery.due.min(recovery.phase_end);
            if recovery.random.random_bool(recovery.vanish) {
                self.vanish(phone, &mut recovery, typed).await;
                return self
                    .clock
                    .note(counts_at, |second| second.honest.add("vanished"));
            }
            let answer = self
                .driver
                .try_password(&mut phone, &recovery.person, typed)
                .await;
            let wait = self.clock.since(recovery.due);
            self.note_answer(counts_at, &answer);
            match (typed, answer.got, answer.guesses_left) {
                // The checker confirms that ten wrong tries came before each lock.
                (_, Got::Locked, _) | (Typed::Wrong(_), Got::Wrong, Some(0)) => {
                    return self.clock.note(counts_at, |second| second.spent += 1);
                }
                (Typed::Wrong(_), Got::Wrong, _) if tries <= GUESSES => {
                    recovery.due = self.clock.now()
                }
                _ => {
                    let held = answer
                        .key
                        .is_some_and(|key| key.expose() == recovery.person.key().expose());
                    return self.clock.note(counts_at, |second| {
                        recovery.count(second, held.then_some(wait))
                    });
                }
            }
        }
    }

    /// The app dies at a random moment of a try.
    async fn vanish(&self, mut phone: Account, recovery: &mut Recovery, typed: Typed) {
        let Recovery {
            person,
            setting,
            random,
            ..
        } = recovery;
        let within_s =
            VANISH_WITHIN_S[random.random_range(0..2)] + 2.0 * setting.link_rtt_ms as f64 / 1000.0;
        let stay = Duration::from_secs_f64(random.random_range(0.0..within_s));
        let (watch, start_us) = (phone.watch(), now_us());
        let answer = match timeout(stay, phone.recover(person.password(typed))).await {
            Ok(outcome) => outcome.into(),
            Err(_) if watch.may_be_committed() => Got::Unknown.into(),
            // The checker holds the vault to this having had no effect.
            Err(_) => return,
        };
        self.driver
            .history
            .recover(person, typed, start_us, &answer);
    }

    fn listen_for_obstacles(&self, phone: &mut Account, due: f64) {
        let [mut no_majority, mut overload] = [(); 2].map(|()| Some(self.clock.clone()));
        phone.on_obstacle(move |obstacle| {
            if let Some(clock) = no_majority.take_if(|_| obstacle == Obstacle::NoMajority) {
                clock.note(due, |second| {
                    second.told_no_majority.add(Some(clock.since(due)))
                });
            }
            if let Some(clock) = overload.take_if(|_| obstacle == Obstacle::Overload) {
                clock.note(due, |second| {
                    second.told_overload.add(Some(clock.since(due)))
                });
            }
        });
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
        self.clock
            .note(due, |second| second.honest.add(answer.got.into()));
        self.clock.note(self.clock.now(), |second| {
            second.served += u64::from(answer.is_answered())
        });
    }
}

impl Recovery {
    fn count(&self, second: &mut Second, wait: Option<Duration>) {
        second
            .recoveries
            .entry(self.setting.site)
            .or_default()
            .add(wait);
        if self.attacked {
            second.attacked.add(wait);
        }
    }
}
