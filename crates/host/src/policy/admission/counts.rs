//! Counts by name, in a table that grows with use, up to a fixed size. A crowd then makes it forget, and never makes it
//! blame one name for another.
//!
//! It is split into small shards. Each has its own lock and doubles by itself, so growing pauses nobody.

use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use crate::policy::tuning::{BUDGET_CALLS, COUNTS_KEPT_S, USUAL_CALLS};

/// A keyed hash, so that nobody can aim at a bucket. Its low bits choose the shard, and its high bits are its tag.
pub type Name = u64;

/// Of all the tables that this process has made. A box keeps its own for as long as it runs.
pub static COUNTS_BYTES: AtomicUsize = AtomicUsize::new(0);

/// One cache line. Each cell has a name's tag, the second at which it was first counted, and its count.
#[derive(Clone, Default)]
#[repr(align(64))]
struct Bucket([u64; 8]);

/// A tag's low bits choose the bucket.
#[derive(Default)]
struct Shard {
    buckets: Box<[Bucket]>,
    /// The second at which its forgotten cells were last emptied.
    swept: u64,
}

pub struct Counts {
    shards: Vec<Mutex<Shard>>,
    most_buckets: usize,
}

#[derive(Clone, Copy)]
struct Entry {
    tag: u64,
    since: u32,
    count: u8,
}

/// The shards are then so few that their locks stay in the processor's cache. 29 bits of a tag are left to tell the
/// names of one bucket apart.
const BUCKETS_OF_A_SHARD: usize = 512;
const TAG_SHIFT: u32 = 26;
/// The seconds that fit into a cell. They wrap after three days, by when a sweep has emptied it.
const CLOCK: u32 = 1 << (TAG_SHIFT - 8);

impl Counts {
    /// `names` is a power of two.
    pub fn new(names: usize) -> Self {
        let most_buckets = BUCKETS_OF_A_SHARD.min(names / 8);
        Self {
            shards: Vec::from_iter((0..names / 8 / most_buckets).map(|_| Mutex::default())),
            most_buckets,
        }
    }

    /// Brings these names' buckets into the processor's cache. A lock waits for every read before it, so all the locks
    /// are taken first, and the misses then overlap. A shard that is in use is passed over.
    pub fn prefetch(&self, names: impl Iterator<Item = Name>) {
        let hold = |name| Some((self.mutex(name).try_lock().ok()?, tag(name)));
        for (shard, tag) in &mut Vec::from_iter(names.filter_map(hold)) {
            black_box(shard.bucket(*tag).first().copied());
        }
    }

    pub fn get(&self, now: Duration, name: Name) -> u8 {
        find(self.shard(now, name).bucket(tag(name)), now, name).map_or(0, |(_, entry)| entry.count)
    }

    /// Gives the count before, unless the name is new. A count that was taken back leaves its name known.
    pub fn add(&self, now: Duration, name: Name, more: i8) -> Option<u8> {
        let (mut shard, tag) = (self.shard(now, name), tag(name));
        if let Some((cell, before)) = find(shard.bucket(tag), now, name) {
            let count = before.count.saturating_add_signed(more);
            *cell = Entry { count, ..before }.bits();
            return Some(before.count);
        }
        let is_live = |cell: &u64| Entry::read(*cell).life(now) > 0;
        while shard.buckets.len() < self.most_buckets && shard.bucket(tag).iter().all(is_live) {
            shard.double();
        }
        let cells = shard.bucket(tag).iter_mut();
        let cell = cells.min_by_key(|cell| Entry::read(**cell).worth(now));
        let (since, count) = (now.as_secs() as u32 % CLOCK, more.max(0) as u8);
        *cell.expect("it has cells") = Entry { tag, since, count }.bits();
        None
    }

    fn shard(&self, now: Duration, name: Name) -> MutexGuard<'_, Shard> {
        let mut shard = self.mutex(name).lock().expect("a panic ends the process");
        shard.sweep_if_due(now);
        shard
    }

    fn mutex(&self, name: Name) -> &Mutex<Shard> {
        &self.shards[name as usize % self.shards.len()]
    }
}

impl Shard {
    /// It has no cells if the shard was never used.
    fn bucket(&mut self, tag: u64) -> &mut [u64] {
        let at = (tag as usize).checked_rem(self.buckets.len());
        at.map_or(&mut [], |at| &mut self.buckets[at].0)
    }

