//! A Bloom filter of a segment's keys. It passes one absent key in 120.

use super::page::{Plain, TEXT_BYTES};
use super::row::Key;

const BITS_PER_KEY: usize = 10;
const PROBES: u64 = 7;

/// One with no bytes passes every key.
#[derive(Default)]
pub(super) struct Filter(Vec<u8>);

/// Keys are keyed hashes already. Their first bits are alike within a partition, and their last pick the home log.
pub(super) fn fingerprint(key: Key) -> u64 {
    (key.hash >> 16) as u64 ^ (key.hash as u64) << 48 ^ key.item
}

impl Filter {
    pub fn bytes_for(keys: usize) -> usize {
        keys * BITS_PER_KEY / 8 + 1
    }

    pub fn of(fingerprints: &[u64]) -> Self {
        let mut bytes = vec![0; Self::bytes_for(fingerprints.len())];
        for fingerprint in fingerprints {
            probes(*fingerprint, bytes.len()).for_each(|(byte, bit)| bytes[byte] |= bit);
        }
        Self(bytes)
    }

    pub fn read(len: u64, page: impl FnMut(u64) -> Option<Plain>) -> Option<Self> {
        // Its length is believed only once that many pages have opened.
        let pages = (0..len.div_ceil(TEXT_BYTES as u64)).map(page);
        let pages = pages.collect::<Option<Vec<_>>>()?;
        let mut bytes = vec![0; len as usize];
        for (part, page) in bytes.chunks_mut(TEXT_BYTES).zip(pages) {
            part.copy_from_slice(&page.text()[..part.len()]);
        }
        Some(Self(bytes))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn may_have(&self, key: Key) -> bool {
        self.0.is_empty()
            || probes(fingerprint(key), self.0.len()).all(|(byte, bit)| self.0[byte] & bit != 0)
    }
}

/// Double hashing, from the two halves of the fingerprint.
fn probes(fingerprint: u64, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..PROBES).map(move |probe| {
        let hash = fingerprint.wrapping_add(probe.wrapping_mul(fingerprint.rotate_left(32)));
        let bit = ((u128::from(hash) * 8 * bytes as u128) >> 64) as usize;
        (bit / 8, 1 << (bit % 8))
    })
}
