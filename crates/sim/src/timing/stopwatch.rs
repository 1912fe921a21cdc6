//! The clock, and the leaks that are planted under it.

use std::fmt;
use std::hint::black_box;
use std::time::{Duration, Instant};

use strum::VariantArray;

use crate::dice::Dice;

/// Timed apart, so that the noise of a long stage does not hide a leak in a short one.
#[derive(Clone, Copy, Debug, VariantArray)]
pub enum Stage {
    /// Opening the envelope and the ticket, the curve operations, and building the attempt.
    Call,
    /// Choosing a lane, and handing the attempt to the proposer.
    Request,
    /// Encoding the batch, Raft, and every frame, on all boxes together.
    Frames,
    /// Encoding and sealing the entry for the disk, on all boxes together.
    Journal,
}

#[derive(Clone, Copy)]
pub enum Plant {
    /// The control: two classes that are the same.
    Nothing,
    /// Compares two proofs' worth of bytes, equal or not, and stops at the first difference.
    EarlyExit,
    /// A branch around so many multiplications, each waiting for the last.
    Branch(u32),
}

impl Plant {
    pub const ALL: [Self; 7] = [
        Self::Nothing,
        Self::EarlyExit,
        Self::Branch(25),
        Self::Branch(50),
        Self::Branch(100),
        Self::Branch(200),
        Self::Branch(400),
    ];

    #[inline(never)]
    fn run(self, coin: bool) {
        match self {
            Self::Nothing => {}
            Self::EarlyExit => {
                let (expected, presented) = black_box(([1; 16], [u8::from(coin); 16]));
                black_box(
                    expected
                        .iter()
                        .zip(presented)
                        .all(|(a, b)| black_box(*a) == b),
                );
            }
            Self::Branch(steps) if coin => {
                black_box((0..steps).fold(black_box(3u64), |x, _| x.wrapping_mul(x) ^ 1));
            }
            Self::Branch(_) => {}
        }
    }
}

impl fmt::Display for Plant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nothing => write!(f, "control"),
            Self::EarlyExit => write!(f, "planted early exit"),
            Self::Branch(steps) => write!(f, "planted branch, {steps} steps"),
        }
    }
}

#[derive(Default)]
pub struct Stopwatch {
    /// One for each plant.
    pub coins: [bool; Plant::ALL.len()],
    spent: [Duration; Stage::VARIANTS.len()],
}

impl Stopwatch {
    pub fn new(dice: &mut Dice) -> Self {
        Self {
            coins: Plant::ALL.map(|_| dice.chance(0.5)),
            spent: Default::default(),
        }
    }

    /// A stage may come in many pieces. The plants are in its first.
    pub fn time<T>(&mut self, stage: Stage, work: impl FnOnce() -> T) -> T {
        let spent = &mut self.spent[stage as usize];
        let start = Instant::now();
        if spent.is_zero() {
            Plant::ALL
                .iter()
                .zip(self.coins)
                .for_each(|(plant, coin)| plant.run(coin));
        }
        let result = black_box(work());
        *spent += start.elapsed();
        result
    }

    /// In nanoseconds.
    pub fn spent(&self, stage: Stage) -> f64 {
        self.spent[stage as usize].as_nanos() as f64
    }
}
