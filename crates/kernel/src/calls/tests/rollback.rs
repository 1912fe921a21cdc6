//! A fleet of one box is rolled back, and its host keeps what it had from the abandoned history.

mod anchors;
mod budgets;
mod erasure;
mod formats;
mod issuers;
mod memos;
mod resets;

use std::cell::Cell;
use std::io;
use std::rc::Rc;

use ed25519_dalek::{Signer, SigningKey};

use super::*;
use crate::base::hardware::{Chip, Disk, Marks, Position, SealingKey};
use crate::base::{LOGS, PublicKey, Signature};
use crate::fixtures::MemoryDisk;
use crate::governance::Charter;
use crate::governance::keys::{Membership, Seed};
use crate::governance::order::{Order, Reopening, Signed};
use crate::policy::{self, Effect, Engine, Policy};
use crate::{Event, Journal, Ledger, Start, StoreWorker, Tuning, Vault};

/// The chip's, and the only custodian's.
fn signer() -> SigningKey {
    SigningKey::from_bytes(&[7; 32])
}

struct MemoryChip(Marks);

impl Chip for MemoryChip {
    fn sealing_key(&self) -> SealingKey {
        SealingKey::new([0; 32])
    }

    fn sign(&self, message: &[u8]) -> Signature {
        Signature(signer().sign(message).to_bytes())
    }

    fn marks(&self) -> Marks {
        self.0
    }

    fn raise(&mut self, marks: Marks) -> io::Result<()> {
        self.0 = marks;
        Ok(())
    }
}

struct OneBox {
    scene: Scene,
    engine: Engine,
    journal: Journal<MemoryDisk, MemoryChip>,
    store: StoreWorker<MemoryDisk>,
    clock: Rc<Cell<Duration>>,
    requests: u64,
}

impl OneBox {
    /// Opens the era on empty logs. As on a TPM, the marks have been put back and the era has not.
    fn opened_in(era: u32) -> Self {
        Self::tuned(era, Tuning::default())
    }

    fn tuned(era: u32, tuning: Tuning) -> Self {
        Self::founded(era, tuning, |_| {})
    }

    fn founded(era: u32, tuning: Tuning, choose: fn(&mut Charter)) -> Self {
        Self::started([era as u8; 32], era, tuning, choose)
    }

    fn started(entropy: [u8; 32], era: u32, tuning: Tuning, choose: fn(&mut Charter)) -> Self {
        let key = PublicKey(signer().verifying_key().to_bytes());
        let mut charter = context(1).situation.charter;
        choose(&mut charter);
        (charter.seats[0].chip, charter.custodians) = (key, vec![key]);
        let (seed, tenure) = (Seed::new([0; 32]), Default::default());
        let keys = Arc::new(Keys::new(&Membership {
            seed,
            charter,
            tenure,
            signatures: Vec::new(),
        }));
        let chip = MemoryChip(Marks {
            era: era - 1,
            ..Marks::default()
        });
        let (journal, found) = Journal::open(MemoryDisk::default(), chip, &keys, [0; 32]).unwrap();
        let clock = Rc::<Cell<Duration>>::default();
        let (hands, shelf) = (clock.clone(), Arc::<Shelf>::default());
        let start = Start {
            keys: keys.clone(),
            tenure,
            entropy,
            clock: Box::new(move || hands.get()),
            tuning,
            found,
            ledgers: Ledger::for_each_log(&keys),
            shelf: shelf.clone(),
        };
        let mut vault = Vault::new(start, Policy::default());
        let order = Reopening {
            fleet: keys.fleet(),
            era,
            previous: keys.era_proof(era - 1),
            incarnations: vec![vault.situation().me],
            without: Vec::new(),
            copies: [Position::GENESIS; LOGS],
            inexact: false,
            roster: None,
            successions: Vec::new(),
        };
        let signatures = vec![(key, Signature(signer().sign(&order.digest()).to_bytes()))];
        vault.submit(Signed { order, signatures }).unwrap();
        let mut one = Self {
            store: StoreWorker::new(MemoryDisk::default(), keys.clone()),
            scene: Scene {
                keys,
                shelf,
                era,
                ..Scene::new()
            },
            engine: Engine::new(vault),
            journal,
            clock,
            requests: 0,
        };
        one.run();
        assert!(one.engine.vault.takes_requests());
        one.scene.ballot = one.engine.vault.opening().ballot;
        one
    }

    /// For two seconds. Returns the last outcome.
    fn run(&mut self) -> Option<Outcome> {
        let mut last = None;
        for _ in 0..400 {
            self.clock.update(|now| now + Duration::from_millis(5));
            for effect in self.engine.poll() {
                match effect {
                    Effect::Journal(job) => {
                        let done = Event::Journal(self.journal.run(job));
                        self.engine.handle(policy::Event::Vault(done))
                    }
                    Effect::Store(job) => self.engine.handle(job.run(&mut self.store)),
                    Effect::Outcome(_, outcome) => last = Some(outcome),
                    _ => {}
                }
            }
        }
        last
    }

