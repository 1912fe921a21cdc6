//! The body of one incarnation: it carries events to the real kernel and effects away, as a box does.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hushvault_box::policy::{self, Effect, Engine, Job};
use hushvault_kernel::amendment::Amendment;
use hushvault_kernel::calls::{Call, Circumstances, Reading, Requesting, Step};
use hushvault_kernel::hardware::Disk;
use hushvault_kernel::order::{Signed, SignedOrder};
use hushvault_kernel::{
    Event, Journal, JournalJob, Notice, Request, RequestId, Seat, Shelf, StoreWorker, Wire,
};
use hushvault_protocol::wire::Hint;
use hushvault_twin::inside::has_log_from;

use super::agenda::{Clock, millis};
use super::dice::Dice;
use super::faults::Moment;
use super::gateway::Delivery;
use super::hardware::Hardware;
use super::hostile::{Liar, Lie};
use super::load::{Door, Processor, Uplink};
use super::machine::Address;
use super::records::Holes;
use super::totals::count;
use super::world::{Checked, Happening, World};

/// The kernel answers every request within 150 ticks. The rest allows for rounding to a tick.
const ANSWER_TICKS: u32 = 152;

const RUNNING: &str = "only a running box is given work";

pub struct Process {
    pub engine: Engine<Liar>,
    journal: Journal<Hardware, Hardware>,
    pub store: StoreWorker<Hardware>,
    pub shelf: Arc<Shelf>,
    journal_job: Option<JournalJob>,
    pub store_jobs: VecDeque<Job>,
    /// They run beside those.
    pub checks: VecDeque<Job>,
    /// The delivery behind each open request, and when it was asked.
    requests: BTreeMap<RequestId, (usize, Requesting, Duration)>,
    last_request_id: RequestId,
    wake_at: Option<Duration>,
    /// While it is paused: all that waits for it.
    pub backlog: Option<Vec<Input>>,
    /// When it last resumed. Time before that is not held against it.
    pub resumed_at: Duration,
    pub clock_offset: Clock,
    /// By seat.
    pub links: Vec<Option<Address>>,
    /// The era in which it was last seen ready.
    pub ready_in: Option<u32>,
    /// The last era for which its chip accepted a ballot.
    pub accepted_in: Option<u32>,
    /// It is handed this ballot as soon as it and a majority have promised that era, before any box can draft one.
    pub forged_ballot: Option<(u32, Wire)>,
    /// Frames of the other logs do not reach it.
    pub hears_logs_below: Option<usize>,
    pub holes: Holes,
    /// Its store jobs wait meanwhile.
    pub store_stalls: bool,
    /// Its journal jobs wait while its chip is in this era.
    pub journal_stalls_in: Option<u32>,
    /// Its disk has begun to fail.
    pub doomed: bool,
    /// Its host has been hostile, so it owes nobody an answer until it restarts.
    pub has_lied: bool,
    pub has_panicked: bool,
    /// These three matter only under load.
    pub processor: Processor,
    pub uplink: Uplink,
    pub door: Door,
}

pub enum Input {
    Wake,
    Poll,
    /// The processor has finished what it was doing.
    Free,
    /// From this person in the crowd.
    Try(u64),
    Linked(Seat),
    Unlinked(Seat),
    Frame(Seat, Wire),
    RunJournalJob,
    RunStoreJob,
    RunCheck,
    /// This delivery from a gateway.
    Call(usize),
    Read(usize, Box<Reading>),
    Order(Box<SignedOrder>),
    Amendment(Box<Signed<Amendment>>),
    /// A hostile host has held these three back.
    Effect(Box<Effect>),
    Done(Box<policy::Event>),
    Step(usize, Box<Step>),
}

