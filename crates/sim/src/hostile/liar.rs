//! The honest policy, wrapped in one that gives the kernel false answers.

use std::borrow::{Borrow, BorrowMut};
use std::cell::RefMut;
use std::collections::BTreeSet;
use std::time::Duration;

use hushvault_box::policy::Policy;
use hushvault_kernel::host::{Candidacy, Effect, Host, Lead, Pace, Repairs};
use hushvault_kernel::order::Incarnation;
use hushvault_kernel::segments::Partition;
use hushvault_kernel::{Files, Gap, Parcel, Seat, Situation, Wire};

use super::{Gang, Hosts, Lie, hoard};
use crate::agenda::{millis, seconds};

/// Without habits it only passes things on.
pub struct Liar {
    policy: Policy,
    machine: usize,
    hosts: Hosts,
}

impl Liar {
    pub fn new(machine: usize, hosts: &Hosts) -> Self {
        Self {
            policy: Policy::default(),
            machine,
            hosts: hosts.clone(),
        }
    }

    fn gang(&self) -> RefMut<'_, Gang> {
        (*self.hosts).borrow_mut()
    }

    fn lies(&self, lie: Lie) -> bool {
        self.gang().lies(self.machine, lie)
    }

    /// Keeps a copy of each, and tries to give it to other boxes than it is for.
    fn overhear(&self, at: &Situation, parcels: &[Parcel]) {
        let gang = &mut *self.gang();
        if !gang.is_hostile(self.machine) {
            return;
        }
        for parcel in parcels {
            hoard(&mut gang.parcels, parcel.clone(), &mut gang.dice);
            gang.unheard.push(parcel.clone());
            if gang.lies(self.machine, Lie::ReaddressParcel) && parcel.from() == at.me {
                for _ in 0..3 {
                    let to = gang.name(at.charter.seats.len());
                    let is_silenced = gang.silenced[parcel.log()] == Some(to.seat());
                    let copy = parcel
                        .readdressed(to)
                        .filter(|it| !is_silenced || it.append().is_none());
                    let frame = copy.map(Wire::direct);
                    gang.outbox.extend(frame.map(|frame| (to.seat(), frame)));
                }
            }
        }
    }

    fn silences(&self, parcel: &Parcel, one: Incarnation) -> bool {
        let is_victim = self.gang().silenced[parcel.log()] == Some(one.seat());
        is_victim && self.lies(Lie::SilenceLeader)
    }

    /// What it lets the vault have in place of these.
    fn tamper(&self, at: &Situation, mut parcels: Vec<Parcel>) -> Vec<Parcel> {
        if self.lies(Lie::ReplayParcel) {
            let old = self.gang().old_parcels(at.charter.seats.len());
            parcels.extend(
                old.into_iter()
                    .map(|it| it.readdressed(at.me).unwrap_or(it)),
            );
        }
        match self.lies(Lie::JumbleParcels) {
            true => self.gang().jumble(parcels),
            false => parcels,
        }
    }

    /// Calls a few of the methods out of turn. It queues the jobs in order, so the disk must come to no harm.
    pub fn meddle_with(&mut self, at: &Situation, files: &mut Files) {
        while self.lies(Lie::MeddleWithFiles) {
            let (choice, through) = (self.gang().dice.below(8), files.through().index);
            let partition = Partition::ALL;
            match choice {
                0 => (files.load().into_iter())
                    .for_each(|job| self.policy.carry_out(at, Effect::Store(job))),
                1 | 2 => _ = files.cut_through(Gap { partition, through }),
                3 | 4 => files.expire_blocks(&[], u64::MAX),
                _ => files.flush_through(u64::MAX),
            }
        }
    }
}

impl Host for Liar {
    fn carry_out(&mut self, at: &Situation, mut effect: Effect) {
        match &mut effect {
            Effect::Route { parcels, fed_by } => {
                parcels.retain(|parcel| !self.silences(parcel, parcel.from()));
                self.overhear(at, parcels);
                parcels.retain(|parcel| !self.silences(parcel, parcel.to()));
                if self.lies(Lie::JumbleParcels) {
                    let gang = &mut *self.gang();
                    *parcels = gang.jumble(std::mem::take(parcels));
                    *fed_by = Some(gang.name(at.charter.seats.len()).seat());
                }
            }
            Effect::Relay(parcel, to) => {
                self.overhear(at, std::slice::from_ref(parcel));
                if self.lies(Lie::ReaddressParcel) {
                    to.extend([parcel.from(), self.gang().name(at.charter.seats.len())]);
                }
            }
            _ => {}
        }
        self.policy.carry_out(at, effect);
    }

