//! What a segment is called, and which keys it holds.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::row::{HASH_BITS, Key};
use crate::base::encode;
use crate::base::hardware::Position;
use crate::keys::{AccountHash, EpochKey, Sealer};

/// The accounts whose hashes begin with the same bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Partition {
    bits: u8,
    number: u16,
}

impl Partition {
    /// The account's, in a log that has `2^bits` of them.
    pub fn of(account: AccountHash, bits: u8) -> Self {
        assert!(bits <= 16, "a log has at most 65,536 partitions");
        let number = (Key::of(account).hash >> (HASH_BITS - bits)) as u16;
        Self { bits, number }
    }

    pub(super) fn keys(self) -> Range<Key> {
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Level {
    /// The rows that have changed since the partition's old segment.
    Young,
    /// All rows.
    Old,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Name {
    pub log: u8,
    pub partition: Partition,
    pub level: Level,
    /// The last entry that it reflects. A term has one leader, so no abandoned fork has used the same name.
    pub cut: Position,
    /// The log's epoch at that entry.
    pub epoch: u32,
}

impl Name {
    pub fn file(&self) -> String {
        let (log, partition, level) = (self.log, self.partition.number, self.level);
        let Position { term, index } = self.cut;
        format!("segment-{log}-{partition}-{level}-{term:x}-{index}")
    }

    pub(super) fn sealer(&self, epoch: &EpochKey) -> Sealer {
        epoch.sealer(&encode(&("segment", self)))
    }
}
