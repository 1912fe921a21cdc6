//! Amendments, honest and otherwise: top-ups, new custodians, new issuers of tokens, and new chips with the
//! retired ones left running.
//!
//! They come on top of a seed's other faults, and only in runs that ask for them.

use std::collections::{BTreeMap, BTreeSet};

use hushvault_kernel::amendment::{Amendment, InForce, Provision};
use hushvault_kernel::budget::Budget;
use hushvault_kernel::formats::FORMATS;
use hushvault_kernel::hardware::Chip;
use hushvault_kernel::order::{Order, Reopening, Signed};
use hushvault_kernel::tuning::PERMIT_USES_IN_A_ROW;
use hushvault_kernel::{Seat, Status};

use super::agenda::{millis, seconds};
use super::faults::Fault;
use super::hardware::Hardware;
use super::machine::{Machine, Tampered};
use super::plan::Plot;
use super::process::Input;
use super::world::{Checked, Happening, World};
use hushvault_ops::ceremony::{self, Custodian};

/// A box goes on offering an amendment to log 0 for less than this.
const IN_DOUBT: std::time::Duration = seconds(4);

pub struct Amendments {
    /// The latest that any box has been seen to commit.
    pub latest: InForce,
    /// The amendments that led to it.
    carried_out: Vec<Signed<Amendment>>,
    /// The founding allowance, with every top-up that was signed.
    pub ever_allowed: u64,
    /// By log, by budget and by how many amendments it had carried out, the fewest and the most writes seen.
    writes: BTreeMap<(usize, usize, u32), (u64, u64)>,
    pub genuine: Vec<Signed<Amendment>>,
    /// New chips whose amendments are undecided, with the serials and the seats.
    crates: Vec<(u32, Seat, Hardware)>,
    retired_custodians: Vec<Custodian>,
    /// Eras for which only retired custodians have signed.
    pub usurped: BTreeSet<[u8; 32]>,
}

impl Amendments {
    pub fn new(latest: InForce) -> Self {
        let (genuine, crates, retired_custodians, usurped) = Default::default();
        Self {
            ever_allowed: latest.charter.allowance,
            latest,
            carried_out: Vec::new(),
            writes: BTreeMap::new(),
            genuine,
            crates,
            retired_custodians,
            usurped,
        }
    }

    /// Whether the standing permit is in force, or an amendment that may yet be committed would grant it.
    pub fn may_have_permit(&self) -> bool {
        let grants = |it: &Signed<Amendment>| {
            it.order.serial > self.latest.serial()
                && it.order.change == Provision::StandingPermit { granted: true }
        };
        self.latest.permit.is_granted || self.genuine.iter().any(grants)
    }

    /// The changes of custodians that the order's roster does not cover.
    pub fn successions(&self, order: &Reopening) -> Vec<Signed<Amendment>> {
        let covered = order.roster.as_ref().map_or(0, |roster| roster.serial);
        let later = self.carried_out.iter().skip(covered as usize);
        later
            .filter(|signed| matches!(signed.order.change, Provision::Custodians { .. }))
            .cloned()
            .collect()
    }
}

impl World {
    pub fn amend_somehow(&mut self) -> Checked {
        if !self.operator.at_large {
            return Ok(());
        }
        let hostile = self.plan.plot == Plot::AnythingGoes;
        match self.dice.below(12) {
            0 => self.forge_amendment(),
            1 => self.replay_amendment(),
            2 => (0..2).for_each(|_| self.amend()),
            3 if hostile => self.usurp()?,
            4 | 5 if hostile => self.reopen_with_retired_chips()?,
            _ => self.amend(),
        }
        let gap = self.dice.up_to(seconds(1));
        self.agenda.after(gap, Happening::Amendment);
        Ok(())
    }

