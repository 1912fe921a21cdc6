//! The box's mind, with no sockets, files, clock or threads.
//!
//! A try travels forward only: [`calls`] runs the exchange, a request picks its log, the proposer batches
//! it, the log commits it, and the ledger judges it. **The rule "count, then compare" is `ledger/rule.rs`.**
//! [`Vault`] ties these together: events go in and effects come out.
//!
//! Each of these may use only those above it, and `tests/layers.rs` keeps it so.
//!
//! | | |
//! |---|---|
//! | `base` | ids, signatures, the hardware's traits, the tuning |
//! | `charter` | who is in the fleet, and the custodians' orders |
//! | `keys` | the fleet's secrets |
//! | `ledger` | commands, records and the whole rule |
//! | `admission` | who is served first |
//! | `frames` | what boxes say to each other |
//! | `operator` | what a box tells its operator |
//! | `disk` | the journal and the store, which block on the disk |
//! | `fill` | writes the disks of a test fleet |
//! | `context` | the time, the links and the effects |
//! | `storage` | keeps the store in step with the ledger: flushing, fetching, repair, scrub |
//! | `consensus` | Raft |
//! | `replica` | one log: its consensus, proposer, ledger and storage |
//! | `requests` | what each kind of call asks of the logs, and the choice of lane |
//! | `calls` | sealed calls, and their cryptography |
//! | `vault` | events in, effects out |

pub mod admission;
pub mod calls;
pub mod charter;
#[cfg(feature = "fill")]
pub mod fill;
pub mod keys;

mod base;
mod consensus;
mod context;
mod disk;
#[cfg(test)]
mod fixtures;
#[cfg(forgeries)]
#[path = "../tests/forgeries/attempts.rs"]
mod forgeries;
mod frames;
mod ledger;
mod operator;
mod replica;
mod requests;
mod storage;
mod vault;

pub use base::tuning::{MAX_FRAME, Tuning};
pub use base::{LOGS, RequestId, Seat, encode, hardware, tuning};
pub use charter::{amendment, budget, edition, order, releases};
#[cfg(feature = "replay")]
pub use consensus::replay;
pub use context::{Effect, Outcome};
pub use disk::journal::{Found, Journal, JournalDone, JournalJob};
pub use disk::store::{Store, StoreDone, StoreJob};
pub use ledger::Ledger;
pub use ledger::record::Locator;
pub use ledger::saved::{Restored, SavedTables};
pub use operator::{LogStatus, Notice, RefusedCopy, Status};
pub use requests::Request;
pub use vault::{Event, Start, Vault};
