//! A box's host: sockets, disk, threads, metrics. It carries events to the kernel and effects away. It is not
//! trusted, and reaches the kernel and the chip only through `hushvault-platform`.
//!
//! | thread | does | start reading at |
//! |---|---|---|
//! | main | signals, the admin API | `boot`, `admin` |
//! | vault | the kernel's `Vault`, and every link to a peer | `driver`, `peers` |
//! | config | rereads the peers' addresses | `peers/addresses.rs` |
//! | journal, store | the kernel's blocking disk work | `driver`, `disk` |
//! | calls | links from gateways, and the cryptography of their calls, at a lower priority | `calls` |

mod admin;
mod admission_state;
mod alarm;
mod boot;
mod calls;
mod clock;
mod config;
mod connection_limit;
mod disk;
mod disk_format;
mod disk_owner;
mod driver;
mod error;
#[cfg(forgeries)]
#[path = "../tests/forgeries/attempts.rs"]
mod forgeries;
mod handle;
pub mod http;
mod link_table;
mod metrics;
mod nap;
mod outbox;
mod peers;
pub mod policy;
mod process;
mod release;
mod rereading;
mod sockets;
mod stalls;
mod stores;
mod tpm;
mod tuning;

pub use boot::{keep_marks, run};
pub use config::{Config, ConfigError, Listen};
pub use disk::FileDisk;
pub use error::BoxError;
use hushvault_platform::{kernel, lock};
pub use process::ProcessUsage;
pub use release::version;

/// What first touches the bytes from the admin port, so that it can be fuzzed without a socket.
pub mod parsers {
    pub use crate::admin::server::{Call as AdminCall, decode as admin_call};
}
