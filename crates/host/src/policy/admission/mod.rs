//! Admission: whom a box serves first when it is short of time.
//!
//! The [`Queue`] gives each gateway a turn, and refuses whoever has waited too long. In its turn a gateway's best
//! [`Rank`] is served, and within a rank it goes by the [`Sender`].
//!
//! A call gets a rank twice. Before any cryptography it has that of its envelope. Once it has opened it has that of
//! its [`Caller`], from what the whole fleet has seen lately ([`Recent`]). Only a few boxes give it the best ranks
//! ([`hushvault_link::is_designated`]).
//!
//! Nothing here sees a share, a proof or which way a verdict went, and nothing here matters for safety.

mod caller;
mod line;
mod queue;
mod recent;
mod share;

pub use caller::Caller;
pub use line::{GatewayNumber, Sender};
pub use queue::{Pressure, Queue};
pub use recent::Recent;
pub use share::Rank;
