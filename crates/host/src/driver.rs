//! Drives the core's `Vault`: gathers every event that is ready, polls once, and carries out the effects.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hushvault_kernel::admission::Usage;
use hushvault_kernel::amendment::InForce;
use hushvault_kernel::{
    Effect, Event, Journal, JournalJob, LOGS, Notice, Outcome, RequestId, Seat, Store, StoreJob,
    Vault,
};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use crate::admission_state::AdmissionState;
use crate::alarm::Alarm;
use crate::any_chip::AnyChip;
use crate::disk::FileDisk;
use crate::handle::{Input, Requested, VaultHandle};
use crate::metrics::Metrics;
use crate::outbox::Outbox;
use crate::tuning::{AMENDMENTS_IN_A_REPORT, VAULT_QUEUE};

pub struct Driver {
    vault: Vault,
    admission: Arc<AdmissionState>,
    inputs: mpsc::Receiver<Input>,
    requests: mpsc::Receiver<Requested>,
    journal: mpsc::UnboundedSender<JournalJob>,
    /// By log, so that a rebuild opens records on five cores, and one log's sync holds up no other.
    stores: Vec<mpsc::UnboundedSender<StoreJob>>,
    links: HashMap<Seat, Outbox>,
    waiting: HashMap<RequestId, oneshot::Sender<Outcome>>,
    last_request_id: RequestId,
    /// Noted after the other effects, and all together.
    seen: Vec<Usage>,
    leaving: Option<oneshot::Sender<()>>,
    in_force: watch::Sender<Arc<InForce>>,
    metrics: Arc<Metrics>,
}

impl Driver {
    /// `vault` must have been made just now, at time zero.
    pub fn new(
        vault: Vault,
        mut journal: Journal<FileDisk, AnyChip>,
        stores: [Store<FileDisk>; LOGS],
        metrics: Arc<Metrics>,
    ) -> io::Result<(Self, VaultHandle)> {
        let (input_sender, inputs) = mpsc::channel(VAULT_QUEUE);
        let (request_sender, requests) = mpsc::channel(VAULT_QUEUE);
        let in_force = watch::Sender::new(Arc::new(vault.in_force().clone()));
        let admission = Arc::new(AdmissionState::new());
        let handle = VaultHandle::new(
            input_sender,
            request_sender,
            admission.clone(),
            in_force.subscribe(),
        );
        let seconds = metrics.journal_seconds.clone();
        let journal = handle.worker("journal", move |job| {
            let started = Instant::now();
            let done = journal.run(job);
            seconds.observe(started.elapsed().as_secs_f64());
            Event::Journal(done)
        })?;
        let start =
            |mut store: Store<_>| handle.worker("store", move |job| Event::Store(store.run(job)));
        let stores = stores.into_iter().map(start).collect::<io::Result<_>>()?;
        let (links, waiting) = (HashMap::new(), HashMap::new());
        Ok((
            Self {
                vault,
                admission,
                inputs,
                requests,
                journal,
                stores,
                links,
                waiting,
                last_request_id: 0,
                seen: Vec::new(),
                leaving: None,
                in_force,
                metrics,
            },
            handle,
        ))
    }

