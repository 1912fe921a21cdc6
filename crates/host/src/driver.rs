//! Drives the kernel's `Vault`: gathers every event that is ready, polls once, and carries out the effects.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hushvault_platform::{Member, Started};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::admission_state::AdmissionState;
use crate::alarm::Alarm;
use crate::disk::FileDisk;
use crate::disk_format::Marker;
use crate::handle::{Input, Outcomes, Requested, VaultHandle};
use crate::kernel::{Event, JournalJob, RequestId, Stall};
use crate::link_table::LinkTable;
use crate::metrics::Metrics;
use crate::nap::Nap;
use crate::policy::{self, Effect, Engine, Notice, Policy};
use crate::stalls::{DiskWatch, PatientDisk};
use crate::stores::{PacedDisk, Stores};
use crate::tuning::{REQUESTS_TO_NAP, ROUNDS_QUEUE, VAULT_QUEUE};

pub struct Driver {
    engine: Engine,
    admission: Arc<AdmissionState>,
    inputs: mpsc::Receiver<Input>,
    requests: mpsc::Receiver<Requested>,
    journal: mpsc::UnboundedSender<JournalJob>,
    stores: Stores,
    watch: DiskWatch,
    /// What the vault was last told.
    stall: Option<Stall>,
    nap: Arc<Nap>,
    links: LinkTable,
    waiting: HashMap<RequestId, (u64, Outcomes)>,
    last_request_id: RequestId,
    leaving: Option<oneshot::Sender<()>>,
    member: Arc<Member>,
    metrics: Arc<Metrics>,
}

impl Driver {
    pub fn new(
        mut started: Started<PacedDisk<PatientDisk<FileDisk>>, Policy>,
        watch: DiskWatch,
        nap: Arc<Nap>,
        links: LinkTable,
        member: Arc<Member>,
        metrics: Arc<Metrics>,
    ) -> io::Result<(Self, VaultHandle)> {
        let (input_sender, inputs) = mpsc::channel(VAULT_QUEUE);
        let (request_sender, requests) = mpsc::channel(ROUNDS_QUEUE);
        let admission = Arc::new(AdmissionState::new());
        let handle = VaultHandle::new(
            input_sender,
            request_sender,
            nap.clone(),
            admission.clone(),
            member.clone(),
        );
        let seconds = metrics.journal_seconds.clone();
        let journals_watch = watch.clone();
        let journal = handle.worker("journal", move |job| {
            let began = Instant::now();
            // The job as a whole, since the chip may hang too.
            let done = journals_watch.during(|| (started.journal)(job));
            seconds.observe(began.elapsed().as_secs_f64());
            policy::Event::Vault(Event::Journal(done))
        })?;
        let stores = Stores::start(
            started.stores,
            started.spare_store,
            started.checker,
            &handle,
        )?;
        Ok((
            Self {
                engine: Engine::new(started.vault),
                admission,
                inputs,
                requests,
                journal,
                stores,
                watch,
                stall: None,
                nap,
                links,
                waiting: HashMap::new(),
                last_request_id: 0,
                leaving: None,
                member,
                metrics,
            },
            handle,
        ))
    }

    /// Runs for as long as the process does, unless it is refused a timer or cannot mark the disk.
    pub async fn run(
        mut self,
        mut marker: Marker<PatientDisk<FileDisk>>,
    ) -> io::Result<Infallible> {
        let (mut inputs, mut requests) = (Vec::new(), Vec::new());
        let (alarm, mut set_for) = (Alarm::new()?, None);
        let _watched = self.nap.watch(&alarm)?;
        let (mut is_due, mut poll_at) = (true, Duration::ZERO);
        loop {
            tokio::select! {
                biased;
                1.. = self.inputs.recv_many(&mut inputs, VAULT_QUEUE) => {}
                1.. = self.requests.recv_many(&mut requests, ROUNDS_QUEUE) => {}
                // Work that is due waits only for the links. Setting a timer is dear, above all in a virtual machine.
                () = tokio::task::yield_now(), if is_due => {}
                rung = alarm.rings() => set_for = rung.map(|()| None)?,
            }
            self.nap.get_up().await;
            inputs.extend(std::iter::from_fn(|| self.inputs.try_recv().ok()).take(VAULT_QUEUE));
            requests
                .extend(std::iter::from_fn(|| self.requests.try_recv().ok()).take(ROUNDS_QUEUE));
            let now = self.engine.vault.now();
            if !inputs.is_empty() || !requests.is_empty() || now >= poll_at {
                inputs.drain(..).for_each(|input| self.take(input));
                self.tell_of_stall();
                requests.drain(..).for_each(|it| self.take_request(it));
                self.poll(&mut marker)?;
                poll_at = self.plan_rest();
            }
            let now = self.engine.vault.now();
            self.metrics.dropped_frames.inc_by(self.links.release(now));
            let wake_at = poll_at.min(self.links.next_release().unwrap_or(poll_at));
            is_due = wake_at <= now;
            if !is_due && set_for.replace(wake_at) != Some(wake_at) {
                alarm.set(wake_at - now)?;
            }
        }
    }

