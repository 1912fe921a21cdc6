//! Honest people: when they arrive, what they came for, and whether they come again.

mod recovery;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use hushvault_client::Options;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::sleep;

use self::recovery::Recovery;
use super::driver::{Driver, Phone};
use super::gaps::PARTS;
use super::lean::{Cast, FORESIGHT_S, HANDOVER, Lean};
use super::lock;
use super::people::{Person, Typed, stream};
use super::recorder::Answer;
use super::schedule::{Clock, PREPARE_S, arrivals};
use super::timing::{DROPPED, Kind};
use super::workload::{Phase, Way, Write};
use crate::history::Got;

/// The names of two streams of arrivals.
const RECOVERIES: &str = "recoveries";
const STATUSES: &str = "statuses";

pub struct Honest {
    driver: Arc<Driver>,
    lean: Option<Lean>,
    clock: Arc<Clock>,
    run: String,
    /// Bounds the people who are being served at once.
    room: Arc<Semaphore>,
    /// Everyone holds a receiver until they have left for good.
    present: watch::Sender<()>,
    /// Those of them whose apps are preparing. They wait for nothing yet.
    typing: AtomicUsize,
    newcomers: AtomicU64,
    /// The writes that have begun, by site.
    writes: Vec<AtomicU64>,
    /// When each of the last second's newcomers was acknowledged, and their number.
    fresh: Mutex<VecDeque<(f64, u64)>>,
}

/// One person, through all their visits. Each visit is on a new phone.
struct Caller {
    /// The number of the phase in which they first came, which decides their habits and their link.
    phase: usize,
    site: usize,
    /// When their next call should start.
    due: f64,
    cast: Cast,
    random: SmallRng,
}

/// What people come for. Until someone has come, a recovery has no particulars.
#[derive(Clone, Copy)]
enum Errand<R = Recovery> {
    Recover(R),
    Enroll,
    Status,
    Write(Write),
}

/// How a visit ended.
enum Ending {
    Done,
    /// The vault gave no answer.
    Failed,
    /// The person has forgotten, and has tried one more password in vain.
    Puzzled,
}

impl Ending {
    fn after(answer: &Answer) -> Self {
        if answer.is_answered() {
            Self::Done
        } else {
            Self::Failed
        }
    }
}

/// It draws nothing for a chance of 0, so a habit that a workload leaves out does not shift its other choices.
fn happens(random: &mut SmallRng, chance: f64) -> bool {
    chance > 0.0 && random.random_bool(chance)
}

impl Caller {
    fn arrivals(
        driver: &Driver,
        name: &str,
        phase: usize,
        span: &Range<usize>,
        rate: f64,
    ) -> impl Iterator<Item = Self> + use<> {
        let Driver { workload, part, .. } = driver;
        let shares = part.shares(&workload.phases[phase].shares(driver.sites()));
        let sites = WeightedIndex::new(&shares).ok();
        let stream = |what| {
            stream(
                workload.seed,
                &format!("honest {name} {what} {part} {}", span.start),
            )
        };
        let mut choices = stream("choices");
        arrivals(stream("times"), span, rate * shares.iter().sum::<f64>()).map_while(move |due| {
            Some(Self {
                phase,
                site: choices.sample(sites.as_ref()?),
                due,
                cast: Cast::default(),
                random: SmallRng::from_rng(&mut choices),
            })
        })
    }

    /// The number of an account that was enrolled beforehand, and whether it is one of the busy ones.
    fn pick_account(&mut self, driver: &Driver) -> (u64, bool) {
        let (phase, people) = (&driver.workload.phases[self.phase], &driver.people);
        match happens(&mut self.random, phase.busy) {
            true => (
                people.pick_busy(&mut self.random, phase.busy_accounts),
                true,
            ),
            false => (
                people.pick_honest(&mut self.random, phase.zipf, self.site),
                false,
            ),
        }
    }
}

/// The owners who will come to recover, or for a status. The seed decides that, so it is known beforehand.
pub fn expected(driver: &Driver) -> impl Iterator<Item = Person> {
    let phases = driver.workload.timeline().enumerate();
    let callers = phases.flat_map(move |(number, (span, phase))| {
        let errands = [(RECOVERIES, phase.recoveries), (STATUSES, phase.statuses)].into_iter();
        errands.flat_map(move |(name, rate)| {
            Caller::arrivals(driver, name, number, &span, rate)
                .take_while(|caller| caller.due < FORESIGHT_S)
        })
    });
    callers.map(|mut caller| driver.people.enrolled(caller.pick_account(driver).0))
}

