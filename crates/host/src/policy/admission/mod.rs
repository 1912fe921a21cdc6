//! Admission: whom a box serves first when it is short of time.
//!
//! The [`Shares`] give each gateway a turn. In its turn, [`hushvault_link::queue`] picks one of that gateway's calls by
//! its [`Rank`], and by how new and how little used its pass is.
//!
//! [`Uses`] counts that use before any decryption. Under load, a site's gateways send all calls of a pass to one box, so
//! boxes need tell each other nothing.
//!
//! Nothing here sees a share, a proof or which way a verdict went, and nothing here matters for safety.

mod batches;
mod counts;
mod shares;
mod uses;

pub use batches::Batches;
pub use counts::COUNTS_BYTES;
pub use hushvault_link::queue::Rank;
pub use shares::{GatewayNumber, Pressure, Shares};
pub use uses::{Priority, Uses};
