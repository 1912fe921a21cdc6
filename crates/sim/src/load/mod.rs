//! Seeds under load: a crowd at a tenth of peak, on links and processors that are ten times slower than real ones.
//!
//! Other seeds have quiet logs and endless speed, so they cannot show a fleet that is safe and serves nobody. Here
//! one minority after another is lost and comes back. A majority that has been connected for five seconds is always
//! left, so everyone must be served, all the time.

mod crowd;
#[cfg(test)]
mod deaths;
#[cfg(test)]
mod gaps;
mod processor;
mod uplink;
#[cfg(test)]
mod waits;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hushvault_check::history::Got;
use hushvault_kernel::Tuning;

pub use self::crowd::{Crowd, Door};
pub use self::processor::Processor;
pub use self::uplink::Uplink;
use super::agenda::{millis, seconds};
use super::clients::{Manner, Op};
use super::hardware::Image;
use super::machine::Tampered;
use super::world::{Checked, World};

/// A try or a byte here stands for this many.
const SCALE: usize = 10;
/// The fewest that give each site a relay with neighbours, and more laggards than a leader has turns for.
pub const BOXES: usize = 15;
/// How long a box that is back has until the next fault may need it.
const TO_CATCH_UP: Duration = seconds(5);
const FIRST_CALM: Duration = seconds(2);
const OUTAGES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outage {
    /// The links fall silent, and break after three seconds.
    Cut,
    Pause,
    Crash,
    Wipe,
}

/// Some boxes, and when they are out of touch.
#[derive(Clone)]
pub struct Absence {
    boxes: Vec<usize>,
    span: Range<Duration>,
}

/// The most boxes at any one time that are away, or have not had their time to catch up.
fn most_absent<'a>(absences: impl Iterator<Item = &'a Absence> + Clone) -> usize {
    let absent_at = |time| {
        let recent = absences
            .clone()
            .filter(|one| (one.span.start..one.span.end + TO_CATCH_UP).contains(&time));
        recent
            .flat_map(|one| &one.boxes)
            .collect::<BTreeSet<_>>()
            .len()
    };
    absences
        .clone()
        .map(|one| absent_at(one.span.start))
        .max()
        .unwrap_or(0)
}

/// The real sizes, in proportion.
pub fn tuning() -> Tuning {
    let real = Tuning::default();
    Tuning {
        segment_bytes: real.segment_bytes / SCALE,
        memory_log_bytes: real.memory_log_bytes / SCALE,
        append_bytes: real.append_bytes / SCALE,
        ..real
    }
}

impl World {
    /// Takes the place of the storm. The few calls that the history follows go on as in any other seed.
    pub fn run_under_load(&mut self) -> Checked {
        self.note("a crowd loaded the fleet");
        self.enroll_crowd()?;
        let outages = [(); OUTAGES].map(|()| self.plan_outage());
        self.run_for(FIRST_CALM)?;
        for (outage, absence) in outages {
            self.lose_a_minority(outage, absence)?;
            self.run_for(TO_CATCH_UP)?;
        }
        self.disperse_crowd()
    }

    fn enroll_crowd(&mut self) -> Checked {
        let enrollments = crowd::ACCOUNTS
            .map(|account| self.call(account, Op::Enroll, Manner::default(), seconds(5)));
        let enrollments: Vec<_> = enrollments.collect();
        self.demand("the crowd could not enroll", |world| {
            enrollments
                .iter()
                .all(|call| world.clients.calls[*call].result == Some(Got::Enrolled))
        })?;
        self.operator.at_large = true;
        self.gather_crowd(enrollments[0]);
        Ok(())
    }

    /// A box that may fall silent for this span: the one preferred, or under load the next that leaves a majority.
    pub fn spare_a_box(&mut self, preferred: usize, span: Range<Duration>) -> Option<usize> {
        if !self.plan.load {
            return Some(preferred);
        }
        let (boxes, minority, absences) = (
            self.plan.boxes,
            self.plan.minority(),
            &mut self.operator.absences,
        );
        let absence = |one| Absence {
            boxes: vec![one],
            span: span.clone(),
        };
        let mut candidates = (0..boxes).map(|at| (preferred + at) % boxes);
        let spare = candidates
            .find(|one| most_absent(absences.iter().chain([&absence(*one)])) <= minority)?;
        absences.push(absence(spare));
        self.note("a box straggled under load");
        Some(spare)
    }

    /// Outages are drawn ahead, so that no box straggles just before one that needs it.
    fn plan_outage(&mut self) -> (Outage, Absence) {
        let outage = self.dice.pick(&[
            Outage::Cut,
            Outage::Cut,
            Outage::Pause,
            Outage::Crash,
            Outage::Wipe,
        ]);
        let (boxes, first) = (self.plan.boxes, self.dice.below(self.plan.boxes));
        // Seats are in the order of their sites, so neighbours make whole sites.
        let victims: Vec<_> = match self.dice.below(3) {
            0 => self.dice.sample(0..boxes, self.plan.minority()),
            1 => (0..self.plan.minority())
                .map(|at| (first + at) % boxes)
                .collect(),
            _ => (0..boxes)
                .filter(|one| one * 5 / boxes == first * 5 / boxes)
                .collect(),
        };
        let span = millis(500)
            + self.dice.up_to(if outage == Outage::Pause {
                seconds(3)
            } else {
                seconds(12)
            });
        let last = self.operator.absences.last();
        let start = last.map_or(self.now() + FIRST_CALM, |last| last.span.end + TO_CATCH_UP);
        let absence = Absence {
            boxes: victims,
            span: start..start + span,
        };
        self.operator.absences.push(absence.clone());
        (outage, absence)
    }

    fn lose_a_minority(
        &mut self,
        outage: Outage,
        Absence {
            boxes: victims,
            span,
        }: Absence,
    ) -> Checked {
        let span = span.end - span.start;
        self.trace(format_args!("FAULT {outage:?} on {victims:?} for {span:?}"));
        let ways: Vec<_> = self
            .ways_out_of(&victims)
            .into_iter()
            .flat_map(|(a, b)| [(a, b), (b, a)])
            .collect();
        match outage {
            Outage::Cut => {
                self.network.cut(&ways);
                self.run_for(span.min(seconds(3)))?;
                if span > seconds(3) {
                    self.relink();
                    self.run_for(span - seconds(3))?;
                }
                self.heal(&ways);
            }
            Outage::Pause => {
                let processes = self
                    .machines
                    .iter_mut()
                    .enumerate()
                    .filter(|(at, _)| victims.contains(at));
                processes
                    .flat_map(|(_, one)| &mut one.process)
                    .for_each(|one| one.backlog = Some(Vec::new()));
                self.run_for(span)?;
                victims.iter().for_each(|&one| self.resume(one));
            }
            Outage::Crash | Outage::Wipe => {
                for &one in &victims {
                    self.kill(one);
                    if outage == Outage::Wipe {
                        self.machines[one].hardware.restore(Image::new());
                        self.machines[one].tampered = Some(Tampered::SetBack);
                    }
                }
                self.run_for(span)?;
                victims.iter().try_for_each(|&one| self.start(one))?;
            }
        }
        self.trace(format_args!("the fault is over"));
        Ok(())
    }
}
