//! The box's body: TLS, disk, chip, metrics. It carries events to the core and effects away.
//!
//! | thread | does | start reading at |
//! |---|---|---|
//! | main | signals, the admin API | `boot`, `admin` |
//! | vault | the core's `Vault`, and every link to a peer | `driver`, `peers` |
//! | journal, shelf | the core's blocking disk work | `driver`, `disk`, `chip` |
//! | clients | TLS, tokens and curve operations, at a lower priority | `clients` |

pub mod admin;
mod board;
mod boot;
pub mod certificates;
pub mod chip;
mod clients;
mod config;
mod disk;
mod disk_format;
mod driver;
#[cfg(test)]
mod fixtures;
pub mod http;
mod lobby;
mod metrics;
mod peers;
mod process;
mod sockets;

pub use boot::{BoxError, run};
pub use chip::{ChipError, FileChip};
pub use clients::tls::{client_facing_tls, fleet_root};
pub use config::{Config, ConfigError, Listen};
pub use disk::FileDisk;
pub use process::Usage;

/// What first touches the bytes from each port, so that it can be fuzzed without a socket.
pub mod parsers {
    pub use crate::admin::server::{Call as AdminCall, decode as admin_call};
    pub use crate::clients::calls::decode as client_call;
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
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
