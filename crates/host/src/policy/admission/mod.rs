//! Admission: whom a box serves first when it is short of time.
//!
//! A call gets a [`Rank`] twice. Before any cryptography it has that of its link ([`Standing`]). Once it has
//! opened it has that of its [`Caller`], from what the whole fleet has seen lately ([`Recent`]). Only a few boxes give
//! it the best ranks ([`hushvault_link::is_designated`]). The [`Queue`] serves the best rank first, and refuses whoever has waited too long.
//! Within a rank it goes by the [`Sender`].
//!
//! Nothing here sees a share, a proof or which way a verdict went, and nothing here matters for safety.

mod caller;
mod line;
mod queue;
mod recent;
mod standing;

pub use caller::Caller;
pub use line::Sender;
pub use queue::{Pressure, Queue, Rank};
pub use recent::Recent;
pub use standing::Standing;
