//! Counts by name, in a table of fixed size. A crowd makes it forget, and never makes it blame one name for another.
//!
//! It takes no lock. Threads that race may lose a count, which spares an attacker once.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::policy::tuning::COUNTS_KEPT_S;

/// A keyed hash, so that nobody can aim at a bucket.
pub type Name = u64;

/// One cache line. Each cell has half of a name, the second at which it was first counted, and its count.
#[derive(Default)]
#[repr(align(64))]
struct Bucket([AtomicU64; 8]);

pub struct Counts(Vec<Bucket>);

#[derive(Clone, Copy)]
struct Entry {
    tag: u32,
    since: u32,
    count: u8,
}

/// The seconds that fit into a cell. They wrap after 194 days.
const CLOCK: u32 = 1 << 24;

impl Counts {
    pub fn new(names: usize) -> Self {
        Self(Vec::from_iter((0..names / 8).map(|_| Bucket::default())))
    }

    pub fn get(&self, now: Duration, name: Name) -> u8 {
        self.find(now, name).map_or(0, |(_, entry)| entry.count)
    }

    /// Gives the count before, unless the name is new. A count that was taken back leaves its name known.
    pub fn add(&self, now: Duration, name: Name, more: i8) -> Option<u8> {
        let found = self.find(now, name);
        let (cell, mut entry) = found.unwrap_or_else(|| {
            let cells = self.bucket(name).iter();
            let cell = cells.min_by_key(|cell| Entry::read(cell).worth(now));
            let (tag, since, count) = (tag(name), now.as_secs() as u32, 0);
            (cell.expect("it has cells"), Entry { tag, since, count })
        });
        entry.count = entry.count.saturating_add_signed(more);
        entry.write(cell);
        found.map(|(_, before)| before.count)
    }

    fn find(&self, now: Duration, name: Name) -> Option<(&AtomicU64, Entry)> {
        let mut entries = self.bucket(name).iter().map(|it| (it, Entry::read(it)));
        entries.find(|(_, entry)| entry.tag == tag(name) && entry.life(now) > 0)
    }

    fn bucket(&self, name: Name) -> &[AtomicU64] {
        &self.0[name as usize % self.0.len()].0
    }
}

/// Never zero, which marks an empty cell.
fn tag(name: Name) -> u32 {
    ((name >> 32) as u32).max(1)
}

impl Entry {
    fn read(cell: &AtomicU64) -> Self {
        let bits = cell.load(Relaxed);
        Self {
            tag: (bits >> 32) as u32,
            since: bits as u32 >> 8,
            count: bits as u8,
        }
    }

    fn write(self, cell: &AtomicU64) {
        let low = self.since << 8 | u32::from(self.count);
        cell.store(u64::from(self.tag) << 32 | u64::from(low), Relaxed);
    }

    /// The seconds for which it is still kept.
    fn life(self, now: Duration) -> u32 {
        let age = (now.as_secs() as u32).wrapping_sub(self.since) % CLOCK;
        COUNTS_KEPT_S.saturating_sub(age) * u32::from(self.tag != 0)
    }

    /// An entry of this very second goes last. Otherwise a full bucket could leave its newcomers one cell, where two
    /// replayed calls would erase each other and stay new for ever. Among the rest, each count is worth eight seconds.
    fn worth(self, now: Duration) -> (bool, u32) {
        let life = self.life(now);
        let credit = 8 * u32::from(self.count) * u32::from(life > 0);
        (life == COUNTS_KEPT_S, life + credit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(number: u64) -> Name {
        (1 + number) << 32
    }

    #[test]
    fn counts_add_up_and_are_forgotten_even_as_the_clock_wraps() {
        for start in [0, u64::from(CLOCK) - 100] {
            let counts = Counts::new(8);
            let add = |then| counts.add(Duration::from_secs(start + then), name(0), 1);
            let before = [0, 0, 299, 300, 9999].map(add);
            assert_eq!(before, [None, Some(1), Some(2), None, None]);
        }
    }

    #[test]
    fn newcomers_to_a_bucket_of_much_used_names_do_not_erase_each_other() {
        let counts = Counts::new(8);
        (0..100).for_each(|number| _ = counts.add(Duration::ZERO, name(number), 20));
        let add = |number| counts.add(Duration::from_secs(1), name(number), 1);
        let before = [200, 201, 200, 201].map(add);
        assert_eq!(before, [None, None, Some(1), Some(1)]);
    }

    #[test]
    fn a_flood_of_names_neither_hides_a_used_one_nor_uses_a_strangers() {
        let (counts, now) = (Counts::new(8), Duration::ZERO);
        counts.add(now, name(0), 10);
        (1..256).for_each(|number| _ = counts.add(now, name(number), 1));
        assert_eq!([0, 999].map(|it| counts.get(now, name(it))), [10, 0]);
    }
}
