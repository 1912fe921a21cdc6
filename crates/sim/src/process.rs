//! The body of one incarnation: it carries events to the real core and effects away, as a box does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use hushvault_kernel::amendment::Amendment;
use hushvault_kernel::calls::{Call, Circumstances, Reading, Requesting, Step};
use hushvault_kernel::hardware::Disk;
use hushvault_kernel::order::{Signed, SignedOrder};
use hushvault_kernel::{
    Effect, Event, Journal, JournalJob, Locator, Notice, Outcome, RequestId, Seat, Store, StoreJob,
    Vault,
};
use hushvault_protocol::wire::Hint;

use super::agenda::millis;
use super::dice::Dice;
use super::faults::Moment;
use super::gateway::Delivery;
use super::hardware::Hardware;
use super::load::{Door, Processor, Uplink};
use super::machine::Address;
use super::totals::count;
use super::world::{Checked, Happening, World};

/// The core answers every request within 150 ticks. The rest allows for rounding to a tick.
const ANSWER_TICKS: u32 = 152;

const RUNNING: &str = "only a running box is given work";

pub struct Process {
    pub vault: Vault,
    journal: Journal<Hardware, Hardware>,
    store: Store<Hardware>,
    journal_job: Option<JournalJob>,
    store_jobs: VecDeque<StoreJob>,
    /// The delivery behind each open request, and when it was asked.
    requests: BTreeMap<RequestId, (usize, Requesting, Duration)>,
    last_request_id: RequestId,
    wake_at: Option<Duration>,
    /// While it is paused: all that waits for it.
    pub backlog: Option<Vec<Input>>,
    /// When it last resumed. Time before that is not held against it.
    pub resumed_at: Duration,
    pub clock_offset: Duration,
    /// By seat.
    pub links: Vec<Option<Address>>,
    /// The era in which it was last seen ready.
    pub ready_in: Option<u32>,
    /// Its disk has begun to fail.
    pub doomed: bool,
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
    Frame(Seat, Bytes),
    RunJournalJob,
    RunStoreJob,
    /// This delivery from a gateway.
    Call(usize),
    Read(usize, Locator, Box<Reading>),
    Order(Box<SignedOrder>),
    Amendment(Box<Signed<Amendment>>),
}

impl Process {
    pub fn new(
        vault: Vault,
        journal: Journal<Hardware, Hardware>,
        store: Store<Hardware>,
        clock_offset: Duration,
        seats: usize,
    ) -> Self {
        Self {
            vault,
            journal,
            store,
            journal_job: None,
            store_jobs: VecDeque::new(),
            requests: BTreeMap::new(),
            last_request_id: 0,
            wake_at: None,
            backlog: None,
            resumed_at: Duration::ZERO,
            clock_offset,
            links: vec![None; seats],
            ready_in: None,
            doomed: false,
            processor: Processor::default(),
            uplink: Uplink::default(),
            door: Door::default(),
        }
    }