    fn amend(&mut self) {
        let format = self.amendments.latest.format + 1;
        let change = match self.dice.below(6) {
            _ if FORMATS.includes(format) && self.dice.chance(0.3) => Provision::Format { format },
            0 | 3 if self.dice.chance(0.3) => Provision::Rotate,
            0 if self.dice.chance(0.2) => Provision::TopUpDeletions { deletions: 5 },
            0 if self.dice.chance(0.3) => Provision::WriteBudget {
                writes: self.dice.pick(&[0, 5, 10, 500]),
            },
            0 => Provision::TopUp {
                guesses: self.dice.pick(&[1, 5, 10]),
            },
            1 => {
                let heir = Custodian::new(self.dice.bytes());
                let custodians = vec![heir.public_key()];
                self.custodians.keys.push(heir);
                Provision::Custodians {
                    custodians,
                    threshold: 1,
                }
            }
            2 if self.charter.tpm.is_some() && self.dice.chance(0.6) => Provision::StandingPermit {
                // It signs for all later reopenings, and copies of chips would make a second majority for one.
                granted: self.dice.chance(0.8) && self.plan.plot != Plot::CopiedChips,
            },
            2 => Provision::Issuers {
                issuers: self.service.next_issuers(&mut self.dice),
            },
            _ => {
                let Some(change) = self.order_chip() else {
                    return;
                };
                change
            }
        };
        self.sign_amendment(change);
    }

    pub fn sign_amendment(&mut self, change: Provision) -> Signed<Amendment> {
        if let Provision::TopUp { guesses } = change {
            self.amendments.ever_allowed += guesses;
        }
        let signed = ceremony::sign(self.next_amendment(change), &self.custodians.keys);
        self.submit_amendment(&signed);
        self.amendments.genuine.push(signed.clone());
        signed
    }

    pub fn next_amendment(&self, change: Provision) -> Amendment {
        Amendment {
            fleet: self.keys.fleet(),
            serial: self.amendments.latest.serial() + 1,
            nonce: 0,
            change,
        }
    }

    /// Replacing a chip loses a box with its disk, so it keeps to the same limits as that fault.
    pub fn order_chip(&mut self) -> Option<Provision> {
        let room = self.machines.len() + self.amendments.crates.len() < 2 * self.plan.boxes;
        let in_office = (0..self.machines.len()).filter(|index| !self.machines[*index].superseded);
        let mut victims = self.dice.sample(in_office, 1);
        self.spare_as_planned(Fault::EmptyDisk, &mut victims);
        let old = &mut self.machines[victims
            .pop()
            .filter(|_| room && self.plan.plot != Plot::CopiedChips)?];
        old.condemned = true;
        let (seat, hardware) = (old.seat, Hardware::new(&mut self.dice));
        let change = Provision::NewChip {
            seat,
            chip: hardware.public_key(),
        };
        self.amendments
            .crates
            .push((self.amendments.latest.serial() + 1, seat, hardware));
        Some(change)
    }

    fn forge_amendment(&mut self) {
        let forged = self.next_amendment(Provision::TopUp { guesses: 666 });
        let mut forgers = self.amendments.retired_custodians.clone();
        forgers.push(Custodian::new(self.dice.bytes()));
        let mut signed = ceremony::sign(forged, &forgers);
        signed.signatures.extend(
            self.amendments
                .genuine
                .last()
                .into_iter()
                .flat_map(|it| &it.signatures),
        );
        self.note("an amendment was forged");
        self.submit_amendment(&signed);
    }

    fn replay_amendment(&mut self) {
        if let Some(signed) = self.dice.sample(&self.amendments.genuine, 1).pop().cloned() {
            self.note("an amendment was replayed");
            self.submit_amendment(&signed);
        }
    }

    pub fn submit_amendment(&mut self, signed: &Signed<Amendment>) {
        self.trace(format_args!("someone submits {:?}", signed.order));
        self.operator.quiet_at = self.operator.quiet_at.max(self.now() + IN_DOUBT);
        for receiver in self.dice.sample(self.running(), 2) {
            let (delay, input) = (
                self.dice.up_to(millis(20)),
                Input::Amendment(signed.clone().into()),
            );
            self.agenda.after(delay, Happening::Input(receiver, input));
        }
    }

    /// Retired custodians order a reopening, and say nothing of their removal.
    fn usurp(&mut self) -> Checked {
        if self.amendments.retired_custodians.is_empty() {
            return Ok(());
        }
        if self.plan.any_disks {
            (0..self.machines.len()).try_for_each(|index| self.forget_amendments(index))?;
        }
        let order = self.draft_blindly(&self.statuses());
        let Some(order) = order.filter(|order| order.era > self.custodians.highest_era()) else {
            return Ok(());
        };
        self.note("retired custodians signed an order");
        let order = Reopening {
            roster: None,
            successions: Vec::new(),
            ..order
        };
        self.amendments.usurped.insert(order.digest());
        self.submit_order(
            ceremony::sign(order, &self.amendments.retired_custodians),
            self.running(),
        );
        Ok(())
    }

