//! Three real vaults on one thread, with no delay between them. Every such fleet is the same.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use hushvault_box::policy::{self, Effect, Engine, Policy};
use hushvault_edge::envelope::{SealedCall, TicketExt};
use hushvault_edge::token::Issuer;
use hushvault_kernel::amendment::{Amendment, Inheritance, Provision, Tenure};
use hushvault_kernel::calls::{Call, Circumstances, Ending, Extent, Reading, Step};
use hushvault_kernel::governance::{Charter, SeatHolder};
use hushvault_kernel::hardware::{Chip, Disk, Position};
use hushvault_kernel::keys::{Keys, Membership, Seed};
use hushvault_kernel::order::{Order, Reopening, Signed, SignedOrder};
use hushvault_kernel::{
    Event, Journal, LOGS, Ledger, Outcome, Request, Seat, Shelf, Start, StoreWorker, Tuning, Vault,
};
use hushvault_protocol::envelope::Ticket;
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::wire::{self, Purpose, Reply};
use hushvault_protocol::{FleetId, GUESSES};

use crate::hardware::{Files, NumberedChip};
use crate::phone::{self, ISSUER_SEED, time_of_day};

pub const SEATS: Seat = 3;
pub const ERA: u32 = 1;
/// Accounts below this number are enrolled.
pub const ENROLLED: u8 = 6;
const CUSTODIAN: u8 = 99;
/// Lies can make two boxes answer each other for ever.
const MAX_EVENTS: usize = 300;
const MAX_TICKS: usize = 200;

pub static MEMBERSHIP: LazyLock<Membership> = LazyLock::new(|| {
    let seats = (0..SEATS).map(|site| SeatHolder {
        site,
        chip: NumberedChip::new(site).public_key(),
    });
    let charter = Charter {
        seats: seats.collect(),
        custodians: vec![NumberedChip::new(CUSTODIAN).public_key()],
        threshold: 1,
        issuers: (&Issuer::from_seed(ISSUER_SEED)).into(),
        guesses: GUESSES,
        allowance: Charter::ALLOWANCE,
        deletions: Charter::DELETIONS,
        writes: Charter::WRITES,
        stretching: Stretching::CHEAP,
        pepper: None,
        block_facts: 2,
        format: hushvault_kernel::formats::FORMATS.newest,
        test_fleet: false,
        production: false,
        tpm: None,
    };
    Membership {
        seed: Seed::new([7; 32]),
        charter,
        tenure: Tenure::default(),
        signatures: Vec::new(),
    }
});

pub static KEYS: LazyLock<Arc<Keys>> = LazyLock::new(|| Keys::new(&MEMBERSHIP).into());

struct Machine {
    engine: Engine,
    journal: Journal<Files, NumberedChip>,
    store: StoreWorker<Files>,
    shelf: Arc<Shelf>,
    disk: Files,
}

impl Machine {
    fn new(seat: Seat, now: Rc<Cell<Duration>>) -> Self {
        let (disk, entropy) = (Files::default(), [seat; 32]);
        let (journal, found) =
            Journal::open(disk.clone(), NumberedChip::new(seat), &KEYS, entropy).unwrap();
        let ledgers = std::array::from_fn(|log| Ledger::load(log, &disk, &KEYS));
        let (keys, shelf) = (KEYS.clone(), Arc::<Shelf>::default());
        let start = Start {
            keys,
            tenure: Tenure {
                seat,
                generation: 0,
            },
            entropy,
            clock: Box::new(move || now.get()),
            tuning: Tuning::default(),
            found,
            ledgers,
            shelf: shelf.clone(),
        };
        let store = StoreWorker::new(disk.clone(), KEYS.clone());
        Self {
            engine: Engine::new(Vault::new(start, Policy::default())),
            journal,
            store,
            shelf,
            disk,
        }
    }
}

pub struct Fleet {
    machines: Vec<Machine>,
    now: Rc<Cell<Duration>>,
    events: VecDeque<(Seat, policy::Event)>,
    last_request_id: u64,
    answer: Option<Outcome>,
    pub order: SignedOrder,
    /// Each frame so far, from and to.
    pub sent: Vec<(Seat, Seat, Bytes)>,
    pub bad_frames: usize,
}

