//! What goes into the logs. Nothing here is compressed: equal proofs would compress smaller.

use hushvault_protocol::exchange::Proof;
use hushvault_protocol::{TryId, secret_bytes};
use raft::eraftpb::{Entry, EntryType};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::keys::AccountHash;
use crate::log::Committed;
use crate::order::Incarnation;
use crate::record::{Sealed, Version};

/// One box's commands, in the order of their arrival. A log entry is any number of batches, end to end.
///
/// A batch may be committed more than once, so every command must be harmless to repeat.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    /// With `number`, this finds the waiting exchanges. Both are the box's own choice, never a client's.
    pub origin: Incarnation,
    pub number: u64,
    pub commands: Vec<Command>,
}

impl Batch {
    pub fn all_in(entry: &Entry) -> Option<Vec<Self>> {
        let mut rest: &[u8] = if entry.entry_type == EntryType::EntryNormal { &entry.data } else { &[] };
        let mut batches = Vec::new();
        while !rest.is_empty() {
            let (batch, after) = postcard::take_from_bytes(rest).ok()?;
            batches.push(batch);
            rest = after;
        }
        Some(batches)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Command {
    Attempt(Attempt),
    Enroll(Box<Enrollment>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Enrollment {
    pub account: AccountHash,
    /// Sealed under no version.
    pub record: Sealed,
}

secret_bytes! {
    /// The first half of a proof. One attempt can match it by chance once in 2^128.
    ShortProof, 16
}

/// One comparison, not yet made. The proofs are private, and only a committed attempt can compare them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub account: AccountHash,
    pub version: Version,
    pub try_id: TryId,
    expected: ShortProof,
    presented: ShortProof,
}

impl Attempt {
    pub fn new(
        account: AccountHash,
        version: Version,
        try_id: TryId,
        expected: &Proof,
        presented: &Proof,
    ) -> Self {
        let shorten = |proof: &Proof| ShortProof::new(std::array::from_fn(|at| proof.expose()[at]));
        Self { account, version, try_id, expected: shorten(expected), presented: shorten(presented) }
    }
}

/// Evidence that a committed attempt had the right password. Nothing else releases a key.
pub(crate) struct Matched(());

impl Committed<Attempt> {
    /// The only place where a box learns anything about a typed password.
    pub fn compare(&self) -> Option<Matched> {
        bool::from(self.expected.expose().ct_eq(self.presented.expose())).then_some(Matched(()))
    }
}
