//! Argon2id, version 1.3, with an output of 32 bytes. The sections that are named are those of RFC 9106.
//!
//! It is our own because it must stop midway when another key is typed, and the `argon2` crate cannot. The tests
//! compare it with that crate. `journal/typing.md` has both, measured.

use std::array;
use std::cmp::Ordering::{Equal, Greater, Less};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;

use blake2::{Blake2b256, Blake2b512, Digest};
use memmap2::MmapMut;
use multiversion::multiversion;
use rayon::ThreadPool;
use zeroize::{Zeroizing, optimization_barrier, zeroize_stack};

use crate::Stretching;

const VERSION: u32 = 0x13;
const ARGON2ID: u32 = 2;
const OUTPUT_BYTES: u32 = 32;
/// A lane has this many slices, and the lanes wait for each other after each.
const SLICES: usize = 4;
const WORDS: usize = 128;
/// Half a MiB is a fraction of a millisecond's work.
const BLOCKS_BETWEEN_CHECKS: usize = 512;
/// More stack than a stretch uses.
const STACK_BYTES: usize = 64 * 1024;

type Block = [u64; WORDS];

#[derive(Clone, Copy)]
pub struct Pace<'a> {
    /// Threads that work beside the caller's.
    pub helpers: Option<&'a ThreadPool>,
    /// Every thread asks this often. One `false` stops the stretch.
    pub may_go_on: &'a (dyn Fn() -> bool + Sync),
    /// Whether the person is waiting. Then speed comes before the battery.
    pub is_awaited: &'a (dyn Fn() -> bool + Sync),
}

impl Pace<'_> {
    pub const ALONE: Self = Self {
        helpers: None,
        may_go_on: &|| true,
        is_awaited: &|| false,
    };
}

/// A thread for each further lane that has a core. If none can be started, the caller's does it all.
#[cfg(feature = "driver")]
pub fn helpers_on(cores: usize) -> Option<ThreadPool> {
    let threads = cores.min(Stretching::STANDARD.lanes as usize);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads - 1);
    (threads > 1).then(|| pool.build().ok())?
}

/// The working memory. It serves for one stretch after another, since fresh pages are slow at their first touch.
#[derive(Default)]
pub struct Memory(Option<MmapMut>);

impl Memory {
    pub fn fits(&self, cost: Stretching) -> bool {
        (self.0.as_ref()).is_some_and(|pages| pages.len() / 1024 >= cost.memory_kib as usize)
    }

    pub fn grow_to(&mut self, cost: Stretching) {
        if self.fits(cost) {
            return;
        }
        let bytes = (cost.memory_kib as usize).saturating_mul(1024);
        let pages = MmapMut::map_anon(bytes).expect("there is memory for stretching");
        // Blocks are read at random, so with small pages nearly every read would miss the TLB.
        #[cfg(target_os = "linux")]
        let _ = pages.advise(memmap2::Advice::HugePage);
        self.0 = Some(pages);
    }

    fn blocks(&mut self) -> &mut [Block] {
        (self.0.as_mut()).map_or(&mut [], |pages| bytemuck::cast_slice_mut(pages))
    }

    /// This touches every page, too.
    pub fn wipe(&mut self, helpers: Option<&ThreadPool>) {
        let parts = self.blocks().chunks_mut(16 * 1024);
        let pace = Pace {
            helpers,
            ..Pace::ALONE
        };
        share_out(parts, pace, |blocks| {
            blocks.as_flattened_mut().fill(0);
            optimization_barrier(blocks);
        });
    }
}

