//! The only source of chance in a simulation, so that a seed replays exactly.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::{StdRng, Xoshiro256PlusPlus};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

pub struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(0..bound as u64) as usize
    }

    pub fn within(&mut self, range: RangeInclusive<usize>) -> usize {
        range.start() + self.below(range.end() - range.start() + 1)
    }

    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())]
    }

    /// Up to `count` of the options, in random order.
    pub fn sample<T>(&mut self, options: impl IntoIterator<Item = T>, count: usize) -> Vec<T> {
        let mut options: Vec<T> = options.into_iter().collect();
        options.shuffle(&mut self.0);
        options.truncate(count);
        options
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.random()
    }

    /// For the libraries that insist on a cryptographic generator.
    pub fn generator(&mut self) -> StdRng {
        StdRng::from_seed(self.bytes())
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(0..=longest.as_micros() as u64))
    }

    /// A span whose order of magnitude is even: races need short ones, and timeouts long ones.
    pub fn any_scale_up_to(&mut self, longest: Duration) -> Duration {
        let halvings = self.below(8);
        self.up_to(longest / (1 << halvings))
    }
}
