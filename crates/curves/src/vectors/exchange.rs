//! The box's side of the password exchange. Each point is computed at half its size, and [`audit::encode`] doubles it.

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::{ED25519_BASEPOINT_COMPRESSED, RISTRETTO_BASEPOINT_POINT};
use hushvault_protocol::arithmetic::{Bytes, Terms};
use hushvault_protocol::exchange::{M, N};

use super::audit::{self, Audited, Flaws};
use super::encoding::{SHARING, decode_edwards, decode_ristretto};
use super::lone;
use super::point::{self, Point, add, biased};
use super::table::{Table, sums};
use super::trace::Tag;
use super::vector::{CELLS, Cpu, kernel};
use super::words::Words;

/// A fixed point's multiples, and its tag.
pub struct Base(pub Table, Tag);

pub struct Bases {
    pub g: Base,
    m: Base,
    n: Base,
    n_point: Point,
}

impl Bases {
    /// Also says whether the library has the same tables.
    pub fn new(cpu: Cpu) -> (Self, bool) {
        let g = ED25519_BASEPOINT_COMPRESSED.0;
        let [m, n] = [&M, &N].map(|it| decode_ristretto(cpu, &[it.encoding; CELLS]).1);
        let base = |point, name| Base(Table::new(cpu, point), Tag::of_point(name));
        let bases = Self {
            g: base(&decode_edwards(cpu, &g), &g),
            m: base(&m, &M.encoding),
            n: base(&n, &N.encoding),
            n_point: n,
        };
        let agrees = |Base(table, tag): &Base, point| table.agrees(cpu, point, *tag);
        let are_right = agrees(&bases.g, RISTRETTO_BASEPOINT_POINT)
            && agrees(&bases.m, M.point())
            && agrees(&bases.n, N.point());
        (bases, are_right)
    }
}

kernel! {
    /// It takes up to [`SHARING`] vectors of calls.
    pub fn shares(cpu: Cpu, bases: &Bases, calls: &[[Scalar; 2]], results: &mut Vec<Bytes>) -> Flaws {
        let (Base(g, g_tag), Base(n, n_tag)) = (&bases.g, &bases.n);
        let mut halves = [Audited::empty(cpu); SHARING];
        for (half, calls) in halves.iter_mut().zip(calls.chunks(CELLS)) {
            let mut scalars = [[Scalar::ZERO; 2]; CELLS];
            for (scalars, call) in scalars.iter_mut().zip(calls) {
                *scalars = call.each_ref().map(Scalar::div_by_2);
                half.expect(g_tag.by(&scalars[0]).plus(n_tag.by(&scalars[1])));
            }
            half.point = sums(cpu, [g, n], &scalars[..calls.len()]);
        }
        let (bytes, flaws) = audit::encode(cpu, &halves[..calls.len().div_ceil(CELLS)]);
        results.extend(&bytes.as_flattened()[..calls.len()]);
        flaws
    }
}

kernel! {
    /// It takes up to [`CELLS`] calls. One vector has their rests. In the next one or two, each has a cell for `Z` and one for `V`.
    pub fn finish(cpu: Cpu, bases: &Bases, calls: &[Terms], results: &mut Vec<Option<[Bytes; 3]>>) -> Flaws {
        let (mut halves, mut flaws) = ([Audited::empty(cpu); 3], Flaws::NONE);
        let (mut given, mut is_valid) = ([bases.n_point; 2], [[false; CELLS]; 2]);
        for (at, calls) in calls.chunks(CELLS / 2).enumerate() {
            let mut bytes = [[0; 32]; CELLS];
            for (pair, call) in bytes.as_chunks_mut().0.iter_mut().zip(calls) {
                *pair = [call.x, call.l];
            }
            let (are_points, decoded) = decode_ristretto(cpu, &bytes);
            (given[at], is_valid[at]) = (bases.n_point.or_if(are_points, &decoded), are_points.reveal());
            flaws = flaws.and(audit::decoded(&bytes[..2 * calls.len()], &given[at], is_valid[at]));
            halves[1 + at] = z_and_v(cpu, &bases.m, calls, &given[at], is_valid[at]);
        }
        let (is_valid, mut offsets) = (is_valid.as_flattened(), [[Scalar::ZERO]; CELLS]);
        for (at, call) in calls.iter().enumerate() {
            offsets[at] = [-call.offset];
            halves[0].expect(tag(&call.x, is_valid[2 * at]).plus(bases.g.1.by(&offsets[at][0])));
        }
        let xs = given[0].permute(&given[1], |cell| 2 * cell);
        halves[0].point = add(cpu, &xs, &sums(cpu, [&bases.g.0], &offsets[..calls.len()]));
        let (bytes, written) = audit::encode(cpu, &halves[..1 + calls.len().div_ceil(CELLS / 2)]);
        let (rests, pairs) = bytes.as_flattened().split_at(CELLS);
        results.extend((0..calls.len()).map(|at| is_valid[2 * at].then(|| [pairs[2 * at], pairs[2 * at + 1], rests[at]])));
        flaws.and(written)
    }
}

/// `N` stands in for what does not decode.
fn tag(encoding: &Bytes, is_valid: bool) -> Tag {
    Tag::of_point(if is_valid { encoding } else { &N.encoding })
}

kernel! {
    /// From `X` and `L` to half of `Z` and half of `V`.
    fn z_and_v(cpu: Cpu, m: &Base, calls: &[Terms], given: &Point, is_valid: [bool; CELLS]) -> Audited {
        let (mut digits, mut masks, mut halves) = ([[0; 32]; CELLS], [[Scalar::ZERO]; CELLS], Audited::empty(cpu));
        for (at, call) in calls.iter().enumerate() {
            let (y, after) = (call.y.div_by_2(), call.after.div_by_2());
            digits.as_chunks_mut().0[at] = [biased::<4>(&y); 2];
            masks.as_chunks_mut().0[at] = [[call.before], [after]];
            halves.expect(tag(&call.x, is_valid[2 * at]).plus(m.1.by(&call.before)).by(&y).plus(m.1.by(&after)));
            halves.expect(tag(&call.l, is_valid[2 * at + 1]).by(&y));
        }
        let (masks, identity) = (sums(cpu, [&m.0], &masks[..2 * calls.len()]), Point::identity(cpu));
        let blinded = add(cpu, given, &masks.permute(&identity, |cell| [cell, CELLS][cell % 2]));
        let products = match 2 * calls.len() {
            ..=lone::FEW => lone::multiply(cpu, &blinded, &digits[..2 * calls.len()]),
            _ => point::multiply(cpu, &blinded, &Words::new(cpu, &digits)),
        };
        halves.point = add(cpu, &products, &masks.permute(&identity, |cell| [cell + 1, CELLS][cell % 2]));
        halves
    }
}
