//! All that one server of the fleet, a *box*, decides and that the promises rest on. It has no sockets, files or
//! threads. `docs/glossary.md` has the words, and `docs/proofs.md` the argument that there is no eleventh guess.
//!
//! A *try* is one typed password. It travels forward only: [`calls`] runs the exchange, a request picks its log, the
//! proposer batches it, the log commits it, and the ledger judges it. **The rule "count, then compare" is
//! `ledger/rule.rs`.** [`Vault`] ties these together. Events go in, and effects go out to the [`host`], which is the
//! untrusted rest of the box's program.
//!
//! The kernel takes these on trust:
//!
//! - **The crate `platform`,** which alone stands between it and the host. It hides `Keys` and `Operation`, supplies
//!   entropy and the monotonic clock, authenticates and encrypts the links, and starts one vault for one chip.
//! - **The chip** keeps its secrets and never forgets its marks, or knows that it may have. A TPM that lost power with no
//!   warning then takes only an order that gives up 25 minutes of commits, wrong guesses included
//!   (`disk/journal/floor.rs`). A stand-in whose file is put back cannot know.
//! - **Its libraries:** `raft` is correct, and the cryptography takes constant time.
//! - **SPAKE2+:** a phone's share commits it to one password (`docs/threat-model.md` has the argument).
//!
//! Each folder may use only those earlier in this table, and `tests/layers.rs` keeps it so.
//!
//! | | |
//! |---|---|
//! | `base` | ids, signatures, the hardware's traits, the tuning |
//! | `charter` | who is in the fleet, and the custodians' orders |
//! | `keys` | the fleet's secrets |
//! | `segments` | immutable files of rows |
//! | `store` | a log's rows: the latest in memory, and the rest in segments |
//! | `ledger` | commands, records and the rule |
//! | `frames` | what boxes say to each other |
//! | `operator` | what a box tells its operator |
//! | `disk` | the journal and the store, which block on the disk |
//! | `storage` | when the ledger counts as durable |
//! | `context` | what the rest share, and **the boundary with the host** |
//! | `consensus` | Raft |
//! | `conversion` | makes this release's files from those of 0.1.0 |
//! | `replica` | one log: its consensus, proposer, ledger and storage |
//! | `requests` | what each kind of call asks of the logs, and the choice of lane |
//! | `calls` | sealed calls, and their cryptography |
//! | `events` | the feed that the account service reads |
//! | `vault` | events in, effects out |

// `crates/twin` compiles this source again, for tools. The tests need to run only once.
#![cfg(not(all(test, feature = "twin")))]

pub mod calls;
pub mod charter;
pub mod conversion;
pub mod events;
#[cfg(feature = "twin")]
#[path = "../../twin/src/inside.rs"]
pub mod inside;
pub mod keys;
pub mod segments;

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
mod store;
mod vault;

pub use base::tuning::{MAX_FRAME, Tuning};
pub use base::{LOGS, RequestId, Seat, encode, hardware, keyring, tuning};
pub use charter::ballot::vouch;
pub use charter::{amendment, budget, edition, epochs, formats, order, releases, seating};
pub use context::{Outcome, Receipt, Situation, host};
pub use disk::distrust_the_cache;
pub use disk::journal::{Found, Journal, JournalDone, JournalJob};
pub use disk::store::{StoreDone, StoreJob, StoreWorker, Survey};
#[cfg(test)]
use fixtures::{kernel, policy};
pub use frames::{Parcel, Wire};
pub use ledger::Ledger;
pub use ledger::command::Attempt;
pub use ledger::history::Tip;
pub use operator::{
    EpochStatus, LogStatus, Notice, RefusedCopy, Stall, Status, Wholeness, are_connected,
};
pub use requests::{Operation, Request, Trying};
pub use storage::Files;
pub use store::{Gap, Shelf, Sizes};
pub use vault::{Event, Start, Unwelcome, Vault};