    /// Runs for as long as the process does, unless the kernel refuses it a timer.
    pub async fn run(mut self) -> io::Result<Infallible> {
        let (mut inputs, mut requests) = (Vec::new(), Vec::new());
        let (alarm, mut set_for) = (Alarm::new()?, None);
        let mut is_due = true;
        loop {
            tokio::select! {
                biased;
                1.. = self.inputs.recv_many(&mut inputs, VAULT_QUEUE) => {}
                1.. = self.requests.recv_many(&mut requests, VAULT_QUEUE) => {}
                // Work that is due waits only for the links. Setting a timer is dear, above all in a virtual machine.
                () = tokio::task::yield_now(), if is_due => {}
                rung = alarm.rings() => set_for = rung.map(|()| None)?,
            }
            inputs.extend(std::iter::from_fn(|| self.inputs.try_recv().ok()).take(VAULT_QUEUE));
            requests.extend(std::iter::from_fn(|| self.requests.try_recv().ok()).take(VAULT_QUEUE));
            let now = self.admission.now();
            inputs.drain(..).for_each(|input| self.take(now, input));
            requests
                .drain(..)
                .for_each(|request| self.take_request(now, request));
            self.admission.exchange(&mut self.vault);
            let effects = self.vault.poll(now);
            let polled = Instant::now();
            effects
                .into_iter()
                .for_each(|effect| self.carry_out(polled, effect));
            self.admission
                .recent
                .note_all(now, &std::mem::take(&mut self.seen));
            if let Some(reply) = self.leaving.take_if(|_| self.vault.has_handed_over()) {
                reply.send(()).ok();
            }
            if self.vault.in_force().serial() > self.in_force.borrow().serial() {
                tracing::info!(
                    serial = self.vault.in_force().serial(),
                    "the charter is amended"
                );
                self.in_force
                    .send_replace(Arc::new(self.vault.in_force().clone()));
            }
            let wake_at = self.vault.wake_at();
            is_due = wake_at <= now;
            if !is_due && set_for.replace(wake_at) != Some(wake_at) {
                alarm.set(wake_at.saturating_sub(self.admission.now()))?;
            }
        }
    }

    fn take(&mut self, now: Duration, input: Input) {
        match input {
            Input::Event(event) => self.vault.handle(now, event),
            Input::LinkUp(seat, outbox) => {
                // Dropping an older link's outbox ends that link.
                self.links.insert(seat, outbox);
                self.metrics.links.set(self.links.len() as i64);
                self.vault.handle(now, Event::Linked(seat));
            }
            Input::LinkDown(seat) if self.links.get(&seat).is_some_and(Outbox::is_closed) => {
                self.links.remove(&seat);
                self.metrics.links.set(self.links.len() as i64);
                self.vault.handle(now, Event::Unlinked(seat));
            }
            // The end of a link that a newer one has replaced.
            Input::LinkDown(_) => {}
            Input::Leave(reply) => {
                self.leaving = Some(reply);
                self.vault.handle(now, Event::Leave);
            }
            Input::Links(reply) => drop(reply.send(self.links.keys().copied().collect())),
            Input::Status(reply) => drop(reply.send(self.vault.status(now))),
            Input::Amendments(after, reply) => {
                let page = self.vault.amendments(after).take(AMENDMENTS_IN_A_REPORT);
                reply.send(page.cloned().collect()).ok();
            }
            Input::Amendment(signed, reply) => drop(reply.send(self.vault.amend(*signed))),
            Input::Order(order, reply) => drop(reply.send(self.vault.submit(*order))),
        }
    }

    fn take_request(&mut self, now: Duration, (request, reply): Requested) {
        self.last_request_id += 1;
        self.waiting.insert(self.last_request_id, reply);
        self.vault.handle(
            now,
            Event::Request {
                request_id: self.last_request_id,
                request,
            },
        );
    }

    fn carry_out(&mut self, now: Instant, effect: Effect) {
        match effect {
            Effect::Send { to, frame } => {
                if self
                    .links
                    .get(&to)
                    .is_some_and(|link| link.post(now, frame).is_err())
                {
                    self.metrics.dropped_frames.inc();
                }
            }
            Effect::Outcome {
                request_id,
                outcome,
            } => drop(self.waiting.remove(&request_id).map(|to| to.send(outcome))),
            Effect::Journal(job) => drop(self.journal.send(job)),
            Effect::Store(job) => drop(self.stores[job.log()].send(job)),
            Effect::Notice(notice) => self.report(&notice),
            Effect::Usage(usages) => self.seen.extend(usages),
        }
    }

    fn report(&self, notice: &Notice) {
        let kind = notice.kind();
        self.metrics.notices.of(kind).inc();
        if notice.is_trouble() {
            tracing::warn!(kind, "{notice}");
        } else {
            tracing::info!(kind, "{notice}");
        }
    }
}
