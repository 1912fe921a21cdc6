//! Between bytes and vectors.

use super::vector::{CELLS, Cpu, V};

/// A 256-bit number in each cell.
#[derive(Clone, Copy)]
pub struct Words(pub [V; 4]);

impl Words {
    /// Spare cells hold zero.
    #[inline(always)]
    pub fn new(cpu: Cpu, numbers: &[[u8; 32]]) -> Words {
        let mut words = [[0; CELLS]; 4];
        for (cell, number) in numbers.iter().enumerate() {
            for (word, bytes) in words.iter_mut().zip(number.as_chunks().0) {
                word[cell] = u64::from_le_bytes(*bytes);
            }
        }
        Words(words.map(|word| V::new(cpu, word)))
    }

    #[inline(always)]
    pub fn bytes(self) -> [[u8; 32]; CELLS] {
        let mut numbers = [[0; 32]; CELLS];
        for (at, word) in self.0.iter().enumerate() {
            for (number, cell) in numbers.iter_mut().zip(word.cells()) {
                number.as_chunks_mut().0[at] = cell.to_le_bytes();
            }
        }
        numbers
    }

    /// `count` bits, from a public position.
    #[inline(always)]
    pub fn bits(&self, from: usize, count: usize) -> V {
        let (word, shift) = (from / 64, from % 64);
        let mut bits = self.0[word].shr(shift);
        if word < 3 {
            bits = bits.or(self.0[word + 1].shl(64 - shift));
        }
        bits.low_bits(count)
    }
}
