//! Six real vaults on one thread, with no faults and no delays, that can be stopped just short of a commit.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hushvault_box::policy::{self, Effect, Engine, Policy};
use hushvault_edge::envelope::SealedCall;
use hushvault_edge::token::Issuer;
use hushvault_kernel::amendment::Tenure;
use hushvault_kernel::calls::{Call, Circumstances, OpeningId, Reading, Requesting, Step};
use hushvault_kernel::governance::{Charter, SeatHolder};
use hushvault_kernel::hardware::Disk;
use hushvault_kernel::keys::{Keys, Membership, Seed};
use hushvault_kernel::{
    Event, Journal, Ledger, Outcome, Seat, Shelf, Start, StoreWorker, Tuning, Vault,
};
use hushvault_ops::ceremony::{self, Custodian};
use hushvault_protocol::GUESSES;
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::wire::{Answer, Reply};

use super::stopwatch::{Stage, Stopwatch};
use crate::agenda::{Clock, millis, reader, seconds};
use crate::dice::Dice;
use crate::hardware::Hardware;

/// It stands still, so that a ticket serves for many tries.
pub const TIME_OF_DAY: SystemTime = UNIX_EPOCH;
/// In three sites, so that an entry goes through a relay.
const BOXES: Seat = 6;
/// The box that takes the calls.
const CALLED: usize = 5;
/// Long enough for an attempt to reach every journal. The leader's is the last.
const BEFORE_THE_COMMIT: Duration = Duration::from_millis(80);
/// Ticks, beats and heartbeats repeat after this long, so tries that start so far apart meet the same work.
const PERIOD_MS: u64 = 300;

/// What a box's host sees without a precise clock.
#[derive(Clone, Debug, PartialEq)]
pub enum Seen {
    Frame {
        to: Seat,
        bytes: usize,
    },
    Written {
        offset: u64,
        bytes: usize,
    },
    Synced,
    /// A job for the journal or the store, or a notice.
    Other(std::mem::Discriminant<Effect>),
}

/// A journal's disk that keeps only the sizes.
#[derive(Clone, Default)]
struct Tape(Rc<RefCell<Vec<Seen>>>);

struct Member {
    engine: Engine,
    journal: Journal<Tape, Hardware>,
    store: StoreWorker<Hardware>,
    shelf: Arc<Shelf>,
    hardware: Hardware,
    tape: Tape,
}

pub struct Fleet {
    pub keys: Arc<Keys>,
    pub issuer: Issuer,
    /// Since the last try began: when, at which box, and what.
    pub seen: Vec<(Duration, usize, Seen)>,
    members: Vec<Member>,
    now: Clock,
    dice: Dice,
    events: VecDeque<(usize, policy::Event)>,
    /// While this is `Some`, no box hears that its journal has synced. So none acknowledges, and nothing commits.
    withheld: Option<Vec<(usize, policy::Event)>>,
    last_request_id: u64,
    outcome: Option<Outcome>,
    watch: Stopwatch,
}

impl Fleet {
    pub fn found(dice: &mut Dice) -> Self {
        let chips: Vec<_> = (0..BOXES).map(|_| Hardware::new(dice)).collect();
        let (custodian, issuer) = (
            Custodian::new(dice.bytes()),
            Issuer::from_seed(dice.bytes()),
        );
        let holder = |(seat, chip): (Seat, &Hardware)| SeatHolder {
            site: seat / 2,
            chip: chip.public_key(),
        };
        let charter = Charter {
            seats: (0..).zip(&chips).map(holder).collect(),
            custodians: vec![custodian.public_key()],
            threshold: 1,
            issuers: (&issuer).into(),
            guesses: GUESSES,
            allowance: Charter::ALLOWANCE,
            deletions: Charter::DELETIONS,
            writes: Charter::WRITES,
            stretching: Stretching::CHEAP,
            pepper: None,
            block_facts: 4096,
            format: hushvault_kernel::formats::FORMATS.newest,
            test_fleet: false,
            production: false,
            tpm: None,
        };
        let membership = Membership {
            seed: Seed::new(dice.bytes()),
            charter,
            tenure: Tenure::default(),
            signatures: Vec::new(),
        };
        let keys = Arc::new(Keys::new(&membership));
        let others = |seat| (0..BOXES).filter(move |other| *other != seat);
        let links = |seat| {
            others(seat).map(move |other| {
                (
                    usize::from(seat),
                    policy::Event::Vault(Event::Linked(other)),
                )
            })
        };
        let now = Clock::default();
        let mut fleet = Self {
            members: (0..)
                .zip(chips)
                .map(|(seat, chip)| Member::start(seat, chip, &keys, &now, dice))
                .collect(),
            keys,
            issuer,
            seen: Vec::new(),
            now,
            dice: Dice::new(u64::from_le_bytes(dice.bytes())),
            events: (0..BOXES).flat_map(links).collect(),
            withheld: None,
            last_request_id: 0,
            outcome: None,
            watch: Stopwatch::default(),
        };
        fleet.open(&membership.charter, custodian);
        fleet
    }