    /// Restarts a box without the ledger of log 0, so that only its journal knows who is in office.
    fn forget_amendments(&mut self, index: usize) -> Checked {
        self.kill(index);
        let machine = &mut self.machines[index];
        let mut image = machine.hardware.image();
        image.retain(|name, _| !name.starts_with("block-0-"));
        machine.hardware.restore(image);
        machine.tampered = Some(Tampered::Damaged);
        self.operator.may_have_lost_records = true;
        self.start(index)
    }

    /// The operator gathers retired chips and the boxes that lag most, cut off from the rest, and careless
    /// custodians sign for the freshest copy among them.
    fn reopen_with_retired_chips(&mut self) -> Checked {
        let retired: Vec<_> = (0..self.machines.len())
            .filter(|at| self.machines[*at].superseded)
            .collect();
        for &index in &retired {
            self.machines[index].retired = false;
            self.start(index)?;
        }
        let mut side: Vec<(usize, Status)> = Vec::new();
        let mut candidates: Vec<_> = (0..self.machines.len())
            .filter_map(|at| Some((at, self.status(at)?)))
            .collect();
        candidates.sort_by_key(|(at, status)| (!retired.contains(at), status.marks.logs[0]));
        for (index, mut status) in candidates {
            let seat = status.incarnation.seat();
            if side.len() < self.plan.majority()
                && side
                    .iter()
                    .all(|(_, other)| other.incarnation.seat() != seat)
            {
                status.in_force = self.keys.founding().clone();
                status.logs.iter_mut().for_each(|log| log.objection = None);
                side.push((index, status));
            }
        }
        let (side, statuses): (Vec<_>, Vec<_>) = side.into_iter().unzip();
        let Some(order) = self
            .draft_blindly(&statuses)
            .filter(|_| !retired.is_empty())
        else {
            return Ok(());
        };
        self.note("an order named retired chips");
        self.partition(Fault::Partition, &side);
        self.relink();
        let reached = self
            .machines
            .iter()
            .map(|machine| machine.hardware.marks().era)
            .max()
            .unwrap_or(0);
        let era = order
            .era
            .max((self.custodians.highest_era() + self.dice.pick(&[0, 1])).min(reached + 1));
        self.sign_and_submit(Reopening { era, ..order }, self.running());
        Ok(())
    }

    /// Every box must carry out the same amendments, and only genuine ones.
    pub fn check_amendments(&mut self, index: usize, status: &Status) -> Checked {
        let process = self.machines[index].process.iter();
        let theirs = Vec::from_iter(
            process
                .flat_map(|it| it.engine.vault.amendments(0))
                .cloned(),
        );
        let seen = &self.amendments.carried_out;
        if theirs.len() != status.in_force.serial() as usize {
            return Err("has lost count of its amendments".into());
        }
        if seen
            .iter()
            .zip(&theirs)
            .any(|(seen, theirs)| seen != theirs)
        {
            return Err("has carried out a rival amendment".into());
        }
        if !theirs.iter().all(|one| {
            self.amendments
                .genuine
                .iter()
                .any(|genuine| genuine.order == one.order)
        }) {
            return Err("has carried out a forged amendment".into());
        }
        let named = theirs.iter().rev().find_map(|one| match &one.order.change {
            Provision::Issuers { issuers } => Some(issuers),
            _ => None,
        });
        if status.in_force.charter.issuers != *named.unwrap_or(&self.charter.issuers) {
            return Err("takes tokens from other issuers than the custodians last named".into());
        }
        for (number, log) in status.logs.iter().enumerate() {
            let figures = |budget| (log.spent[budget as usize], log.granted[budget as usize]);
            // An erasure that begins within the allowance may end past it. The wiretap checks what it charges.
            let (spent, granted) = figures(Budget::Allowance);
            if spent > granted + log.charged_by_erasures {
                return Err("has spent more than its allowance".into());
            }
            let (spent, granted) = figures(Budget::Deletions);
            if spent > granted {
                return Err("has deleted more than its budget".into());
            }
            for budget in [Budget::Writes, Budget::ExtraWrites] {
                let (spent, granted) = figures(budget);
                // The budget may have been set below what was written already.
                let (least, most) = self
                    .amendments
                    .writes
                    .entry((number, budget as usize, log.amendments))
                    .or_insert((u64::MAX, 0));
                *least = spent.min(*least);
                *most = spent.max(*most);
                if *most > granted.max(*least) {
                    return Err("has written more than its budget".into());
                }
            }
        }
        if !(self.amendments.usurped).is_disjoint(&self.wiretap.replay.orders_used) {
            return Err("has opened log 0 for retired custodians".into());
        }
        if status.era > self.custodians.served_era && self.amendments.may_have_permit() {
            self.end_outage();
        }
        if status.ready && self.wiretap.replay.permit_used.contains(&status.era) {
            self.note("the vault reopened under the standing permit");
            if !(1..=PERMIT_USES_IN_A_ROW).contains(&status.in_force.permit.uses) {
                return Err("serves under a permit that is uncounted or used up".into());
            }
        }
        let ordered = theirs
            .iter()
            .filter(|it| matches!(it.order.change, Provision::Format { .. }));
        if status.in_force.format != self.plan.format + ordered.count() as u16 {
            self.note("the fleet left format 5 by itself");
            if self.plan.upgraded_at.is_none_or(|at| at > self.now()) {
                return Err(
                    "has changed its format with no order, though a box may be unable to follow"
                        .into(),
                );
            }
        }
        let seen = &self.amendments.carried_out;
        if theirs.len() > seen.len() {
            self.note("an amendment was carried out");
            if !self.plan.resizes {
                self.amendments.latest = status.in_force.clone();
            }
            self.amendments.carried_out = theirs;
            self.service.follow(&status.in_force.charter.issuers);
            self.retire_custodians();
            self.unpack_chips()?;
        }
        Ok(())
    }

