//! What the parts of the policy share: the vault's situation, and the list of effects.

use std::ops::Deref;

use super::attention::Attention;
use super::links::Links;
use super::messages::{LogMessage, Message};
use super::room::Room;
use super::silences::Silences;
use super::tuning::BUSY_STORE_JOBS;
use super::upkeep::store::{Job, Task};
use super::words::Notice;
use crate::kernel::{JournalJob, LOGS, Outcome, RequestId, Seat, Situation, StoreJob, Wire};

/// What the engine leaves for the box to carry out.
pub enum Effect {
    Send(Seat, Wire),
    Outcome(RequestId, Outcome),
    /// Run it with `Journal::run`. Only one is under way at a time.
    Journal(JournalJob),
    /// Run those of each log in order, and checks beside them. The policy bounds how many wait.
    Store(Job),
    Notice(Notice),
}

/// What clients would lose if this box were slow. It decides how much the box lends to one that rebuilds.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Duty {
    /// It does not serve, perhaps because it is rebuilding too.
    #[default]
    Nothing,
    Votes,
    /// It leads a log, or is taking calls.
    Clients,
}

#[derive(Default)]
pub struct Shared {
    pub effects: Vec<Effect>,
    pub duty: Duty,
    /// Each log's store jobs that are not yet done, but for checks.
    pub store_backlog: [usize; LOGS],
    /// For each log, the peer of each request for pages that is on its way.
    pub lenders: [Vec<Seat>; LOGS],
    pub attention: Attention,
    pub links: Links,
    pub silences: Silences,
    pub room: Room<StoreJob>,
}

pub struct Context<'a> {
    pub situation: &'a Situation,
    pub shared: &'a mut Shared,
}

impl Shared {
    pub fn at<'a>(&'a mut self, situation: &'a Situation) -> Context<'a> {
        Context {
            situation,
            shared: self,
        }
    }
}

impl Context<'_> {
    pub fn push(&mut self, effect: Effect) {
        if let Effect::Store(job) = &effect
            && !job.is_a_check()
        {
            self.shared.store_backlog[job.log()] += 1;
        }
        self.shared.effects.push(effect);
    }

    /// The vault's frames go round a link that is not sound. A host's own are about that link, or can go elsewhere.
    pub fn send(&mut self, to: Seat, frame: Wire) {
        if frame.for_host().is_some() {
            return self.send_directly(to, frame);
        }
        // A leader tells itself of its commits too. It has no link to itself, so that would go by a neighbour.
        if to == self.me.seat() {
            return;
        }
        let detour = self.shared.links.detour(self, to);
        let bypass = self.shared.silences.bypass(self, to);
        for between in detour
            .into_iter()
            .chain(bypass.filter(|_| bypass != detour))
        {
            self.shared.attention.pay(self.situation, between);
            self.send_directly(between, frame.clone().detour(self.me.seat(), to));
        }
        if detour.is_none() {
            self.shared.silences.keep(self.situation, to, &frame);
            self.send_directly(to, frame);
        }
    }

    /// What comes back on that link must not wait for the end of a nap.
    pub fn send_urgently(&mut self, to: Seat, frame: Wire) {
        self.shared.attention.pay(self.situation, to);
        self.send(to, frame);
    }

    pub fn send_directly(&mut self, to: Seat, frame: Wire) {
        if self.linked.contains(&to) {
            self.push(Effect::Send(to, frame));
        }
    }

    /// To that box's host.
    pub fn say(&mut self, to: Seat, log: usize, message: LogMessage) {
        self.send_urgently(to, Wire::of_host(&Message::Log(log as u8, message)));
    }

    pub fn say_to_all(&mut self, log: usize, message: LogMessage) {
        let frame = Wire::of_host(&Message::Log(log as u8, message));
        for &to in &self.situation.linked {
            self.send_urgently(to, frame.clone());
        }
    }

    pub fn queue(&mut self, jobs: impl IntoIterator<Item = StoreJob>) {
        for job in jobs {
            self.push(Effect::Store(Job::Vault(job)));
        }
    }

    pub fn store(&mut self, log: usize, task: Task) {
        self.push(Effect::Store(Job::Upkeep(log, task)));
    }

    /// Work that can wait does so while this is true.
    pub fn store_is_busy(&self, log: usize) -> bool {
        self.shared.store_backlog[log] > BUSY_STORE_JOBS
    }

    pub fn notice(&mut self, notice: impl Into<Notice>) {
        self.push(Effect::Notice(notice.into()));
    }
}

impl Deref for Context<'_> {
    type Target = Situation;

    fn deref(&self) -> &Situation {
        self.situation
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::fixtures::situation;

    #[test]
    fn a_frame_for_this_box_itself_does_not_go_round_by_another() {
        let (mut shared, at) = (Shared::default(), situation(3));
        while shared.links.detour(&at, 0).is_none() {
            for (peer, mut report) in shared.links.tick(&at) {
                (report.echo, report.reaches) = (Some((report.sent, 0)), vec![0]);
                shared.links.hear(at.now, peer, report);
            }
        }
        let frame = Wire::bundle(Vec::new());
        shared.at(&at).send(0, frame.clone());
        assert!(shared.effects.is_empty());
        shared.at(&at).send(1, frame);
        assert!(matches!(shared.effects[..], [Effect::Send(1, _)]));
    }
}
