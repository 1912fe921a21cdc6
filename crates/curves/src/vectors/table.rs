//! Multiples of a fixed point, with no doublings.
//!
//! In a full batch each cell takes one scalar. Otherwise each scalar in turn is cut across all cells, so
//! that a lone call wastes none.

use curve25519_dalek::Scalar;

use super::field::Fe;
use super::point::{Addend, Factors, Point, add, biased, or_if, pick, signed};
use super::vector::{CELLS, V, kernel};
use super::words::Words;

/// From this many sums on, a cell for each is faster.
const FULL: usize = CELLS / 2 + 1;
/// A cell's digits, of a scalar that is cut across.
const ROWS: usize = 64 / CELLS;

pub struct Table {
    /// Cell `l` of `[row][part]` is (CELLS·part + l + 1)·32^row times the point.
    by_cell: Vec<[Addend<3>; 16 / CELLS]>,
    /// Cell `l` of `[row][entry]` is (entry + 1)·16^(ROWS·l + row) times the point.
    across: Vec<[Addend<3>; 8]>,
}

kernel! {
    /// All cells must hold the same point.
    pub fn table(cpu: Cpu, point: &Point) -> Table {
        let doubled = |p: Point, times| (0..times).fold(p, |p, _| add(cpu, &p, &p));
        let affine = |p: Point| {
            let (addend, inverse): (_, Fe) = (p.addend(), p.z.invert());
            [0, 1, 2].map(|part| addend[part].by(inverse))
        };
        // Cell l gets the start after l steps.
        let spread = |start: Point, step: &dyn Fn(Point) -> Point| {
            (1..CELLS).fold(start, |p, _| step(p).permute(&start, |cell| cell.checked_sub(1).unwrap_or(CELLS)))
        };
        let (mut by_cell, mut unit) = (Vec::new(), *point);
        for _ in 0..51 {
            let (mut part, stride) = (spread(unit, &|p| add(cpu, &p, &unit)), doubled(unit, CELLS.ilog2()));
            by_cell.push(std::array::from_fn(|_| {
                let next = add(cpu, &part, &stride);
                affine(std::mem::replace(&mut part, next))
            }));
            unit = doubled(unit, 5);
        }
        let (mut across, mut units) = (Vec::new(), spread(*point, &|p| doubled(p, 4 * ROWS as u32)));
        for _ in 0..ROWS {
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
    /// Cell `l` is the sum of `scalars[l][i]` times the point of `tables[i]`. It takes 1 to `CELLS` sums.
    pub fn sums<const N: usize>(cpu: Cpu, tables: [&Table; N], scalars: &[[Scalar; N]]) -> Point {
        if scalars.len() < FULL {
            return sums_across(cpu, tables, scalars);
        }
        let mut sum = Factors::identity(cpu);
        for (i, table) in tables.iter().enumerate() {
            let mut digits = [[0; 32]; CELLS];
            for (digits, terms) in digits.iter_mut().zip(scalars) {
                *digits = biased::<5>(&terms[i]);
            }
            let digits = Words::new(cpu, &digits);
            for (row, parts) in table.by_cell.iter().enumerate() {
                let digit = digits.bits(5 * row, 5).sub(V::splat(cpu, 16));
                let at = digit.abs().sub(V::splat(cpu, 1));
                let mut entry = parts[0];
                for (pair, [low, high]) in (0..).zip(parts.as_chunks().0) {
                    let found = [low[0].permute(high[0], at), low[1].permute(high[1], at), low[2].permute(high[2], at)];
                    entry = if pair == 0 { found } else { or_if(entry, at.shr(CELLS.ilog2() as usize + 1).is(pair), &found) };
                }
                sum = sum.add(&signed(entry, digit));
            }
        }
        sum.point()
    }
}

kernel! {
    fn sums_across<const N: usize>(cpu: Cpu, tables: [&Table; N], scalars: &[[Scalar; N]]) -> Point {
        let mut parts = [Point::identity(cpu); FULL - 1];
        for (part, terms) in parts.iter_mut().zip(scalars) {
            let mut sum = Factors::identity(cpu);
            for (table, scalar) in tables.iter().zip(terms) {
                let (bytes, mut cells) = (biased::<4>(scalar), [[0; 8]; CELLS]);
                for (cell, bytes) in cells.iter_mut().zip(bytes.chunks(ROWS / 2)) {
                    cell[..ROWS / 2].copy_from_slice(bytes);
                }
                let digits = V::new(cpu, cells.map(u64::from_le_bytes));
                for (row, multiples) in table.across.iter().enumerate() {
                    sum = sum.add(&pick(multiples, digits.shr(4 * row).low_bits(4)));
                }
            }
            *part = sum.point();
        }
        // Each round adds neighbouring cells, and packs two vectors into one.
        let mut left = scalars.len();
        for _ in 0..CELLS.ilog2() {
            let pairs = left.div_ceil(2);
            for at in 0..pairs {
                let (a, b) = (&parts[2 * at], &parts[(2 * at + 1).min(left - 1)]);
                let (even, odd) = (a.permute(b, |cell| 2 * cell), a.permute(b, |cell| 2 * cell + 1));
                parts[at] = add(cpu, &even, &odd);
            }
            left = pairs;
        }
        parts[0]
    }
}
