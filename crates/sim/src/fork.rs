//! A fork that a rollback abandoned, and an operator who kept its disks.
//!
//! The fork is a second run of the same seed, which goes on where this one loses power. So this run's history has no
//! rollback in it, and every check stays as strict as ever.

use hushvault_check::history::Got;

use super::agenda::{millis, seconds};
use super::clients::{Guess, Manner, Op};
use super::hardware::Image;
use super::machine::Tampered;
use super::world::{Checked, World};

/// Enrolled before the fork, and guessed at only after it.
const GUESSED: usize = 98;
/// Enrolled in both histories, with two different keys.
const ENROLLED_TWICE: usize = 97;
/// Their enrollments fill the fork's blocks.
const CROWD: std::ops::Range<usize> = 70..90;

#[derive(Default)]
pub struct Fork {
    /// This run is the abandoned one.
    is_abandoned: bool,
    /// One box's disk, at ever later times.
    images: Vec<Image>,
    /// The machine that has started on one of them.
    pub host: Option<usize>,
}

impl World {
    pub fn start_on_an_abandoned_fork(&mut self) -> Checked {
        let running = self.running();
        let victim = self.dice.pick(&running).machine;
        self.call_alone(GUESSED, Op::Enroll, Manner::default())?;
        if self.fork.is_abandoned {
            return self.lengthen_the_fork(victim);
        }
        let mut abandoned = self.twin();
        // A test may have changed the plan, and the fork must have the same past.
        (abandoned.plan.tuning, abandoned.plan.idle) = (self.plan.tuning, self.plan.idle);
        (abandoned.fork.is_abandoned, abandoned.plan.ails) = (true, false);
        abandoned.run()?;

        running.iter().for_each(|one| self.kill(one.machine));
        running.iter().try_for_each(|one| self.start(one.machine))?;
        self.run_for(millis(200))?;
        self.reopen_honestly(true)?;
        self.call_alone(ENROLLED_TWICE, Op::Enroll, Manner::default())?;
        self.call_alone(GUESSED, Op::Try(Guess::Wrong), Manner::default())?;
        for image in self.dice.sample(abandoned.fork.images, 2) {
            self.start_on(victim, image)?;
        }
        self.kill(victim);
        self.machines[victim].hardware.restore(Image::new());
        self.fork.host = None;
        self.start(victim)?;
        self.demand("a box that left a fork got no seat", Self::all_ready)
    }

    fn lengthen_the_fork(&mut self, victim: usize) -> Checked {
        self.lengthen_the_logs(4)?;
        for account in [ENROLLED_TWICE].into_iter().chain(CROWD) {
            if self.call_alone(account, Op::Enroll, Manner::default())? == Some(Got::Enrolled) {
                self.run_for(millis(300))?;
            }
            self.fork
                .images
                .push(self.machines[victim].hardware.image());
        }
        Ok(())
    }

    /// Each call adds an entry to its account's home log.
    fn lengthen_the_logs(&mut self, rounds: usize) -> Checked {
        for account in (0..rounds).flat_map(|_| CROWD) {
            self.call_alone(account, Op::Status, Manner::default())?;
        }
        Ok(())
    }

    /// The operator takes the fork's whole disk, or only some kinds of file.
    fn start_on(&mut self, victim: usize, fork: Image) -> Checked {
        self.note("in the end, a box started on an abandoned fork");
        self.kill(victim);
        let kind = self.dice.pick(&["", "", "block", "segment"]);
        let machine = &mut self.machines[victim];
        let mut image = machine.hardware.image();
        image.retain(|name, _| !name.starts_with(kind));
        image.extend(fork.into_iter().filter(|(name, _)| name.starts_with(kind)));
        machine.hardware.restore(image);
        machine.tampered = Some(Tampered::Damaged);
        self.fork.host = Some(victim);
        self.start(victim)?;
        self.run_for(seconds(1))?;
        if self.status(victim).is_some_and(|it| it.halted.is_none()) {
            self.lengthen_the_logs(6)?;
        }
        self.run_for(seconds(1))?;
        for account in [GUESSED, ENROLLED_TWICE] {
            self.call_alone(account, Op::Try(Guess::Right), Manner::only_at(victim))?;
        }
        Ok(())
    }
}