    fn poll(&mut self, marker: &mut Marker<PatientDisk<FileDisk>>) -> io::Result<()> {
        self.admission.note_pressure(&self.engine);
        self.member.tell_of_upgrades(&mut self.engine.vault);
        let effects = self.engine.poll();
        if let Some(format) = self.engine.vault.format() {
            marker.raise(format)?;
        }
        let polled = self.engine.vault.now();
        effects
            .into_iter()
            .for_each(|effect| self.carry_out(polled, effect));
        if let Some(reply) = self
            .leaving
            .take_if(|_| self.engine.vault.has_handed_over())
        {
            reply.send(()).ok();
        }
        self.member.follow(&self.engine.vault);
        Ok(())
    }

    /// Decides whether the thread may nap, and returns the time of the next poll.
    fn plan_rest(&mut self) -> Duration {
        let wake_at = self.engine.wake_at();
        // A notice of a far commit would wait for the next request.
        let has_few_calls = (1..REQUESTS_TO_NAP).contains(&self.waiting.len());
        let is_worth_it = self.links.attend(self.engine.attention()) && !has_few_calls;
        let nap_until = self.engine.nap_until(wake_at).filter(|_| is_worth_it);
        self.nap.allow(nap_until.is_some());
        nap_until.unwrap_or(wake_at)
    }

    fn tell_of_stall(&mut self) {
        let stall = self.watch.stall();
        if std::mem::replace(&mut self.stall, stall) != stall {
            match stall {
                Some(why) => tracing::warn!("this box takes no calls: {why}"),
                None => tracing::info!("the disk keeps this box waiting no longer"),
            }
            self.engine.vault.handle(Event::Stalled(stall));
        }
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Frame(from, frame) => {
                (self.engine).handle(policy::Event::Vault(Event::Frame(from, frame)))
            }
            Input::Event(event) => self.engine.handle(*event),
            Input::LinkUp(seat, link) => {
                self.links.insert(seat, *link);
                self.metrics.links.set(self.links.seats().len() as i64);
                self.engine.vault.handle(Event::Linked(seat));
            }
            Input::LinkDown(seat) if self.links.has_closed(seat) => {
                self.links.remove(seat);
                self.metrics.links.set(self.links.seats().len() as i64);
                self.engine.vault.handle(Event::Unlinked(seat));
            }
            // The end of a link that a newer one has replaced.
            Input::LinkDown(_) => {}
            Input::Leave(reply) => {
                self.leaving = Some(reply);
                self.engine.vault.handle(Event::Leave);
            }
            Input::Links(reply) => drop(reply.send(self.links.seats().collect())),
            Input::Visit(visit) => visit(&self.member, &mut self.engine.vault),
        }
    }

    fn take_request(&mut self, Requested(requests, reply): Requested) {
        for (number, request) in requests {
            let id = self.next_request_id();
            self.waiting.insert(id, (number, reply.clone()));
            (self.engine).handle(policy::Event::Vault(Event::Request(id, request)));
        }
    }

    fn next_request_id(&mut self) -> RequestId {
        self.last_request_id += 1;
        self.last_request_id
    }

    fn carry_out(&mut self, now: Duration, effect: Effect) {
        match effect {
            Effect::Send(to, frame) => {
                if self.links.post(now, to, frame).is_err() {
                    self.metrics.dropped_frames.inc();
                }
            }
            Effect::Outcome(id, outcome) => {
                if let Some((number, to)) = self.waiting.remove(&id) {
                    to.send((number, outcome)).ok();
                }
            }
            Effect::Journal(job) => drop(self.journal.send(job)),
            Effect::Store(job) => self.stores.queue(job),
            Effect::Notice(notice) => self.report(&notice),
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
