//! How many different calls each token and account has had lately, anywhere in the fleet.
//!
//! A name keeps a set of 32 bits, of which each call sets the one that its hash picks. So hearing of a call
//! twice changes nothing, and a call may go uncounted but is never counted twice.
//!
//! The table has a fixed size, and when it is full it forgets the least used. So a flood of new names cannot
//! make an honest one look used, as it would in a count-min sketch, and cannot push out the much used either.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::base::tuning::{
    ACCOUNT_MEMORY_S, RECENT_BUCKETS, RECENT_CALLS, RECENT_WAYS, TOKEN_MEMORY_S,
};

/// The start of a hash that only its owner knows, so nobody can aim at someone else's place in the table.
pub(super) type Name = [u8; 5];

/// What one box tells the others. `call` is a byte of a keyed hash of the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Usage {
    Token {
        name: Name,
        call: u8,
    },
    /// Only a `finish` counts against an account, since an `open` costs it nothing.
    Account {
        name: Name,
        call: u8,
    },
}

/// Any thread reads and writes it without a lock. A race can only lose a usage.
pub struct Recent {
    names: Box<[AtomicU64]>,
    /// For the calls that this box has served: 30 bits of the hash, and in 2 bits how often.
    served: Box<[AtomicU32]>,
}

#[derive(Clone, Copy)]
struct Slot {
    tag: u16,
    /// In seconds, which wrap around.
    forget_at: u16,
    calls: u32,
}

impl Default for Recent {
    fn default() -> Self {
        Self {
            names: (0..RECENT_BUCKETS * RECENT_WAYS)
                .map(|_| AtomicU64::new(0))
                .collect(),
            served: (0..RECENT_CALLS).map(|_| AtomicU32::new(0)).collect(),
        }
    }
}

impl Recent {
    /// Nearly every bucket is a cache miss. Touching them all first lets the processor wait for many at once.
    pub fn note_all(&self, now: Duration, usages: &[Usage]) {
        for Usage::Token { name, .. } | Usage::Account { name, .. } in usages {
            // A bucket may lie across two cache lines.
            let (bucket, _) = self.bucket(*name);
            std::hint::black_box(bucket[0].load(Relaxed) ^ bucket[RECENT_WAYS - 1].load(Relaxed));
        }
        usages.iter().for_each(|usage| _ = self.note(now, *usage));
    }

    /// Says whether the usage was news.
    pub(super) fn note(&self, now: Duration, usage: Usage) -> bool {
        let (name, call, memory) = match usage {
            Usage::Token { name, call } => (name, call, TOKEN_MEMORY_S),
            Usage::Account { name, call } => (name, call, ACCOUNT_MEMORY_S),
        };
        let (bucket, tag) = self.bucket(name);
        let slots = bucket.iter().map(|cell| (cell, Slot::read(cell, now)));
        let worth = |slot: &Slot| {
            (
                slot.tag != tag,
                slot.calls.count_ones(),
                slot.seconds_left(now),
            )
        };
        let (cell, slot) = slots
            .min_by_key(|(_, slot)| worth(slot))
            .expect("a bucket has slots");
        let known = if slot.tag == tag { slot.calls } else { 0 };
        let calls = known | 1 << (call % 32);
        if calls != known {
            Slot {
                tag,
                forget_at: seconds(now).wrapping_add(memory),
                calls,
            }
            .write(cell);
        }
        calls != known
    }

    pub(super) fn calls(&self, now: Duration, name: Name) -> u32 {
        let (bucket, tag) = self.bucket(name);
        let own = bucket
            .iter()
            .map(|cell| Slot::read(cell, now))
            .find(|slot| slot.tag == tag);
        own.map_or(0, |slot| slot.calls.count_ones())
    }

    /// Counts a delivery of these very bytes, and says how many came before, up to three.
    pub(super) fn repeat(&self, call: u64) -> u32 {
        self.recount(call, |count| (count + 1).min(3))
    }

    /// Takes back one [`Self::repeat`]. A count that has reached its ceiling stays there.
    pub(super) fn unrepeat(&self, call: u64) {
        self.recount(call, |count| {
            if count < 3 {
                count.saturating_sub(1)
            } else {
                count
            }
        });
    }

    fn recount(&self, call: u64, change: impl Fn(u32) -> u32) -> u32 {
        let tag = (call >> 32) as u32 & !3;
        let count = |bits: u32| if bits & !3 == tag { bits & 3 } else { 0 };
        count(
            self.served[call as usize % RECENT_CALLS]
                .update(Relaxed, Relaxed, |bits| tag | change(count(bits))),
        )
    }

    fn bucket(&self, [a, b, c, d, e]: Name) -> (&[AtomicU64], u16) {
        let bucket = u32::from_le_bytes([a, b, c, 0]) as usize % RECENT_BUCKETS;
        (
            &self.names[bucket * RECENT_WAYS..][..RECENT_WAYS],
            u16::from_le_bytes([d, e]),
        )
    }
}

impl Slot {
    fn read(cell: &AtomicU64, now: Duration) -> Self {
        let bits = cell.load(Relaxed);
        let slot = Self {
            tag: (bits >> 48) as u16,
            forget_at: (bits >> 32) as u16,
            calls: bits as u32,
        };
        // A time that has passed looks further ahead than any that is written.
        if (1..=TOKEN_MEMORY_S + 1).contains(&slot.seconds_left(now)) {
            slot
        } else {
            Self { calls: 0, ..slot }
        }
    }

    fn write(self, cell: &AtomicU64) {
        cell.store(
            u64::from(self.tag) << 48 | u64::from(self.forget_at) << 32 | u64::from(self.calls),
            Relaxed,
        );
    }

    fn seconds_left(self, now: Duration) -> u16 {
        self.forget_at.wrapping_sub(seconds(now))
    }
}

fn seconds(now: Duration) -> u16 {
    now.as_secs() as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: Name = [1, 2, 3, 4, 5];

    #[test]
    fn different_calls_add_up_and_are_forgotten_even_as_the_clock_wraps() {
        for start in [0, 65_500] {
            let (recent, at) = (Recent::default(), |seconds: u64| {
                Duration::from_secs(start + seconds)
            });
            recent.note_all(
                at(0),
                &[0, 1, 1, 2, 0].map(|call| Usage::Token { name: NAME, call }),
            );
            assert_eq!(
                [0, 299, 300, 9999].map(|then| recent.calls(at(then), NAME)),
                [3, 3, 0, 0]
            );
        }
    }

    #[test]
    fn an_account_is_forgiven_soon_after_the_worst_flood() {
        let recent = Recent::default();
        (0..=255)
            .for_each(|call| _ = recent.note(Duration::ZERO, Usage::Account { name: NAME, call }));
        assert_eq!(
            [0, 45].map(|then| recent.calls(Duration::from_secs(then), NAME)),
            [32, 0]
        );
    }

    #[test]
    fn a_flood_of_names_neither_hides_a_used_one_nor_uses_a_strangers() {
        let (recent, now) = (Recent::default(), Duration::ZERO);
        (0..10).for_each(|call| _ = recent.note(now, Usage::Token { name: NAME, call }));
        (0..=255).for_each(|call| {
            _ = recent.note(
                now,
                Usage::Token {
                    name: [1, 2, 3, call, 9],
                    call,
                },
            )
        });
        assert_eq!(
            [NAME, [1, 2, 3, 7, 7]].map(|name| recent.calls(now, name)),
            [10, 0]
        );
    }
}
