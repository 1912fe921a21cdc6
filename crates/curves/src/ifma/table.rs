//! Multiples of a fixed point, with no doublings.
//!
//! In a full batch each cell takes one scalar. Otherwise each scalar in turn is cut across all eight cells, so
//! that a lone call wastes none.

use curve25519_dalek::Scalar;

use super::field::Fe;
use super::point::{Addend, Factors, Point, add, biased, pick, signed};
use super::vector::{V, kernel};
use super::words::Words;

/// From this many sums on, a cell for each is faster.
const FULL: usize = 5;

pub struct Table {
    /// Cell `l` of `[row][half]` is (8·half + l + 1)·32^row times the point.
    by_cell: Vec<[Addend<3>; 2]>,
    /// Cell `l` of `[row][entry]` is (entry + 1)·16^(8·l + row) times the point.
    across: Vec<[Addend<3>; 8]>,
}

kernel! {
    /// All cells must hold the same point.
    pub fn table(cpu: Avx512, point: &Point) -> Table {
        let doubled = |p: Point, times| (0..times).fold(p, |p, _| add(cpu, &p, &p));
        let affine = |p: Point| {
            let (addend, inverse): (_, Fe) = (p.addend(), p.z.invert());
            [0, 1, 2].map(|part| addend[part].by(inverse))
        };
        // Cell l gets the start after l steps.
        let spread = |start: Point, step: &dyn Fn(Point) -> Point| {
            (1..8).fold(start, |p, _| step(p).permute(&start, [8, 0, 1, 2, 3, 4, 5, 6]))
        };
        let (mut by_cell, mut unit) = (Vec::new(), *point);
        for _ in 0..51 {
            let low = spread(unit, &|p| add(cpu, &p, &unit));
            by_cell.push([affine(low), affine(add(cpu, &low, &doubled(unit, 3)))]);
            unit = doubled(unit, 5);
        }
        let (mut across, mut units) = (Vec::new(), spread(*point, &|p| doubled(p, 32)));
        for _ in 0..8 {
            let mut multiple = Point::identity(cpu);
            across.push([(); 8].map(|()| {
                multiple = add(cpu, &multiple, &units);
                affine(multiple)
            }));
            units = doubled(units, 4);
        }
        Table { by_cell, across }
    }
}

kernel! {
    /// Cell `l` is the sum of `scalars[l][i]` times the point of `tables[i]`. It takes 1 to 8 sums.
    pub fn sums<const N: usize>(cpu: Avx512, tables: [&Table; N], scalars: &[[Scalar; N]]) -> Point {
        if scalars.len() < FULL {
            return sums_across(cpu, tables, scalars);
        }
        let mut sum = Factors::identity(cpu);
        for (i, table) in tables.iter().enumerate() {
            let mut digits = [[0; 32]; 8];
            for (digits, terms) in digits.iter_mut().zip(scalars) {
                *digits = biased::<5>(&terms[i]);
            }
            let digits = Words::new(cpu, &digits);
            for (row, [low, high]) in table.by_cell.iter().enumerate() {
                let digit = digits.bits(5 * row, 5).sub(V::splat(cpu, 16));
                let at = digit.abs().sub(V::splat(cpu, 1));
                let entry = [low[0].permute(high[0], at), low[1].permute(high[1], at), low[2].permute(high[2], at)];
                sum = sum.add(&signed(entry, digit));
            }
        }
        sum.point()
    }
}

kernel! {
    fn sums_across<const N: usize>(cpu: Avx512, tables: [&Table; N], scalars: &[[Scalar; N]]) -> Point {
        let mut parts = [Point::identity(cpu); FULL - 1];
        for (part, terms) in parts.iter_mut().zip(scalars) {
            let mut sum = Factors::identity(cpu);
            for (table, scalar) in tables.iter().zip(terms) {
                let bytes = biased::<4>(scalar);
                let digits = V::new(cpu, std::array::from_fn(|l| u32::from_le_bytes(bytes.as_chunks().0[l]).into()));
                for (row, multiples) in table.across.iter().enumerate() {
                    sum = sum.add(&pick(multiples, digits.shr(4 * row).low_bits(4)));
                }
            }
            *part = sum.point();
        }
        // Each round adds neighbouring cells, and packs two vectors into one.
        let mut left = scalars.len();
        for _ in 0..3 {
            let pairs = left.div_ceil(2);
            for at in 0..pairs {
                let (a, b) = (&parts[2 * at], &parts[(2 * at + 1).min(left - 1)]);
                let (even, odd) = (a.permute(b, [0, 2, 4, 6, 8, 10, 12, 14]), a.permute(b, [1, 3, 5, 7, 9, 11, 13, 15]));
                parts[at] = add(cpu, &even, &odd);
            }
            left = pairs;
        }
        parts[0]
    }
}