/// `None` if `pace` stopped it. The cost must be valid. The caller must wipe `memory` and its stack.
pub fn hash(
    password: &[u8],
    salt: &[u8],
    cost: Stretching,
    memory: &mut Memory,
    pace: Pace,
) -> Option<Zeroizing<[u8; 32]>> {
    let lanes = cost.lanes as usize;
    let length = cost.memory_kib as usize / (SLICES * lanes);
    memory.grow_to(cost);
    // Slice by slice, and in a slice lane by lane. So the segments that are written at once lie side by side.
    let blocks = &mut memory.blocks()[..SLICES * lanes * length];
    wiping_stack(|| {
        let seed = seed(password, salt, cost);
        for (lane, segment) in (0..cost.lanes).zip(blocks.chunks_mut(length)) {
            segment[0] = first_block(&seed, 0, lane);
            segment[1] = first_block(&seed, 1, lane);
        }
    });

    let is_stopped = AtomicBool::new(false);
    for pass in 0..cost.passes {
        for slice in 0..SLICES {
            let (earlier, rest) = blocks.split_at_mut(slice * lanes * length);
            let (segments, later) = rest.split_at_mut(lanes * length);
            let step = Step {
                cost,
                pass,
                slice,
                length,
                earlier,
                later,
            };
            share_out(
                segments.chunks_mut(length).enumerate(),
                pace,
                |(lane, segment)| {
                    if !step.fill(lane, segment, pace) {
                        is_stopped.store(true, Ordering::Relaxed);
                    }
                },
            );
            if is_stopped.load(Ordering::Relaxed) {
                return None;
            }
        }
    }

    let mut last = [0; WORDS];
    for segment in blocks.chunks(length).skip((SLICES - 1) * lanes) {
        xor(&mut last, &segment[length - 1]);
    }
    let mut output = Blake2b256::new_with_prefix(OUTPUT_BYTES.to_le_bytes());
    last.iter()
        .for_each(|word| output.update(word.to_le_bytes()));
    Some(Zeroizing::new(output.finalize().into()))
}

/// One word of a first block is enough to test guesses cheaply. A thread's stack outlives it, and handing work to
/// another thread copies stale words from it. So whatever touches a block runs in a frame of its own, which is then wiped.
pub fn wiping_stack<T>(work: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn in_own_frame<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    let result = in_own_frame(work);
    zeroize_stack::<STACK_BYTES>();
    result
}

/// The caller works too. Each thread takes the next part when it is free, since a phone's cores differ in speed.
fn share_out<T>(parts: impl Iterator<Item = T> + Send, pace: Pace, work: impl Fn(T) + Sync) {
    let parts = Mutex::new(parts);
    let next = || parts.lock().expect("no holder panics").next();
    // Each thread holds a copy while it works, and lets go of it even if it panics.
    let at_work = Arc::new(());
    let take_part = || {
        let working = at_work.clone();
        wiping_stack(|| std::iter::from_fn(next).for_each(&work));
        drop(working);
        // A thread that sleeps is often woken on a core that another of ours has, and that slice takes twice as long.
        while Arc::strong_count(&at_work) > 1 && (pace.is_awaited)() {
            thread::yield_now();
        }
    };
    let Some(helpers) = pace.helpers else {
        return take_part();
    };
    helpers.in_place_scope(|scope| {
        scope.spawn_broadcast(|_, _| take_part());
        take_part();
    });
}

/// H0 of section 3.2, with no secret and no associated data.
fn seed(password: &[u8], salt: &[u8], cost: Stretching) -> [u8; 64] {
    let mut hash = Blake2b512::new();
    for number in [
        cost.lanes,
        OUTPUT_BYTES,
        cost.memory_kib,
        cost.passes,
        VERSION,
        ARGON2ID,
    ] {
        hash.update(number.to_le_bytes());
    }
    for bytes in [password, salt, &[], &[]] {
        hash.update((bytes.len() as u32).to_le_bytes());
        hash.update(bytes);
    }
    hash.finalize().into()
}

/// H' of section 3.3, for 1,024 bytes: the first halves of a chain of 30 hashes, and all of the next.
fn first_block(seed: &[u8; 64], column: u32, lane: u32) -> Block {
    let mut link = Blake2b512::new_with_prefix(1024u32.to_le_bytes())
        .chain_update(seed)
        .chain_update(column.to_le_bytes())
        .chain_update(lane.to_le_bytes())
        .finalize();
    let mut bytes = [0; 1024];
    for half in bytes[..960].chunks_mut(32) {
        half.copy_from_slice(&link[..32]);
        link = Blake2b512::digest(link);
    }
    bytes[960..].copy_from_slice(&link);
    array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]))
}

/// One slice of one pass, and the other slices, which every lane may read meanwhile.
struct Step<'a> {
    cost: Stretching,
    pass: u32,
    slice: usize,
    /// Of a segment, which is one lane's part of a slice, in blocks.
    length: usize,
    earlier: &'a [Block],
    later: &'a [Block],
}

