//! Stretches passwords on threads of its own, and starts while the person is still typing.
//!
//! The state machine never hears of a key. It asks for a stretch after the tap, and may find it done. So no packet
//! can carry a prefix, which would cost a guess, or follow the keys, which would show the password's length and rhythm.

#[cfg(test)]
mod tests;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;

use rayon::ThreadPool;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::argon2id::{Memory, Pace, helpers_on, wiping_stack};
use crate::machine::{Stretch, StretchResult};
use crate::password::{Job, Recipe};
use crate::{Field, Password, Stretched};

/// Shorter text is seldom a password. If it is one, it is stretched at the tap.
const SHORTEST_AHEAD: usize = 4;
/// For one account, so that a key that is held down cannot drain the battery. After these only the tap stretches.
const MOST_AHEAD: u32 = 100;
/// Stretching this many KiB, over all passes, takes less time than moving to another thread and back.
const TRIVIAL_KIB: u64 = 64;

/// Hears what the person types, so that the password is stretched before the tap. Clones are cheap.
#[derive(Clone)]
pub struct Typing(Arc<Shared>);

/// The account's end. Dropping it stops the work, and wipes all that was typed.
pub struct Stretcher(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    cores: usize,
    /// These two are about the running stretch, whose threads read them without the lock.
    is_wanted: AtomicBool,
    is_awaited: AtomicBool,
}

#[derive(Default)]
struct State {
    /// By [`Field`]. There are none until the app asks for a [`Typing`], or once the account is gone.
    recipes: Option<[Recipe; 2]>,
    fields: [Option<Typed>; 2],
    changed_last: usize,
    tapped: Option<Tapped>,
    /// Until its memory is wiped.
    running: Option<Job>,
    begun_ahead: u32,
    /// Whether to keep the working memory ready, though there is nothing to stretch.
    is_warm: bool,
    has_worker: bool,
}

struct Typed {
    job: Job,
    result: Option<Stretched>,
}

/// The stretch that a call is waiting for.
struct Tapped {
    job: Job,
    tell: oneshot::Sender<Stretched>,
    turn: Arc<OwnedSemaphorePermit>,
}

impl Typing {
    /// Call this with the field's whole text after each change. It returns at once, and sends nothing.
    ///
    /// The call at the tap still takes the password itself. If that is another text, it is stretched then.
    pub fn typed(&self, field: Field, text: &str) {
        let password = Password::new(text);
        self.0.change(|state| {
            let Some(recipes) = &state.recipes else {
                return;
            };
            let recipe = recipes[field as usize].clone();
            state.set(field as usize, Job { password, recipe });
            state.changed_last = field as usize;
            state.is_warm = true;
        });
    }
}

impl Stretcher {
    pub fn new(cores: usize) -> Self {
        Self(Arc::new(Shared {
            state: Mutex::default(),
            changed: Condvar::new(),
            cores,
            is_wanted: AtomicBool::new(false),
            is_awaited: AtomicBool::new(false),
        }))
    }

    pub fn typing(&self, recipes: [Recipe; 2]) -> Typing {
        self.0.lock().recipes.get_or_insert(recipes);
        Typing(self.0.clone())
    }

    /// A box may have named other terms, or the credentials hold another pepper. Then the text is stretched anew.
    pub fn follow(&self, recipes: impl FnOnce() -> [Recipe; 2]) {
        if self.0.lock().recipes.is_none() {
            return;
        }
        let recipes = recipes();
        self.0.change(|state| {
            for (field, recipe) in recipes.iter().cloned().enumerate() {
                if let Some(typed) = &state.fields[field] {
                    let password = typed.job.password.clone();
                    state.set(field, Job { password, recipe });
                }
            }
            state.recipes = Some(recipes);
        });
    }

    /// A fresh page of memory is slow at its first touch, so a screen on which someone may type has it touched early.
    pub fn keep_warm(&self, is_warm: bool) {
        if self.0.lock().recipes.is_some() {
            self.0.change(|state| state.is_warm = is_warm);
        }
    }

    /// Takes the field's result, or joins its stretch, or starts one. `turns` bounds the stretches of all accounts.
    pub fn stretch(
        &self,
        stretch: Stretch,
        turns: Arc<Semaphore>,
    ) -> impl Future<Output = StretchResult> + use<> {
        let shared = self.0.clone();
        async move {
            if is_trivial(&stretch.job) {
                shared.lock().fields[stretch.field() as usize] = None;
                return stretch.run();
            }
            let turn = turns.acquire_owned().await.expect("nobody closes it");
            let (tell, told) = oneshot::channel();
            let _waiting = Waiting(&shared);
            shared.change(|state| state.tap(&stretch, tell, turn));
            assert!(shared.can_deliver(), "no thread could be started");
            stretch.ended(told.await.expect("there is memory for stretching"))
        }
    }
}

impl Drop for Stretcher {
    fn drop(&mut self) {
        self.0.change(|state| {
            *state = State {
                has_worker: state.has_worker,
                ..State::default()
            }
        });
    }
}

/// Stops the stretch of a call that is cancelled.
struct Waiting<'a>(&'a Arc<Shared>);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.change(|state| state.tapped = None);
    }
}

impl State {
    fn set(&mut self, field: usize, job: Job) {
        let typed = &mut self.fields[field];
        if typed.as_ref().is_none_or(|typed| typed.job != job) {
            *typed = Some(Typed { job, result: None });
        }
    }

