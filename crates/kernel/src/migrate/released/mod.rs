//! Reads the ledgers and records of release 0.1.0, and writes them as segments. `migrate/mod.rs` has the steps.
//!
//! That release kept one list of facts for each log, and each record in a slot of a flat file. Both are in the order of
//! time, and segments are in the order of accounts. So this is an external sort, through a [`spill`].

mod commands;
mod files;
mod replay;
mod rows;
mod spill;

pub(crate) use self::commands::OldCommand;
pub use self::files::is_released_file;
pub(crate) use self::files::{OldTip, mend_torn_blocks};
pub(crate) use self::replay::{Outline, Replayed};
pub(crate) use self::rows::{Sorted, sort};
pub(crate) use self::spill::{SPILL, Spill};
