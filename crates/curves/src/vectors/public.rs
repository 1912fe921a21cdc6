//! Multiples of a fixed point by scalars that are no secret. Each digit gives an address, so a table can be wide.

use curve25519_dalek::Scalar;

use super::field::Fe;
use super::point::{Addend, Factors, Point, add, biased, signed};
use super::table::rows;
use super::trace::Trace;
use super::vector::{CELLS, Cpu, V, kernel};
use super::words::Words;

/// `[row][entry]` is (entry + 1)·256^row times the point, as an [`Addend`]'s parts.
pub struct Wide(Vec<[[[u8; 32]; 3]; 128]>);

impl Wide {
    /// All cells must hold the same point.
    pub fn new(cpu: Cpu, point: &Point) -> Self {
        let entries = rows(cpu, point, 8, 32)
            .into_iter()
            .flat_map(|Addend(parts, _)| {
                let parts = parts.map(|it| it.words().bytes());
                (0..CELLS).map(move |cell| parts.each_ref().map(|it| it[cell]))
            });
        Self(Vec::from_iter(entries).as_chunks().0.to_vec())
    }

    /// Between them, these use every entry that any scalar can.
    pub fn probes() -> impl Iterator<Item = Scalar> {
        let power =
            |row| Scalar::from_bytes_mod_order(std::array::from_fn(|at| u8::from(at == row)));
        let (top, others) = (power(31), (0..31).map(power).sum::<Scalar>());
        (1..=128u8)
            .map(move |digit| Scalar::from(digit % 16 + 1) * top - Scalar::from(digit) * others)
    }
}

kernel! {
    /// Cell `l` is the sum of `scalars[l][i]` times the point of `tables[i]`. If there are few sums, each has several cells at first.
    pub fn sums(cpu: Cpu, tables: [&Wide; 2], scalars: &[[Scalar; 2]]) -> Point {
        let width = CELLS / scalars.len().next_power_of_two();
        let mut sum = Factors::identity(cpu);
        for (i, Wide(table)) in tables.iter().enumerate() {
            let digits: [_; CELLS] = std::array::from_fn(|cell| biased::<8>(&scalars[cell / width % scalars.len()][i]));
            for first in (0..32).step_by(width) {
                let (mut words, mut chosen) = ([[[0; 32]; CELLS]; 3], [0; CELLS]);
                for (cell, digits) in digits.iter().enumerate() {
                    let row = first + cell % width;
                    let digit = i64::from(digits[row]) - 128;
                    [words[0][cell], words[1][cell], words[2][cell]] = table[row][(digit.unsigned_abs() as usize).max(1) - 1];
                    chosen[cell] = digit as u64;
                }
                let mut entry = Addend([Fe::small(cpu, 0); 3], Trace::zero(cpu));
                for (part, words) in entry.0.iter_mut().zip(&words) {
                    *part = Fe::from_words(&Words::new(cpu, words));
                }
                sum = sum.add(&signed(entry, V::new(cpu, chosen)));
            }
        }
        let mut sum = sum.point();
        for _ in 0..width.ilog2() {
            sum = add(cpu, &sum.permute(&sum, |cell| 2 * cell), &sum.permute(&sum, |cell| 2 * cell + 1));
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_probes_use_every_entry_that_a_scalar_can() {
        let sizes = |it: Scalar| (0..).zip(biased::<8>(&it).map(|digit| digit.abs_diff(128)));
        let used = BTreeSet::from_iter(Wide::probes().flat_map(sizes));
        // The top digit of a scalar is 16 at most.
        let all =
            (0..32).flat_map(|row| (1..=if row < 31 { 128 } else { 16 }).map(move |it| (row, it)));
        assert_eq!(used, all.collect());
    }
}
