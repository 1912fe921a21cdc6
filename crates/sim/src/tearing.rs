//! Few power cuts strike in the middle of a write. So copies of a machine are taken there, and lose their power.

use hushvault_kernel::hardware::{Chip, Position};
use hushvault_kernel::{Journal, LOGS};

use super::dice::Dice;
use super::hardware::is_of_log;
use super::watch::broken;
use super::world::{Checked, World};

/// What a box had of one log before a job.
#[derive(Clone, Copy)]
struct Held {
    flushed: u64,
    /// The last entry in its journal.
    copy: u64,
    is_whole: bool,
    is_fetching: bool,
}

impl Held {
    /// A box that is fetching a peer's chain may restart on that. So may one whose fetch was cut short, if it has no
    /// entry to lose. See `journal/bugs/start-jumps-to-fetched-blocks.md`.
    fn is_kept_by(self, through: u64, gaps: usize) -> bool {
        let is_blank = self.flushed.max(self.copy) <= Position::GENESIS.index;
        through >= self.flushed && (gaps == 0 || !self.is_whole || self.is_fetching || is_blank)
    }
}

impl World {
    /// Runs a job on the disk, and checks one in so many. It draws none of the world's dice.
    pub fn with_power_cuts(
        &mut self,
        index: usize,
        one_in: usize,
        job: impl FnOnce(&mut Self),
    ) -> Checked {
        let machine = &self.machines[index];
        let hardware = machine.hardware.clone();
        let mut dice = Dice::new(self.now().as_micros() as u64);
        let is_honest = machine.tampered.is_none() && !self.plan.hostile;
        // Under load, the files are too large to copy.
        let mut durable = None;
        if is_honest && !self.plan.load && dice.below(one_in) == 0 {
            hardware.copy_before_each_sync();
            let process = self.process(index);
            let log = process.store_jobs.front().map_or(0, |job| job.log());
            let copy = process.engine.vault.status().logs[log].copy.index;
            let files = process.engine.vault.with_files(log).2;
            let held = Held {
                flushed: files.flushed_through(),
                copy,
                is_whole: files.gaps().is_empty(),
                is_fetching: files.goal().is_some(),
            };
            durable = Some((log, held));
        }
        job(self);
        for copy in hardware.take_copies() {
            copy.cut_power(&mut dice);
            copy.mend();
            if let Some((log, held @ Held { flushed, .. })) = durable {
                let (through, gaps) = self.after_a_restart(&copy, log);
                if !held.is_kept_by(through, gaps) {
                    let files =
                        Vec::from_iter(copy.image().into_keys().filter(|it| is_of_log(it, log)));
                    let what = format!(
                        "its store: {flushed}, and now {through} with {gaps} gaps in {files:?}"
                    );
                    return Err(torn(index, &what));
                }
            }
            let (_, found) = Journal::open(
                copy.clone(),
                copy.clone(),
                &self.keys_of(&copy),
                dice.bytes(),
            )
            .expect("it was mended");
            if (0..LOGS).any(|log| found.copies()[log] < copy.marks().logs[log]) {
                return Err(torn(index, "its journal"));
            }
        }
        Ok(())
    }
}

fn torn(index: usize, file: &str) -> String {
    let what = format!("a power cut takes from box {index} what it had synced to {file}");
    broken(5, what)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_box_that_is_not_fetching_may_restart_with_gaps_only_if_it_had_no_entry() {
        let held = |flushed, copy| Held {
            flushed,
            copy,
            is_whole: true,
            is_fetching: false,
        };
        assert!(held(1, 1).is_kept_by(337, 1));
        assert!(!held(1, 2).is_kept_by(337, 1), "one in its journal");
        assert!(!held(2, 1).is_kept_by(337, 1), "one in its store");
        assert!(held(2, 2).is_kept_by(2, 0) && !held(2, 2).is_kept_by(1, 0));
    }
}
