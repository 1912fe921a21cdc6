//! How many different calls each token has had lately, anywhere in the fleet.
//!
//! A token keeps a set of 32 bits, of which each call sets the one that its hash picks. So hearing of a call
//! twice changes nothing, and a call may go uncounted but is never counted twice. A call whose bit is set already
//! is taken for a copy, and the token also keeps how many different calls this box has had copies of.
//!
//! An account's tokens are counted in the same way. The copies of each call are counted in a second table.
//!
//! A table has a fixed size, and when it is full it forgets the old and little used. So a flood of new names cannot
//! make an honest one look used, as it would in a count-min sketch, and cannot push out the much used either.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::kernel::Usage;
use crate::policy::tuning::{
    HOSTILE_COPIES, RECENT_BUCKETS, RECENT_WAYS, REPEATED_CALLS, TOKEN_MEMORY_S,
};

/// The start of a keyed hash, so nobody can aim at a place in the table.
pub(super) type Name = [u8; 5];

/// The count of copies stops here, and then does not go down again.
pub(super) const MOST_COPIES: u32 = 7;
// Each of the calls that a token has at its full rank may be copied.
const _: () = assert!(REPEATED_CALLS <= MOST_COPIES && HOSTILE_COPIES <= MOST_COPIES);
/// A name counts two kinds of call. One kind sets these bits, and the other the rest.
const EVEN: u32 = 0x5555_5555;
/// A slot's time is in seconds, and wraps around at this.
const CLOCK: u32 = 1 << 12;

#[derive(Default)]
pub struct Recent {
    /// Tokens and accounts, from the whole fleet's news.
    pub(super) users: Table,
    /// Calls that this box has had copies of. In one table, a flood's calls and tokens would push each other out.
    pub(super) calls: Table,
}

/// Any thread reads and writes it without a lock. A race can only lose a usage.
pub(super) struct Table(Box<[AtomicU64]>);

/// One name's entry, which takes 17, 12, 3 and 32 bits.
#[derive(Clone, Copy)]
struct Entry {
    tag: u32,
    last_new_call: u32,
    copies: u32,
    calls: u32,
}

impl Default for Table {
    fn default() -> Self {
        let cells = 0..RECENT_BUCKETS * RECENT_WAYS;
        Self(cells.map(|_| AtomicU64::new(0)).collect())
    }
}

impl Recent {
    /// Nearly every bucket is a cache miss. Touching them all first lets the processor wait for many at once.
    pub fn note_all(&self, now: Duration, usages: &[Usage]) {
        for Usage { name, .. } in usages {
            // A bucket may lie across three cache lines.
            let (bucket, _) = self.users.bucket(*name);
            let cells = [0, RECENT_WAYS / 2, RECENT_WAYS - 1];
            std::hint::black_box(cells.map(|at| bucket[at].load(Relaxed)));
        }
        usages
            .iter()
            .for_each(|usage| _ = self.users.note(now, *usage));
    }
}

impl Table {
    /// Says how many different calls the name has had, and whether this one was news.
    pub(super) fn note(&self, now: Duration, Usage { name, call }: Usage) -> (u32, bool) {
        let (bucket, tag) = self.bucket(name);
        let found = self.find(name);
        let known = found.map_or(0, |(_, entry)| entry.known(now));
        let calls = known | 1 << (call % 32);
        if calls != known {
            let least_worth = || {
                bucket
                    .iter()
                    .min_by_key(|cell| Entry::read(cell).worth(now))
            };
            let cell = found.map(|(cell, _)| cell).or_else(least_worth);
            let entry = Entry {
                tag,
                last_new_call: now.as_secs() as u32 % CLOCK,
                copies: found.filter(|_| known != 0).map_or(0, |(_, it)| it.copies),
                calls,
            };
            entry.write(cell.expect("a bucket has cells"));
        }
        (calls.count_ones(), calls != known)
    }

    /// How many different calls of each kind the name has had.
    pub(super) fn count(&self, now: Duration, name: Name) -> [u32; 2] {
        let calls = self.find(name).map_or(0, |(_, entry)| entry.known(now));
        [EVEN, !EVEN].map(|kind| (calls & kind).count_ones())
    }