    fn retire_custodians(&mut self) {
        let in_office = |key: &Custodian| {
            self.amendments
                .latest
                .charter
                .custodians
                .contains(&key.public_key())
        };
        let successor = self.custodians.keys.iter().position(in_office).unwrap_or(0);
        self.amendments
            .retired_custodians
            .extend(self.custodians.keys.drain(..successor));
    }

    /// A new chip gets the fleet's secrets only from a box that knows its amendment to be committed.
    fn unpack_chips(&mut self) -> Checked {
        let latest = self.amendments.latest.clone();
        let decided: Vec<_> = self
            .amendments
            .crates
            .extract_if(.., |(serial, ..)| *serial <= latest.serial())
            .collect();
        for (_, seat, hardware) in decided {
            if latest.charter.seat_of(&hardware.public_key()).is_some() {
                self.install(seat, latest.tenure(seat).generation, hardware)?;
            }
        }
        for machine in &mut self.machines {
            machine.condemned = self
                .amendments
                .crates
                .iter()
                .any(|(_, seat, _)| *seat == machine.seat);
        }
        Ok(())
    }

    pub fn install(&mut self, seat: Seat, generation: u8, hardware: Hardware) -> Checked {
        self.note("a seat got a new chip");
        for index in 0..self.machines.len() {
            if self.machines[index].seat == seat {
                self.machines[index].superseded = true;
                let is_kept = self.hosts.borrow().is_hostile(index);
                if !is_kept && (!self.operator.at_large || self.dice.chance(0.5)) {
                    self.machines[index].retired = true;
                    self.kill(index);
                }
            }
        }
        let tampered = Some(Tampered::SetBack);
        self.machines.push(Machine {
            generation,
            tampered,
            ..Machine::new(seat, hardware)
        });
        self.operator.may_have_lost_records |= self.tampered_disks() > self.plan.minority();
        self.start(self.machines.len() - 1)
    }

    /// The audit needs guesses, so the custodians allow plenty. All five logs must hear of it unaided.
    pub fn top_up_for_the_audit(&mut self, owed: bool) -> Checked {
        let plenty = |world: &Self| {
            let level = |status: &Status| {
                status
                    .logs
                    .iter()
                    .all(|log| log.amendments == world.amendments.latest.serial())
            };
            world.amendments.latest.charter.allowance > 1000 && world.statuses().iter().all(level)
        };
        // A reopening may just have committed an amendment, and the next inspection will show its serial.
        self.run_for(millis(100))?;
        self.sign_amendment(Provision::TopUp { guesses: 100_000 });
        if owed {
            self.demand("a top-up did not reach every log", plenty)
        } else {
            self.run_for(seconds(1))
        }
    }
}
