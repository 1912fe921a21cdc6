//! The ceremonies that found a fleet, and that open its vault for the first time and after every closing.
//!
//! Boxes check an order against their own chips, so a bad draft can only fail. But a host that could spoil every
//! draft would keep the vault closed, so drafts rest on signed reports alone, and on no one box.

mod custodian;
mod draft;
mod effect;
mod formats;
mod former;
mod found;
mod key_file;
mod names;
mod open;
mod papers;
mod rotation;
mod seats;
mod vouch;
mod warnings;
mod words;

pub use custodian::{Custodian, sign};
pub use draft::{
    StaysClosed, check_commits, draft, era_to_follow, has_seated_majority, latest_in_force,
};
pub(crate) use formats::advice_on_format;
pub use found::{charter, found};
pub use key_file::KeyFile;
pub use names::KeyKind;
pub use open::{Ceremony, Opened};
pub use papers::{OrderFile, Paper, Review, Submitted};
pub use rotation::Rotation;
pub use seats::{Progress, Reseating, await_seats};
pub use vouch::{Statement, vouch_for};
pub use words::Words;
