//! The ceremonies that found a fleet, and that open its vault for the first time and after every closing.
//!
//! Nothing here is trusted: boxes check an order against their own chips. A bad draft can only fail.

mod custodian;
mod draft;
mod found;
mod open;
mod papers;
mod vouch;
mod words;

pub use custodian::{Custodian, sign};
pub use draft::{StaysClosed, draft, has_seated_majority, latest_in_force, successions};
pub use found::{charter, found};
pub use open::{Ceremony, Opened};
pub use papers::{OrderFile, Paper};
pub use vouch::vouch_for;
pub use words::Words;
