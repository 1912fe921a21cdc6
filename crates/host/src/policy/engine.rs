//! A vault with its policy. Events go in and effects come out.

use std::borrow::BorrowMut;
use std::time::Duration;

use super::admission::Pressure;
use super::attention::Attention;
use super::context::Duty;
use super::messages::Message;
use super::tuning::{FLEET_BACKLOG_ATTEMPTS, FRESH_CONTACT_TICKS};
use super::upkeep::store::Done;
use super::{Effect, Policy};
use crate::kernel::host::Host;
use crate::kernel::{self, Files, LOGS, Seat, Situation, Vault};

#[allow(clippy::large_enum_variant, reason = "nearly all are the vault's")]
pub enum Event {
    Vault(kernel::Event),
    Upkeep(usize, Done),
    /// The disk's free bytes, if it tells them.
    Room(Option<u64>),
    /// For so long the box has had no CPU to spare for calls.
    Full(Duration),
}

/// How lately the boxes with a vote have been heard, counting the time that their words spent on the way.
pub struct Contacts {
    pub ages: Vec<(Seat, Duration)>,
    pub fresh_for: Duration,
    pub majority: usize,
}

/// The simulator wraps the policy in an `H` that lies.
pub struct Engine<H = Policy> {
    pub vault: Vault<H>,
}

impl<H: Host + BorrowMut<Policy>> Engine<H> {
    pub fn new(vault: Vault<H>) -> Self {
        let mut engine = Self { vault };
        for log in 0..LOGS {
            let (policy, at, files) = engine.parts(log);
            policy.take_on(at, &files);
        }
        engine
    }

    pub fn handle(&mut self, event: Event) {
        match event {
            Event::Upkeep(..) if self.vault.has_halted() => {}
            Event::Upkeep(log, done) => {
                let (policy, at, files) = self.parts(log);
                policy.shared.store_backlog[log] -= usize::from(!matches!(done, Done::Checked(_)));
                let cx = &mut policy.shared.at(at);
                policy.logs[log].upkeep.done(cx, files, done);
            }
            Event::Room(free) => self.policy().shared.room.free = free,
            Event::Full(span) => {
                let ticks = span.div_duration_f32(self.vault.situation().tuning.tick);
                self.policy()
                    .shared
                    .silences
                    .note_full(ticks.round() as u32);
            }
            Event::Vault(event) => self.pass_on(event),
        }
    }

    fn pass_on(&mut self, event: kernel::Event) {
        if let kernel::Event::Frame(from, _) = event
            && !self.vault.situation().is_in_this_site(from)
        {
            let now = self.vault.now();
            self.policy().shared.silences.hear(now, from);
        }
        match &event {
            kernel::Event::Frame(from, frame) if let Some(message) = frame.for_host() => {
                return self.receive(*from, message);
            }
            kernel::Event::Request(..) => self.note_request(),
            kernel::Event::Journal(_) => self.policy().shared.links.note_syncing(false),
            kernel::Event::Store(done) => {
                let (policy, at, _) = self.parts(done.log());
                let cx = &mut policy.shared.at(at);
                cx.shared.store_backlog[done.log()] -= 1;
                if done.ends_a_merge() {
                    let next = cx.shared.room.merged(done.log());
                    cx.queue(next);
                }
            }
            _ => {}
        }
        self.vault.handle(event);
    }

    fn receive(&mut self, from: Seat, message: &[u8]) {
        match postcard::from_bytes::<Message>(message) {
            _ if self.vault.has_halted() => {}
            Ok(message) if message.log() < LOGS => {
                let (policy, at, files) = self.parts(message.log());
                policy.receive(at, files, from, message);
            }
            _ => {
                let (policy, at, _) = self.parts(0);
                policy.shared.at(at).notice(kernel::Notice::BadFrame(from));
            }
        }
    }

    /// One that is taken shows that gateways are using this box. The test is too dear to make twice for each.
    fn note_request(&mut self) {
        let (at, policy) = (self.vault.situation(), self.vault.host().borrow());
        let is_noted = (policy.last_request).is_some_and(|last| at.now < last + at.tuning.tick / 8);
        if !is_noted && self.vault.takes_requests() {
            self.policy().last_request = Some(self.vault.now());
        }
    }

    /// Call after any number of events, and at `wake_at`.
    pub fn poll(&mut self) -> Vec<Effect> {
        self.vault.poll();
        self.policy().take_effects()
    }

    pub fn wake_at(&self) -> Duration {
        let relay = self.vault.host().borrow().relay.wake_at();
        let relay = relay.filter(|_| !self.vault.has_halted());
        self.vault.wake_at().min(relay.unwrap_or(Duration::MAX))
    }

    pub fn attention(&self) -> &Attention {
        &self.vault.host().borrow().shared.attention
    }

    /// When a nap must end, if the box may take one. It is `wake_at`, but a leader looks for batches at every beat.
    pub fn nap_until(&self, wake_at: Duration) -> Option<Duration> {
        let (at, policy) = (self.vault.situation(), self.vault.host().borrow());
        let beat = policy.leads.then(|| policy.beat.next(at, Duration::ZERO));
        (policy.shared.duty != Duty::Nothing && self.attention().is_fed(at))
            .then(|| wake_at.min(beat.unwrap_or(wake_at)))
    }

    /// For admission.
    pub fn pressure(&self) -> Pressure {
        let (at, policy) = (self.vault.situation(), self.vault.host().borrow());
        let boxes = at.linked.len() + 1;
        let state = self.vault.state();
        Pressure {
            serving: state.takes_requests() && policy.hindrance(at).is_none(),
            hears_a_majority: state.hears_a_majority(),
            backlog: (self.vault.late_attempts() * boxes) as f32 / FLEET_BACKLOG_ATTEMPTS as f32,
        }
    }

    pub fn contacts(&self) -> Contacts {
        let (at, policy) = (self.vault.situation(), self.vault.host().borrow());
        let now = self.vault.now();
        let age = |seat| match policy.shared.links.spoke_after(seat) {
            Some(then) => (seat, now.saturating_sub(then)),
            None => (seat, Duration::MAX),
        };
        Contacts {
            ages: at.peers().map(age).collect(),
            fresh_for: at.ticks(FRESH_CONTACT_TICKS),
            majority: at.charter.majority(),
        }
    }

    fn policy(&mut self) -> &mut Policy {
        self.vault.host_mut().borrow_mut()
    }

    fn parts(&mut self, log: usize) -> (&mut Policy, &Situation, Files<'_>) {
        let (host, at, files) = self.vault.with_files(log);
        (host.borrow_mut(), at, files)
    }
}
