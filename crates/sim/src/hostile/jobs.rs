//! What a hostile host does with the journal's and the store's jobs, whose disk is its own.

use hushvault_box::policy::Event;
use hushvault_kernel::LOGS;
use hushvault_kernel::segments::Name;

use super::Lie;
use crate::hardware::Image;
use crate::machine::Address;
use crate::process::Input;
use crate::tamper;
use crate::world::World;

impl World {
    /// Brings another job to the front of the queue, or drops one.
    pub fn mishandle_queue(&mut self, index: usize) {
        let jumbles = self.lies(index, Lie::JumbleJobs);
        let may_overtake = jumbles || self.lies(index, Lie::DelayJob);
        let waiting = self.process(index).store_jobs.len();
        if !may_overtake || waiting < 2 {
            return;
        }
        let (at, drops) = (self.dice.below(waiting), jumbles && self.dice.chance(0.2));
        let jobs = &mut self.process(index).store_jobs;
        let is_first_of_its_log = jobs.range(..at).all(|it| it.log() != jobs[at].log());
        if (jumbles || is_first_of_its_log)
            && let Some(job) = jobs.remove(at).filter(|_| !drops)
        {
            jobs.push_front(job);
        }
    }

    /// Shows the next job a false disk, which forgets what is written to it. Returns the true one.
    pub fn falsify_disk(&mut self, index: usize) -> Option<Image> {
        if !self.lies(index, Lie::FalseDisk) {
            return None;
        }
        let shown = self.dice.pick(&[index, index, 0, self.machines.len() - 1]);
        let mut shown = self.machines[shown].hardware.image();
        if self.dice.chance(0.5) {
            tamper::damage(&mut shown, &mut self.dice);
        }
        let truth = self.machines[index].hardware.image();
        self.machines[index].hardware.restore(shown);
        Some(truth)
    }

    /// A job has run, and the disk is to be the `truth` again.
    pub fn end_job(&mut self, address: Address, truth: Option<Image>, mut done: Event) {
        let index = address.machine;
        if let Some(truth) = truth {
            self.machines[index].hardware.restore(truth);
        }
        // The kernel's own results name their logs where no host can change them.
        if let Event::Upkeep(log, _) = &mut done
            && self.lies(index, Lie::SwapResults)
        {
            *log = self.dice.below(LOGS);
        }
        if self.lies(index, Lie::DelayResult) {
            self.hold(address, Input::Done(done.into()));
        } else {
            self.take_result(index, done);
        }
    }

    /// Until the next poll, a ledger that has just come back may be behind its log.
    pub fn take_result(&mut self, index: usize, done: Event) {
        self.drive(index, |engine| engine.handle(done));
        if self.hosts.borrow().is_hostile(index) && self.dice.chance(0.3) {
            self.meddle_with_files(index);
        }
    }

    /// It may also show the kernel any box's files, of any fork or log, as this disk's own.
    pub(super) fn meddle_with_files(&mut self, index: usize) {
        let mut surveys = Vec::new();
        if self.lies(index, Lie::FalseDisk) {
            let (disk, files) = (
                self.machines[index].hardware.duplicate(),
                self.hosts.borrow().files.clone(),
            );
            let names = self
                .dice
                .sample(files.keys().filter_map(|it| Name::parse(it)), 20);
            disk.restore(files);
            let mut store = self.reader_of(disk);
            surveys.extend(names.into_iter().map(|name| store.survey(name)));
        }
        for survey in surveys {
            let (own, any) = (survey.name().log.into(), self.dice.below(LOGS));
            let log = self.dice.pick(&[own, own, own, any]);
            self.drive(index, |it| it.vault.with_files(log).2.take(survey));
        }
        self.drive(index, |engine| {
            for log in 0..LOGS {
                let (liar, at, mut files) = engine.vault.with_files(log);
                liar.meddle_with(at, &mut files);
            }
        });
    }
}
