//! All that one server of the fleet, a *box*, decides and that the promises rest on. It has no sockets, files or
//! threads. `docs/architecture.md` has the words, and `docs/proofs.md` the argument that there is no eleventh guess.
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
//!   (`consensus/journal/floor.rs`). A stand-in whose file is put back cannot know.
//! - **Its libraries:** `raft` is correct, and the cryptography takes constant time.
//! - **SPAKE2+:** a phone's share commits it to one password (`docs/proofs.md` has the argument).
//!
//! Each folder may use only those earlier in this table, and nothing uses the last. `tests/layers.rs` keeps it so.
//!
//! | | |
//! |---|---|
//! | `base` | ids, signatures, the hardware's traits, the tuning |
//! | `governance` | who is in the fleet, the custodians' orders, the fleet's secrets |
//! | `store` | rows by key: the latest in memory, and the rest in sealed files |
//! | `ledger` | **the rule**, and the commands, counts and records that it acts on |
//! | `consensus` | the five logs: frames, the journal, Raft, and **the boundary with the host** |
//! | `calls` | a phone's sealed calls, and what each asks of the logs |
//! | `vault` | one box: events in, effects out |
//! | `migrate` | makes this release's files from those of 0.1.0, before the vault starts |

// `crates/twin` compiles this source again, for tools. The tests need to run only once.
#![cfg(not(all(test, feature = "twin")))]

pub mod calls;
pub mod governance;
#[cfg(feature = "twin")]
#[path = "../../twin/src/inside.rs"]
pub mod inside;
pub mod migrate;

mod base;
mod consensus;
#[cfg(test)]
mod fixtures;
#[cfg(forgeries)]
#[path = "../tests/forgeries/attempts.rs"]
mod forgeries;
mod ledger;
mod store;
mod vault;

pub use base::tuning::{MAX_FRAME, Tuning};
pub use base::{LOGS, RequestId, Seat, encode, hardware, keyring, tuning};
pub use calls::events;
pub use calls::requests::{Operation, Request};
pub use consensus::context::{Outcome, Receipt, Situation, host};
pub use consensus::frames::{Parcel, Wire};
pub use consensus::journal::{Found, Journal, JournalDone, JournalJob};
#[cfg(test)]
use fixtures::{kernel, policy};
pub use governance::ballot::vouch;
pub use governance::operator::{
    Digests, EpochStatus, LogStatus, Notice, RefusedCopy, Stall, State, Status, Wholeness,
    are_connected,
};
pub use governance::{amendment, budget, edition, epochs, formats, keys, order, releases, seating};
pub use ledger::Ledger;
pub use ledger::command::Attempt;
pub use ledger::history::Tip;
pub use ledger::saving::storage::Files;
pub use ledger::saving::worker::{StoreDone, StoreJob, StoreWorker, Survey};
pub use store::{Check, Gap, Shelf, Sizes, distrust_the_cache, mark_of_doubt, segments};
pub use vault::{Event, Start, Unwelcome, Vault};