impl Process {
    pub fn new(
        engine: Engine<Liar>,
        journal: Journal<Hardware, Hardware>,
        store: StoreWorker<Hardware>,
        shelf: Arc<Shelf>,
        clock_offset: Clock,
        seats: usize,
    ) -> Self {
        Self {
            engine,
            journal,
            store,
            shelf,
            journal_job: None,
            store_jobs: VecDeque::new(),
            checks: VecDeque::new(),
            requests: BTreeMap::new(),
            last_request_id: 0,
            wake_at: None,
            backlog: None,
            resumed_at: Duration::ZERO,
            clock_offset,
            links: vec![None; seats],
            ready_in: None,
            accepted_in: None,
            forged_ballot: None,
            hears_logs_below: None,
            holes: Holes::default(),
            store_stalls: false,
            journal_stalls_in: None,
            doomed: false,
            has_lied: false,
            has_panicked: false,
            processor: Processor::default(),
            uplink: Uplink::default(),
            door: Door::default(),
        }
    }

    pub fn next_request_id(&mut self) -> RequestId {
        self.last_request_id += 1;
        self.last_request_id
    }

    /// The call that waits for this request changes places with another.
    pub fn swap_calls(&mut self, id: RequestId, dice: &mut Dice) {
        let Some(mut own) = self.requests.remove(&id) else {
            return;
        };
        if let Some(other) = dice.sample(self.requests.values_mut(), 1).pop() {
            std::mem::swap(&mut own, other);
        }
        self.requests.insert(id, own);
    }

    /// Runs the first few disk and chip operations of the jobs under way. Returns whether there were any.
    pub fn interrupt_jobs(&mut self, hardware: &Hardware, dice: &mut Dice) -> bool {
        let (journal_job, store_job) = (self.journal_job.take(), self.store_jobs.pop_front());
        let any = journal_job.is_some() || store_job.is_some();
        if let Some(job) = journal_job {
            hardware.fail_after(dice.below(8));
            self.journal.run(job);
        }
        if let Some(job) = store_job {
            hardware.fail_after(dice.below(12));
            job.run(&mut self.store);
        }
        any
    }
}

impl World {
    pub fn input(&mut self, address: Address, input: Input) -> Checked {
        let (now, index) = (self.now(), address.machine);
        if self.address(index) != Some(address) {
            return Ok(());
        }
        let process = self.process(index);
        if let Some(backlog) = &mut process.backlog {
            backlog.push(input);
            return Ok(());
        }
        match input {
            Input::Wake if process.wake_at.is_none_or(|due| due > now) => return Ok(()),
            Input::Free => {
                let waiting = std::mem::take(&mut process.processor.waiting);
                waiting
                    .into_iter()
                    .try_for_each(|input| self.take(address, input))?;
            }
            input
                if process.processor.delay(now) > Duration::ZERO
                    || !process.processor.waiting.is_empty() =>
            {
                process.processor.waiting.push(input);
                if process.processor.waiting.len() == 1 {
                    let delay = process.processor.delay(now);
                    self.agenda
                        .after(delay, Happening::Input(address, Input::Free));
                }
                return Ok(());
            }
            input => self.take(address, input)?,
        }
        if self.lies(index, Lie::PollLate) {
            self.hold(address, Input::Poll);
            return Ok(());
        }
        // A real box often handles several events before it polls.
        if self.dice.chance(0.05) {
            let delay = self.dice.up_to(millis(1));
            self.agenda
                .after(delay, Happening::Input(address, Input::Poll));
            return Ok(());
        }
        self.poll(address)
    }

