//! Local fleets, workloads, faults, the history checker and the simulator. No box imports this crate.

pub mod ceremony;
pub mod check;
pub mod history;
