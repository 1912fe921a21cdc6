//! Few power cuts strike in the middle of a write. So copies of a machine are taken there, and lose their power.

use hushvault_kernel::hardware::Chip;
use hushvault_kernel::{Journal, LOGS, mend_torn_blocks};

use super::dice::Dice;
use super::hardware::Hardware;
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
        if is_honest && !self.plan.load && dice.below(one_in) == 0 {
            hardware.copy_before_each_sync();
        }
        job(self);
        for mut copy in hardware.take_copies() {
            copy.cut_power(&mut dice);
            copy.mend();
            mend_torn_blocks(&mut copy).expect("it was mended");
            check_nothing_synced_is_torn(index, &copy)?;
            let (_, found) = Journal::open(copy.clone(), copy.clone(), &self.keys, dice.bytes())
                .expect("it was mended");
            if (0..LOGS).any(|log| found.copies()[log] < copy.marks().logs[log]) {
                return Err(torn(index, "its journal"));
            }
        }
        Ok(())
    }
}

/// The same cut could have torn that block on every box.
pub fn check_nothing_synced_is_torn(index: usize, hardware: &Hardware) -> Checked {
    let file = hardware.take_torn_file();
    file.map_or(Ok(()), |file| Err(torn(index, &file)))
}

fn torn(index: usize, file: &str) -> String {
    let what = format!("a power cut takes from box {index} what it had synced to {file}");
    broken(5, what)
}
