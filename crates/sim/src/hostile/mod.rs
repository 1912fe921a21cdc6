//! Hosts that lie. The claim under test: a host may stop the service, and breaks no other promise.
//!
//! A host does here only what a real one can do through `hushvault-platform`. It gives false answers to the kernel
//! ([`liar`]), mishandles what passes through it ([`traffic`], [`jobs`]), and makes events up ([`meddling`]). Every
//! watch of safety stays on. When the storm ends the hosts reform and their boxes restart, and service is owed as ever.

mod jobs;
mod liar;
mod meddling;
mod scheme;
mod traffic;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::rc::Rc;
use std::time::Duration;

use hushvault_box::policy::Engine;
use hushvault_kernel::order::Incarnation;
use hushvault_kernel::{LOGS, Parcel, Seat, Wire};
use strum::IntoEnumIterator;

pub use self::liar::Liar;
use super::agenda::{millis, seconds};
use super::dice::Dice;
use super::faults::{Fault, FaultEvent};
use super::hardware::Image;
use super::machine::Tampered;
use super::totals::count;
use super::world::{Checked, Happening, World};

/// Of frames, and of parcels.
const HOARD: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumIter)]
pub enum Lie {
    DropFrame,
    DelayFrame,
    RepeatFrame,
    MisdirectFrame,
    MisattributeFrame,
    FeedFrameBack,
    ReplayFrame,
    DamageMessage,
    InventMessage,
    DenyRecords,
    FalseLink,
    JumbleParcels,
    SilenceLeader,
    ReaddressParcel,
    ReplayParcel,
    FalseBeat,
    FalsePace,
    FalseRank,
    FalseRepairs,
    NeglectFiles,
    MeddleWithFiles,
    DelayJob,
    WithholdJob,
    DelayResult,
    DelayCall,
    DelayOutcome,
    SwapOutcomes,
    SwapRecords,
    PollLate,
    FalseStop,
    // These can cost a box its own copy of something, so its disk counts as tampered with.
    VouchFalsely,
    JumbleJobs,
    SwapResults,
    FalseDisk,
    // These, and `SwapResults`, are known to make the kernel panic.
    ReuseRequestId,
    AbsurdNumber,
}

impl Lie {
    fn spoils_the_disk(self) -> bool {
        (Self::VouchFalsely..Self::ReuseRequestId).contains(&self)
    }

    fn is_fatal(self) -> bool {
        self >= Self::ReuseRequestId || self == Self::SwapResults
    }

    /// Others have more effect in a vault that still serves.
    fn hinders(self) -> bool {
        use Lie::*;
        matches!(
            self,
            DropFrame
                | DelayFrame
                | MisdirectFrame
                | JumbleParcels
                | FalseLink
                | FalseBeat
                | FalsePace
                | FalseRank
                | WithholdJob
                | PollLate
                | FalseStop
        )
    }

    /// A box that soon stops tests little, so the lies that stop it are rare.
    fn chances(self) -> &'static [f64] {
        match self {
            Self::FalseStop | Self::AbsurdNumber => &[0.002],
            Self::WithholdJob => &[0.002, 0.02],
            Self::DropFrame | Self::DelayFrame | Self::MisdirectFrame => &[0.01, 0.05, 0.3],
            Self::SilenceLeader => &[1.0],
            Self::DelayOutcome | Self::SwapOutcomes | Self::SwapResults => &[0.5],
            _ => &[0.02, 0.1, 0.5],
        }
    }
}

/// The lies that one host tells, each with its chance at every occasion.
type Habits = BTreeMap<Lie, f64>;

/// All hostile hosts together. They share what they have seen, and remember it when their boxes restart.
pub struct Gang {
    dice: Dice,
    /// By machine.
    habits: BTreeMap<usize, Habits>,
    frames: Vec<(Seat, Wire)>,
    parcels: Vec<Parcel>,
    records: Vec<Vec<u8>>,
    /// Some box's ledger files, as they once were.
    files: Image,
    /// Every incarnation that has started, the oldest first.
    names: Vec<Incarnation>,
    /// For each log, a box whose entries they keep from the others, and theirs from it. It soon has a tail to lose.
    silenced: [Option<Seat>; LOGS],
    /// Whom they all want to lead.
    heir: Option<Incarnation>,
    /// These three wait for the world to take them.
    told: Vec<Lie>,
    outbox: Vec<(Seat, Wire)>,
    unheard: Vec<Parcel>,
}

pub type Hosts = Rc<RefCell<Gang>>;

pub enum HostEvent {
    /// Some hosts take up new habits, or drop them.
    Turn,
    Meddle,
    Panicked(super::machine::Address),
}

