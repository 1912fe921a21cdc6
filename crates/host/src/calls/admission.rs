//! Shares the policy's queue among the threads, and tells the gateways how busy this box is.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hushvault_link::Room;
use hushvault_protocol::wire::Hint;
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep};

use super::gateways::Gateways;
use super::link::Delivery;
use crate::handle::{Input, VaultHandle};
use crate::kernel::calls::Call;
use crate::metrics::Metrics;
use crate::policy::Event;
use crate::policy::admission::{Batches, Rank, Shares, Uses};
use crate::tuning::{FULL_PERCENT, LOAD_SPAN, QUEUE_GLANCE};
use crate::{lock, process};

pub struct Waiting {
    pub delivery: Delivery,
    /// A call that has opened comes back to the queue if its token ranks below its pass.
    pub opened: Option<Box<Call>>,
}

pub struct Admission {
    queue: Mutex<Shares<Waiting>>,
    batches: Mutex<Batches>,
    pub uses: Uses,
    epoch: Instant,
    has_work: Notify,
    pub gateways: Arc<Gateways>,
    cpu_percent: AtomicU8,
    is_saturated: AtomicBool,
    pub leaving: AtomicBool,
    metrics: Arc<Metrics>,
}

impl Admission {
    pub fn new(gateways: Arc<Gateways>, metrics: Arc<Metrics>) -> Self {
        Self {
            queue: Mutex::default(),
            batches: Mutex::default(),
            uses: Uses::default(),
            epoch: Instant::now(),
            has_work: Notify::new(),
            gateways,
            cpu_percent: 0.into(),
            is_saturated: false.into(),
            leaving: false.into(),
            metrics,
        }
    }

    pub fn now(&self) -> Duration {
        self.epoch.elapsed()
    }

    pub fn enter(&self, delivery: Delivery, opened: Option<Box<Call>>) {
        let (gateway, priority) = (delivery.gateway(), delivery.priority);
        let mut queue = lock(&self.queue);
        // Waking a thread for each call would cost more than the call. A thread with a full batch wakes the next.
        let is_first = queue.is_empty() || queue.pressure.backlog >= 1.0;
        match queue.push(self.now(), gateway, priority, Waiting { delivery, opened }) {
            Some(refused) => self.refuse(refused),
            None if is_first => self.has_work.notify_one(),
            None => {}
        }
    }

    pub async fn next_batch(&self, workers: usize) -> Vec<(Rank, Waiting)> {
        loop {
            let (batch, most) = {
                let (mut queue, now) = (lock(&self.queue), self.now());
                self.refuse_overdue(&mut queue);
                let most = lock(&self.batches).most(queue.len() / workers, queue.is_flooded(now));
                let batch = Vec::from_iter(std::iter::from_fn(|| queue.pop(now)).take(most));
                self.tell_room(&queue);
                (batch, most)
            };
            if batch.len() == most {
                self.has_work.notify_one();
            }
            if !batch.is_empty() {
                return batch;
            }
            self.has_work.notified().await;
        }
    }

    pub fn note_round(&self, calls: usize, took: Duration) {
        lock(&self.batches).note_round(calls, took);
    }

    /// Passes the vault's pressure to the queue, and refuses the calls that have waited too long.
    pub async fn watch_queue(&self, vault: &SetOnce<VaultHandle>) {
        let vault = vault.wait().await;
        loop {
            sleep(QUEUE_GLANCE).await;
            let mut queue = lock(&self.queue);
            let now = self.now();
            // The threads may have left calls waiting for the logs.
            if queue.pressure.backlog > 0.0 {
                self.has_work.notify_one();
            }
            queue.pressure = vault.admission.pressure();
            let wait = queue.wait(now).as_secs_f64();
            self.metrics.queue_seconds.observe(wait);
            self.refuse_overdue(&mut queue);
            self.tell_room(&queue);
        }
    }

    /// A queue shows only once a box is too busy. Its use of the cores lets gateways spread their calls before that.
    pub async fn watch_load(&self, cores: usize, vault: &SetOnce<VaultHandle>) {
        loop {
            let began = Instant::now();
            let used_before = process::cpu_time();
            sleep(LOAD_SPAN).await;
            let busy = (process::cpu_time() - used_before).div_duration_f32(began.elapsed());
            let percent = 100.0 * busy / cores as f32;
            self.cpu_percent.store(percent as u8, Relaxed);
            if let Some(vault) = vault.get().filter(|_| self.load_percent() >= FULL_PERCENT) {
                vault
                    .tell(Input::Event(Event::Full(LOAD_SPAN).into()))
                    .await;
            }
        }
    }

    /// A box may be saturated with cores to spare: by one thread, by its logs, or by others on its machine.
    pub fn load_percent(&self) -> u8 {
        match self.is_saturated.load(Relaxed) {
            true => 100,
            false => self.cpu_percent.load(Relaxed),
        }
    }

    fn tell_room(&self, queue: &Shares<Waiting>) {
        let at_best = match self.leaving.load(Relaxed) {
            true => Room::Leaving,
            false => Room::Everyone,
        };
        let now = self.now();
        self.is_saturated.store(queue.is_saturated(now), Relaxed);
        self.gateways.tell(|it| queue.room(now, it).max(at_best));
    }

    fn refuse_overdue(&self, queue: &mut Shares<Waiting>) {
        let overdue = queue.take_overdue(self.now());
        overdue.into_iter().for_each(|call| self.refuse(call));
    }

    fn refuse(&self, (rank, waiting): (Rank, Waiting)) {
        self.metrics.shed.of(rank.into()).inc();
        waiting.delivery.end(Hint::Overload.into());
    }
}
