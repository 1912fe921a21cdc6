//! Everything that goes wrong. Each fault schedules its own end.

use std::fmt;
use std::time::Duration;

use hushvault_kernel::LOGS;

use super::agenda::{millis, seconds};
use super::hardware::{Hardware, Image};
use super::load::Absence;
use super::machine::{Machine, Tampered};
use super::network::Weather;
use super::plan::Plot;
use super::tamper;
use super::world::{Checked, Happening, World};

/// The longest that a fault lasts.
const LONGEST: Duration = seconds(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Crash,
    PowerCut,
    FleetPowerCut,
    Pause,
    ClockJump,
    WrongTimeOfDay,
    TicketsExpire,
    Partition,
    OneWayPartition,
    RandomCuts,
    BadNetwork,
    SlowDisk,
    FailingDisk,
    OldDisk,
    EmptyDisk,
    SplicedDisk,
    DamagedDisk,
    DiskEditedWhileRunning,
    Clone,
    OldMachine,
    FalseOrder,
    RivalOrders,
    ReplayedOrder,
    /// The link between two sites is cut or slow. Only seeds on a map have it.
    OneLink,
}

/// Points in a box's work at which a fault can lie in wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Proposal,
    JournalJob,
    StoreJob,
    Answer,
    /// Elections, seat swaps, snapshots and the steps of a reopening all give notice.
    Notice,
    Order,
}

pub enum FaultEvent {
    Next,
    Strike(Fault, Vec<usize>),
    Restart(usize),
    Resume(usize),
    Heal(Vec<(usize, usize)>),
    QuickenLink([usize; 2]),
    ClearWeather,
    QuickenDisk(usize),
    SetClock(usize),
    /// Restarts the machine if its disk is still failing.
    Repair(usize),
}

#[derive(Default)]
pub struct Operator {
    pub at_large: bool,
    /// When the last fault so far will have ended.
    pub quiet_at: Duration,
    /// A majority of the disks was unsound at one time, so every copy of some record may be gone.
    pub may_have_lost_records: bool,
    /// Under load, all that have been and all that are planned.
    pub absences: Vec<Absence>,
    traps: Vec<(Moment, Fault)>,
    /// Copies of every founding machine, each set taken at one instant.
    backups: Vec<Vec<Backup>>,
}

struct Backup {
    hardware: Hardware,
    tampered: Option<Tampered>,
}

impl Fault {
    /// Those that a seed draws from. One more would change every seed.
    #[rustfmt::skip]
    pub const ALL: [Self; 23] = [
        Self::Crash, Self::PowerCut, Self::FleetPowerCut, Self::Pause, Self::ClockJump, Self::Partition,
        Self::OneWayPartition, Self::RandomCuts, Self::BadNetwork, Self::SlowDisk, Self::FailingDisk,
        Self::OldDisk, Self::EmptyDisk, Self::SplicedDisk, Self::DamagedDisk, Self::DiskEditedWhileRunning,
        Self::Clone, Self::OldMachine, Self::FalseOrder, Self::RivalOrders, Self::ReplayedOrder,
        Self::WrongTimeOfDay, Self::TicketsExpire,
    ];

    pub fn fits(self, plot: Plot) -> bool {
        match self {
            Self::Clone | Self::OldMachine => plot == Plot::CopiedChips,
            Self::FalseOrder | Self::RivalOrders => plot == Plot::AnythingGoes,
            Self::FleetPowerCut => plot != Plot::MajoritySurvives,
            _ => true,
        }
    }

    fn tampers(self) -> bool {
        use Fault::*;
        matches!(
            self,
            OldDisk | EmptyDisk | SplicedDisk | DamagedDisk | DiskEditedWhileRunning | OldMachine
        )
    }

