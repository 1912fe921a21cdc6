//! Runs the core's admission policy: measures the pressure for it, and tells the gateways how much room is left.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use hushvault_core::admission::{Gates, Pressure, Rank};
use hushvault_protocol::link::Room;
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep};

use crate::handle::VaultHandle;
use crate::lock;
use crate::metrics::Metrics;
use crate::tuning::TIMER_SLACK;

pub struct Admission {
    gates: Mutex<Gates>,
    room: watch::Sender<Room>,
    leaving: AtomicBool,
    metrics: Arc<Metrics>,
}

impl Admission {
    pub fn new(metrics: Arc<Metrics>) -> Self {
        Self {
            gates: Mutex::default(),
            room: watch::Sender::new(Room::NoMajority),
            leaving: false.into(),
            metrics,
        }
    }

    /// A call with no rank always does.
    pub fn passes(&self, rank: Option<Rank>) -> bool {
        rank.is_none_or(|rank| {
            let passes = lock(&self.gates).admit(rank);
            let counters = if passes {
                &self.metrics.admitted
            } else {
                &self.metrics.shed
            };
            counters.of(rank.into()).inc();
            passes
        })
    }

    pub fn room(&self) -> &watch::Sender<Room> {
        &self.room
    }

    pub fn leave(&self) {
        self.leaving.store(true, Relaxed);
    }

    /// Run this on the runtime for calls, whose queue it measures by waiting in it.
    pub async fn measure(&self, vault: &SetOnce<VaultHandle>) {
        let mut pressure = Pressure::default();
        loop {
            let round = self.next_round(pressure);
            let due = Instant::now() + round + TIMER_SLACK;
            sleep(round).await;
            wait_in_line().await;
            pressure = vault
                .get()
                .map(|vault| vault.admission.take_pressure())
                .unwrap_or_default();
            pressure.threads = pressure.threads.max(due.elapsed());
            self.metrics
                .queue_seconds
                .observe(pressure.threads.as_secs_f64());
        }
    }

    fn next_round(&self, pressure: Pressure) -> Duration {
        let mut gates = lock(&self.gates);
        let round = gates.next_round(pressure);
        let room = if self.leaving.load(Relaxed) {
            gates.room().max(Room::Leaving)
        } else {
            gates.room()
        };
        self.room
            .send_if_modified(|told| std::mem::replace(told, room) != room);
        round
    }
}

/// Waits behind every task that is ready. A timer alone does not: the runtime lets its task go first.
async fn wait_in_line() {
    // A task that wakes itself goes to the end of its thread's queue.
    let mut woken = false;
    poll_fn(|context| {
        if std::mem::replace(&mut woken, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
    // That queue overflows into a shared one, which a task joins by being woken from outside.
    if Handle::current().metrics().global_queue_depth() > 0 {
        tokio::task::spawn_blocking(|| ()).await.ok();
    }
}
