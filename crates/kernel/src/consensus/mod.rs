//! The five replicated logs: how a command is proposed, written, committed and applied.
//!
//! Each part may use only those earlier in this table.
//!
//! | | |
//! |---|---|
//! | `frames` | what boxes say to each other |
//! | `journal` | the write-ahead log, and the rollback counters in the chip |
//! | `context` | what the rest share, and **the boundary with the host** |
//! | `raft` | Raft, which alone makes a `Committed` |
//! | `replica` | one log: its Raft node, its proposer and its ledger |

pub(crate) mod context;
pub(crate) mod frames;
pub(crate) mod journal;
pub(crate) mod raft;
pub(crate) mod replica;
