//! The box's mind, with no sockets, files, clock or threads.
//!
//! A try travels forward only: [`calls`] runs the exchange, a request picks its log, the proposer batches
//! it, the log commits it, and the ledger judges it. **The rule "count, then compare" is `ledger/rule.rs`.**
//! [`Vault`] ties these together: events go in and effects come out.

pub mod admission;
pub mod amendment;
pub mod calls;
pub mod charter;
pub mod edition;
pub mod hardware;
pub mod keys;
pub mod order;
pub mod releases;

mod command;
mod consensus;
mod context;
#[cfg(test)]
mod fixtures;
#[cfg(forgeries)]
#[path = "../tests/forgeries/attempts.rs"]
mod forgeries;
mod frame;
mod lanes;
mod ledger;
mod notice;
mod opening;
mod record;
mod replica;
mod requests;
mod status;
mod storage;
mod vault;

#[cfg(feature = "replay")]
pub use consensus::replay;
pub use context::{Effect, Pace, Ticket};
pub use frame::MAX_FRAME;
pub use ledger::Ledger;
#[cfg(feature = "fill")]
pub use ledger::fill;
pub use ledger::saved::{Restored, SavedTables};
pub use notice::Notice;
pub use record::Locator;
pub use requests::{Answer, Ask};
pub use status::{LogStatus, Objection, Status};
pub use storage::journal::{Found, Journal, JournalDone, JournalJob};
pub use storage::store::{Store, StoreDone, StoreJob};
pub use vault::{Event, Start, Vault};

/// How many logs a fleet has. Every log spans every box.
pub const LOGS: usize = 5;

/// A box's place in the fleet, from 0. Only an order can give it to another chip.
pub type Seat = u8;

/// The binary form of everything that boxes store, sign or send to each other.
pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types always serialize")
}