impl Gang {
    pub fn new(seed: u64) -> Hosts {
        Rc::new(RefCell::new(Self {
            // Dice of their own leave a run without them as it was.
            dice: Dice::new(!seed),
            habits: BTreeMap::new(),
            frames: Vec::new(),
            parcels: Vec::new(),
            records: Vec::new(),
            files: Default::default(),
            names: Vec::new(),
            silenced: [None; LOGS],
            heir: None,
            told: Vec::new(),
            outbox: Vec::new(),
            unheard: Vec::new(),
        }))
    }

    pub fn is_hostile(&self, machine: usize) -> bool {
        self.habits.contains_key(&machine)
    }

    fn lies(&mut self, machine: usize, lie: Lie) -> bool {
        let chance = self.habits.get(&machine).and_then(|it| it.get(&lie));
        let lies = self.dice.chance(chance.copied().unwrap_or(0.0));
        self.told.extend(lies.then_some(lie));
        lies
    }

    /// Mostly one of the last few, which are likely to be running.
    fn name(&mut self, boxes: usize) -> Incarnation {
        let seat = self.dice.below(boxes) as Seat;
        let latest = self.names.iter().rfind(|it| it.seat() == seat).copied();
        let latest = latest.filter(|_| self.dice.chance(0.8));
        latest.unwrap_or_else(|| self.dice.pick(&self.names))
    }

    fn old_parcels(&mut self, boxes: usize) -> Vec<Parcel> {
        let old = |_| {
            let parcel = recall(&self.parcels, &mut self.dice)?;
            let to = self.name(boxes);
            Some(parcel.readdressed(to).unwrap_or(parcel))
        };
        (0..4).filter_map(old).collect()
    }

    /// Drops and repeats some, and shuffles the rest.
    fn jumble<T: Clone>(&mut self, all: Vec<T>) -> Vec<T> {
        let count = self.dice.within(0..=2 * all.len());
        self.dice.sample([all.clone(), all].concat(), count)
    }

    fn draw_habits(&mut self, may_spoil: bool, is_reckless: bool) -> Habits {
        let (share, may_hinder) = self.dice.pick(&[
            (0.1, true),
            (0.3, true),
            (0.7, true),
            (0.4, false),
            (0.8, false),
        ]);
        let mut habits = Habits::new();
        for lie in Lie::iter() {
            let chance = self.dice.pick(lie.chances());
            let may = (may_spoil || !lie.spoils_the_disk()) && (is_reckless || !lie.is_fatal());
            if self.dice.chance(share) && may && (may_hinder || !lie.hinders()) {
                habits.insert(lie, chance);
            }
        }
        habits
    }
}

/// The newest comes last. Some that are very old stay.
fn hoard<T>(kept: &mut Vec<T>, one: T, dice: &mut Dice) {
    if kept.len() == HOARD {
        let oldest = if dice.chance(0.02) { 0 } else { HOARD / 2 };
        kept.remove(dice.within(oldest..=HOARD - 1));
    }
    kept.push(one);
}

fn recall<T: Clone>(kept: &[T], dice: &mut Dice) -> Option<T> {
    let span = kept.len().min(dice.pick(&[10, HOARD / 2, HOARD]));
    (span > 0).then(|| kept[kept.len() - 1 - dice.below(span)].clone())
}

impl World {
    pub fn unleash_hosts(&mut self) {
        self.turn_hosts();
        self.agenda
            .after(Duration::ZERO, Happening::Host(HostEvent::Meddle));
    }

    pub fn host_event(&mut self, event: HostEvent) -> Checked {
        match event {
            HostEvent::Turn if self.operator.at_large => self.turn_hosts(),
            HostEvent::Meddle if self.operator.at_large => {
                self.running()
                    .into_iter()
                    .try_for_each(|it| self.meddle(it))?;
                if self.dice.chance(0.03) {
                    self.silence_a_leader();
                }
                let gap = self.dice.up_to(millis(30));
                self.agenda.after(gap, Happening::Host(HostEvent::Meddle));
            }
            HostEvent::Panicked(address) if self.address(address.machine) == Some(address) => {
                self.kill(address.machine);
                self.lasts(FaultEvent::Restart(address.machine));
            }
            _ => {}
        }
        Ok(())
    }