    fn take(&mut self, address: Address, input: Input) -> Checked {
        let (now, index, load) = (self.now(), address.machine, self.plan.load);
        let Some(input) = self.mishandle_input(address, input) else {
            return Ok(());
        };
        let keys = self.keys.clone();
        let is_upgraded = self.plan.upgraded_at.is_some_and(|at| at <= now);
        let process = self.process(index);
        match input {
            Input::Wake => {
                process.wake_at = None;
                if is_upgraded {
                    (process.engine.vault).note_upgraded(&keys, (0..Seat::MAX).collect());
                }
            }
            Input::Poll | Input::Free => {}
            Input::Try(person) => self.take_try(index, person),
            Input::Linked(seat) => self.hand(index, Event::Linked(seat)),
            Input::Unlinked(seat) => self.hand(index, Event::Unlinked(seat)),
            Input::Frame(_, frame)
                if (process.hears_logs_below)
                    .is_some_and(|below| has_log_from(frame.expose(&keys), below)) => {}
            Input::Frame(from, frame) => {
                if load {
                    process.processor.spend_on_frame(now, frame.size());
                }
                self.hand(index, Event::Frame(from, frame))
            }
            Input::RunJournalJob => {
                self.with_power_cuts(index, 100, |it| it.run_journal_job(address))?
            }
            Input::RunStoreJob => {
                self.with_power_cuts(index, 10, |it| it.run_store_job(address))?
            }
            Input::RunCheck => self.run_check(address),
            Input::Call(delivery) => self.take_call(address, delivery)?,
            Input::Read(delivery, reading) => self.read(address, delivery, reading)?,
            Input::Effect(effect) => self.carry_out(address, *effect)?,
            Input::Done(done) => self.take_result(index, *done),
            Input::Step(delivery, step) => self.take_step(address, delivery, *step)?,
            Input::Amendment(signed) => {
                let outcome = self.drive(index, |it| it.vault.amend(*signed));
                self.trace(format_args!("box {index} takes an amendment: {outcome:?}"));
                self.reach(Moment::Order, index);
            }
            Input::Order(order) => {
                self.note_order_at_a_box();
                let outcome = self.drive(index, |it| it.vault.submit(*order));
                self.trace(format_args!("box {index} takes an order: {outcome:?}"));
                self.reach(Moment::Order, index);
            }
        }
        Ok(())
    }

    pub fn process(&mut self, index: usize) -> &mut Process {
        self.machines[index].process.as_mut().expect(RUNNING)
    }

    pub fn hand(&mut self, index: usize, event: Event) {
        self.drive(index, |it| it.handle(policy::Event::Vault(event)));
    }

    fn hand_forged_ballot(&mut self, index: usize) {
        let Some((era, _)) = self.process(index).forged_ballot else {
            return;
        };
        let processes = self.machines.iter().filter_map(|it| it.process.as_ref());
        let promised = processes.filter(|it| it.engine.vault.era() == era).count();
        let is_due =
            promised >= self.plan.majority() && self.process(index).engine.vault.era() == era;
        if let Some((_, frame)) = self.process(index).forged_ballot.take_if(|_| is_due) {
            self.hand(index, Event::Frame(self.machines[index].seat, frame));
        }
    }

    fn poll(&mut self, address: Address) -> Checked {
        let (now, index, patience) = (
            self.now(),
            address.machine,
            self.plan.tuning.tick * ANSWER_TICKS,
        );
        self.hand_forged_ballot(index);
        let effects = self.drive(index, Engine::poll).unwrap_or_default();
        effects
            .into_iter()
            .try_for_each(|effect| self.carry_out(address, effect))?;
        let Some(wake_at) = self.drive(index, |it| it.wake_at()) else {
            return Ok(());
        };
        let process = self.process(index);
        let oldest_ask = process
            .requests
            .first_key_value()
            .map(|(_, (.., asked))| process.resumed_at.max(*asked));
        if !process.has_lied && oldest_ask.is_some_and(|asked| now > asked + patience) {
            return Err(format!("box {index} left a request unanswered"));
        }
        let wanted = wake_at.saturating_sub(now + process.clock_offset.get());
        let delay = Duration::from_micros(wanted.as_micros() as u64 + 1);
        if process.wake_at.is_none_or(|due| due > now + delay) {
            process.wake_at = Some(now + delay);
            self.agenda
                .after(delay, Happening::Input(address, Input::Wake));
        }
        Ok(())
    }

