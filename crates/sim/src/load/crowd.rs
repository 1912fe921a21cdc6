//! People who arrive at a steady rate, however the fleet fares, and retry until they have their key.
//!
//! Their tries are real from admission to the ruling, but skip the cryptography.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use hushvault_box::policy::admission::{Priority, Rank, Shares};
use hushvault_kernel::keys::{AccountHash, TryId};
use hushvault_kernel::{Attempt, Event, Operation, Outcome, Request, RequestId};
use hushvault_protocol::exchange::{Proof, Share};

use super::SCALE;
use crate::agenda::{millis, seconds};
use crate::clients::account_id;
use crate::machine::Address;
use crate::process::Input;
use crate::watch::broken;
use crate::world::{Checked, Happening, World};

/// No other client comes to these.
pub const ACCOUNTS: Range<usize> = 50..60;
pub const PEAK: usize = 30_000;
const STEP: Duration = millis(2);
/// Half of the client's own deadline.
const PATIENCE: Duration = seconds(5);
/// A gateway sends a call elsewhere when its box has been silent for this long.
const SILENCE: Duration = millis(1500);

#[derive(Default)]
pub struct Crowd {
    arriving: bool,
    /// Each with the proof of its right password.
    accounts: Vec<(AccountHash, Proof)>,
    arrived: u64,
    /// What a try's cryptography takes of a box's workers, all together.
    pub work: Duration,
    /// Whoever comes back ranks last, as a phone's `open` does after a refusal.
    pub defers_returns: bool,
    /// When each came who is not yet served.
    waiting: BTreeMap<u64, Duration>,
    /// When each of them tries next, unless an answer comes first.
    retries: BTreeSet<(Duration, u64)>,
    next_try: BTreeMap<u64, Duration>,
    /// In the present second, for the trace.
    served: usize,
    longest_wait: Duration,
    /// Each with the machine that answered.
    #[cfg(test)]
    pub waits: Vec<(usize, Duration)>,
}

/// One box's admission, and whom it has let in.
#[derive(Default)]
pub struct Door {
    queue: Shares<u64>,
    inside: BTreeMap<RequestId, u64>,
    workers_free_at: Duration,
}

impl Crowd {
    fn retry_at(&mut self, person: u64, at: Duration) {
        if let Some(earlier) = self.next_try.insert(person, at) {
            self.retries.remove(&(earlier, person));
        }
        self.retries.insert((at, person));
    }
}

impl World {
    pub(super) fn gather_crowd(&mut self, call: usize) {
        let proof = Proof::new(self.dice.bytes());
        self.wiretap
            .expect(&proof, call, ACCOUNTS.start, (Share([0; 32]), None));
        let with_proof = |account| (self.keys.hash(&account_id(account)), proof.clone());
        self.crowd = Crowd {
            arriving: true,
            accounts: ACCOUNTS.map(with_proof).collect(),
            ..Crowd::default()
        };
        self.agenda.after(STEP, Happening::Crowd);
    }

    pub(super) fn disperse_crowd(&mut self) -> Checked {
        self.crowd.arriving = false;
        self.demand("the crowd did not disperse", |world| {
            world.crowd.waiting.is_empty()
        })
    }

    pub fn move_crowd(&mut self) -> Checked {
        let (now, crowd) = (self.agenda.now(), &mut self.crowd);
        let arrivals = if crowd.arriving {
            PEAK / SCALE * STEP.as_millis() as usize / 1000
        } else {
            0
        };
        for _ in 0..arrivals {
            crowd.arrived += 1;
            crowd.waiting.insert(crowd.arrived, now);
            crowd.retry_at(crowd.arrived, now);
        }
        let Some((_, &first)) = crowd.waiting.first_key_value() else {
            return Ok(());
        };
        if now > first + PATIENCE {
            let what = format!(
                "a majority has left someone waiting for {PATIENCE:?}, and {} more",
                crowd.waiting.len()
            );
            return Err(broken(5, format!("{what}\n{}", self.describe_fleet())));
        }
        let boxes = self.boxes_with_most_room();
        while let Some(&(_, person)) = self.crowd.retries.first().filter(|(at, _)| *at <= now) {
            let to = (!boxes.is_empty()).then(|| self.dice.pick(&boxes));
            let Some(to) = to else {
                let pause = self.back_off();
                self.crowd.retry_at(person, now + pause);
                continue;
            };
            self.crowd.retry_at(person, now + SILENCE);
            let returns = self.crowd.defers_returns && self.crowd.waiting[&person] < now;
            let rank = if returns {
                Rank::Deferred
            } else {
                Rank::Opening
            };
            let queue = &mut self.process(to.machine).door.queue;
            if let Some((_, refused)) = queue.push(now, 0, Priority::of(rank), person) {
                self.refuse(refused);
            }
        }
        for address in self.running() {
            self.serve_queue(address);
        }
        if now.subsec_millis() < STEP.as_millis() as u32 {
            let (served, longest) = (
                std::mem::take(&mut self.crowd.served),
                std::mem::take(&mut self.crowd.longest_wait),
            );
            let (waiting, open) = (self.crowd.waiting.len(), boxes.len());
            self.trace(format_args!(
                "CROWD: {served} served, the slowest in {longest:?}; {waiting} wait; {open} boxes take calls"
            ));
        }
        self.agenda.after(STEP, Happening::Crowd);
        Ok(())
    }

