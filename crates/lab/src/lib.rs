//! Local fleets, workloads, faults, the history checker and the simulator. No box imports this crate.

pub mod admin;
pub mod batch;
pub mod bench;
pub mod ceremony;
pub mod check;
pub mod demo;
pub mod distance;
pub mod files;
pub mod folder;
pub mod history;
pub mod local;
pub mod machine;
pub mod operate;
pub mod programs;
pub mod simulate;