    fn read(&self, mut step: Step) -> Step {
        while let Step::Read(reading) = step {
            let Extent { file, offset, len } = reading.wants();
            step = reading.read(&self.store.disk.read(&file, offset, len).unwrap());
        }
        step
    }

    /// `None` is a hint.
    fn call(&mut self, call: &SealedCall) -> Option<Answer> {
        let mut step = self.scene.start(&call.bytes);
        loop {
            step = match step {
                Step::Request(request, requesting) => {
                    self.requests += 1;
                    (self.engine.vault).handle(Event::Request(self.requests, request));
                    requesting.answered(self.run().unwrap())
                }
                Step::Read(_) => self.read(step),
                Step::End(Ending {
                    reply: Reply::Hint(_),
                    ..
                }) => return None,
                end => return Some(answer(call, end)),
            }
        }
    }

    fn enroll(&mut self, password: u8) {
        let enroll = Finish::Enroll(Enroll {
            id: EnrollmentId([password; 16]),
            version: 0,
            record: self.scene.record(password),
        });
        let call = self.scene.write_ticket().seal(&enroll, rand::random());
        assert!(matches!(self.call(&call), Some(Answer::Enrolled { .. })));
    }

    fn erasing(&mut self, password: u8) -> SealedCall {
        let opened = self.exchange();
        let message = Try {
            aim: Aim::Erase,
            ..self.scene.message(&opened, &typed(password))
        };
        opened.ticket.seal(&Finish::Try(message), rand::random())
    }

    /// The host judges the erasure by the abandoned opening, and then by this one.
    fn assert_it_outlasts(&mut self, erasure: &SealedCall, abandoned: &Scene) {
        let own = (self.scene.era, self.scene.ballot);
        (self.scene.era, self.scene.ballot) = (abandoned.era, abandoned.ballot);
        assert!(self.call(erasure).is_none());
        (self.scene.era, self.scene.ballot) = own;
        assert!(matches!(self.call(erasure), Some(Answer::Again)));
        let status = self.call(&self.scene.opening(Purpose::Status));
        assert!(matches!(status, Some(Answer::Active { .. })), "{status:?}");
    }
}

/// The host names the opening in which a ticket is judged, by not calling `Member::follow`.
#[test]
fn a_ticket_of_an_abandoned_history_erases_nothing_that_was_enrolled_after_the_rollback() {
    let mut abandoned = OneBox::opened_in(1);
    abandoned.enroll(1);
    let kept = abandoned.erasing(1);
    assert!(matches!(abandoned.call(&kept), Some(Answer::Changed)));

    let mut reopened = OneBox::opened_in(2);
    reopened.enroll(2);
    reopened.assert_it_outlasts(&kept, &abandoned.scene);
}

/// See `journal/bugs/ticket-outlives-a-rollback.md`.
#[test]
fn nor_does_it_if_stand_ins_were_put_back_and_opened_the_same_era_again() {
    let opened = |start| OneBox::started([start; 32], 1, Tuning::default(), |_| {});
    let (mut abandoned, mut reopened) = (opened(1), opened(2));
    abandoned.enroll(1);
    let kept = abandoned.erasing(1);
    reopened.enroll(2);
    reopened.assert_it_outlasts(&kept, &abandoned.scene);
}

#[test]
fn nor_does_one_from_before_the_switch_to_format_7() {
    let mut reopened = OneBox::opened_in(1);
    reopened.enroll(2);
    let abandoned = Scene {
        keys: reopened.scene.keys.clone(),
        era: 1,
        ballot: None,
        ..Scene::new()
    };
    let opened = abandoned.open(&abandoned.opening(Purpose::Exchange), 1, 1);
    let message = Try {
        aim: Aim::Erase,
        ..abandoned.message(&opened, &typed(1))
    };
    let kept = opened.ticket.seal(&Finish::Try(message), rand::random());
    reopened.assert_it_outlasts(&kept, &abandoned);
}

#[test]
fn a_host_that_sets_its_clock_back_cannot_use_a_token_that_has_expired() {
    let mut one = OneBox::opened_in(1);
    let (then, old) = (one.scene.now, one.scene.opening(Purpose::Status));
    one.scene.now += Duration::from_secs(48 * 3600);
    one.enroll(1);
    assert!(matches!(one.call(&old), Some(Answer::Denied(_))));

    one.scene.now = then;
    let is_denied = matches!(one.call(&old), Some(Answer::Denied(_)));
    assert!(is_denied, "the time of day is the host's word");
}
