//! What custodians and operators run. No box imports this crate.

pub mod factory;