impl Honest {
    pub fn new(
        driver: Arc<Driver>,
        lean: Option<Lean>,
        clock: Arc<Clock>,
        run: String,
        room: Arc<Semaphore>,
    ) -> Arc<Self> {
        Arc::new(Self {
            writes: (0..driver.sites()).map(|_| 0.into()).collect(),
            driver,
            lean,
            clock,
            run,
            room,
            present: watch::Sender::default(),
            typing: 0.into(),
            newcomers: 0.into(),
            fresh: Mutex::default(),
        })
    }

    /// Starts everyone at their time, however the fleet is doing. Returns when all have left.
    pub fn play(self: &Arc<Self>, runtime: &Handle) {
        // A prepared phase's apps start while the phase before it still runs, and its other calls later than its apps.
        std::thread::scope(|scope| {
            for (number, (span, phase)) in self.driver.workload.timeline().enumerate() {
                let errands = [
                    (RECOVERIES, phase.recoveries, Errand::Recover(())),
                    ("enrollments", phase.enrollments, Errand::Enroll),
                    (STATUSES, phase.statuses, Errand::Status),
                ];
                let writes = phase
                    .writes()
                    .map(|(write, rate)| (write.into(), rate, Errand::Write(write)));
                for (name, rate, errand) in
                    errands.into_iter().chain(writes).filter(|it| it.1 > 0.0)
                {
                    let callers = Caller::arrivals(&self.driver, name, number, &span, rate);
                    scope.spawn(move || {
                        callers.for_each(|caller| self.start(caller, errand, runtime))
                    });
                }
            }
        });
        runtime.block_on(self.present.closed());
    }

    pub fn present(&self) -> u64 {
        self.present.receiver_count() as u64
    }

    pub fn newcomers(&self) -> u64 {
        self.newcomers.load(Ordering::Relaxed)
    }

    pub fn writes(&self) -> Vec<u64> {
        self.writes
            .iter()
            .map(|count| count.load(Ordering::Relaxed))
            .collect()
    }

    fn start(self: &Arc<Self>, mut caller: Caller, errand: Errand<()>, runtime: &Handle) {
        let early = self.clock.until(self.app_starts(&caller, &errand));
        let Some(lean) = &self.lean else {
            std::thread::sleep(early);
            return self.spawn(caller, errand, runtime);
        };
        if early > 2 * HANDOVER {
            std::thread::sleep(early - HANDOVER);
        }
        let typing = self.typing.load(Ordering::Relaxed);
        caller.cast = lean.cast(self.present.receiver_count().saturating_sub(typing));
        // A real phone shows what the rounds add to a wait only if it has no part in them.
        let runtime = match caller.cast.is_lean {
            true => lean.runtime(caller.cast.thread),
            false => runtime,
        };
        self.spawn(caller, errand, runtime);
    }

    fn spawn(self: &Arc<Self>, mut caller: Caller, errand: Errand<()>, runtime: &Handle) {
        let errand = match errand {
            Errand::Recover(()) => Errand::Recover(self.recovery(&mut caller)),
            Errand::Enroll => Errand::Enroll,
            Errand::Status => Errand::Status,
            Errand::Write(write) => Errand::Write(write),
        };
        if let Some(place) = self.admit(&caller, &errand) {
            let (this, present) = (self.clone(), self.present.subscribe());
            runtime.spawn(async move {
                let early = this.clock.until(this.app_starts(&caller, &errand));
                if this.lean.is_some() && !early.is_zero() {
                    sleep(early).await;
                }
                // The future is large. Boxed there, it is never copied, and is freed by the thread that made it.
                (Box::pin(this.attend(caller, errand, place)).await, present)
            });
        }
    }

    fn app_starts<R>(&self, caller: &Caller, errand: &Errand<R>) -> f64 {
        match errand {
            Errand::Recover(_) if self.phase(caller).prepared => caller.due - PREPARE_S,
            _ => caller.due,
        }
    }

    /// A call for which the generator has no room counts as failed.
    fn admit(&self, caller: &Caller, errand: &Errand) -> Option<OwnedSemaphorePermit> {
        let (place, site) = (self.room.clone().try_acquire_owned().ok(), caller.site);
        if place.is_none() {
            self.clock.note(caller.due, |second| {
                second.honest.add(DROPPED);
                match errand {
                    Errand::Recover(recovery) => recovery.count(second, site, Typed::Right, None),
                    Errand::Enroll => second.add(Kind::Enroll, site, None),
                    Errand::Status => second.add(Kind::Status, site, None),
                    Errand::Write(write) => second.add(Kind::Write(*write), site, None),
                }
            });
        }
        place
    }

