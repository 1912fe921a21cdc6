//! The parts of the protocol that no box runs: those of the phone, the gateway and the account service.
//!
//! The messages, and every derivation that a box shares, are in `hushvault-protocol`. A trait named `…Ext` gives one
//! of its types the methods that only this side needs. There is no I/O and no C, so that phones can link it.
//!
//! `docs/protocol.md` is the specification.

pub mod body;
pub mod envelope;
pub mod exchange;
pub mod packet;
pub mod pass;
pub mod password;
#[cfg(feature = "load-tests")]
pub mod shortcuts;
pub mod signed_file;
pub mod token;