    /// A result for other text, or at another cost, would make a right password wrong, and that costs a guess.
    fn tap(
        &mut self,
        stretch: &Stretch,
        tell: oneshot::Sender<Stretched>,
        turn: OwnedSemaphorePermit,
    ) {
        let job = stretch.job.clone();
        let field = &mut self.fields[stretch.field() as usize];
        match field
            .as_ref()
            .filter(|typed| typed.job == job)
            .and_then(|typed| typed.result.clone())
        {
            Some(result) => drop(tell.send(result)),
            None => {
                self.tapped = Some(Tapped {
                    job,
                    tell,
                    turn: turn.into(),
                })
            }
        }
        // Taking the value out would leave a copy of it behind, unwiped.
        self.fields[stretch.field() as usize] = None;
    }

    /// The texts that are worth stretching ahead, the latest first.
    fn unstretched(&self) -> impl Iterator<Item = &Job> {
        [self.changed_last, 1 - self.changed_last]
            .into_iter()
            .filter_map(|field| self.fields[field].as_ref())
            .filter(|typed| typed.result.is_none() && !is_trivial(&typed.job))
            .map(|typed| &typed.job)
            .filter(|job| job.password.expose().chars().count() >= SHORTEST_AHEAD)
    }

    fn next(&self) -> Option<&Job> {
        match &self.tapped {
            Some(tapped) => Some(&tapped.job),
            None if self.begun_ahead < MOST_AHEAD => self.unstretched().next(),
            None => None,
        }
    }

    fn wants(&self, job: &Job) -> bool {
        match &self.tapped {
            Some(tapped) => tapped.job == *job,
            None => self.unstretched().any(|wanted| wanted == job),
        }
    }

    /// The cost for which memory is to be kept ready.
    fn warm_for(&self) -> Option<&Recipe> {
        let recipes = self.recipes.as_ref().filter(|_| self.is_warm)?;
        recipes
            .iter()
            .max_by_key(|recipe| recipe.terms.cost.memory_kib)
    }

    fn deliver(&mut self, job: &Job, result: &Stretched) {
        for typed in self.fields.iter_mut().flatten() {
            if typed.job == *job {
                typed.result = Some(result.clone());
            }
        }
        if let Some(tapped) = self.tapped.take_if(|tapped| tapped.job == *job) {
            drop(tapped.tell.send(result.clone()));
        }
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Every change comes through here, so a stretch of older text stops at once and never delays the latest.
    fn change(self: &Arc<Self>, edit: impl FnOnce(&mut State)) {
        let mut state = self.lock();
        edit(&mut state);
        let is_wanted = state.running.as_ref().is_some_and(|job| state.wants(job));
        self.is_wanted.store(is_wanted, Ordering::Relaxed);
        self.is_awaited
            .store(state.tapped.is_some(), Ordering::Relaxed);
        if state.has_worker {
            self.changed.notify_one();
        } else if state.next().is_some() || state.warm_for().is_some() {
            let shared = self.clone();
            let worker = thread::Builder::new().name("stretching".into());
            state.has_worker = worker.spawn(move || shared.work_or_give_up()).is_ok();
        }
    }

    fn can_deliver(&self) -> bool {
        let state = self.lock();
        state.has_worker || state.tapped.is_none()
    }

    /// A phone may have no memory to spare. A stretch has no deadline, so the call must hear of that, or it would hang.
    fn work_or_give_up(&self) {
        if catch_unwind(AssertUnwindSafe(|| self.work())).is_err() {
            let mut state = self.lock();
            state.has_worker = false;
            state.running = None;
            state.tapped = None;
        }
    }

    /// The worker's thread. It ends, and gives its memory back, when nothing is left to do or to wait for.
    fn work(&self) {
        let helpers = helpers_on(self.cores);
        let mut memory = Memory::default();
        let mut state = self.lock();
        loop {
            if let Some(job) = state.next().cloned() {
                let turn = state.tapped.as_ref().map(|tapped| tapped.turn.clone());
                state.begun_ahead += u32::from(turn.is_none());
                state.running = Some(job.clone());
                self.is_wanted.store(true, Ordering::Relaxed);
                drop(state);
                self.run(&job, &mut memory, helpers.as_ref());
            } else if let Some(cost) = state.warm_for().map(|recipe| recipe.terms.cost) {
                if memory.fits(cost) {
                    state = self
                        .changed
                        .wait(state)
                        .unwrap_or_else(PoisonError::into_inner);
                    continue;
                }
                drop(state);
                memory.grow_to(cost);
                memory.wipe(helpers.as_ref());
            } else {
                state.has_worker = false;
                drop(state);
                return;
            }
            state = self.lock();
            state.running = None;
        }
    }

    fn run(&self, job: &Job, memory: &mut Memory, helpers: Option<&ThreadPool>) {
        let is_awaited = || self.is_awaited.load(Ordering::Relaxed);
        let may_go_on = || {
            // Until the tap, packets and the screen come first. A packet that waited for a core would show the keys.
            if !is_awaited() {
                thread::yield_now();
            }
            self.is_wanted.load(Ordering::Relaxed)
        };
        let pace = Pace {
            helpers,
            may_go_on: &may_go_on,
            is_awaited: &is_awaited,
        };
        wiping_stack(|| {
            if let Some(result) = &job.run(memory, pace) {
                self.lock().deliver(job, result);
            }
        });
        // The first blocks follow from the text by two hashes, so they would give the password away letter by letter.
        memory.wipe(helpers);
    }
}

fn is_trivial(job: &Job) -> bool {
    let cost = job.recipe.terms.cost;
    u64::from(cost.memory_kib) * u64::from(cost.passes) <= TRIVIAL_KIB
}
