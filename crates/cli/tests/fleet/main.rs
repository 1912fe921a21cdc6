//! Fleets of real processes, driven through the real binary. One test program, so that they can take turns.

mod app;
mod bad_input;
mod bench;
mod by_hand;
mod changes;
mod chips;
mod clocks;
mod commands;
mod custodians;
#[cfg(target_os = "linux")]
mod disk_faults;
mod disk_folders;
mod disks;
mod events;
mod filled;
mod fleet_file;
mod forty_five;
mod gateway_keys;
mod hostile;
mod lean;
mod life;
mod monitoring;
mod operator;
mod outages;
mod pepper;
mod prober;
mod procedures;
mod released;
mod rig;
mod rollbacks;
mod running_box;
mod scopes;
mod small;
mod soak;
mod split_ledgers;
mod ssh;
mod successor;
mod terminal;
mod typos;
#[cfg(target_os = "linux")]
mod unread;
mod upkeep;
mod versions;
mod waves;
mod why_slow;
mod worn;