    fn carry_out(&mut self, address: Address, effect: Effect) -> Checked {
        let index = address.machine;
        let Some(effect) = self.mishandle_effect(address, effect) else {
            return Ok(());
        };
        match effect {
            Effect::Send(to, frame) => self.send(index, to, frame),
            Effect::Outcome(id, ref outcome) if self.answer_crowd(index, id, outcome) => {}
            Effect::Outcome(id, outcome) => {
                let (delivery, requesting) = self.answered(index, id)?;
                return self.take_step(address, delivery, requesting.answered(outcome));
            }
            Effect::Journal(job) => {
                if self.process(index).journal_job.replace(job).is_some() {
                    return Err(format!("box {index} has two journal jobs under way"));
                }
                self.after_disk(address, Input::RunJournalJob);
                self.reach(Moment::JournalJob, index);
            }
            Effect::Store(job) if job.is_a_check() => {
                self.process(index).checks.push_back(job);
                if self.process(index).checks.len() == 1 {
                    self.after_disk(address, Input::RunCheck);
                }
            }
            Effect::Store(job) => {
                let jobs = &mut self.process(index).store_jobs;
                jobs.push_back(job);
                if jobs.len() == 1 {
                    self.after_disk(address, Input::RunStoreJob);
                }
                self.reach(Moment::StoreJob, index);
            }
            // The simulated network damages no frame, so either the sender or the check is wrong.
            Effect::Notice(
                notice @ (policy::Notice::Vault(Notice::BadFrame(_))
                | policy::Notice::LedgersDiffer { .. }),
            ) if !self.plan.hostile => {
                return Err(format!("box {index}: {notice}"));
            }
            // Nobody here floods, so admission needs no memory of tokens.
            Effect::Notice(notice) => {
                if let policy::Notice::Vault(Notice::Accepted(era)) = notice {
                    self.process(index).accepted_in = Some(era);
                }
                self.trace(format_args!("box {index}: {notice}"));
                count(&mut self.totals.notices, notice.kind());
                self.reach(Moment::Notice, index);
            }
        }
        Ok(())
    }

    fn after_disk(&mut self, address: Address, input: Input) {
        let slow = self.machines[address.machine].slow_disk;
        let delay = self.dice.up_to(if slow {
            millis(1500)
        } else {
            self.plan.disk_latency
        });
        if slow {
            self.operator.quiet_at = self.operator.quiet_at.max(self.now() + delay);
        }
        let delay = match input {
            Input::RunJournalJob => delay + self.machines[address.machine].sync_time,
            _ => delay,
        };
        self.agenda.after(delay, Happening::Input(address, input));
    }

    fn run_journal_job(&mut self, address: Address) {
        let index = address.machine;
        let process = self.process(index);
        if process.journal_stalls_in.is_some() && process.journal_stalls_in == process.accepted_in {
            return self.after_disk(address, Input::RunJournalJob);
        }
        let Some(job) = self.process(index).journal_job.take() else {
            return;
        };
        let truth = self.falsify_disk(index);
        let done = self.process(index).journal.run(job);
        self.record_marks(index);
        self.end_job(address, truth, policy::Event::Vault(Event::Journal(done)));
    }

    fn run_store_job(&mut self, address: Address) {
        if self.process(address.machine).store_stalls {
            return self.after_disk(address, Input::RunStoreJob);
        }
        self.mishandle_queue(address.machine);
        let Some(job) = self.process(address.machine).store_jobs.pop_front() else {
            return;
        };
        let truth = self.falsify_disk(address.machine);
        let process = self.process(address.machine);
        let done = job.run(&mut process.store);
        if !process.store_jobs.is_empty() {
            self.after_disk(address, Input::RunStoreJob);
        }
        self.end_job(address, truth, done);
    }

