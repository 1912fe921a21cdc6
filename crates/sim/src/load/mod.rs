//! Seeds under load: a crowd at a tenth of peak, on links and processors that are ten times slower than real ones.
//!
//! Other seeds have quiet logs and endless speed, so they cannot show a fleet that is safe and serves nobody. Here
//! one minority after another is lost and comes back. A majority that has been connected for five seconds is always
//! left, so everyone must be served, all the time.

mod crowd;
mod processor;
mod uplink;

use std::time::Duration;

use hushvault_check::history::Got;
use hushvault_core::Tuning;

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
const OUTAGES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outage {
    /// The links fall silent, and break after three seconds.
    Cut,
    Pause,
    Crash,
    Wipe,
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
        let enrollments =
            crowd::ACCOUNTS.map(|account| self.call(account, Op::Enroll, Manner::default(), seconds(5)));
        let enrollments: Vec<_> = enrollments.collect();
        self.demand("the crowd could not enroll", |world| {
            enrollments.iter().all(|call| world.clients.calls[*call].result == Some(Got::Enrolled))
        })?;
        self.operator.at_large = true;
        self.gather_crowd(enrollments[0]);
        self.run_for(seconds(2))?;
        for _ in 0..OUTAGES {
            self.lose_a_minority()?;
            self.run_for(TO_CATCH_UP)?;
        }
        self.disperse_crowd()
    }

    fn lose_a_minority(&mut self) -> Checked {
        let outage = self.dice.pick(&[Outage::Cut, Outage::Cut, Outage::Pause, Outage::Crash, Outage::Wipe]);
        let (boxes, first) = (self.plan.boxes, self.dice.below(self.plan.boxes));
        // Seats are in the order of their sites, so neighbours make whole sites.
        let victims: Vec<_> = match self.dice.below(3) {
            0 => self.dice.sample(0..boxes, self.plan.minority()),
            1 => (0..self.plan.minority()).map(|at| (first + at) % boxes).collect(),
            _ => (0..boxes).filter(|one| one * 5 / boxes == first * 5 / boxes).collect(),
        };
        let span =
            millis(500) + self.dice.up_to(if outage == Outage::Pause { seconds(3) } else { seconds(12) });
        self.trace(format_args!("FAULT {outage:?} on {victims:?} for {span:?}"));
        let ways: Vec<_> =
            self.ways_out_of(&victims).into_iter().flat_map(|(a, b)| [(a, b), (b, a)]).collect();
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
                let processes = self.machines.iter_mut().enumerate().filter(|(at, _)| victims.contains(at));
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
