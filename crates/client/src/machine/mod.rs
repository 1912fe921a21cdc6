//! The client's logic.
#![allow(dead_code)]
mod fleet;
use crate::Outcome;
pub use fleet::{BadFleet, Fleet, GatewayId};
use hushvault_protocol::token::Denial;

/// Why no call can be made for an account. Nothing was sent.
#[derive(Debug, thiserror::Error)]
pub enum BadAccount {
    #[error(transparent)]
    Token(#[from] Denial),
}

impl From<BadAccount> for Outcome {
    fn from(error: BadAccount) -> Self {
        Self::Denied { reason: error.to_string() }
    }
}
