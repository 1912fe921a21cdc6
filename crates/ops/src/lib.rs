//! What custodians and operators run. No box imports this crate.

pub mod admin;
pub mod attest;
pub mod ceremony;
pub mod factory;
pub mod files;
pub mod issuer;
pub mod operate;
pub mod pepper;
pub mod probe;
