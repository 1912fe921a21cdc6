//! X25519 (RFC 7748, section 5), with one key and a point in each cell.

use super::field::{Fe, root_of_ratio};
use super::lone;
use super::vector::{CELLS, kernel};
use super::words::Words;

kernel! {
    /// A point on the twist gets `None`. That test shares the inversion's work.
    pub fn x25519(cpu: Cpu, clamped: &[u8; 32], points: &[[u8; 32]]) -> [Option<[u8; 32]>; CELLS] {
        let (key, u) = (Words::new(cpu, &[*clamped; CELLS]), Fe::from_words(&Words::new(cpu, points)));
        let climb = if points.len() <= lone::POINTS { lone::climb } else { climb };
        let ([x, z], one) = (climb(cpu, &key, u), Fe::small(cpu, 1));
        // u is on the curve if w is a square, and so if w·z² is.
        // But z is zero for the points of small order, of which only −1 is on the twist.
        let w = u.by((u.by(u) + u.times(486_662) + one).carry());
        let wz = w.by(z);
        let (is_square, root) = root_of_ratio(cpu, one, wz.by(z));
        let is_on_curve = is_square.or(z.is_zero()).unless((u + one).carry().is_zero()).reveal();
        let shared = x.by(root.by(root).by(wz)).words().bytes();
        std::array::from_fn(|cell| is_on_curve[cell].then_some(shared[cell]))
    }
}

kernel! {
    /// The x and z of the key times `u`. A clamped key is even, so no swap is left at the end.
    fn climb(cpu: Cpu, key: &Words, u: Fe) -> [Fe; 2] {
        let (zero, one) = (Fe::small(cpu, 0), Fe::small(cpu, 1));
        let (mut x2, mut z2, mut x3, mut z3) = (one.times(1), zero.times(1), u.times(1), one.times(1));
        for at in (0..255).rev() {
            let (a, b, c, d) = ((x2 + z2).carry(), (x2 - z2).carry(), (x3 + z3).carry(), (x3 - z3).carry());
            // The sum is the same either way round, so the swap only chooses which point is doubled.
            let swap = key.bits(at, 1).xor(key.bits(at + 1, 1)).is(1);
            let (da, cb) = (d * a, c * b);
            let (aa, bb) = (a.or_if(swap, c).square(), b.or_if(swap, d).square());
            let (e, difference) = ((aa - bb).carry(), (da - cb).carry().square());
            x3 = (da + cb).carry().square();
            x2 = aa.carry() * bb.carry();
            z2 = e * (aa + e.times(121_665)).carry();
            z3 = u * difference.carry();
        }
        [x2.carry(), z2.carry()]
    }
}
