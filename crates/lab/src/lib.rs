//! Local fleets, workloads and faults. No box imports this crate.

// These outlive a closed pipe, where the standard ones panic.
#[macro_use]
extern crate hushvault_ops;

pub mod batch;
pub mod bench;
pub mod demo;
pub mod distance;
pub mod folder;
pub mod local;
pub mod machine;
pub mod page;
pub mod programs;
pub mod tpm;

// A lab's fleets are founded, watched and judged with these, so they are part of its interface.
pub use hushvault_check::{self as check, history};
pub use hushvault_map::Map;
pub use hushvault_ops::{admin, ceremony, files};
