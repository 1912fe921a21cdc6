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
use crate::governance::keys::{AccountHash, Keys, TryId};
use crate::ledger::Committed;
use crate::ledger::tallies::{Guess, Tag};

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
    proofs: Box<Pair>,
    pub(crate) forerunners: Box<[Forerunner]>,
    pub(super) anchored: Option<Box<Anchored>>,
}

/// From format 7 on, what an attempt needs to be known for a typo that is counted already.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Anchored {
    /// It takes this file's key to make the tag from it.
    typing: ShortProof,
    /// Every tally with a tag that the proposer had seen.
    pub counted: Box<[Guess]>,
}

/// The expected one, encrypted, and the presented one.
#[derive(Clone, Serialize, Deserialize)]
struct Pair(ShortProof, ShortProof);

/// An earlier try whose memo came with this one. If it had the same password, the attempt is only a retry of it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Forerunner {
    /// Its memo's, in the call.
    pub place: u8,
    pub id: TryId,
    /// As far as the proposer had seen.
    pub is_counted: bool,
    passwords: Pair,
}

/// An attempt's pardon, whose bytes are those of an `Option` unless there are forerunners or tags.
#[derive(Serialize, Deserialize)]
enum Preamble {
    None,
    Some((TryId, u8)),
    After(Option<(TryId, u8)>, Box<[Forerunner]>),
    Tagged(
        Option<(Guess, u8)>,
        Box<[Forerunner]>,
        Option<Box<Anchored>>,
    ),
}

fn shorten(proof: &Proof) -> [u8; 16] {
    std::array::from_fn(|at| proof.expose()[at])
}

impl Pair {
    fn new(keys: &Keys, expected: &Proof, presented: &Proof) -> Self {
        let expected = ShortProof(keys.encrypt_proof(shorten(expected), Here(())));
        Self(expected, ShortProof(shorten(presented)))
    }
}

impl Forerunner {
    pub fn new(keys: &Keys, (place, id): (u8, TryId), [earlier, own]: &[Proof; 2]) -> Self {
        Self {
            place,
            id,
            is_counted: false,
            passwords: Pair::new(keys, earlier, own),
        }
    }
}

/// Evidence that a committed attempt had the right password. Nothing else releases a key.
pub struct Matched(());

/// The witness that the key for proofs is being used here.
pub struct Here(());

impl NeedsWitness for Keys {
    type Witness = Here;
}

impl Committed<Attempt> {
    /// This and the next two are the only places where a box learns anything about a typed password.
    pub(super) fn compare(&self, keys: &Keys) -> Option<Matched> {
        self.agrees(&self.proofs, keys).then_some(Matched(()))
    }

    /// The forerunner with this same password. Of several, one that is counted, or else the oldest.
    pub(super) fn repeats(&self, keys: &Keys) -> Option<&Forerunner> {
        let same = (self.forerunners.iter()).filter(|it| self.agrees(&it.passwords, keys));
        same.min_by_key(|it| !it.is_counted)
    }

    /// The try with its tag, and the id of the tally that has that tag already.
    pub(super) fn guess(&self, keys: &Keys) -> (Guess, Option<TryId>) {
        let (id, Some(anchored)) = (self.try_id, &self.anchored) else {
            return (self.try_id.into(), None);
        };
        let block = keys.encrypt_proof(*anchored.typing.expose(), Here(()));
        let tag = Some(Tag(std::array::from_fn(|at| block[at])));
        let counted = anchored.counted.iter().find(|it| it.tag == tag);
        (Guess { id, tag }, counted.map(|it| it.id))
    }

    fn agrees(&self, Pair(expected, presented): &Pair, keys: &Keys) -> bool {
        let presented = keys.encrypt_proof(*presented.expose(), Here(()));
        expected.expose().ct_eq(&presented).into()
    }
}

impl Attempt {
    pub fn new(
        keys: &Keys,
        (account, version, try_id): (AccountHash, Version, TryId),
        expected: &Proof,
        presented: &Proof,
    ) -> Self {
        Self {
            account,
            version,
            try_id,
            pardon: None,
            proofs: Pair::new(keys, expected, presented).into(),
            forerunners: Box::default(),
            anchored: None,
        }
    }

    pub(crate) fn anchor(&mut self, typing: Option<Proof>) {
        self.anchored = typing.map(|it| {
            let (typing, counted) = (ShortProof(shorten(&it)), Box::default());
            Anchored { typing, counted }.into()
        });
    }

    /// This and the next are for `Command` alone.
    pub(in crate::ledger) fn encode<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let pardon = self.pardon.map(|Pardon(held, lane)| (held, lane));
        let untagged = pardon.map(|(held, lane)| (held.id, lane));
        let forerunners = self.forerunners.clone();
        let pardon = if self.anchored.is_some() || pardon.is_some_and(|it| it.0.tag.is_some()) {
            Preamble::Tagged(pardon, forerunners, self.anchored.clone())
        } else if forerunners.is_empty() {
            untagged.map_or(Preamble::None, Preamble::Some)
        } else {
            Preamble::After(untagged, forerunners)
        };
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
        let untagged = |(id, lane): (TryId, u8)| (id.into(), lane);
        let (pardon, forerunners, anchored) = match pardon {
            Preamble::None => Default::default(),
            Preamble::Some(pardon) => (Some(untagged(pardon)), Box::default(), None),
            Preamble::After(pardon, forerunners) => (pardon.map(untagged), forerunners, None),
            Preamble::Tagged(pardon, forerunners, anchored) => (pardon, forerunners, anchored),
        };
        Ok(Self {
            account,
            version,
            try_id,
            pardon: Option::map(pardon, |(held, lane)| Pardon(held, lane)),
            proofs,
            forerunners,
            anchored,
        })
    }
}
