//! What custodians and operators run. No box imports this crate.

// It comes first, so that its macros replace the standard ones in the rest.
#[macro_use]
pub mod output;

pub mod admin;
pub mod attest;
pub mod batch;
pub mod ceremony;
pub mod events;
pub mod factory;
pub mod files;
pub mod hosts;
pub mod issuer;
pub mod machine;
pub mod operate;
pub mod pepper;
pub mod probe;
mod turn;
