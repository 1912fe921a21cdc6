//! A machine: hardware that lasts, and the incarnations that start and die on it.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use hushvault_box::policy::Engine;
use hushvault_kernel::amendment::Tenure;
use hushvault_kernel::hardware::Chip;
use hushvault_kernel::keys::Keys;
use hushvault_kernel::{Journal, Ledger, Seat, Shelf, Start, Status, StoreWorker, Vault};

use super::agenda::{Clock, millis, reader, seconds};
use super::hardware::Hardware;
use super::hostile::Liar;
use super::process::{Input, Process};
use super::world::{Checked, Happening, World};

pub struct Machine {
    pub seat: Seat,
    pub generation: u8,
    pub hardware: Hardware,
    pub process: Option<Process>,
    /// How often it has started.
    pub life: u32,
    /// The operator has changed the disk, and no incarnation has made it whole since.
    pub tampered: Option<Tampered>,
    /// Another copy of its chip exists, or it is an old copy itself.
    pub copied: bool,
    /// Taken away for good.
    pub retired: bool,
    /// An amendment that would retire its chip is undecided.
    pub condemned: bool,
    /// Its seat has gone to a new chip.
    pub superseded: bool,
    pub slow_disk: bool,
    /// Until then it reads no segment that it has only opened, as if its disk were large.
    pub holds_checks_until: Duration,
    /// How much longer each of its journal's syncs takes.
    pub sync_time: Duration,
    /// How far its time of day is ahead.
    pub clock_error_s: i64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Tampered {
    /// Emptied or rolled back as a whole. A box that is ready again has made up for that.
    SetBack,
    /// A ready box may not know of it yet: the scrub takes its time.
    Damaged,
}

/// One incarnation. What is sent to it is lost when it dies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    pub machine: usize,
    pub life: u32,
}

impl Machine {
    pub fn new(seat: Seat, hardware: Hardware) -> Self {
        Self {
            seat,
            generation: 0,
            hardware,
            process: None,
            life: 0,
            tampered: None,
            copied: false,
            retired: false,
            condemned: false,
            superseded: false,
            slow_disk: false,
            holds_checks_until: Duration::ZERO,
            sync_time: Duration::ZERO,
            clock_error_s: 0,
        }
    }

    /// Its seat cannot count on this disk.
    pub fn is_unsound(&self) -> bool {
        !self.superseded && (self.tampered.is_some() || self.condemned)
    }

    /// Whether it certainly holds its seat: it has been ready, and nothing can have taken its place.
    pub fn is_steady(&self) -> bool {
        let era = self
            .process
            .as_ref()
            .filter(|process| !process.doomed)
            .and_then(|process| process.ready_in);
        !self.copied
            && !self.condemned
            && !self.superseded
            && era == Some(self.hardware.marks().era)
    }
}

impl World {
    pub fn address(&self, machine: usize) -> Option<Address> {
        let Machine { process, life, .. } = &self.machines[machine];
        process.as_ref().map(|_| Address {
            machine,
            life: *life,
        })
    }

    pub fn running(&self) -> Vec<Address> {
        (0..self.machines.len())
            .filter_map(|machine| self.address(machine))
            .collect()
    }

    pub fn status(&self, machine: usize) -> Option<Status> {
        let process = self.machines[machine].process.as_ref()?;
        Some(process.engine.vault.status())
    }

    pub fn steady_seats(&self) -> usize {
        self.machines
            .iter()
            .filter(|machine| machine.is_steady())
            .count()
    }

    /// Does nothing to a machine that is running or retired.
    pub fn start(&mut self, index: usize) -> Checked {
        let machine = &mut self.machines[index];
        if machine.process.is_some() || machine.retired {
            return Ok(());
        }
        let hardware = machine.hardware.clone();
        hardware.mend();
        hushvault_kernel::distrust_the_cache(&mut hardware.clone()).expect("it was mended");
        let keys = Arc::new(Keys::new(&self.membership));
        let (journal, found) =
            Journal::open(hardware.clone(), hardware.clone(), &keys, self.dice.bytes())
                .expect("it was mended");
        let shelf = Arc::<Shelf>::default();
        let entropy = self.dice.bytes();
        let clock_offset = Clock::new(self.dice.up_to(seconds(1000)).into());
        let start = Start {
            keys: keys.clone(),
            tenure: Tenure {
                seat: machine.seat,
                generation: machine.generation,
            },
            entropy,
            clock: reader(self.agenda.clock(), &clock_offset),
            tuning: self.plan.tuning,
            ledgers: std::array::from_fn(|log| {
                Ledger::resume(log, &hardware, &keys, found.checkpoint(log))
            }),
            found,
            shelf: shelf.clone(),
        };
        let engine = Engine::new(Vault::new(start, Liar::new(index, &self.hosts)));
        let store = StoreWorker::new(hardware, keys);
        machine.process = Some(Process::new(
            engine,
            journal,
            store,
            shelf,
            clock_offset,
            self.plan.most_seats(),
        ));
        machine.life += 1;
        let address = Address {
            machine: index,
            life: machine.life,
        };
        self.enlist(index);
        self.trace(format_args!("starts: {}", self.describe(index)));
        self.agenda
            .after(millis(0), Happening::Input(address, Input::Poll));
        self.relink_within(millis(50));
        self.check_incarnation_is_new(index)?;
        self.check_disk_holds_marks(index)
    }

    /// The disk jobs that are under way get only so far.
    pub fn kill(&mut self, index: usize) {
        self.watch.last_words.extend(self.status(index));
        let machine = &mut self.machines[index];
        let Some(mut process) = machine.process.take() else {
            return;
        };
        let interrupted = process.interrupt_jobs(&machine.hardware, &mut self.dice);
        self.trace(format_args!("box {index} dies"));
        if interrupted {
            self.note("a box died in the middle of a disk job");
        }
        self.record_marks(index);
        self.begin_outage_if_due();
        self.relink_within(seconds(1));
    }

    pub fn describe_fleet(&self) -> String {
        let lines: Vec<_> = (0..self.machines.len())
            .map(|index| self.describe(index))
            .collect();
        lines.join("\n")
    }

    fn describe(&self, index: usize) -> String {
        let Some(status) = self.status(index) else {
            return format!("box {index} is down");
        };
        let Status {
            incarnation,
            ready,
            whole,
            era,
            marks,
            halted,
            refused_order,
            ..
        } = &status;
        let tampered = self.machines[index].tampered.is_some();
        let mut text = format!(
            "box {index} is {incarnation}, ready {ready}, whole {whole}, era {era}, chip era {}",
            marks.era
        );
        let _ = write!(
            text,
            ", tampered {tampered}, halted {halted:?}, refused {refused_order:?}"
        );
        for (log, mark) in status.logs.iter().zip(marks.logs) {
            let _ = write!(
                text,
                "\n    seated {}, leader {:?}, term {:x}, committed {}, applied {}, copy {:x}/{}, mark {:x}/{}, missing {}, ledger {}",
                log.seated,
                log.leader,
                log.term,
                log.committed,
                log.applied,
                log.copy.term,
                log.copy.index,
                mark.term,
                mark.index,
                log.missing_records,
                log.ledger_digest.0
            );
        }
        text
    }
}