    fn turn_hosts(&mut self) {
        let mut victims = match self.dice.chance(0.5) {
            true => (0..self.machines.len()).collect(),
            false => self.choose_victims(),
        };
        let may_spoil = self.dice.chance(0.3);
        if may_spoil {
            self.spare_as_planned(Fault::DiskEditedWhileRunning, &mut victims);
        }
        // Where a panic ends the process, it would end the simulation too.
        let is_reckless = self.dice.chance(0.1) && cfg!(panic = "unwind");
        let habits = self.hosts.borrow_mut().draw_habits(may_spoil, is_reckless);
        if self.dice.chance(0.5) {
            self.hosts.borrow_mut().habits.clear();
        }
        self.trace(format_args!("HOSTS {victims:?} take up {habits:?}"));
        victims
            .into_iter()
            .for_each(|index| self.corrupt(index, habits.clone()));
        let longest = self.dice.pick(&[seconds(2), seconds(5), seconds(40)]);
        let spell = self.dice.up_to(longest);
        self.agenda.after(spell, Happening::Host(HostEvent::Turn));
    }

    fn silence_a_leader(&mut self) {
        let (log, witness) = (self.dice.below(LOGS), self.dice.below(self.machines.len()));
        let leader = self.status(witness).and_then(|it| it.logs[log].leader);
        self.hosts.borrow_mut().silenced[log] = leader.filter(|_| self.dice.chance(0.5));
    }

    fn corrupt(&mut self, index: usize, habits: Habits) {
        self.hosts.borrow_mut().habits.insert(index, habits);
        self.suspect(index);
    }

    /// Call when a box starts.
    pub fn enlist(&mut self, index: usize) {
        let name = self.process(index).engine.vault.situation().me;
        self.hosts.borrow_mut().names.push(name);
        self.suspect(index);
    }

    fn suspect(&mut self, index: usize) {
        let (gang, machine) = (self.hosts.borrow(), &mut self.machines[index]);
        let Some(habits) = gang.habits.get(&index) else {
            return;
        };
        if let Some(process) = &mut machine.process {
            process.has_lied = true;
        }
        if habits.keys().any(|lie| lie.spoils_the_disk()) {
            machine.tampered = Some(Tampered::Damaged);
            self.operator.may_have_lost_records |= self.tampered_disks() > self.plan.minority();
        }
    }

    pub fn reform_hosts(&mut self) -> Checked {
        self.hosts.borrow_mut().habits.clear();
        self.hosts.borrow_mut().heir = None;
        let mut liars = self.running();
        liars.retain(|it| self.process(it.machine).has_lied);
        liars.iter().for_each(|it| self.kill(it.machine));
        liars.iter().try_for_each(|it| self.start(it.machine))
    }

    pub fn lies(&mut self, index: usize, lie: Lie) -> bool {
        let lies = self.plan.hostile && self.hosts.borrow_mut().lies(index, lie);
        if lies {
            self.trace(format_args!("host {index}: {lie}"));
        }
        lies
    }

    /// A panic stops a box whose own host has lied. In any other box it fails the run.
    pub fn drive<T>(
        &mut self,
        index: usize,
        work: impl FnOnce(&mut Engine<Liar>) -> T,
    ) -> Option<T> {
        let process = self.process(index);
        if !process.has_lied {
            return Some(work(&mut process.engine));
        }
        if process.has_panicked {
            return None;
        }
        let result = panic::catch_unwind(AssertUnwindSafe(|| work(&mut process.engine)));
        process.has_panicked = result.is_err();
        self.follow_up(index);
        let panic = match result {
            Ok(value) => return Some(value),
            Err(panic) => panic,
        };
        let words = panic.downcast_ref::<String>().map(String::as_str);
        let words = words.or(panic.downcast_ref::<&str>().copied());
        let words = words.unwrap_or_default().replace(char::is_numeric, "");
        self.trace(format_args!("box {index} panics: {words}"));
        count(&mut self.totals.panics, words);
        let event = HostEvent::Panicked(self.address(index)?);
        self.agenda.after(Duration::ZERO, Happening::Host(event));
        None
    }

    /// Carries out what a host has decided while the vault had the thread.
    fn follow_up(&mut self, index: usize) {
        let (told, outbox, unheard) = {
            let gang = &mut *self.hosts.borrow_mut();
            use std::mem::take;
            (
                take(&mut gang.told),
                take(&mut gang.outbox),
                take(&mut gang.unheard),
            )
        };
        told.into_iter()
            .for_each(|lie| count(&mut self.totals.lies, lie));
        // From the hoard an entry can reach a box by ways that the wiretap does not cover.
        for parcel in unheard {
            self.wiretap
                .overhear(Wire::direct(parcel).expose(&self.keys));
        }
        for (to, frame) in outbox {
            self.send(index, to, frame);
        }
    }
}
