//! [`crate::phones`] on vectors. Its time depends on the scalars, and nothing is wiped.

use super::field::{D, Fe, I, INVSQRT_A_MINUS_D, root_of_ratio};
use super::point::{Addend, Factors, Point, add, biased, pick};
use super::vector::{CELLS, Mask, V, detect, kernel};
use super::words::Words;
use crate::phones::{Call, Products};

/// `None` if the processor cannot run this.
pub fn products(calls: &[Call]) -> Option<Vec<Products>> {
    let cpu = detect()?;
    Some(super::in_groups(calls, |calls| group(cpu, calls)))
}

kernel! {
    /// A call takes two cells: first for its two points, and then for its two products.
    fn group(cpu: Cpu, calls: &[Call]) -> [Products; CELLS / 2] {
        let (mut points, mut digits, mut bytes) = ([[0; 32]; CELLS], [[0; 32]; CELLS], 0);
        for (at, call) in calls.iter().enumerate() {
            points.as_chunks_mut().0[at] = call.points;
            digits.as_chunks_mut().0[at] = call.scalars.each_ref().map(biased::<4>);
        }
        for digits in &digits[..2 * calls.len()] {
            // With its bias, a digit of zero is 8.
            bytes = bytes.max(digits.iter().rposition(|it| *it != 0x88).unwrap_or(0) + 1);
        }
        let (is_valid, points) = decode_ristretto(cpu, &Words::new(cpu, &points));
        let multiples = multiples(&add(cpu, &points, &points.permute(&points, |cell| cell ^ 1)));
        let (mut sum, digits) = (Factors::identity(cpu), Words::new(cpu, &digits));
        for at in (0..2 * bytes).rev() {
            sum = sum.add(&pick(&multiples, digits.bits(4 * at, 4)));
            for _ in 0..if at > 0 { 4 } else { 0 } {
                sum = sum.double();
            }
        }
        let (bytes, is_valid) = (encode_ristretto(cpu, &sum.point()), is_valid.reveal());
        std::array::from_fn(|at| (is_valid[2 * at] && is_valid[2 * at + 1]).then(|| bytes.as_chunks().0[at]))
    }
}

impl Factors {
    #[inline(always)]
    fn double(&self) -> Self {
        let [e, f, g, h] = self.0;
        let (x, y, z) = (e * f, g * h, f * g);
        let (a, b, c) = (x.carry().square(), y.carry().square(), z.carry().square());
        let (g, h) = (a - b, a + b);
        Self([
            (h - (x + y).carry().square()).carry(),
            (c + c + g).carry(),
            g.carry(),
            h.carry(),
        ])
    }
}

/// One to eight times the point.
#[inline(always)]
fn multiples(point: &Point) -> [Addend<4>; 8] {
    let (mut multiples, mut multiple) = ([point.addend(); 8], *point);
    for entry in &mut multiples[1..] {
        multiple = add(point.x.cpu(), &multiple, point);
        *entry = multiple.addend();
    }
    multiples
}

kernel! {
    /// RFC 9496, section 4.3. A cell that is not valid holds junk, which need not be on the curve.
    fn decode_ristretto(cpu: Cpu, words: &Words) -> (Mask, Point) {
        let (s, one) = (Fe::from_words(words), Fe::small(cpu, 1));
        let mut difference = V::splat(cpu, 0);
        for (canonical, given) in s.words().0.into_iter().zip(words.0) {
            difference = difference.or(canonical.xor(given));
        }
        let ss = s.by(s);
        let (u1, u2) = ((one - ss).carry(), (one + ss).carry());
        let u2_squared = u2.by(u2);
        let v = (-Fe::constant(cpu, D).by(u1).by(u1) - u2_squared).carry();
        let (is_square, root) = root_of_ratio(cpu, one, v.by(u2_squared));
        let den_x = root.by(u2);
        let (x, y) = ((s + s).carry().by(den_x).abs(), u1.by(root.by(den_x).by(v)));
        let t = x.by(y);
        let is_valid = difference.is(0).and(is_square).unless(s.is_odd().or(t.is_odd()).or(y.is_zero()));
        (is_valid, Point { x, y, z: one, t })
    }
}

kernel! {
    fn encode_ristretto(cpu: Cpu, point: &Point) -> [[u8; 32]; CELLS] {
        let (Point { x, y, z, t }, i) = (*point, Fe::constant(cpu, I));
        let (u1, u2) = ((z + y).carry().by((z - y).carry()), x.by(y));
        let (_, root) = root_of_ratio(cpu, Fe::small(cpu, 1), u1.by(u2).by(u2));
        let (den1, den2) = (root.by(u1), root.by(u2));
        let z_inverse = den1.by(den2).by(t);
        let rotate = t.by(z_inverse).is_odd();
        let (x, y) = (x.or_if(rotate, y.by(i)), y.or_if(rotate, x.by(i)));
        let den = den2.or_if(rotate, den1.by(Fe::constant(cpu, INVSQRT_A_MINUS_D)));
        let y = y.negate_if(x.by(z_inverse).is_odd());
        den.by((z - y).carry()).abs().words().bytes()
    }
}
