//! What must hold of the epochs' keys in every run. It looks inside the chips.

#[cfg(test)]
mod tests;

use hushvault_kernel::Status;
use hushvault_kernel::hardware::Chip;

use super::watch::broken;
use super::world::{Checked, World};

impl World {
    /// Holds the chips to what one box says that the logs have decided.
    pub fn check_epochs(&mut self, status: &Status) -> Checked {
        let (in_force, epochs) = (&status.in_force, &status.in_force.epochs);
        // A chip that is put back has forgotten what it stored, and what it erased.
        if epochs.begun.number() == 0 || self.machines.iter().any(|it| it.copied) {
            return Ok(());
        }
        let chips = self.machines.iter().map(|it| it.hardware.keyring());
        if chips.filter(|it| it.newest() >= epochs.current).count() < self.plan.least_majority() {
            let what = "the logs have switched to a key that only a minority has";
            return Err(broken(5, what));
        }
        let exposed = epochs.departed.last().map_or(0, |(_, last)| *last);
        for machine in &self.machines {
            let (seat, chip) = (machine.seat, machine.hardware.public_key());
            let mut held = (machine.hardware.keyring().keys.into_keys()).map(|it| it.number());
            if in_force.keyholders().any(|it| it == (seat, chip)) {
                if held.any(|it| exposed < it && it < epochs.gone) {
                    return Err(broken(9, "a chip has a key that is said to be gone"));
                }
            } else if machine.generation <= in_force.tenure(seat).generation
                && let Some((_, last)) = epochs.departed.iter().rfind(|it| it.0 == seat)
                && held.any(|it| *last < it && it <= epochs.begun.number())
            {
                return Err(broken(9, "a chip has a key from after its retirement"));
            }
        }
        if epochs.gone > 1 && !(self.totals.situations).contains_key(ERASED) {
            self.note(ERASED);
        }
        Ok(())
    }
}

pub const ERASED: &str = "every chip erased an epoch's key";
