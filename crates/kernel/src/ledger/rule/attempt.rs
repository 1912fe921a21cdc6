//! An attempt: one comparison, not yet made. Only the rule can make it, and only after the commit.
//!
//! The two proofs are private, and an attempt is neither `Serialize` nor `Debug`. But it must travel in batches,
//! whose bytes much of the kernel handles. So the expected proof is encrypted, under a key that only this file can
//! use, and right and wrong attempts look alike to all other code.

use hushvault_protocol::exchange::Proof;
use hushvault_protocol::{Version, secret_bytes};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use subtle::ConstantTimeEq;

use super::Pardon;
use crate::base::NeedsWitness;
use crate::keys::{AccountHash, Keys, TryId};
use crate::ledger::Committed;

secret_bytes! {
    /// The first half of a proof. One attempt can match it by chance once in 2^128.
    ShortProof, 16
}

#[derive(Clone)]
pub struct Attempt {
    pub account: AccountHash,
    /// Of the record that the expected proof comes from.
    pub version: Version,
    pub try_id: TryId,
    /// For the try that the lane held when the proposer looked.
    pub pardon: Option<Pardon>,
    /// The expected one, encrypted, and the presented one.
    proofs: (ShortProof, ShortProof),
}

/// Evidence that a committed attempt had the right password. Nothing else releases a key.
pub struct Matched(());

/// The witness that the key for proofs is being used here.
pub struct Here(());

impl NeedsWitness for Keys {
    type Witness = Here;
}

impl Committed<Attempt> {
    /// The only place where a box learns anything about a typed password.
    pub(super) fn compare(&self, keys: &Keys) -> Option<Matched> {
        let (expected, presented) = &self.proofs;
        let presented = keys.encrypt_proof(*presented.expose(), Here(()));
        bool::from(expected.expose().ct_eq(&presented)).then_some(Matched(()))
    }
}

impl Attempt {
    pub fn new(
        keys: &Keys,
        (account, version, try_id): (AccountHash, Version, TryId),
        expected: &Proof,
        presented: &Proof,
    ) -> Self {
        let shorten = |proof: &Proof| std::array::from_fn(|at| proof.expose()[at]);
        let expected = ShortProof(keys.encrypt_proof(shorten(expected), Here(())));
        Self {
            account,
            version,
            try_id,
            pardon: None,
            proofs: (expected, ShortProof(shorten(presented))),
        }
    }

    /// This and the next are for `Command` alone.
    pub(in crate::ledger) fn encode<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let pardon = self.pardon.map(|Pardon(held, lane)| (held, lane));
        (
            self.account,
            self.version,
            self.try_id,
            pardon,
            &self.proofs,
        )
            .serialize(to)
    }

    pub(in crate::ledger) fn decode<'a, D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let (account, version, try_id, pardon, proofs) = Deserialize::deserialize(from)?;
        Ok(Self {
            account,
            version,
            try_id,
            pardon: Option::map(pardon, |(held, lane)| Pardon(held, lane)),
            proofs,
        })
    }
}