impl Step<'_> {
    /// `false` if `pace` stopped it.
    fn fill(&self, lane: usize, segment: &mut [Block], pace: Pace) -> bool {
        let lane_length = SLICES * self.length;
        let is_first = self.pass == 0 && self.slice == 0;
        let first = if is_first { 2 } else { 0 };
        // At first the addresses do not depend on the password, so whoever watches the caches learns nothing cheap.
        let is_independent = self.pass == 0 && self.slice < SLICES / 2;
        let mut addresses = [0; WORDS];
        for at in first..self.length {
            if (at - first) % BLOCKS_BETWEEN_CHECKS == 0 && !(pace.may_go_on)() {
                return false;
            }
            if is_independent && (at == first || at % WORDS == 0) {
                addresses = self.addresses(lane, at / WORDS + 1);
            }
            let column = self.slice * self.length + at;
            let (done, rest) = segment.split_at_mut(at);
            let previous = self.block(done, lane, (column + lane_length - 1) % lane_length);
            let random = if is_independent {
                addresses[at % WORDS]
            } else {
                previous[0]
            };
            let other_lane = if is_first {
                lane
            } else {
                (random >> 32) as usize % self.cost.lanes as usize
            };
            let other_column = self.other_column(random as u32, at, other_lane == lane);
            let other = self.block(done, other_lane, other_column);
            compress(previous, other, &mut rest[0], self.pass > 0);
        }
        true
    }

    /// In its own slice a lane reads only its own segment.
    fn block<'a>(&'a self, own: &'a [Block], lane: usize, column: usize) -> &'a Block {
        let slice = column / self.length;
        let at = column % self.length;
        let index = |slice| (slice * self.cost.lanes as usize + lane) * self.length + at;
        match slice.cmp(&self.slice) {
            Less => &self.earlier[index(slice)],
            Equal => &own[at],
            Greater => &self.later[index(slice - self.slice - 1)],
        }
    }

    /// Section 3.4.1.2.
    fn addresses(&self, lane: usize, counter: usize) -> Block {
        let blocks = SLICES * self.length * self.cost.lanes as usize;
        let mut input = [0; WORDS];
        input[..7].copy_from_slice(&[
            self.pass.into(),
            lane as u64,
            self.slice as u64,
            blocks as u64,
            self.cost.passes.into(),
            ARGON2ID.into(),
            counter as u64,
        ]);
        for _ in 0..2 {
            compress(&[0; WORDS], &input.clone(), &mut input, false);
        }
        input
    }

    /// Section 3.4.2: one of the blocks that are finished, but not the previous one, and recent ones more often.
    fn other_column(&self, random: u32, at: usize, is_own_lane: bool) -> usize {
        let (oldest_slice, finished_slices) = match self.pass {
            0 => (0, self.slice),
            _ => (self.slice + 1, SLICES - 1),
        };
        let finished = finished_slices * self.length;
        let choices = if is_own_lane {
            finished + at - 1
        } else {
            finished - usize::from(at == 0)
        };
        let skewed = u64::from(random).pow(2) >> 32;
        let back = ((choices as u64 * skewed) >> 32) as usize;
        (oldest_slice * self.length + choices - 1 - back) % (SLICES * self.length)
    }
}

#[inline(always)]
fn xor(sum: &mut Block, block: &Block) {
    sum.iter_mut()
        .zip(block)
        .for_each(|(sum, word)| *sum ^= word);
}

/// G of section 3.5, which replaces `output`, or from the second pass on is XORed into it.
///
/// A block is 8 rows and 8 columns of two words each.
#[multiversion(targets("x86_64+avx2"))]
fn compress(one: &Block, other: &Block, output: &mut Block, keeps_output: bool) {
    let mut block = *one;
    xor(&mut block, other);
    if keeps_output {
        xor(output, &block)
    } else {
        *output = block
    }
    for row in block.as_chunks_mut().0 {
        *row = permute(*row);
    }
    for column in 0..8 {
        let place = |at: usize| at / 2 * 16 + column * 2 + at % 2;
        let words = permute(array::from_fn(|at| block[place(at)]));
        for (at, word) in words.into_iter().enumerate() {
            block[place(at)] = word;
        }
    }
    xor(output, &block);
}

/// P of section 3.6.
#[inline(always)]
fn permute(mut words: [u64; 16]) -> [u64; 16] {
    mix(&mut words, [0, 4, 8, 12]);
    mix(&mut words, [1, 5, 9, 13]);
    mix(&mut words, [2, 6, 10, 14]);
    mix(&mut words, [3, 7, 11, 15]);
    mix(&mut words, [0, 5, 10, 15]);
    mix(&mut words, [1, 6, 11, 12]);
    mix(&mut words, [2, 7, 8, 13]);
    mix(&mut words, [3, 4, 9, 14]);
    words
}