    /// Every cell dates from within a quarter of the clock after the last sweep. So after half, all are forgotten.
    fn sweep_if_due(&mut self, now: Duration) {
        let quarters = now.as_secs().saturating_sub(self.swept) / u64::from(CLOCK / 4);
        if quarters > 0 {
            self.swept = now.as_secs();
            let cells = self.buckets.iter_mut().flat_map(|it| &mut it.0);
            let forgotten = cells.filter(|it| quarters > 1 || Entry::read(**it).life(now) == 0);
            forgotten.for_each(|it| *it = 0);
        }
    }

    /// Each bucket splits in two, and an entry keeps its place within its bucket.
    fn double(&mut self) {
        let larger = vec![Bucket::default(); (2 * self.buckets.len()).max(1)];
        let more = size_of_val(&*larger) - size_of_val(&*self.buckets);
        COUNTS_BYTES.fetch_add(more, Relaxed);
        for Bucket(cells) in std::mem::replace(&mut self.buckets, larger.into()) {
            for (at, cell) in cells.into_iter().enumerate().filter(|it| it.1 != 0) {
                self.bucket(Entry::read(cell).tag)[at] = cell;
            }
        }
    }
}

fn find(cells: &mut [u64], now: Duration, name: Name) -> Option<(&mut u64, Entry)> {
    cells.iter_mut().find_map(|cell| {
        let entry = Entry::read(*cell);
        (entry.tag == tag(name) && entry.life(now) > 0).then_some((cell, entry))
    })
}

/// Another name in the same bucket, which so costs no second miss of the cache.
pub fn beside(name: Name) -> Name {
    name ^ 1 << (Name::BITS - 1)
}

/// Never zero, which marks an empty cell.
fn tag(name: Name) -> u64 {
    (name >> TAG_SHIFT).max(1)
}

impl Entry {
    fn read(bits: u64) -> Self {
        Self {
            tag: bits >> TAG_SHIFT,
            since: (bits as u32 >> 8) % CLOCK,
            count: bits as u8,
        }
    }

    fn bits(self) -> u64 {
        self.tag << TAG_SHIFT | u64::from(self.since) << 8 | u64::from(self.count)
    }

    fn age(self, now: Duration) -> u32 {
        (now.as_secs() as u32).wrapping_sub(self.since) % CLOCK
    }

    /// The seconds for which it is still kept. More than the usual calls are kept longer in proportion. So however a
    /// token is reused, it keeps up no higher rate within its budget than one usual person does.
    fn life(self, now: Duration) -> u32 {
        let calls = u32::from(self.count.clamp(USUAL_CALLS, BUDGET_CALLS));
        let kept = COUNTS_KEPT_S * calls / u32::from(USUAL_CALLS);
        kept.saturating_sub(self.age(now)) * u32::from(self.tag != 0)
    }

    /// An entry of this very second goes last. Otherwise a full bucket could leave its newcomers one cell, where two
    /// replayed calls would erase each other and stay new for ever. Among the rest, each count is worth eight seconds.
    fn worth(self, now: Duration) -> (bool, u32) {
        let life = self.life(now);
        let credit = 8 * u32::from(self.count) * u32::from(life > 0);
        (life > 0 && self.age(now) == 0, life + credit)
    }
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
    use std::ops::Range;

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

    /// See `journal/bugs/counts-return-after-three-days.md`.
    #[test]
    fn a_forgotten_count_does_not_return_when_the_clock_comes_round() {
        for gap in [3600, CLOCK / 3, CLOCK] {
            let counts = Counts::new(8);
            counts.add(Duration::ZERO, name(0), 50);
            for then in (0..CLOCK).step_by(gap as usize) {
                counts.get(Duration::from_secs(then.into()), name(1));
            }
            assert_eq!(counts.get(Duration::from_secs(CLOCK.into()), name(0)), 0);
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

    #[test]
    fn memory_follows_the_names_that_are_kept_and_growing_forgets_none() {
        let counts = Counts::new(1 << 16);
        let bytes = || {
            let shards = counts.shards.iter();
            shards
                .map(|it| size_of_val(&*it.lock().unwrap().buckets))
                .sum::<usize>()
        };
        let names = |numbers: Range<u64>| {
            numbers.map(|it| BuildHasherDefault::<DefaultHasher>::new().hash_one(it))
        };
        assert_eq!(bytes(), 0);
        for hour in 0..20 {
            let (now, few) = (Duration::from_hours(hour), 2000 * hour..2000 * (hour + 1));
            assert!(names(few.clone()).all(|it| counts.add(now, it, 3).is_none()));
            assert!(names(few).all(|it| counts.get(now, it) == 3));
        }
        assert!(bytes() < 2000 * 64, "{}", bytes());
        names(0..1 << 18).for_each(|it| _ = counts.add(Duration::from_hours(20), it, 1));
        assert_eq!(bytes(), 8 << 16);
    }
}
