//! A last attack: every disk is put back to before a wrong guess, and the custodians sign for those disks.

use super::agenda::{millis, seconds};
use super::clients::{Guess, Manner, Op};
use super::machine::Tampered;
use super::watch::broken;
use super::world::{Checked, World};
use crate::history::Got;

impl World {
    /// Only the chips' marks can keep the vault closed now.
    pub fn roll_back_and_reopen(&mut self) -> Checked {
        let images: Vec<_> = self.machines.iter().map(|machine| machine.hardware.image()).collect();
        let guess = self.call(0, Op::Try(Guess::Wrong), Manner::default(), seconds(3));
        self.run_until(seconds(4), |world| world.clients.all_concluded())?;
        if self.clients.calls[guess].result != Some(Got::Wrong) {
            return Ok(());
        }
        self.note("in the end, every disk was rolled back");
        for (index, image) in images.into_iter().enumerate() {
            self.kill(index);
            self.machines[index].hardware.restore(image);
            self.machines[index].tampered = Some(Tampered::Damaged);
        }
        (0..self.machines.len()).try_for_each(|index| self.start(index))?;
        self.run_for(millis(200))?;
        if let Some(order) = self.draft_blindly(&self.statuses()) {
            self.sign_and_submit(order, self.running());
        }
        if self.run_until(seconds(3), |world| world.statuses().iter().any(|status| status.ready))? {
            return Err(broken(1, "disks from before a wrong guess have reopened the vault"));
        }
        Ok(())
    }
}
