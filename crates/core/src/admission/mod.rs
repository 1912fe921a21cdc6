//! Admission: whom a box serves first when it is short of time.
//!
//! A call gets a [`Rank`] twice. Before any cryptography it has that of its link ([`Standing`]). Once it has
//! opened it has that of its [`Caller`], from what the whole fleet has seen lately ([`Recent`]). The [`Gates`]
//! turn the worst ranks away while work queues, and nobody while it does not.
//!
//! Nothing here sees a share, a proof or which way a verdict went, and nothing here matters for safety.

mod caller;
mod gates;
mod log_delay;
mod recent;
mod standing;

pub use caller::Caller;
pub use gates::{Gates, Pressure, Rank};
pub(crate) use log_delay::LogDelay;
pub use recent::{Recent, Usage};
pub use standing::Standing;
