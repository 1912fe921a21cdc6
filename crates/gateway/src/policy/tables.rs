//! Two kinds of memory that cannot grow without bound.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::time::{Duration, Instant};

/// A map whose entries leave in the order in which they came: when they are old, or to make room.
pub struct Expiring<K, V> {
    entries: HashMap<K, (Instant, V)>,
    order: VecDeque<(Instant, K)>,
    life: Duration,
    most: usize,
}

impl<K: Copy + Eq + Hash, V> Expiring<K, V> {
    pub fn new(life: Duration, most: usize) -> Self {
        Self {
            entries: HashMap::new(),
            order: VecDeque::new(),
            life,
            most,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.entries.get_mut(key).map(|(_, value)| value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.entries.remove(key).map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: K, value: V, now: Instant) {
        if self.order.len() >= self.most {
            self.drop_oldest();
        }
        self.order.push_back((now, key));
        self.entries.insert(key, (now, value));
    }

    pub fn expire(&mut self, now: Instant) {
        while self
            .order
            .front()
            .is_some_and(|(since, _)| now - *since >= self.life)
        {
            self.drop_oldest();
        }
    }

    /// Gives back the room that a crowd has left behind.
    pub fn shrink(&mut self) {
        self.order.shrink_to(4 * self.order.len());
        shrink(&mut self.entries);
    }

    fn drop_oldest(&mut self) {
        let Some((since, key)) = self.order.pop_front() else {
            return;
        };
        // The key may have been removed and inserted again since.
        if self
            .entries
            .get(&key)
            .is_some_and(|(inserted, _)| *inserted == since)
        {
            self.entries.remove(&key);
        }
    }
}

/// Leaves enough to spare that a steady load never makes the map grow again.
pub fn shrink<K: Eq + Hash, V>(map: &mut HashMap<K, V>) {
    map.shrink_to(4 * map.len());
}

/// The places that one hash may have. With a single one, a few thousand passes would include two that erase each
/// other and so stay new for ever. Finding one more than this takes about 300,000.
const WAYS: usize = 8;

/// A table of fixed size. A newcomer takes the oldest of its places, so a crowd makes the table forget, and never
/// makes it blame one key for another.
pub struct Forgetful<const WORDS: usize> {
    /// Plain integers, so that the pages stay untouched until they are used.
    places: Vec<(u32, u32, [u32; WORDS])>,
    life: Duration,
    start: Instant,
}

impl<const WORDS: usize> Forgetful<WORDS> {
    pub fn new(places: usize, life: Duration, now: Instant) -> Self {
        Self {
            places: vec![(0, 0, [0; WORDS]); places],
            life,
            start: now,
        }
    }

    /// It empties the places that it touches.
    pub fn touch_every_page(&mut self) {
        self.places
            .iter_mut()
            .step_by(64)
            .for_each(|place| place.0 = std::hint::black_box(0));
    }

    /// The entry and its age, unless it is too old.
    pub fn get(&mut self, hash: u64, now: Instant) -> Option<(&mut [u32; WORDS], Duration)> {
        let (clock, life) = (self.clock(now), self.life);
        let (owner, since, words) = self.place(hash, clock);
        let age = Duration::from_millis(clock.wrapping_sub(*since).into());
        (*owner == fingerprint(hash) && age < life).then_some((words, age))
    }

    pub fn put(&mut self, hash: u64, words: [u32; WORDS], now: Instant) {
        let clock = self.clock(now);
        *self.place(hash, clock) = (fingerprint(hash), clock, words);
    }

    /// Changes the entry, which starts as zeros. That does not make it any younger.
    pub fn update<T>(
        &mut self,
        hash: u64,
        now: Instant,
        change: impl FnOnce(&mut [u32; WORDS]) -> T,
    ) -> T {
        if let Some((words, _)) = self.get(hash, now) {
            return change(words);
        }
        let mut words = [0; WORDS];
        let result = change(&mut words);
        self.put(hash, words, now);
        result
    }

    /// Its own, or else an empty one, or else the oldest.
    fn place(&mut self, hash: u64, clock: u32) -> &mut (u32, u32, [u32; WORDS]) {
        let (buckets, _) = self.places.as_chunks_mut::<WAYS>();
        let bucket = &mut buckets[hash as u32 as usize % buckets.len()];
        let own = bucket.iter().position(|it| it.0 == fingerprint(hash));
        let age = |at: &usize| match bucket[*at] {
            (0, ..) => u32::MAX,
            (_, since, _) => clock.wrapping_sub(since),
        };
        let at = own.or_else(|| (0..WAYS).max_by_key(age));
        &mut bucket[at.expect("a bucket has places")]
    }

    /// Milliseconds, which wrap after 49 days.
    fn clock(&self, now: Instant) -> u32 {
        (now - self.start).as_millis() as u32
    }
}

/// Never zero, which marks an empty place.
pub fn fingerprint(hash: u64) -> u32 {
    ((hash >> 32) as u32).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_that_has_gone_leaves_no_room_behind() {
        let (start, life) = (Instant::now(), Duration::from_secs(2));
        let mut table = Expiring::new(life, 100_000);
        (0..100_000).for_each(|key| table.insert(key, (), start));
        table.insert(-1, (), start + life);
        table.expire(start + life);
        table.shrink();
        assert_eq!(table.len(), 1);
        assert!(table.entries.capacity() + table.order.capacity() < 100);
    }

    #[test]
    fn keys_that_fall_on_one_place_do_not_displace_each_other_even_in_a_full_table() {
        let start = Instant::now();
        let mut table = Forgetful::<1>::new(64, Duration::from_secs(60), start);
        (0..1000).for_each(|key| table.put(key << 32 | key, [0], start));
        let now = start + Duration::from_secs(1);
        let twins = [5001, 5002, 5003, 5004].map(|key: u64| key << 32);
        for twin in twins.repeat(10) {
            table.update(twin, now, |[count]| *count += 1);
        }
        let counts = twins.map(|twin| table.get(twin, now).map(|([count], _)| *count));
        assert_eq!(counts, [Some(10); 4]);
    }
}
