//! An operator restarts the boxes gracefully, a few at a time, while clients call.

use std::time::Duration;

use hushvault_kernel::Event;

use super::agenda::{millis, seconds};
use super::network::Weather;
use super::world::{Checked, World};

/// As long as a real box waits before it stops regardless.
const STOP_PATIENCE: Duration = seconds(5);

impl World {
    /// In fair weather every box must hand over in time. In foul weather only the promises must hold.
    pub fn roll(&mut self) -> Checked {
        self.note("in the end, boxes were restarted gracefully");
        let fair = self.dice.chance(0.7);
        for _ in 0..5 {
            let count = self.dice.within(1..=self.plan.minority());
            let leavers = self
                .dice
                .sample(self.running().iter().map(|one| one.machine), count);
            self.schedule_calls(6, millis(300));
            if !fair {
                self.network.weather = Weather {
                    loss: 0.1,
                    repeat: 0.1,
                    delay: 0.1,
                };
            }
            self.stop_gracefully(&leavers, fair)?;
            self.network.weather = Weather::default();
            leavers.iter().try_for_each(|&index| self.start(index))?;
            self.demand(
                "a box that stopped gracefully did not get its seat back",
                Self::all_ready,
            )?;
        }
        Ok(())
    }

    fn stop_gracefully(&mut self, leavers: &[usize], owed: bool) -> Checked {
        for &index in leavers {
            let delay = self.dice.up_to(millis(100));
            self.run_for(delay)?;
            self.trace(format_args!("box {index} is leaving"));
            self.hand(index, Event::Leave);
        }
        let done = |world: &Self| {
            let mut processes = leavers
                .iter()
                .flat_map(|&index| &world.machines[index].process);
            processes.all(|process| process.engine.vault.has_handed_over())
        };
        let in_time = self.run_until(STOP_PATIENCE, done)?;
        let leads = |&index: &usize| {
            let seat = Some(self.machines[index].seat);
            self.status(index)
                .is_some_and(|status| status.logs.iter().any(|log| log.leader == seat))
        };
        if owed && (!in_time || leavers.iter().any(leads)) {
            return Err(format!(
                "boxes {leavers:?} did not hand over in time\n{}",
                self.describe_fleet()
            ));
        }
        leavers.iter().for_each(|&index| self.kill(index));
        Ok(())
    }
}