    fn serve_queue(&mut self, at: Address) {
        let now = self.now();
        if self.process(at.machine).backlog.is_some() {
            return;
        }
        for (_, person) in self.process(at.machine).door.queue.take_overdue(now) {
            self.refuse(person);
        }
        let work = self.crowd.work;
        while let door = &mut self.process(at.machine).door
            && door.workers_free_at < now + STEP
            && let Some((_, person)) = door.queue.pop(now)
        {
            door.workers_free_at = door.workers_free_at.max(now) + work;
            self.agenda
                .after(Duration::ZERO, Happening::Input(at, Input::Try(person)));
        }
    }

    fn refuse(&mut self, person: u64) {
        let again = self.now() + self.back_off();
        if self.crowd.waiting.contains_key(&person) {
            self.crowd.retry_at(person, again);
        }
    }

    /// Tells each box's queue of its vault's pressure, and chooses as a gateway does.
    fn boxes_with_most_room(&mut self) -> Vec<Address> {
        let (now, mut rooms) = (self.now(), Vec::new());
        for address in self.running() {
            let process = self.process(address.machine);
            if process.backlog.is_some() {
                continue;
            }
            let queue = &mut process.door.queue;
            queue.pressure = process.engine.pressure();
            queue.pressure.backlog *= SCALE as f32;
            rooms.push((queue.room(now, 0), address));
        }
        let best = rooms
            .iter()
            .map(|(room, _)| *room)
            .min()
            .filter(|best| best.takes_calls());
        rooms
            .into_iter()
            .filter(|(room, _)| Some(*room) == best)
            .map(|(_, address)| address)
            .collect()
    }

    fn back_off(&mut self) -> Duration {
        millis(200) + self.dice.up_to(millis(600))
    }

    pub fn take_try(&mut self, machine: usize, person: u64) {
        let accounts = &self.crowd.accounts;
        let (account, proof) = &accounts[person as usize % accounts.len()];
        let (account, id) = (*account, TryId(person.to_le_bytes()));
        let attempt = Attempt::new(&self.keys, (account, 1, id), proof, proof);
        let trying = Operation::of_a_try(attempt, None, Vec::new());
        let read = self.process(machine).shelf.look_up(account, Some(id));
        let Ok(stored) = read.finish(&self.machines[machine].hardware) else {
            return;
        };
        let (request, _) = Request::new(stored, trying);
        let now = self.now();
        let process = self.process(machine);
        let request_id = process.next_request_id();
        process.door.inside.insert(request_id, person);
        process.processor.spend_on_try(now);
        self.hand(machine, Event::Request(request_id, request));
    }

    /// Says whether the answer was for one of the crowd.
    pub fn answer_crowd(
        &mut self,
        machine: usize,
        request_id: RequestId,
        outcome: &Outcome,
    ) -> bool {
        let Some(person) = self.process(machine).door.inside.remove(&request_id) else {
            return false;
        };
        let now = self.now();
        if !outcome.is_right() {
            self.refuse(person);
        } else if let Some((arrived, at)) = self
            .crowd
            .waiting
            .remove(&person)
            .zip(self.crowd.next_try.remove(&person))
        {
            self.crowd.retries.remove(&(at, person));
            self.crowd.served += 1;
            #[cfg(test)]
            self.crowd.waits.push((machine, now - arrived));
            self.crowd.longest_wait = self.crowd.longest_wait.max(now - arrived);
        }
        true
    }
}
