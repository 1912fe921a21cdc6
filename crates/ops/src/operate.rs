//! Running a fleet from its admin ports: how it stands, and restarting it box by box.

mod differences;
mod restart;
mod service;
mod standing;

pub use self::differences::Difference;
pub use self::restart::{Restart, Restarted};
pub use self::service::Service;
pub use self::standing::{BoxStanding, Operator, Standing};
