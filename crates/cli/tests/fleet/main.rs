//! Fleets of real processes, driven through the real binary. One test program, so that they can take turns.

mod app;
mod bad_input;
mod bench;
mod by_hand;
mod changes;
mod chips;
mod commands;
mod custodians;
mod disks;
mod filled;
mod fleet_file;
mod forty_five;
mod hostile;
mod life;
mod monitoring;
mod operator;
mod pepper;
mod prober;
mod procedures;
mod rig;
mod running_box;
mod small;
mod soak;
mod ssh;
mod terminal;
mod upkeep;