    fn open(&mut self, charter: &Charter, custodian: Custodian) {
        self.run_to(millis(100));
        let statuses: Vec<_> = self
            .members
            .iter()
            .map(|member| member.engine.vault.status())
            .collect();
        let order = ceremony::draft(self.keys.fleet(), charter, &statuses, &[].into(), false)
            .expect("every box is there");
        let signed = ceremony::sign(order, &[custodian]);
        for member in &mut self.members {
            member
                .engine
                .vault
                .submit(signed.clone())
                .expect("the order is good");
        }
        self.run_to(seconds(10));
    }

    pub fn opening(&self) -> OpeningId {
        self.members[CALLED].engine.vault.opening()
    }

    pub fn shelf(&self) -> &Arc<Shelf> {
        &self.members[CALLED].shelf
    }

    pub fn call(&mut self, call: &SealedCall) -> Answer {
        let step = self.deliver(call);
        self.conclude(call, step)
    }

    /// Delivers a try, and runs the fleet until its attempt is in every journal, but not committed.
    pub fn until_the_commit(
        &mut self,
        call: &SealedCall,
        watch: Stopwatch,
    ) -> (Requesting, Stopwatch) {
        self.run_to(millis(
            (self.now.get().as_millis() as u64 + 1).next_multiple_of(PERIOD_MS),
        ));
        self.seen.clear();
        (self.watch, self.withheld) = (watch, Some(Vec::new()));
        let Step::Request(request, requesting) = self.deliver(call) else {
            panic!("the try was refused")
        };
        self.request(request);
        self.run_to(self.now.get() + BEFORE_THE_COMMIT);
        assert!(
            self.outcome.is_none(),
            "the try was answered before its commit"
        );
        assert_eq!(
            self.withheld.as_ref().map(Vec::len),
            Some(BOXES.into()),
            "a journal has not had the attempt"
        );
        (requesting, std::mem::take(&mut self.watch))
    }

    pub fn commit(&mut self, call: &SealedCall, requesting: Requesting) -> Answer {
        self.events
            .extend(self.withheld.take().into_iter().flatten());
        let step = requesting.answered(self.await_outcome());
        self.conclude(call, step)
    }

    fn deliver(&mut self, call: &SealedCall) -> Step {
        let (vault, entropy) = (&self.members[CALLED].engine.vault, self.dice.bytes());
        let issuers = &vault.in_force().charter.issuers;
        let circumstances = Circumstances {
            now: TIME_OF_DAY,
            opening: self.opening(),
            issuers,
            shelf: &self.members[CALLED].shelf,
        };
        self.watch.time(Stage::Call, || {
            Call::unseal(&self.keys, circumstances, &call.bytes, entropy)
                .map_or_else(Step::End, Call::start)
        })
    }

    fn request(&mut self, request: hushvault_kernel::Request) {
        self.last_request_id += 1;
        let event = policy::Event::Vault(Event::Request(self.last_request_id, request));
        self.watch
            .time(Stage::Request, || self.members[CALLED].engine.handle(event));
        self.poll(CALLED);
    }