impl Default for Fleet {
    /// Two boxes open the vault and serve. The third joins late, so that every kind of frame is sent.
    fn default() -> Self {
        let now: Rc<Cell<_>> = Rc::default();
        let machines = Vec::from_iter((0..SEATS).map(|seat| Machine::new(seat, now.clone())));
        let order = signed(Reopening {
            inexact: false,
            roster: None,
            successions: Vec::new(),
            fleet: KEYS.fleet(),
            era: ERA,
            previous: KEYS.era_proof(ERA - 1),
            incarnations: (machines[..2].iter())
                .map(|it| it.engine.vault.status().incarnation)
                .collect(),
            without: Vec::new(),
            copies: [Position::GENESIS; LOGS],
        });
        let (events, sent) = Default::default();
        let mut fleet = Self {
            machines,
            now,
            events,
            last_request_id: 0,
            answer: None,
            order,
            sent,
            bad_frames: 0,
        };
        fleet.link(0, 1);
        fleet.machines[..2]
            .iter_mut()
            .for_each(|one| one.engine.vault.submit(fleet.order.clone()).unwrap());
        fleet.tick_until_ready(0);
        (0..ENROLLED).for_each(|number| fleet.enroll(number));
        (0..2).for_each(|seat| fleet.link(seat, 2));
        fleet.tick_until_ready(2);
        assert_eq!(fleet.bad_frames, 0, "an honest frame was turned down");
        fleet
    }
}

impl Fleet {
    fn link(&mut self, one: Seat, other: Seat) {
        self.deliver(one, Event::Linked(other));
        self.deliver(other, Event::Linked(one));
    }

    fn tick_until_ready(&mut self, seat: Seat) {
        let ready = (0..MAX_TICKS).any(|_| {
            self.tick();
            self.machines[usize::from(seat)].engine.vault.status().ready
        });
        assert!(ready, "box {seat} was never seated");
    }

    pub fn amend(&mut self, change: Provision) {
        let vault = &mut self.machines[0].engine.vault;
        let serial = vault.in_force().serial() + 1;
        vault.amend(amendment(serial, change)).unwrap();
        self.tick_until(|fleet| {
            let logs = fleet.machines[0].engine.vault.status().logs;
            logs.iter().all(|it| it.amendments == serial).then_some(())
        })
    }

    pub fn enroll(&mut self, number: u8) {
        let enroll = self
            .ticket(number, Purpose::Write)
            .seal(&phone::enrollment(number), [0; 16]);
        assert!(matches!(self.call(&enroll), wire::Answer::Enrolled { .. }));
    }

    pub fn reset(&mut self, number: u8, round: u8) {
        let ticket = self.ticket(number, Purpose::Reset);
        let reset = ticket.seal(&phone::reset(number, round), [0; 16]);
        assert!(matches!(self.call(&reset), wire::Answer::Changed));
    }

    pub fn ticket(&mut self, number: u8, purpose: Purpose) -> Ticket {
        match self.call(&phone::opening(number, purpose)) {
            wire::Answer::Ticket(ticket) | wire::Answer::Exchange { ticket, .. } => *ticket,
            other => panic!("no ticket: {other:?}"),
        }
    }

    pub fn disk(&self, seat: Seat) -> &Files {
        &self.machines[usize::from(seat)].disk
    }

    pub fn tick(&mut self) {
        self.now.update(|now| now + Tuning::default().tick);
        (0..SEATS).for_each(|seat| self.poll(seat));
        self.settle();
    }

    pub fn deliver(&mut self, to: Seat, event: Event) {
        self.events.push_front((to, policy::Event::Vault(event)));
        self.settle();
    }

    fn settle(&mut self) {
        for _ in 0..MAX_EVENTS {
            let Some((seat, event)) = self.events.pop_front() else {
                return;
            };
            self.machines[usize::from(seat)].engine.handle(event);
            self.poll(seat);
        }
    }

