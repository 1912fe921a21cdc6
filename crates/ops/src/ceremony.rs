//! The ceremonies that found a fleet, and that open its vault for the first time and after every closing.
//!
//! Boxes check an order against their own chips, so a bad draft can only fail. But a host that could spoil every
//! draft would keep the vault closed, so drafts rest on signed reports alone, and on no one box.

mod custodian;
mod draft;
mod found;
mod open;
mod papers;
mod vouch;
mod words;

pub use custodian::{Custodian, sign};
pub use draft::{
    StaysClosed, draft, era_to_follow, failed_openers, has_seated_majority, latest_in_force,
    successions,
};
pub use found::{charter, found};
pub use open::{Ceremony, Opened};
pub use papers::{OrderFile, Paper};
pub use vouch::vouch_for;
pub use words::Words;
