//! Two kinds of memory that cannot grow without bound.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::time::{Duration, Instant};

use hushvault_edge::packet::Label;
use rustc_hash::FxHashMap;

/// A call's label with its hash under the gateway's secret seed, which serves every table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Key {
    pub hash: u64,
    pub label: Label,
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.hash);
    }
}

impl Deref for Key {
    type Target = Label;

    fn deref(&self) -> &Label {
        &self.label
    }
}

/// So many entries share an allocation.
const RUN: u64 = 64;

/// A map whose entries leave in the order in which they came: when they are old, or to make room.
///
/// They lie in that order in memory too. By the time one leaves it has gone from the processor's cache, and to free
/// each alone cost a tenth of a gateway's time.
pub struct Expiring<V> {
    runs: VecDeque<VecDeque<Entry<V>>>,
    /// Entries are numbered as they come. These are of the oldest, and of the next.
    first: u64,
    end: u64,
    /// By hash. Of two keys with the same one, the older is forgotten early.
    numbers: FxHashMap<u64, u64>,
    life: Duration,
    most: usize,
}

struct Entry<V> {
    since: Instant,
    key: Key,
    value: Option<V>,
}

impl<V> Expiring<V> {
    pub fn new(life: Duration, most: usize) -> Self {
        Self {
            runs: VecDeque::new(),
            first: 0,
            end: 0,
            numbers: FxHashMap::default(),
            life,
            most,
        }
    }

    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut V> {
        self.find(key)?.as_mut()
    }

    pub fn remove(&mut self, key: &Key) -> Option<V> {
        let value = self.find(key)?.take();
        self.numbers.remove(&key.hash);
        value
    }

    pub fn insert(&mut self, key: Key, value: V, since: Instant) {
        if self.end - self.first >= self.most as u64 {
            self.drop_oldest();
        }
        if self.end.is_multiple_of(RUN) {
            self.runs.push_back(VecDeque::with_capacity(RUN as usize));
        }
        let run = self.runs.back_mut().expect("a run stays until it is full");
        let value = Some(value);
        run.push_back(Entry { since, key, value });
        self.numbers.insert(key.hash, self.end);
        self.end += 1;
    }

    pub fn expire(&mut self, now: Instant) {
        while let Some(oldest) = self.runs.front().and_then(VecDeque::front)
            && (oldest.value.is_none() || now - oldest.since >= self.life)
        {
            self.drop_oldest();
        }
    }

    /// Gives back the room that a crowd has left behind.
    pub fn shrink(&mut self) {
        self.runs.shrink_to(4 * self.runs.len());
        shrink(&mut self.numbers);
    }

    fn find(&mut self, key: &Key) -> Option<&mut Option<V>> {
        let number = *self.numbers.get(&key.hash)?;
        let run = &mut self.runs[(number / RUN - self.first / RUN) as usize];
        let entry = &mut run[(number % RUN).min(number - self.first) as usize];
        (entry.key == *key).then_some(&mut entry.value)
    }

    fn drop_oldest(&mut self) {
        let Some(Entry { key, .. }) = self.runs.front_mut().and_then(VecDeque::pop_front) else {
            return;
        };
        // The key may have been removed and inserted again since.
        if self.numbers.get(&key.hash) == Some(&self.first) {
            self.numbers.remove(&key.hash);
        }
        self.first += 1;
        if self.first.is_multiple_of(RUN) {
            self.runs.pop_front();
        }
    }
}

/// Leaves enough to spare that a steady load never makes the map grow again.
pub fn shrink<K: Eq + Hash, V>(map: &mut FxHashMap<K, V>) {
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
        crate::heap::use_huge_pages(&mut self.places);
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
    use hushvault_edge::packet::CallId;
    use hushvault_edge::pass::Pass;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn key(number: u64) -> Key {
        let label = Label {
            pass: Pass([1; 16]),
            id: CallId(number.to_be_bytes()),
            only_box: None,
        };
        Key {
            hash: number,
            label,
        }
    }

    #[test]
    fn a_key_never_gets_the_value_of_another_with_the_same_hash() {
        let now = Instant::now();
        let mut table = Expiring::new(Duration::from_secs(2), 10);
        let twin = Key { hash: 1, ..key(2) };
        table.insert(key(1), "one", now);
        assert_eq!(table.remove(&twin), None);
        assert_eq!(table.get_mut(&key(1)), Some(&mut "one"));
        table.insert(twin, "two", now);
        assert_eq!(table.get_mut(&key(1)), None);
    }

    #[test]
    fn an_entry_is_found_until_it_is_removed_or_old() {
        let (mut now, life) = (Instant::now(), Duration::from_millis(300));
        let (mut table, mut model) = (Expiring::new(life, 1000), FxHashMap::default());
        let mut lots = rand::rngs::StdRng::seed_from_u64(1);
        for value in 0..100_000 {
            // Now and then it runs empty.
            now += Duration::from_millis(if value % 1009 == 0 { 400 } else { 1 });
            table.expire(now);
            model.retain(|_, (_, since)| now - *since < life);
            let [new, gone, asked] = [(); 3].map(|()| key(lots.random_range(0..400)));
            table.insert(new, value, now);
            model.insert(new, (value, now));
            assert_eq!(table.remove(&gone), model.remove(&gone).map(|it| it.0));
            let expected = model.get_mut(&asked).map(|it| &mut it.0);
            assert_eq!(table.get_mut(&asked), expected);
            assert_eq!(table.len(), model.len());
        }
    }

    #[test]
    fn a_crowd_that_has_gone_leaves_no_room_behind() {
        let (start, life) = (Instant::now(), Duration::from_secs(2));
        let mut table = Expiring::new(life, 100_000);
        (0..100_000).for_each(|it| table.insert(key(it), (), start));
        table.insert(key(u64::MAX), (), start + life);
        table.expire(start + life);
        table.shrink();
        assert_eq!(table.len(), 1);
        assert!(table.numbers.capacity() + table.runs.capacity() < 100);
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
