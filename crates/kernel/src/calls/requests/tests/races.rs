//! Many small stories of rival resets, each with a password of its own, and new keys. The history checker judges them.
//!
//! Phones leave, and repeat their resets as a client does. A gateway replays any `finish`. After every commit the
//! history says which password is in force, so a `changed` has no room to be false unseen.

use std::collections::BTreeMap;

use hushvault_check::history::{self, Got, Line};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::rollback::milestone;
use super::*;
use crate::calls::Precedence;
use crate::calls::requests::lanes::is_fenced;
use crate::ledger::rulings::Known;

const TICKS: u64 = 48;

#[derive(Clone, Copy)]
enum Ask {
    Recall,
    Open,
    Finish(Version, Precedence),
}

#[derive(Clone, Copy, Default)]
struct Contents {
    password: u8,
    key: u8,
}

/// Its place among the phones is the id of its write.
#[derive(Default)]
struct Phone {
    is_reset: bool,
    /// A new key proves this password, and a reset this key.
    writes: Contents,
    /// The latest version that a box has shown it.
    version: Version,
    starts: u64,
    leaves: u64,
    next: Option<(u64, Ask)>,
    awaits: Option<RequestId>,
    is_stored: bool,
    call: Option<history::Call>,
}

struct Story {
    bench: Bench,
    dice: StdRng,
    tick: u64,
    phones: Vec<Phone>,
    /// By version, from the first.
    records: Vec<Contents>,
    receipts: BTreeMap<RequestId, Receipt>,
    hoard: Vec<(usize, Ask)>,
    history: Vec<Line>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut dice = StdRng::seed_from_u64(seed);
        let phone = |_| Phone {
            is_reset: dice.random_bool(0.85),
            starts: dice.random_range(1..TICKS / 2),
            ..Phone::default()
        };
        let mut story = Self {
            bench: Bench::enrolled(),
            phones: (0..8).map(phone).collect(),
            dice,
            tick: 0,
            records: vec![Contents::default()],
            receipts: BTreeMap::new(),
            hoard: Vec::new(),
            history: Vec::new(),
        };
        story.look(Line::Enroll, Got::Enrolled);
        story
    }

    /// Phones come and go at the start of a tick. Then the logs commit, and then the record is looked at.
    fn step(&mut self) {
        self.tick += 1;
        (0..self.phones.len()).for_each(|phone| self.act(phone));
        if !self.hoard.is_empty() && self.dice.random_bool(0.3) {
            let (phone, finish) = self.hoard[self.dice.random_range(0..self.hoard.len())];
            self.send(phone, finish);
        }
        self.bench.commit_everywhere_and_tick();
        for (id, phone) in self.phones.iter_mut().enumerate() {
            let home = &self.bench.logs[HOME].ledger;
            let id = TryId([id as u8; _]);
            // It takes effect once every lane is fenced.
            let is_fenced = is_fenced(
                &self.bench.logs,
                milestone(self.records.len() as Version + 1),
            );
            if (home.comparable(account(), id) == Err(Known::Changed)
                || is_fenced && self.bench.head().is_changing_by(id))
                && !std::mem::replace(&mut phone.is_stored, true)
            {
                self.records.push(phone.writes);
            }
        }
        for effect in self.bench.cx.host.take_effects() {
            if let Effect::Outcome(id, outcome) = effect
                && let Some(phone) = self.phones.iter().position(|it| it.awaits == Some(id))
            {
                let decision = self.receipts.remove(&id).unwrap().redeem(outcome);
                self.hear(phone, decision);
            }
        }
        self.look(Line::Recover, Got::Key);
    }

    fn in_force(&self) -> Contents {
        self.records[self.records.len() - 1]
    }

    fn look(&mut self, line: fn(history::Call) -> Line, result: Got) {
        let (Contents { password, key }, now) = (self.in_force(), 3 * self.tick + 2);
        self.history.push(line(history::Call {
            start_us: now,
            end_us: now,
            password: Some(password.to_string()),
            key: Some(format!("{key:02x}")),
            result,
            ..Default::default()
        }));
    }

    fn act(&mut self, id: usize) {
        let (in_force, tick, phone) = (self.in_force(), self.tick, &mut self.phones[id]);
        if tick == phone.starts {
            let patience = if self.dice.random_bool(0.5) { 9 } else { TICKS };
            phone.leaves = TICKS.min(tick + self.dice.random_range(1..patience));
            phone.next = Some((tick, phone.call.as_ref().map_or(Ask::Open, |_| Ask::Recall)));
            phone.call.get_or_insert_with(|| {
                phone.writes = in_force;
                let Contents { password, key } = &mut phone.writes;
                *(if phone.is_reset { &mut *password } else { key }) = 1 + id as u8;
                history::Call {
                    start_us: 3 * tick,
                    password: (!phone.is_reset).then(|| password.to_string()),
                    new_password: phone.is_reset.then(|| password.to_string()),
                    key: Some(format!("{:02x}", phone.writes.key)),
                    ..Default::default()
                }
            });
        }
        if tick == phone.leaves
            && let Some(call) = phone.call.as_mut().filter(|it| it.result == Got::Unknown)
        {
            (call.end_us, phone.next, phone.awaits) = (3 * tick, None, None);
            if phone.is_reset && tick < TICKS - 9 && self.dice.random_bool(0.7) {
                phone.starts = tick + self.dice.random_range(1..9);
            }
        }
        if let Some((_, ask)) = phone.next.take_if(|(due, _)| *due <= tick) {
            self.phones[id].awaits = Some(self.send(id, ask));
        }
    }

    fn send(&mut self, id: usize, ask: Ask) -> RequestId {
        let (phone, bench) = (&self.phones[id], &mut self.bench);
        let try_id = TryId([id as u8; _]);
        let (mut has_waited, mut goes_first) = (false, false);
        let operation = match ask {
            Ask::Recall => Operation::Read(Read::Fate(try_id)),
            Ask::Open if phone.is_reset => Operation::Read(Read::LocateForReset),
            Ask::Open => Operation::Read(Read::Locate),
            Ask::Finish(version, precedence) => {
                has_waited = precedence == Precedence::HasWaited;
                goes_first = precedence == Precedence::HasTurn;
                let (old, change) = (
                    self.records[version as usize - 1],
                    bench.reset(version, id as u8),
                );
                let proofs = [old, phone.writes].map(|it| Proof::new([it.password; _]));
                let of = (account(), version, try_id);
                match phone.is_reset {
                    true => Operation::Reset(Resetting {
                        of: milestone(version),
                        id: try_id,
                        change: (old.key == phone.writes.key).then_some(change),
                        key: Some(TryId([phone.writes.key; _])),
                        earliest: precedence.earliest(version),
                    }),
                    false => Operation::of_a_try(
                        Attempt::new(&bench.cx.keys, of, &proofs[0], &proofs[1]),
                        Some(change.successor),
                        Vec::new(),
                    ),
                }
            }
        };
        let (mut request, receipt) = bench.new_request(account(), operation);
        (request.has_waited, request.goes_first) = (has_waited, goes_first);
        bench.last_id += 1;
        self.receipts.insert(bench.last_id, receipt);
        (bench.requests).request(&mut bench.cx, &mut bench.logs, bench.last_id, request);
        bench.last_id
    }

    fn hear(&mut self, id: usize, decision: Decision) {
        let phone = &mut self.phones[id];
        let call = phone.call.as_mut().unwrap();
        let mut end = |result| (call.result, call.end_us) = (result, 3 * self.tick + 1);
        let ask = match decision {
            Decision::Answer(Answer::Changed) => return end(Got::Changed),
            Decision::Answer(Answer::Wrong { .. }) => return end(Got::Wrong),
            Decision::Answer(Answer::Invalid(Objection::OtherKey)) => return end(Got::Invalid),
            Decision::Replaced(at)
                if self.records[at.version as usize - 1].key != phone.writes.key =>
            {
                return end(Got::Invalid);
            }
            // Whatever it does from here on, the repeat has done.
            Decision::Answer(Answer::Unseen { version }) => {
                (call.start_us, phone.version) = (3 * phone.starts, version);
                Ask::Open
            }
            Decision::Answer(Answer::Again) | Decision::Replaced(_) | Decision::Hint(_) => {
                Ask::Open
            }
            // From a box that lags.
            Decision::Located(at)
                if at.version > phone.version.max(1) && self.dice.random_bool(0.2) =>
            {
                Ask::Finish(at.version - 1, Precedence::None)
            }
            Decision::Located(at) => Ask::Finish(at.version, Precedence::None),
            Decision::Settled(at) => Ask::Finish(at.version, Precedence::HasWaited),
            Decision::Next { at, has_turn: true } => Ask::Finish(at.version, Precedence::HasTurn),
            Decision::Next { at, .. } => Ask::Finish(at.version, Precedence::HandedOn),
            _ => panic!("phone {id} heard something else"),
        };
        if let Ask::Finish(version, _) = ask {
            phone.version = version;
            self.hoard.push((id, ask));
        }
        phone.next = Some((self.tick + self.dice.random_range(1..4), ask));
    }
}

#[test]
fn rival_resets_and_new_keys_hear_nothing_false_and_spend_no_guess() {
    let (mut never_stored, mut failures) = (0, Vec::new());
    for seed in 0..1000 {
        let mut story = Story::new(seed);
        (0..TICKS).for_each(|_| story.step());
        let guesses_left = Some(story.bench.head().guesses_left());
        story.history.push(Line::Status(history::Call {
            start_us: 4 * TICKS,
            end_us: 4 * TICKS,
            result: Got::Active,
            guesses_left,
            ..Default::default()
        }));
        for phone in story.phones {
            let call = phone.call.unwrap();
            never_stored += usize::from(call.result == Got::Changed && !phone.is_stored);
            let line = if phone.is_reset {
                Line::Reset
            } else {
                Line::Change
            };
            story.history.push(line(call));
        }
        let violations = hushvault_check::lines(story.history).violations;
        failures.extend(violations.into_iter().next().map(|it| (seed, it)));
    }
    assert!(
        failures.is_empty(),
        "{} stories, first {:?}",
        failures.len(),
        failures[0]
    );
    assert!(never_stored > 300, "{never_stored}");
}
