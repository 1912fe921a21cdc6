//! Few power cuts strike in the middle of a write. So copies of a machine are taken there, and lose their power.

use hushvault_kernel::LOGS;
use hushvault_kernel::hardware::Chip;

use super::dice::Dice;
use super::hardware::is_of_log;
use super::watch::broken;
use super::world::{Checked, World};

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
        let (mut durable, mut is_fetching) = (None, false);
        if is_honest && !self.plan.load && dice.below(one_in) == 0 {
            hardware.copy_before_each_sync();
            let process = self.process(index);
            let log = process.store_jobs.front().map_or(0, |job| job.log());
            let files = process.engine.vault.with_files(log).2;
            is_fetching = files.goal().is_some();
            durable = Some((log, files.flushed_through(), files.gaps().is_empty()));
        }
        job(self);
        for copy in hardware.take_copies() {
            copy.cut_power(&mut dice);
            copy.mend();
            hushvault_kernel::distrust_the_cache(&mut copy.clone()).expect("it was mended");
            let found = self.journal_of(&copy);
            if let Some((log, flushed, is_whole)) = durable {
                let (through, gaps) = self.after_a_restart(&copy, &found, log);
                // A box that is fetching a peer's chain may restart on that.
                if through < flushed || (is_whole && gaps > 0 && !is_fetching) {
                    let files =
                        Vec::from_iter(copy.image().into_keys().filter(|it| is_of_log(it, log)));
                    let what = format!(
                        "its store: {flushed}, and now {through} with {gaps} gaps in {files:?}"
                    );
                    return Err(torn(index, &what));
                }
            }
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
