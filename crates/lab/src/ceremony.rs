//! The custodians' ceremony, which opens a vault for the first time and after every closing.
//!
//! Nothing here is trusted: boxes check an order against their own chips. A bad draft can only fail.

mod custodian;
mod draft;

pub use custodian::{Custodian, sign};
pub use draft::{StaysClosed, draft, has_seated_majority};
