//! A map from accounts to short byte strings, with almost no overhead. It knows nothing of guesses.
//!
//! An open-addressed table is a third empty on average, and a value of varying length needs an allocation of its
//! own. Here a bucket is one allocation, with its entries end to end: the account, a length, and the value.
//! It grows by linear hashing, one bucket at a time, so it never pauses to double.

use std::io;
use std::ops::Range;

use super::accounts::spread;
use super::saved::Parts;
use crate::base::encode;
use crate::base::hardware::Disk;
use crate::keys::AccountHash;

/// The mean size of a bucket. Larger ones take longer to search, and smaller ones waste more on their pointers.
const BUCKET_BYTES: usize = 512;
const BUCKETS_IN_A_PART: usize = 2048;

#[derive(Default)]
pub(super) struct PackedMap {
    buckets: Vec<Box<[u8]>>,
    bytes: usize,
}

impl PackedMap {
    pub fn get(&self, account: AccountHash) -> Option<&[u8]> {
        let bucket = self.buckets.get(self.bucket_of(account))?;
        find(bucket, account).map(|(_, value)| value)
    }

    /// Reads the cache lines of these accounts' buckets. No read depends on another, so their waits overlap.
    pub fn prefetch<'a>(wanted: impl Iterator<Item = (&'a Self, AccountHash)> + Clone) {
        let buckets = wanted.filter_map(|(map, account)| map.buckets.get(map.bucket_of(account)));
        std::hint::black_box(
            buckets
                .clone()
                .filter_map(|bucket| bucket.first())
                .fold(0, |all, byte| all ^ byte),
        );
        std::hint::black_box(
            buckets
                .flat_map(|bucket| bucket.iter().step_by(64))
                .fold(0, |all, byte| all ^ byte),
        );
    }

    /// An empty value removes the account.
    pub fn set(&mut self, account: AccountHash, value: &[u8]) {
        if self.bytes >= self.buckets.len() * BUCKET_BYTES {
            self.add_bucket();
        }
        let at = self.bucket_of(account);
        let bucket = &mut self.buckets[at];
        let old = match find(bucket, account) {
            Some((old, before)) if before.len() == value.len() => {
                return bucket[old.end - value.len()..old.end].copy_from_slice(value);
            }
            Some((old, _)) => old,
            None => bucket.len()..bucket.len(),
        };
        let new = match value {
            [] => Vec::new(),
            _ => encode(&(account.0, value)),
        };
        self.bytes = self.bytes - old.len() + new.len();
        *bucket = [&bucket[..old.start], &new, &bucket[old.end..]]
            .concat()
            .into();
    }

    pub fn save(&self, parts: &mut Parts<&mut impl Disk>) -> io::Result<()> {
        parts.write(&(self.buckets.len(), self.bytes))?;
        self.buckets
            .chunks(BUCKETS_IN_A_PART)
            .try_for_each(|buckets| parts.write(buckets))
    }

    pub fn restore(parts: &mut Parts<&impl Disk>) -> Option<Self> {
        let (count, bytes) = parts.read()?;
        let mut buckets = Vec::with_capacity(count);
        while buckets.len() < count {
            buckets.extend(parts.read::<Vec<&[u8]>>()?.into_iter().map(Box::from));
        }
        Some(Self { buckets, bytes })
    }

    /// The low bits of the hash, less the highest of them if that bucket has yet to be added.
    fn bucket_of(&self, account: AccountHash) -> usize {
        let span = self.buckets.len().next_power_of_two();
        let at = spread(account) as usize & (span - 1);
        if at < self.buckets.len() {
            at
        } else {
            at - span / 2
        }
    }

    /// Takes from one older bucket the entries that now belong in the new one.
    fn add_bucket(&mut self) {
        let new = self.buckets.len();
        self.buckets.push(Box::default());
        let old = new - self.buckets.len().next_power_of_two() / 2;
        let (split, mut halves) = (
            std::mem::take(&mut self.buckets[old]),
            [Vec::new(), Vec::new()],
        );
        for (account, entry, _) in entries(&split) {
            halves[usize::from(self.bucket_of(account) == new)].extend(&split[entry]);
        }
        [self.buckets[old], self.buckets[new]] = halves.map(|half| half.as_slice().into());
    }

    /// What it takes from an allocator that adds 16 bytes to each allocation, as glibc's does on average.
    #[cfg(test)]
    pub fn footprint(&self) -> usize {
        self.buckets
            .iter()
            .map(|bucket| size_of_val(bucket) + 16 + bucket.len())
            .sum()
    }
}

fn find(bucket: &[u8], account: AccountHash) -> Option<(Range<usize>, &[u8])> {
    entries(bucket)
        .find(|(theirs, ..)| *theirs == account)
        .map(|(_, entry, value)| (entry, value))
}

/// Each with its place in the bucket, and its value.
fn entries(bucket: &[u8]) -> impl Iterator<Item = (AccountHash, Range<usize>, &[u8])> {
    let mut rest = bucket;
    std::iter::from_fn(move || {
        let start = bucket.len() - rest.len();
        let (account, after) = rest.split_first_chunk()?;
        let value;
        (value, rest) = match after {
            // Nearly every length takes one byte, and every attempt searches a bucket on every box.
            [len @ ..128, after @ ..] => after.split_at_checked(usize::from(*len))?,
            _ => postcard::take_from_bytes(after).ok()?,
        };
        let entry = start..bucket.len() - rest.len();
        Some((AccountHash(*account), entry, value))
    })
}
