//! Runs the core's admission policy: measures the pressure for it, and passes on its sightings.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use hushvault_core::admission::{Caller, Gates, Pressure, Rank, Visit};
use hushvault_protocol::wire::{Refusal, Response};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep};

use super::calls::refusal_name;
use crate::board::Board;
use crate::driver::VaultHandle;
use crate::lock;
use crate::metrics::Metrics;

/// How long a refused client is asked to wait, and a hostile connection is made to.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// How many answers a hostile connection gets before it is made to wait. Together they cost about as much as
/// the handshakes of the connections that its sender would open meanwhile.
const PROMPT_ANSWERS: u8 = 32;
/// How late the runtime's timers are when it has nothing else to do.
const TIMER_SLACK: Duration = Duration::from_millis(2);

pub struct Admission {
    gates: Mutex<Gates>,
    vault: Arc<SetOnce<VaultHandle>>,
    metrics: Arc<Metrics>,
}

impl Admission {
    pub fn new(vault: Arc<SetOnce<VaultHandle>>, metrics: Arc<Metrics>) -> Arc<Self> {
        Arc::new(Self { gates: Mutex::default(), vault, metrics })
    }

    /// Says why, if this connection is not worth a handshake.
    pub fn welcome(self: &Arc<Self>) -> Result<Visitor, Refusal> {
        let welcome = lock(&self.gates).welcome();
        match welcome {
            Ok(()) | Err(Refusal::Overload) => self.count(Rank::Newcomer, welcome.is_ok()),
            Err(reason) => drop(self.metrics.refusals.of(refusal_name(reason)).inc()),
        }
        welcome.map(|()| Visitor {
            admission: self.clone(),
            visit: Visit::default(),
            answers: 0,
            over_limit: false,
        })
    }

    fn passes(&self, rank: Rank) -> bool {
        let passes = lock(&self.gates).admit(rank);
        self.count(rank, passes);
        passes
    }

    fn count(&self, rank: Rank, passed: bool) {
        let counters = if passed { &self.metrics.admitted } else { &self.metrics.shed };
        counters.of(rank.into()).inc();
    }

    /// Run this on the clients' runtime, whose queue it measures by waiting in it.
    pub async fn measure(self: Arc<Self>) {
        let mut pressure = Pressure::default();
        loop {
            let round = lock(&self.gates).next_round(pressure);
            let due = Instant::now() + round + TIMER_SLACK;
            sleep(round).await;
            wait_in_line().await;
            pressure = self.vault.get().map(|vault| vault.board.take_pressure()).unwrap_or_default();
            pressure.threads = pressure.threads.max(due.elapsed());
            self.metrics.queue_seconds.observe(pressure.threads.as_secs_f64());
        }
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

/// One connection, as admission sees it.
pub struct Visitor {
    admission: Arc<Admission>,
    visit: Visit,
    answers: u8,
    /// Its last request had no rank, and found no room at the hostile gate.
    over_limit: bool,
}

impl Visitor {
    /// Only a request that ends an exchange has no caller.
    pub fn admit(&mut self, board: &Board, caller: Option<Caller>) -> Result<(), Response> {
        let rank = match caller {
            Some(caller) => self.visit.ask(board.now(), &board.recent, caller),
            None => self.visit.finish(board.now()),
        };
        if rank.is_none_or(|rank| self.admission.passes(rank)) {
            return Ok(());
        }
        Err(Response::Refused { reason: Refusal::Overload, retry_after_ms: RETRY_AFTER.as_millis() as u32 })
    }

    pub fn answered(&mut self, response: &Response) {
        self.answers = self.answers.saturating_add(1);
        // A request with no good token is turned down before any gate. Unless it is charged to one here, a
        // flood of them narrows none, and is never made to wait.
        self.over_limit =
            self.answers >= PROMPT_ANSWERS && self.visit.is_idle() && !self.admission.passes(Rank::Hostile);
        if let Some(VaultHandle { board, .. }) = self.admission.vault.get() {
            self.visit.answered(board.now(), response);
            board.report(self.visit.sightings());
        }
    }

    /// How long to leave the connection unread. Even refusals cost time, so a hostile one gets few. To
    /// close it would only bring its sender back with a handshake, unrecognised.
    pub fn pause(&self) -> Option<Duration> {
        let paused = self.answers >= PROMPT_ANSWERS
            && self.visit.is_hostile()
            && lock(&self.admission.gates).is_narrowed(Rank::Hostile);
        (paused || self.over_limit).then_some(RETRY_AFTER)
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        if let Some(VaultHandle { board, .. }) = self.admission.vault.get() {
            self.visit.abandon();
            board.report(self.visit.sightings());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of so many pipelined requests are answered before the first pause, in one round of the gates.
    fn prompt_answers(admission: &Arc<Admission>, requests: usize, threads: Duration) -> usize {
        lock(&admission.gates).next_round(Pressure { serving: true, threads, ..Pressure::default() });
        let mut visitor = admission.welcome().unwrap();
        let invalid = Response::Invalid { reason: String::new() };
        // With no vault to report to, the visit would not hear of it.
        visitor.visit.answered(Duration::ZERO, &invalid);
        let is_prompt = |_: &usize| {
            visitor.answered(&invalid);
            visitor.pause().is_none()
        };
        (0..requests).take_while(is_prompt).count()
    }

    #[test]
    fn a_flood_that_bears_no_token_narrows_the_gate_and_is_made_to_wait() {
        let admission = Admission::new(Arc::default(), Arc::new(Metrics::new(5)));
        assert_eq!(prompt_answers(&admission, 40, Duration::ZERO), 40);
        for _ in 0..20 {
            let answers = prompt_answers(&admission, 100_000, Duration::from_millis(20));
            assert!(answers < 2 * usize::from(PROMPT_ANSWERS), "{answers} answers with no pause");
        }
        assert!(lock(&admission.gates).is_narrowed(Rank::Hostile));
        assert_eq!(prompt_answers(&admission, 5, Duration::from_millis(20)), 5);
    }
}