/// GB of section 3.6.
#[inline(always)]
fn mix(words: &mut [u64; 16], [a, b, c, d]: [usize; 4]) {
    let mut quarter = |to: usize, from: usize, rotated: usize, bits: u32| {
        let product = u64::from(words[to] as u32) * u64::from(words[from] as u32);
        words[to] = words[to]
            .wrapping_add(words[from])
            .wrapping_add(product << 1);
        words[rotated] = (words[rotated] ^ words[to]).rotate_right(bits);
    };
    quarter(a, b, d, 32);
    quarter(c, d, b, 24);
    quarter(a, b, d, 16);
    quarter(c, d, b, 63);
}

#[cfg(test)]
pub mod tests {
    use std::sync::atomic::AtomicUsize;

    use argon2::{Algorithm, Argon2, Params, Version};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn pool(threads: usize) -> ThreadPool {
        rayon::ThreadPoolBuilder::new()
            .num_threads(threads)
            .build()
            .unwrap()
    }

    fn reference(cost: Stretching) -> Argon2<'static> {
        let params = Params::new(cost.memory_kib, cost.passes, cost.lanes, None).unwrap();
        Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
    }

    /// Words that a stretch of this password makes: its seed, its first blocks, and if it can end, those of its last pass.
    pub fn traces(password: &[u8], salt: &[u8], cost: Stretching, ends: bool) -> Vec<u64> {
        let seed = seed(password, salt, cost);
        let mut words: Vec<u64> = seed
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(u64::from_le_bytes)
            .collect();
        for lane in 0..cost.lanes {
            words.extend(
                [0, 1]
                    .into_iter()
                    .flat_map(|column| first_block(&seed, column, lane)),
            );
        }
        if !ends {
            return words;
        }
        let mut blocks = vec![argon2::Block::default(); cost.memory_kib as usize];
        let argon2 = reference(cost);
        argon2
            .hash_password_into_with_memory(password, salt, &mut [0; 32], &mut blocks)
            .unwrap();
        words.extend(blocks.iter().flat_map(|block| block.as_ref()));
        words
    }

    #[test]
    fn it_agrees_with_the_argon2_crate_at_any_cost_on_any_threads_and_in_used_memory() {
        let mut random = StdRng::seed_from_u64(9106);
        let mut costs = vec![Stretching::CHEAP, Stretching::STANDARD];
        costs.push(Stretching {
            memory_kib: 8 * 255,
            passes: 2,
            lanes: 255,
        });
        for _ in 0..200 {
            let lanes = random.random_range(1..=6);
            let most = [12 * lanes, 100 * lanes, 1200 * lanes][random.random_range(0..3)];
            costs.push(Stretching {
                memory_kib: random.random_range(8 * lanes..=most),
                passes: random.random_range(1..=4),
                lanes,
            });
        }
        let pools = [None, Some(pool(1)), Some(pool(3))];
        let mut memory = Memory::default();
        for cost in costs {
            let password: Vec<u8> = (0..random.random_range(0..300))
                .map(|_| random.random())
                .collect();
            let salt: [u8; 32] = random.random();
            let mut expected = [0; 32];
            let blocks = vec![argon2::Block::default(); cost.memory_kib as usize];
            reference(cost)
                .hash_password_into_with_memory(&password, &salt, &mut expected, blocks)
                .unwrap();
            let pace = Pace {
                helpers: pools[random.random_range(0..pools.len())].as_ref(),
                is_awaited: &|| cost.passes % 2 == 0,
                ..Pace::ALONE
            };
            let output = hash(&password, &salt, cost, &mut memory, pace).unwrap();
            assert_eq!(*output, expected, "{cost:?}");
        }
    }

    /// A key that is typed and deleted again tells only some of the lanes to stop.
    #[test]
    fn one_no_at_any_moment_stops_it_within_the_slice_and_leaves_no_output() {
        let cost = Stretching {
            memory_kib: 12 * 1024,
            passes: 2,
            lanes: 4,
        };
        let helpers = pool(1);
        let checks_in_a_slice = 4 * 2;
        let mut memory = Memory::default();
        for no_at in 0..2 * SLICES * checks_in_a_slice {
            let asked = AtomicUsize::new(0);
            let may_go_on = || asked.fetch_add(1, Ordering::Relaxed) != no_at;
            let pace = Pace {
                helpers: Some(&helpers),
                may_go_on: &may_go_on,
                is_awaited: &|| true,
            };
            assert!(hash(b"plum", &[0; 32], cost, &mut memory, pace).is_none());
            assert!(asked.into_inner() <= no_at + checks_in_a_slice);
        }
    }
}