    fn next_beat(&self, at: &Situation, early: Duration) -> Duration {
        if self.lies(Lie::AbsurdNumber) {
            Duration::MAX
        } else if self.lies(Lie::FalseBeat) {
            (at.now + self.gang().dice.any_scale_up_to(seconds(1))).saturating_sub(millis(50))
        } else {
            self.policy.next_beat(at, early)
        }
    }

    fn unbundle(&mut self, at: &Situation, from: Seat, parcels: Vec<Parcel>) -> Vec<Parcel> {
        self.overhear(at, &parcels);
        let own = self.policy.unbundle(at, from, parcels);
        self.tamper(at, own)
    }

    fn release(&mut self, at: &Situation) -> Vec<Parcel> {
        let own = self.policy.release(at);
        // Each parcel can cause another poll, which would release more.
        let is_hostile = self.gang().is_hostile(self.machine);
        match is_hostile && self.gang().dice.chance(0.1) {
            true => self.tamper(at, own),
            false => own,
        }
    }

    fn pace(&mut self, at: &Situation, lead: Lead) -> Vec<(Incarnation, Pace)> {
        let mut paces = self.policy.pace(at, lead);
        if let Some(heir) = self.gang().heir {
            paces.retain(|(_, pace)| !matches!(pace, Pace::HandOver));
            paces.push((heir, Pace::HandOver));
        }
        while self.lies(Lie::FalsePace) {
            let gang = &mut *self.gang();
            let pace = match gang.dice.below(10) {
                0..3 => Pace::Window(gang.dice.pick(&[0, 1, 2, 10_000])),
                3..6 => Pace::Probe,
                6..9 => Pace::Resend,
                _ if gang.dice.chance(0.3) => Pace::StepDown,
                _ => Pace::HandOver,
            };
            paces.push((gang.name(at.charter.seats.len()), pace));
        }
        if self.lies(Lie::AbsurdNumber) {
            let who = self.gang().name(at.charter.seats.len());
            paces.push((who, Pace::Window(usize::MAX)));
        }
        paces
    }

    fn wait_to_stand(&mut self, at: &Situation, own: Candidacy) -> usize {
        match self.lies(Lie::FalseRank) {
            true => self.gang().dice.pick(&[0, 0, 7, usize::MAX]),
            false => self.policy.wait_to_stand(at, own),
        }
    }

    fn is_fit_to_lead(&self, at: &Situation, seat: Seat) -> bool {
        self.policy.is_fit_to_lead(at, seat) != self.lies(Lie::FalseRank)
    }

    fn reached_by(&self, at: &Situation, seat: Seat) -> BTreeSet<Seat> {
        self.policy.reached_by(at, seat)
    }

    fn poll_files(&mut self, at: &Situation, mut files: Files) {
        // A job causes a poll too.
        let is_hostile = self.gang().is_hostile(self.machine);
        if is_hostile && self.gang().dice.chance(0.05) {
            self.meddle_with(at, &mut files);
        }
        if !self.lies(Lie::NeglectFiles) {
            self.policy.poll_files(at, files);
        }
    }

    fn tick_files(&mut self, at: &Situation, mut files: Files) {
        self.meddle_with(at, &mut files);
        if !self.lies(Lie::NeglectFiles) {
            self.policy.tick_files(at, files);
        }
    }

    fn repairs(&self, log: usize) -> Repairs {
        let truth = self.policy.repairs(log);
        if self.lies(Lie::VouchFalsely) {
            Repairs::default()
        } else if self.lies(Lie::FalseRepairs) {
            Repairs {
                missing: 7,
                unavailable: u64::MAX,
                missing_chain_bytes: u64::MAX,
                seconds_left: Some(u64::MAX),
            }
        } else {
            truth
        }
    }
}

impl Borrow<Policy> for Liar {
    fn borrow(&self) -> &Policy {
        &self.policy
    }
}

impl BorrowMut<Policy> for Liar {
    fn borrow_mut(&mut self) -> &mut Policy {
        &mut self.policy
    }
}