    fn poll(&mut self, seat: Seat) {
        let machine = &mut self.machines[usize::from(seat)];
        for effect in machine.engine.poll() {
            match effect {
                Effect::Send(to, frame) => {
                    self.sent.push((seat, to, frame.expose(&KEYS).clone()));
                    let event = policy::Event::Vault(Event::Frame(seat, frame));
                    self.events.push_back((to, event));
                }
                Effect::Outcome(_, outcome) => self.answer = Some(outcome),
                Effect::Journal(job) => {
                    let done = Event::Journal(machine.journal.run(job));
                    self.events.push_back((seat, policy::Event::Vault(done)));
                }
                Effect::Store(job) => self.events.push_back((seat, job.run(&mut machine.store))),
                Effect::Notice(notice) => {
                    self.bad_frames += usize::from(notice.kind() == "bad_frame")
                }
            }
        }
    }

    pub fn call(&mut self, call: &SealedCall) -> wire::Answer {
        match self.serve(&call.bytes).reply {
            Reply::Answer(sealed) => call.answers.open(&sealed).unwrap(),
            Reply::Hint(hint) => panic!("an honest call got only {hint:?}"),
        }
    }

    /// Carries one call through box 0.
    pub fn serve(&mut self, call: &[u8]) -> Ending {
        let mut step = self.first_step(call);
        loop {
            step = match step {
                Step::End(ending) => return ending,
                Step::Request(request, requesting) => requesting.answered(self.request(request)),
                Step::Read(reading) => {
                    let bytes = self.extent(&reading);
                    reading.read(&bytes)
                }
            };
        }
    }

    pub fn request(&mut self, request: Request) -> Outcome {
        self.last_request_id += 1;
        self.deliver(0, Event::Request(self.last_request_id, request));
        self.tick_until(|fleet| fleet.answer.take())
    }

    fn tick_until<T>(&mut self, answered: impl Fn(&mut Self) -> Option<T>) -> T {
        for _ in 0..MAX_TICKS {
            match answered(self) {
                Some(answer) => return answer,
                None => self.tick(),
            }
        }
        panic!("a request was never answered");
    }

    pub fn extent(&self, reading: &Reading) -> Vec<u8> {
        let Extent { file, offset, len } = reading.wants();
        self.disk(0).read(&file, offset, len).unwrap()
    }

    pub fn first_step(&self, call: &[u8]) -> Step {
        let circumstances = Circumstances {
            now: time_of_day(),
            opening: self.machines[0].engine.vault.opening(),
            issuers: &MEMBERSHIP.charter.issuers,
            shelf: &self.machines[0].shelf,
        };
        Call::unseal(&KEYS, circumstances, call, [3; 32]).map_or_else(Step::End, Call::start)
    }
}

/// They name a predecessor and a successor.
pub fn neighbours() -> [Provision; 2] {
    let (from, is_gone, fleet) = (phone::predecessor(), false, FleetId([2; 32]));
    [
        Provision::Predecessor(Inheritance { from, is_gone }),
        Provision::Successor { fleet },
    ]
}

pub fn amendment(serial: u32, change: Provision) -> Signed<Amendment> {
    let (fleet, nonce) = (KEYS.fleet(), 0);
    signed(Amendment {
        fleet,
        serial,
        nonce,
        change,
    })
}

fn signed<T: Order>(order: T) -> Signed<T> {
    let custodian = NumberedChip::new(CUSTODIAN);
    Signed {
        signatures: vec![(custodian.public_key(), custodian.sign(&order.digest()))],
        order,
    }
}

/// Opening a fleet costs as much as hundreds of inputs, so one serves many. A failure may therefore need
/// earlier inputs too: rerun the fuzzer with the same `-seed` to see it again.
#[derive(Default)]
pub struct Reused {
    fleet: Fleet,
    pub inputs: usize,
}

impl Reused {
    pub fn for_one_of(&mut self, lifetime: usize) -> &mut Fleet {
        if self.inputs == lifetime {
            *self = Self::default();
        }
        self.inputs += 1;
        &mut self.fleet
    }
}
