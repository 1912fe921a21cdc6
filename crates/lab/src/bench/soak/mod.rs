//! A soak: a workload of many random faults, and two checks beyond the history's. See `docs/benchmarking.md`.

mod leaks;
mod plan;
mod readings;
mod service;
mod starts;

use std::fmt;

use serde::Serialize;

use self::leaks::Level;
pub use self::plan::Plan;
use self::readings::SyncTime;
pub use self::readings::{Reader, Readings};
use self::service::Service;
use self::starts::Starts;
use super::timing::Timing;

#[derive(Debug, Serialize)]
pub struct Soak {
    /// Those that are known to have been applied.
    pub faults: usize,
    pub service: Service,
    pub levels: Vec<Level>,
    pub journal_sync: SyncTime,
    pub chip_sync: SyncTime,
    pub starts: Starts,
}

impl Soak {
    pub fn of(timing: &Timing) -> Self {
        let faults = timing
            .faults
            .iter()
            .filter(|fault| fault.members.is_some())
            .count();
        let levels = leaks::levels(&timing.seconds, timing.workload.phases[0].seconds);
        let readings = || timing.seconds.iter().map(|it| &it.boxes);
        Self {
            faults,
            service: Service::of(timing),
            levels,
            journal_sync: SyncTime::of(readings().map(|it| it.journal_syncs)),
            chip_sync: SyncTime::of(readings().map(|it| it.chip_syncs)),
            starts: Starts::of(&timing.faults, &timing.seconds),
        }
    }

    pub fn violations(&self) -> impl Iterator<Item = String> {
        let leaks = self.levels.iter().filter(|level| !level.holds());
        self.service
            .violations
            .iter()
            .cloned()
            .chain(leaks.map(|level| format!("did not end as it began: {level}")))
    }
}

impl fmt::Display for Soak {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Soak: {} faults. {}", self.faults, self.service)?;
        writeln!(f, "  a sync of a journal took {}", self.journal_sync)?;
        writeln!(f, "  a sync of a chip took {}", self.chip_sync)?;
        writeln!(f, "  {}", self.starts)?;
        self.levels
            .iter()
            .try_for_each(|level| writeln!(f, "  {level}"))
    }
}