    fn unseats(self) -> bool {
        use Fault::*;
        matches!(self, Crash | PowerCut | FailingDisk | Clone)
            || self.tampers() && self != DiskEditedWhileRunning
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

impl World {
    pub fn unleash_faults(&mut self) {
        self.operator.at_large = true;
        self.custodians.on_call = self.plan.plot == Plot::AnythingGoes;
        self.back_up();
        self.agenda.after(millis(100), Happening::Ceremony);
        self.within(self.plan.fault_gap, FaultEvent::Next);
    }

    pub fn fault_event(&mut self, event: FaultEvent) -> Checked {
        match event {
            FaultEvent::Next if self.operator.at_large => self.next_fault(),
            FaultEvent::Strike(fault, victims) if self.operator.at_large => {
                self.strike(fault, victims)
            }
            FaultEvent::Next | FaultEvent::Strike(..) => {}
            FaultEvent::Restart(machine) => self.start(machine)?,
            FaultEvent::Resume(machine) => self.resume(machine),
            FaultEvent::Heal(ways) => self.heal(&ways),
            FaultEvent::QuickenLink(sites) => drop(self.network.slow_links.remove(&sites)),
            FaultEvent::ClearWeather => self.network.weather = Weather::default(),
            FaultEvent::QuickenDisk(machine) => self.machines[machine].slow_disk = false,
            FaultEvent::SetClock(machine) => self.machines[machine].clock_error_s = 0,
            FaultEvent::Repair(machine) => {
                if self.machines[machine]
                    .process
                    .as_ref()
                    .is_some_and(|process| process.doomed)
                {
                    self.kill(machine);
                    self.start(machine)?;
                }
            }
        }
        Ok(())
    }

    /// Springs a trap that waits for this moment, mostly on the box that reached it.
    pub fn reach(&mut self, moment: Moment, machine: usize) {
        let Some(at) = self
            .operator
            .traps
            .iter()
            .position(|(awaited, _)| *awaited == moment)
        else {
            return;
        };
        if self.dice.chance(0.3) {
            let (_, fault) = self.operator.traps.swap_remove(at);
            let victims = if self.dice.chance(0.6) {
                vec![machine]
            } else {
                self.choose_victims()
            };
            let longest = self.dice.pick(&[
                Duration::ZERO,
                self.plan.disk_latency,
                4 * self.plan.latency,
            ]);
            let delay = self.dice.up_to(longest);
            self.agenda
                .after(delay, Happening::Fault(FaultEvent::Strike(fault, victims)));
        }
    }

    fn next_fault(&mut self) {
        use Moment::*;
        if self.dice.chance(0.2) {
            self.back_up();
        }
        let fault = self.dice.pick(&self.plan.faults);
        if self.dice.chance(0.5) {
            let moment = self.dice.pick(&[
                Proposal, JournalJob, StoreJob, Answer, Notice, Notice, Order,
            ]);
            self.operator.traps.push((moment, fault));
        } else {
            let victims = self.choose_victims();
            self.strike(fault, victims);
        }
        let gap = self.dice.up_to(2 * self.plan.fault_gap);
        self.agenda.after(gap, Happening::Fault(FaultEvent::Next));
    }

    fn back_up(&mut self) {
        let founding = &self.machines[..self.plan.boxes];
        let copy = |machine: &Machine| Backup {
            hardware: machine.hardware.duplicate(),
            tampered: machine.tampered,
        };
        self.operator
            .backups
            .push(founding.iter().map(copy).collect());
    }

    pub fn choose_victims(&mut self) -> Vec<usize> {
        let (all, one) = (0..self.machines.len(), self.dice.below(self.machines.len()));
        let site = |machine: usize| self.charter.site_of(self.machines[machine].seat);
        let count = match self.dice.below(10) {
            0..2 => 1,
            2..5 => {
                let log = self.dice.below(LOGS);
                return vec![
                    self.status(one)
                        .and_then(|status| status.logs[log].leader)
                        .map_or(one, usize::from),
                ];
            }
            5 => return all.filter(|machine| site(*machine) == site(one)).collect(),
            6 | 7 => self.plan.minority(),
            8 => self.dice.within(1..=all.len()),
            _ => self.dice.pick(&[self.plan.majority(), all.len()]),
        };
        self.dice.sample(all, count)
    }

    fn strike(&mut self, fault: Fault, mut victims: Vec<usize>) {
        self.spare_as_planned(fault, &mut victims);
        if victims.is_empty() {
            return;
        }
        self.trace(format_args!("FAULT {fault} on {victims:?}"));
        super::totals::count(&mut self.totals.faults, fault);
        match fault {
            Fault::FleetPowerCut => {
                (0..self.machines.len())
                    .for_each(|machine| self.strike_machine(Fault::PowerCut, machine, 0));
            }
            Fault::Partition | Fault::OneWayPartition | Fault::RandomCuts => {
                self.partition(fault, &victims)
            }
            Fault::OneLink => self.strike_a_link(victims[0]),
            Fault::BadNetwork => {
                let [loss, repeat, delay] =
                    [(); 3].map(|()| self.dice.pick(&[0.0, 0.02, 0.1, 0.4]));
                self.network.weather = Weather {
                    loss,
                    repeat,
                    delay,
                };
                self.lasts(FaultEvent::ClearWeather);
            }
            Fault::TicketsExpire => self.let_tickets_expire(),
            Fault::FalseOrder => self.sign_false_order(),
            Fault::RivalOrders => self.sign_rival_orders(),
            Fault::ReplayedOrder => self.replay_order(),
            _ => {
                let backup = self.dice.below(self.operator.backups.len());
                victims
                    .into_iter()
                    .for_each(|machine| self.strike_machine(fault, machine, backup));
            }
        }
    }

    /// Keeps the fault within what the plan allows, so that the ending can demand service.
    pub fn spare_as_planned(&self, fault: Fault, victims: &mut Vec<usize>) {
        let mut keep_at_most = |mut spare: usize, costs: &dyn Fn(&Machine) -> bool| {
            victims.retain(|victim| {
                let cost = usize::from(costs(&self.machines[*victim]));
                spare
                    .checked_sub(cost)
                    .inspect(|left| spare = *left)
                    .is_some()
            });
        };
        if fault.unseats() && self.plan.plot == Plot::MajoritySurvives {
            keep_at_most(
                self.steady_seats().saturating_sub(self.plan.majority()),
                &Machine::is_steady,
            );
        }
        if fault.tampers() && !self.plan.any_disks {
            let spare = self.plan.minority().saturating_sub(self.tampered_disks());
            keep_at_most(spare, &|machine| !machine.is_unsound());
        }
    }

    fn strike_machine(&mut self, fault: Fault, index: usize, backup: usize) {
        let machine = &mut self.machines[index];
        match (fault, &mut machine.process) {
            (Fault::Pause, Some(process)) => {
                process.backlog.get_or_insert_default();
                self.lasts(FaultEvent::Resume(index));
            }
            (Fault::ClockJump, Some(process)) => {
                let longest = self.dice.pick(&[seconds(2), seconds(100_000)]);
                let jump = self.dice.up_to(longest);
                process.clock_offset.update(|offset| offset + jump);
                self.wiretap.leaps += jump;
            }
            (Fault::FailingDisk, Some(process)) => {
                process.doomed = true;
                machine.hardware.break_after(self.dice.below(12));
                self.lasts(FaultEvent::Repair(index));
            }
            (Fault::Pause | Fault::ClockJump | Fault::FailingDisk, None) => {}
            (Fault::WrongTimeOfDay, _) => {
                machine.clock_error_s =
                    self.dice.pick(&[-1, 1]) * self.dice.pick(&[599, 700, 700, 100_000]);
                self.lasts(FaultEvent::SetClock(index));
            }
            (Fault::SlowDisk, _) => {
                machine.slow_disk = true;
                self.lasts(FaultEvent::QuickenDisk(index));
            }
            (Fault::DiskEditedWhileRunning, _) => {
                let like =
                    self.dice
                        .pick(&[Fault::DamagedDisk, Fault::SplicedDisk, Fault::OldDisk]);
                self.tamper(like, index, backup);
            }
            (Fault::Clone, _) => self.clone_machine(index, backup),
            _ => {
                self.kill(index);
                if fault != Fault::Crash {
                    self.cut_power(index);
                }
                if fault.tampers() {
                    self.tamper(fault, index, backup);
                    if self.machines[index].hardware.spoil_final_marks() {
                        self.note("a chip had only the intent of its marks left");
                    }
                }
                self.lasts(FaultEvent::Restart(index));
            }
        }
    }

    /// The box is dead. On a TPM, half of all cuts come with enough warning for the last write.
    pub fn cut_power(&mut self, index: usize) {
        let hardware = &self.machines[index].hardware;
        hardware.cut_power(&mut self.dice);
        if self.charter.tpm.is_some() && self.dice.chance(0.5) {
            // With marks that are put back, an order that gives up exactness breaks promises, as its signers are told.
            let is_exposed = self.custodians.unspent().any(|it| it.order.inexact);
            hardware.miss_last_write(self.dice.chance(0.5) && !is_exposed);
            self.note("a TPM lost power with no warning");
        }
    }

    fn tamper(&mut self, fault: Fault, index: usize, backup: usize) {
        let (machine, backups) = (&mut self.machines[index], &self.operator.backups[backup]);
        let seat = usize::from(machine.seat);
        let donor = &backups[if self.dice.chance(0.8) {
            seat
        } else {
            self.dice.below(backups.len())
        }];
        let mut image = machine.hardware.image();
        match fault {
            Fault::OldDisk => image = donor.hardware.image(),
            Fault::SplicedDisk => {
                tamper::splice(&mut image, &donor.hardware.image(), &mut self.dice)
            }
            Fault::DamagedDisk => tamper::damage(&mut image, &mut self.dice),
            Fault::OldMachine => {
                (machine.hardware, machine.copied) = (backups[seat].hardware.duplicate(), true);
                image = machine.hardware.image();
            }
            _ => image = Image::new(),
        }
        machine.hardware.restore(image);
        let whole =
            fault == Fault::EmptyDisk || fault == Fault::OldDisk && donor.tampered.is_none();
        let unnoticed = machine.process.is_some();
        (machine.process.iter_mut()).for_each(|it| it.holes.are_excused = true);
        machine.tampered = Some(if whole && !unnoticed {
            Tampered::SetBack
        } else {
            Tampered::Damaged
        });
        self.operator.may_have_lost_records |= self.tampered_disks() > self.plan.minority();
    }

    fn clone_machine(&mut self, index: usize, backup: usize) {
        let seat = self.machines[index].seat;
        if self
            .machines
            .iter()
            .filter(|machine| machine.seat == seat)
            .count()
            > 1
        {
            return;
        }
        let original = &mut self.machines[index];
        original.copied = true;
        let old = &self.operator.backups[backup][usize::from(seat)].hardware;
        let hardware = self.dice.pick(&[&original.hardware, old]).duplicate();
        self.machines.push(Machine {
            copied: true,
            tampered: Some(Tampered::Damaged),
            ..Machine::new(seat, hardware)
        });
        self.within(millis(100), FaultEvent::Restart(self.machines.len() - 1));
    }

    pub fn partition(&mut self, fault: Fault, side: &[usize]) {
        let mut ways = self.ways_out_of(side);
        let back: Vec<_> = ways.iter().map(|&(from, to)| (to, from)).collect();
        match fault {
            Fault::OneWayPartition if self.dice.chance(0.5) => ways = back,
            Fault::OneWayPartition => {}
            Fault::RandomCuts => {
                ways = ways
                    .into_iter()
                    .chain(back)
                    .filter(|_| self.dice.chance(0.5))
                    .collect()
            }
            _ => ways.extend(back),
        }
        self.cut_for_a_time(ways);
    }

    /// The link from this machine's site to another, or all links but that site's.
    fn strike_a_link(&mut self, machine: usize) {
        let (own, all) = (self.site_of(machine), 0..self.machines.len());
        let (here, elsewhere): (Vec<_>, Vec<_>) = all.partition(|it| self.site_of(*it) == own);
        let far_end = self.dice.pick(&elsewhere);
        let other = self.site_of(far_end);
        if self.dice.chance(0.5) {
            let (sites, lag) = (
                [own.min(other), own.max(other)],
                self.dice.up_to(seconds(1)),
            );
            self.network.slow_links.insert(sites, lag);
            return self.lasts(FaultEvent::QuickenLink(sites));
        }
        let mut ways = self.ways_around(&here);
        ways.retain(|&(from, to)| self.site_of(from) == other || self.site_of(to) == other);
        match self.dice.below(4) {
            0 => ways.retain(|&(from, _)| self.site_of(from) == other),
            1 => {
                ways = Vec::from_iter(elsewhere.iter().flat_map(|it| self.ways_out_of(&[*it])));
                ways.retain(|&(from, to)| ![own, self.site_of(from)].contains(&self.site_of(to)));
            }
            _ => {}
        }
        self.cut_for_a_time(ways);
    }

    fn cut_for_a_time(&mut self, ways: Vec<(usize, usize)>) {
        self.network.cut(&ways);
        // Links either break or just fall silent.
        if self.dice.chance(0.4) {
            self.relink_within(seconds(1));
        }
        self.lasts(FaultEvent::Heal(ways));
    }

    pub fn ways_out_of(&self, side: &[usize]) -> Vec<(usize, usize)> {
        let others = || (0..self.machines.len()).filter(|other| !side.contains(other));
        side.iter()
            .flat_map(|&from| others().map(move |to| (from, to)))
            .collect()
    }

    /// In and out.
    pub fn ways_around(&self, side: &[usize]) -> Vec<(usize, usize)> {
        let ways = self.ways_out_of(side).into_iter();
        ways.flat_map(|(a, b)| [(a, b), (b, a)]).collect()
    }

    pub fn heal(&mut self, ways: &[(usize, usize)]) {
        self.trace(format_args!("a partition heals"));
        self.network.heal(ways);
        self.relink_within(millis(200));
    }

    pub fn resume(&mut self, machine: usize) {
        let (now, Some(address)) = (self.now(), self.address(machine)) else {
            return;
        };
        let Some(process) = &mut self.machines[machine].process else {
            return;
        };
        let Some(backlog) = process.backlog.take() else {
            return;
        };
        process.resumed_at = now;
        self.trace(format_args!("box {machine} resumes"));
        for input in backlog {
            self.agenda
                .after(Duration::ZERO, Happening::Input(address, input));
        }
    }

    pub fn tampered_disks(&self) -> usize {
        self.machines
            .iter()
            .filter(|machine| machine.is_unsound())
            .count()
    }

    pub fn lasts(&mut self, end: FaultEvent) {
        let halvings = self.dice.pick(&[0, 0, 1, 1, 2, 5]);
        self.within(LONGEST / (1 << halvings), end);
    }

    fn within(&mut self, longest: Duration, event: FaultEvent) {
        let delay = self.dice.up_to(longest);
        self.operator.quiet_at = self.operator.quiet_at.max(self.now() + delay);
        self.agenda.after(delay, Happening::Fault(event));
    }
}