    /// Changes a name's count of copies by one, and gives the new count.
    pub(super) fn count_copies(&self, name: Name, change: i32) -> u32 {
        let Some((cell, mut entry)) = self.find(name) else {
            return 0;
        };
        if entry.copies < MOST_COPIES {
            entry.copies = entry.copies.saturating_add_signed(change);
            entry.write(cell);
        }
        entry.copies
    }

    fn find(&self, name: Name) -> Option<(&AtomicU64, Entry)> {
        let (bucket, tag) = self.bucket(name);
        let mut entries = bucket.iter().map(|cell| (cell, Entry::read(cell)));
        entries.find(|(_, entry)| entry.tag == tag)
    }

    fn bucket(&self, [a, b, c, d, e]: Name) -> (&[AtomicU64], u32) {
        let bucket = u32::from_le_bytes([a, b, c, 0]) as usize % RECENT_BUCKETS;
        (
            &self.0[bucket * RECENT_WAYS..][..RECENT_WAYS],
            u32::from_le_bytes([c, d, e, 0]) >> 7,
        )
    }
}

impl Entry {
    fn read(cell: &AtomicU64) -> Self {
        let bits = cell.load(Relaxed);
        let high = (bits >> 32) as u32;
        Self {
            tag: high >> 15,
            last_new_call: (high >> 3) % CLOCK,
            copies: high & MOST_COPIES,
            calls: bits as u32,
        }
    }

    fn write(self, cell: &AtomicU64) {
        let high = self.tag << 15 | self.last_new_call << 3 | self.copies;
        cell.store(u64::from(high) << 32 | u64::from(self.calls), Relaxed);
    }

    fn age(self, now: Duration) -> u32 {
        (now.as_secs() as u32).wrapping_sub(self.last_new_call) % CLOCK
    }

    fn known(self, now: Duration) -> u32 {
        self.calls * u32::from(self.age(now) < TOKEN_MEMORY_S)
    }

    /// An entry of this very second goes last, however little it is used. Otherwise a full bucket could leave its
    /// newcomers one cell, where two replayed calls would erase each other and stay new for ever. Among the rest,
    /// each call makes up for eight seconds of age, and each copy for a minute.
    fn worth(self, now: Duration) -> (bool, u32) {
        let credit = 8 * self.calls.count_ones() + 60 * self.copies;
        (self.age(now) == 0, CLOCK - self.age(now) + credit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: Name = [1, 2, 3, 4, 5];

    /// Call 0 is among those that the name has had, or else it is the only one.
    fn token(name: Name) -> Usage {
        Usage { name, call: 0 }
    }

    #[test]
    fn different_calls_add_up_and_are_forgotten_even_as_the_clock_wraps() {
        for start in [0, 4_000] {
            let (recent, at) = (Recent::default(), |seconds: u64| {
                Duration::from_secs(start + seconds)
            });
            recent.note_all(
                at(0),
                &[0, 1, 1, 2, 0].map(|call| Usage { name: NAME, call }),
            );
            assert_eq!(
                [0, 299, 300, 9999].map(|then| recent.users.note(at(then), token(NAME))),
                [(3, false), (3, false), (1, true), (1, true)]
            );
        }
    }

    #[test]
    fn newcomers_to_a_bucket_of_much_used_names_do_not_erase_each_other() {
        let (recent, name) = (Recent::default(), |number| [1, 2, 3, 4, number]);
        for (number, call) in (0..100).flat_map(|number| (0..20).map(move |call| (number, call))) {
            let name = name(number);
            recent.users.note(Duration::ZERO, Usage { name, call });
        }
        let is_new = |number| {
            recent
                .users
                .note(Duration::from_secs(1), token(name(number)))
                .1
        };
        assert_eq!([200, 201, 200, 201].map(is_new), [true, true, false, false]);
    }

    #[test]
    fn a_flood_of_names_neither_hides_a_used_one_nor_uses_a_strangers() {
        let (recent, now) = (Recent::default(), Duration::ZERO);
        (0..10).for_each(|call| _ = recent.users.note(now, Usage { name: NAME, call }));
        (0..=255).for_each(|call| {
            _ = recent.users.note(
                now,
                Usage {
                    name: [1, 2, 3, call, 9],
                    call,
                },
            )
        });
        assert_eq!(
            [NAME, [1, 2, 3, 7, 7]].map(|name| recent.users.note(now, token(name))),
            [(10, false), (1, true)]
        );
    }
}