    async fn attend(&self, mut caller: Caller, mut errand: Errand, place: OwnedSemaphorePermit) {
        let (phase, mut admitted) = (self.phase(&caller), Some(place));
        while let Some(place) = admitted {
            let ending = match &mut errand {
                Errand::Recover(recovery) => self.recover(&mut caller, recovery).await,
                Errand::Enroll => self.enroll(&caller).await,
                Errand::Status => self.status(&mut caller).await,
                Errand::Write(write) => self.write(&caller, *write).await,
            };
            drop(place);
            let returns = caller.random.random_bool(match ending {
                Ending::Done => return,
                Ending::Failed => phase.come_back,
                Ending::Puzzled => 1.0 - phase.give_up,
            });
            caller.due = self.clock.now() + phase.pause_s * caller.random.sample::<f64, _>(Exp1);
            if !returns || caller.due >= self.driver.workload.seconds() as f64 {
                return;
            }
            sleep(self.clock.until(self.app_starts(&caller, &errand))).await;
            self.clock.note(caller.due, |second| second.returns += 1);
            admitted = self.admit(&caller, &errand);
        }
    }

    fn phase(&self, caller: &Caller) -> &Phase {
        &self.driver.workload.phases[caller.phase]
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
        Some(self.driver.people.newcomer(&self.run, *number))
    }

    fn phone(&self, person: &Person, caller: &Caller) -> Phone {
        let (phase, usual) = (self.phase(caller), Options::default());
        let options = Options {
            site: Some(caller.site),
            https_only: phase.way == Way::Https,
            copies: phase.copies.unwrap_or(usual.copies),
            ..usual
        };
        let Some(lean) = self.lean.as_ref().filter(|_| caller.cast.is_lean) else {
            return self.driver.phone(person, phase.link_rtt_ms, options);
        };
        let credentials = lean
            .take_credentials(person)
            .unwrap_or_else(|| self.driver.tokens.credentials(&person.account));
        Phone::new(
            &lean.clients(caller.cast.thread)[&phase.link_rtt_ms],
            person,
            credentials,
            options,
            true,
        )
    }

    async fn enroll(&self, caller: &Caller) -> Ending {
        self.note_lag(caller.due);
        let number = self.newcomers.fetch_add(1, Ordering::Relaxed);
        let person = self.driver.people.newcomer(&self.run, number);
        let answer = self
            .driver
            .enroll(&mut self.phone(&person, caller), &person)
            .await;
        if answer.got == Got::Enrolled {
            self.fresh().push_back((self.clock.now(), number));
        }
        self.note_call(caller, Kind::Enroll, Got::Enrolled, &answer);
        Ending::after(&answer)
    }

    async fn status(&self, caller: &mut Caller) -> Ending {
        self.note_lag(caller.due);
        let person = self
            .driver
            .people
            .enrolled(caller.pick_account(&self.driver).0);
        let answer = self
            .driver
            .status(&mut self.phone(&person, caller), &person)
            .await;
        self.note_call(caller, Kind::Status, Got::Active, &answer);
        Ending::after(&answer)
    }

    /// Nobody repeats a write, since a new phone would not know what became of the first.
    async fn write(&self, caller: &Caller, write: Write) -> Ending {
        self.note_lag(caller.due);
        let nth = self.writes[caller.site].fetch_add(1, Ordering::Relaxed);
        match self.driver.writer(caller.site, nth) {
            Some(person) => {
                let answer = self
                    .driver
                    .write(&mut self.phone(&person, caller), &person, write)
                    .await;
                self.note_call(caller, Kind::Write(write), write.success(), &answer);
            }
            None => self
                .clock
                .note(caller.due, |second| second.honest.add(DROPPED)),
        }
        Ending::Done
    }

    fn note_call(&self, caller: &Caller, kind: Kind, success: Got, answer: &Answer) {
        let wait = (answer.got == success).then(|| self.clock.since(caller.due));
        self.note_answer(caller.due, answer);
        // A call on a locked account has not failed, and its wait is that of another answer.
        let is_spent = wait.is_none() && answer.got == Got::Locked && kind != Kind::Enroll;
        if !is_spent {
            self.clock
                .note(caller.due, |second| second.add(kind, caller.site, wait));
        }
    }

    fn note_lag(&self, due: f64) {
        let lag = self.clock.since(due);
        self.clock.note(due, |second| second.lag.add(Some(lag)));
    }

    fn note_answer(&self, due: f64, answer: &Answer) {
        self.clock
            .note(due, |second| second.honest.add(answer.got.into()));
        let (now, served) = (self.clock.now(), u64::from(answer.is_answered()));
        self.clock.note(now, |second| {
            second.served += served;
            second.served_by_part[(now * PARTS as f64) as usize % PARTS] += served;
        });
    }
}
