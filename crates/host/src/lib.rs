//! The box's body: sockets, disk, chip, metrics. It carries events to the core and effects away.
//!
//! | thread | does | start reading at |
//! |---|---|---|
//! | main | signals, the admin API | `boot`, `admin` |
//! | vault | the core's `Vault`, and every link to a peer | `driver`, `peers` |
//! | config | rereads the peers' addresses | `peers/addresses.rs` |
//! | journal, store | the core's blocking disk work | `driver`, `disk`, `chip` |
//! | calls | links from gateways, and the cryptography of their calls, at a lower priority | `calls` |

pub mod admin;
mod admission_state;
mod alarm;
mod any_chip;
mod boot;
mod calls;
pub mod certificates;
pub mod chip;
mod clock;
mod config;
mod connection_limit;
mod disk;
mod disk_format;
mod driver;
mod error;
#[cfg(test)]
mod fixtures;
mod handle;
pub mod http;
mod ledgers;
mod metrics;
mod outbox;
mod peers;
mod process;
mod sockets;
pub mod tpm;
mod tuning;

pub use boot::run;
pub use chip::{ChipError, FileChip};
pub use config::{Config, ConfigError, Listen};
pub use disk::FileDisk;
pub use error::BoxError;
pub use process::ProcessUsage;

/// What first touches the bytes from each port, so that it can be fuzzed without a socket.
pub mod parsers {
    pub use crate::admin::server::{Call as AdminCall, decode as admin_call};
    pub use crate::peers::hello::{Hello, hear as hello};
    pub use crate::peers::link::receive as frame;
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("a box cannot run without the system's randomness");
    bytes
}

/// A panic ends the whole process (see `process::harden`), so nobody lives to see a poisoned lock.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex
        .lock()
        .unwrap_or_else(std::sync::PoisonError::into_inner)
}