    pub fn next_request_id(&mut self) -> RequestId {
        self.last_request_id += 1;
        self.last_request_id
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
            hardware.fail_after(dice.below(8));
            self.store.run(job);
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
        let process = self.process(index);
        match input {
            Input::Wake => process.wake_at = None,
            Input::Poll | Input::Free => {}
            Input::Try(person) => self.take_try(index, person),
            Input::Linked(seat) => self.hand(index, Event::Linked(seat)),
            Input::Unlinked(seat) => self.hand(index, Event::Unlinked(seat)),
            Input::Frame(from, frame) => {
                if load {
                    process.processor.spend_on_frame(now, frame.len());
                }
                self.hand(index, Event::Frame { from, frame })
            }
            Input::RunJournalJob => self.run_journal_job(index),
            Input::RunStoreJob => self.run_store_job(address),
            Input::Call(delivery) => self.take_call(address, delivery)?,
            Input::Read(delivery, locator, reading) => {
                self.read(address, delivery, &locator, *reading)?
            }
            Input::Amendment(signed) => {
                let outcome = process.vault.amend(*signed);
                self.trace(format_args!("box {index} takes an amendment: {outcome:?}"));
                self.reach(Moment::Order, index);
            }
            Input::Order(order) => {
                let outcome = process.vault.submit(*order);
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
        let now = self.now();
        let process = self.process(index);
        process.vault.handle(now + process.clock_offset, event);
    }

    fn poll(&mut self, address: Address) -> Checked {
        let (now, index, patience) = (
            self.now(),
            address.machine,
            self.plan.tuning.tick * ANSWER_TICKS,
        );
        let process = self.process(index);
        let effects = process.vault.poll(now + process.clock_offset);
        effects
            .into_iter()
            .try_for_each(|effect| self.carry_out(address, effect))?;
        let process = self.process(index);
        let oldest_ask = process
            .requests
            .first_key_value()
            .map(|(_, (.., asked))| process.resumed_at.max(*asked));
        if oldest_ask.is_some_and(|asked| now > asked + patience) {
            return Err(format!("box {index} left a request unanswered"));
        }
        let wanted = process
            .vault
            .wake_at()
            .saturating_sub(now + process.clock_offset);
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
        match effect {
            Effect::Send { to, frame } => self.send(index, to, frame),
            Effect::Outcome {
                request_id,
                ref outcome,
            } if self.answer_crowd(index, request_id, outcome) => {}
            Effect::Outcome {
                request_id,
                outcome,
            } => return self.answer(address, request_id, outcome),
            Effect::Journal(job) => {
                if self.process(index).journal_job.replace(job).is_some() {
                    return Err(format!("box {index} has two journal jobs under way"));
                }
                self.after_disk(address, Input::RunJournalJob);
                self.reach(Moment::JournalJob, index);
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
            Effect::Notice(notice @ Notice::BadFrame(_)) => {
                return Err(format!("box {index}: {notice}"));
            }
            // Nobody here floods, so admission needs no memory of tokens.
            Effect::Usage(_) => {}
            Effect::Notice(notice) => {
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
        self.agenda.after(delay, Happening::Input(address, input));
    }

    fn run_journal_job(&mut self, index: usize) {
        let process = self.process(index);
        let Some(job) = process.journal_job.take() else {
            return;
        };
        let done = process.journal.run(job);
        self.record_marks(index);
        self.hand(index, Event::Journal(done));
    }

    fn run_store_job(&mut self, address: Address) {
        let process = self.process(address.machine);
        let Some(job) = process.store_jobs.pop_front() else {
            return;
        };
        let done = process.store.run(job);
        if !process.store_jobs.is_empty() {
            self.after_disk(address, Input::RunStoreJob);
        }
        self.hand(address.machine, Event::Store(done));
    }

    fn take_call(&mut self, address: Address, delivery: usize) -> Checked {
        let entropy = self.dice.bytes();
        self.watch_arrival(address.machine, delivery);
        let Delivery { envelope, altered } = &self.gateway.deliveries[delivery];
        let envelope = &self.clients.envelopes[*envelope];
        let finishes = envelope.version.is_some();
        let Process { vault, .. } = self.machines[address.machine]
            .process
            .as_ref()
            .expect(RUNNING);
        // A real box turns calls away while it does not serve, but it takes a moment to notice.
        let step = if vault.pressure().serving || self.dice.chance(0.2) {
            let issuers = &vault.in_force().charter.issuers;
            let circumstances = Circumstances {
                now: self.time_of_day(address.machine),
                era: vault.era(),
                issuers,
            };
            Call::unseal(
                &self.keys,
                circumstances,
                altered.as_ref().unwrap_or(&envelope.sealed.bytes),
                entropy,
            )
            .map_or_else(Step::End, Call::start)
        } else {
            Step::End(Hint::NoMajority.into())
        };
        if finishes {
            self.reach(Moment::Proposal, address.machine);
        }
        self.take_step(address, delivery, step)
    }

    fn answer(&mut self, address: Address, request_id: RequestId, outcome: Outcome) -> Checked {
        let index = address.machine;
        let open = self.process(index).requests.remove(&request_id);
        let (delivery, requesting, _) =
            open.ok_or_else(|| format!("box {index} answered a request twice"))?;
        self.reach(Moment::Answer, index);
        self.take_step(address, delivery, requesting.answered(outcome))
    }

    fn read(
        &mut self,
        address: Address,
        delivery: usize,
        locator: &Locator,
        reading: Reading,
    ) -> Checked {
        let disk = &self.machines[address.machine].hardware;
        let bytes = disk
            .read(locator.file(), locator.offset(), Locator::LEN)
            .unwrap_or_default();
        self.take_step(address, delivery, reading.read(&bytes))
    }

    fn take_step(&mut self, address: Address, delivery: usize, step: Step) -> Checked {
        let now = self.now();
        match step {
            Step::End(ending) => {
                self.watch_reply(address.machine, delivery, &ending)?;
                self.reply(delivery, ending.reply)?;
            }
            Step::Request(request, requesting) => {
                let process = self.process(address.machine);
                let request_id = process.next_request_id();
                process
                    .requests
                    .insert(request_id, (delivery, requesting, now));
                self.hand(
                    address.machine,
                    Event::Request {
                        request_id,
                        request,
                    },
                );
                self.agenda
                    .after(Duration::ZERO, Happening::Input(address, Input::Poll));
            }
            Step::Read(locator, reading) => {
                self.after_disk(address, Input::Read(delivery, locator, reading.into()))
            }
        }
        Ok(())
    }
}