    fn run_check(&mut self, address: Address) {
        let (index, now) = (address.machine, self.now());
        if now < self.machines[index].holds_checks_until {
            let again = Happening::Input(address, Input::RunCheck);
            return self.agenda.after(millis(100), again);
        } else if self.process(index).store_stalls {
            return self.after_disk(address, Input::RunCheck);
        }
        let Some(job) = self.process(index).checks.pop_front() else {
            return;
        };
        let truth = self.falsify_disk(index);
        let process = self.process(index);
        let done = job.run(&mut process.store);
        if !process.checks.is_empty() {
            self.after_disk(address, Input::RunCheck);
        }
        self.end_job(address, truth, done);
    }

    fn take_call(&mut self, address: Address, delivery: usize) -> Checked {
        let entropy = self.dice.bytes();
        self.watch_arrival(address.machine, delivery);
        let Delivery { envelope, altered } = &self.gateway.deliveries[delivery];
        let envelope = &self.clients.envelopes[*envelope];
        let finishes = envelope.version.is_some();
        let bytes = altered.as_ref().unwrap_or(&envelope.sealed.bytes);
        let entropy = match self.plan.repeats_entropy {
            true => self.watch.seals.repeated_entropy(bytes),
            false => entropy,
        };
        let Process { engine, shelf, .. } = self.machines[address.machine]
            .process
            .as_ref()
            .expect(RUNNING);
        // A real box turns calls away while it does not serve, but it takes a moment to notice.
        let step = if engine.pressure().serving || self.dice.chance(0.2) {
            let issuers = &engine.vault.in_force().charter.issuers;
            let circumstances = Circumstances {
                now: self.time_of_day(address.machine),
                opening: engine.vault.opening(),
                issuers,
                shelf,
            };
            Call::unseal(&self.keys, circumstances, bytes, entropy)
                .map_or_else(Step::End, Call::start)
        } else {
            Step::End(Hint::NoMajority.into())
        };
        if finishes {
            self.reach(Moment::Proposal, address.machine);
        }
        self.take_step(address, delivery, step)
    }

    /// The delivery whose request this was, and what it waited for.
    fn answered(&mut self, index: usize, id: RequestId) -> Checked<(usize, Requesting)> {
        let open = self.process(index).requests.remove(&id);
        let (delivery, waiting, _) =
            open.ok_or_else(|| format!("box {index} answered a request twice"))?;
        self.reach(Moment::Answer, index);
        Ok((delivery, waiting))
    }

    fn read(&mut self, address: Address, delivery: usize, reading: Box<Reading>) -> Checked {
        let (disk, at) = (&self.machines[address.machine].hardware, reading.wants());
        let bytes = disk.read(&at.file, at.offset, at.len);
        let bytes = self.mishandle_record(address.machine, bytes.unwrap_or_default());
        self.note("a call read a segment");
        self.take_step(address, delivery, reading.read(&bytes))
    }

    fn ask(&mut self, address: Address, delivery: usize, request: Request, waiting: Requesting) {
        let now = self.now();
        let reuses = self.lies(address.machine, Lie::ReuseRequestId);
        let process = self.process(address.machine);
        let id = match process.last_request_id {
            last if reuses && !process.requests.contains_key(&last) => last,
            _ => process.next_request_id(),
        };
        process.requests.insert(id, (delivery, waiting, now));
        self.hand(address.machine, Event::Request(id, request));
        self.agenda
            .after(Duration::ZERO, Happening::Input(address, Input::Poll));
    }

    fn take_step(&mut self, address: Address, delivery: usize, step: Step) -> Checked {
        match step {
            Step::Request(..) if self.lies(address.machine, Lie::DelayCall) => {
                self.hold(address, Input::Step(delivery, step.into()))
            }
            Step::End(ending) => {
                self.watch_reply(address.machine, delivery, &ending)?;
                self.reply(delivery, ending.reply)?;
            }
            Step::Request(request, requesting) => self.ask(address, delivery, request, requesting),
            Step::Read(reading) => self.after_disk(address, Input::Read(delivery, reading)),
        }
        Ok(())
    }
}
