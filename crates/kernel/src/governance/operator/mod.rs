//! What a box tells its operator. Nothing here holds a secret or names an account.

mod digests;
mod notice;
mod state;
mod status;
mod wholeness;

pub use self::digests::Digests;
pub use self::notice::Notice;
pub use self::state::State;
pub use self::status::{
    EpochStatus, LogStatus, Proposals, RefusedCopy, Stall, Status, are_connected,
};
pub use self::wholeness::Wholeness;
