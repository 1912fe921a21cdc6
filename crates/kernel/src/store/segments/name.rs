//! What a file of the store is called. The name says all that is in it, and its key is derived from the name.

use core::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::row::{HASH_BITS, Key};
use crate::base::LOGS;
use crate::base::hardware::Position;
use crate::base::keyring::Epoch;
use crate::governance::keys::{Keys, Sealer};

/// The accounts whose hashes begin with the same bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Partition {
    bits: u8,
    number: u16,
}

impl Partition {
    pub const ALL: Self = Self { bits: 0, number: 0 };

    pub fn new(bits: u8, number: usize) -> Option<Self> {
        let number = u16::try_from(number).ok()?;
        (bits < 16 && number >> bits == 0).then_some(Self { bits, number })
    }

    /// The key's, in a log that has `2^bits` of them.
    pub fn of(key: Key, bits: u8) -> Self {
        let number = (key.hash >> (HASH_BITS - bits)) as usize;
        Self::new(bits, number).expect("a log has at most 1,024 partitions")
    }

    pub fn bits(self) -> u8 {
        self.bits
    }

    pub fn number(self) -> usize {
        self.number.into()
    }

    /// The numbers of those that it is split into, in a log that has `2^bits` of them.
    pub fn parts(self, bits: u8) -> Range<usize> {
        let split = |by| self.number() << by..(self.number() + 1) << by;
        bits.checked_sub(self.bits).map_or(0..0, split)
    }

    pub fn contains(self, other: Self) -> bool {
        self.parts(other.bits).contains(&other.number())
    }

    pub(crate) fn keys(self) -> Range<Key> {
        self.bucket_start(0, 1)..self.bucket_start(1, 1)
    }

    /// Which of so many equal parts has the key. The 64 bits after the partition's own decide.
    pub(super) fn bucket(self, key: Key, buckets: u64) -> u64 {
        let fraction = (key.hash >> self.unused_bits()) as u64;
        ((u128::from(fraction) * u128::from(buckets)) >> 64) as u64
    }

    /// The least key in that part.
    pub(super) fn bucket_start(self, bucket: u64, buckets: u64) -> Key {
        let fraction = (u128::from(bucket) << 64).div_ceil(buckets.into());
        let hash = ((u128::from(self.number) << 64) + fraction) << self.unused_bits();
        Key { hash, item: 0 }
    }

    fn unused_bits(self) -> u8 {
        HASH_BITS - self.bits - 64
    }
}

/// The file has the rows that changed `after` one entry, as they stood at another, its `cut`. A term has one leader, so
/// no abandoned fork has used the same name for other rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub log: u8,
    /// A segment has one. A block of the chain has none.
    pub partition: Option<Partition>,
    pub cut: Position,
    pub after: Position,
    /// The log's epoch at the cut.
    pub epoch: Epoch,
    /// A block's bytes, or the pages that a segment's keys are spread over. So files of one name can mend each other.
    pub size: u64,
    /// The segment has rows whose records are `Record::MISSING`. Any that has none is to be preferred.
    pub lacks_records: bool,
}

impl Name {
    /// The inverse of `to_string`.
    pub fn parse(file: &str) -> Option<Self> {
        let mut fields = file.split('-');
        let kind = fields.next()?;
        let mut next = || fields.next()?.parse::<u64>().ok();
        let log = next().filter(|log| *log < LOGS as u64)? as u8;
        let partition = match kind {
            "segment" => Some(Partition::new(next()? as u8, next()? as usize)?),
            _ => None,
        };
        let mut position = || {
            let (term, index) = (next()?, next()?);
            Some(Position { term, index })
        };
        let (after, cut) = (position()?, position()?);
        let (epoch, size) = (Epoch(next()?), next()?);
        let name = Self {
            log,
            partition,
            cut,
            after,
            epoch,
            size,
            lacks_records: fields.next().is_some(),
        };
        (name.to_string() == file).then_some(name)
    }

    /// An *old* segment has all its partition's rows. Any other is *young*.
    pub fn is_old(&self) -> bool {
        self.after == Position::GENESIS
    }

    pub(crate) fn in_epoch(self, epoch: Epoch) -> Self {
        Self { epoch, ..self }
    }

    /// `None` if this box lacks the epoch's key.
    pub(crate) fn sealer(&self, keys: &Keys) -> Option<Sealer> {
        keys.file_sealer(self.epoch, &self.to_string())
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.partition {
            Some(Partition { bits, number }) => write!(f, "segment-{}-{bits}-{number}", self.log)?,
            None => write!(f, "block-{}", self.log)?,
        }
        for Position { term, index } in [self.after, self.cut] {
            write!(f, "-{term}-{index}")?;
        }
        let flaw = if self.lacks_records { "-lacking" } else { "" };
        write!(f, "-{}-{}{flaw}", self.epoch.0, self.size)
    }
}