    fn conclude(&mut self, call: &SealedCall, mut step: Step) -> Answer {
        loop {
            step = match step {
                Step::Request(request, requesting) => {
                    self.request(request);
                    requesting.answered(self.await_outcome())
                }
                Step::Read(reading) => self.read(reading),
                Step::End(ending) => {
                    let Reply::Answer(sealed) = ending.reply else {
                        panic!("the box said {}", ending.name)
                    };
                    return call
                        .answers
                        .open(&sealed)
                        .expect("it is this call's answer");
                }
            }
        }
    }

    fn read(&self, reading: Box<Reading>) -> Step {
        let at = reading.wants();
        let bytes = self.members[CALLED]
            .hardware
            .read(&at.file, at.offset, at.len);
        reading.read(&bytes.unwrap_or_default())
    }

    fn await_outcome(&mut self) -> Outcome {
        loop {
            match self.outcome.take() {
                Some(outcome) => return outcome,
                None => self.run_to(self.now.get() + millis(10)),
            }
        }
    }

    fn run_to(&mut self, end: Duration) {
        loop {
            while let Some((at, event)) = self.events.pop_front() {
                self.watch
                    .time(Stage::Frames, || self.members[at].engine.handle(event));
                self.poll(at);
            }
            let wakes = self
                .members
                .iter()
                .map(|member| member.engine.wake_at())
                .zip(0..);
            let Some((time, at)) = wakes.min().filter(|(time, _)| *time < end) else {
                break;
            };
            self.now
                .set(time.max(self.now.get() + Duration::from_micros(1)));
            self.poll(at);
        }
        self.now.set(self.now.get().max(end));
    }

    fn poll(&mut self, at: usize) {
        let member = &mut self.members[at];
        for effect in self.watch.time(Stage::Frames, || member.engine.poll()) {
            let mut seen = Seen::Other(std::mem::discriminant(&effect));
            match effect {
                Effect::Send(to, frame) => {
                    let bytes = frame.size();
                    seen = Seen::Frame { to, bytes };
                    let event = policy::Event::Vault(Event::Frame(at as Seat, frame));
                    self.events.push_back((to.into(), event));
                }
                Effect::Journal(job) => {
                    let done = self.watch.time(Stage::Journal, || member.journal.run(job));
                    let done = (at, policy::Event::Vault(Event::Journal(done)));
                    match &mut self.withheld {
                        Some(withheld) => withheld.push(done),
                        None => self.events.push_back(done),
                    }
                }
                Effect::Store(job) => self.events.push_back((at, job.run(&mut member.store))),
                Effect::Outcome(_, outcome) => self.outcome = Some(outcome),
                Effect::Notice(_) => {}
            }
            self.seen.extend(
                [seen]
                    .into_iter()
                    .chain(member.tape.0.take())
                    .map(|seen| (self.now.get(), at, seen)),
            );
        }
    }
}

impl Member {
    fn start(
        seat: Seat,
        hardware: Hardware,
        keys: &Arc<Keys>,
        now: &Clock,
        dice: &mut Dice,
    ) -> Self {
        let tape = Tape::default();
        let (journal, found) = Journal::open(tape.clone(), hardware.clone(), keys, dice.bytes())
            .expect("the disk is sound");
        let shelf = Arc::<Shelf>::default();
        let start = Start {
            keys: keys.clone(),
            tenure: Tenure {
                seat,
                generation: 0,
            },
            entropy: dice.bytes(),
            clock: reader(now, &Clock::default()),
            tuning: Tuning::default(),
            found,
            ledgers: std::array::from_fn(|log| Ledger::load(log, &hardware, keys)),
            shelf: shelf.clone(),
        };
        let store = StoreWorker::new(hardware.clone(), keys.clone());
        Self {
            engine: Engine::new(Vault::new(start, Policy::default())),
            journal,
            store,
            shelf,
            hardware,
            tape,
        }
    }
}

impl Disk for Tape {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn read(&self, _: &str, _: u64, _: usize) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn write(&mut self, _: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.borrow_mut().push(Seen::Written {
            offset,
            bytes: bytes.len(),
        });
        Ok(())
    }

    fn sync(&mut self, _: &str) -> io::Result<()> {
        self.0.borrow_mut().push(Seen::Synced);
        Ok(())
    }

    fn remove(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }
}
