//! The ladder once more, for when there are so few points that three cells in four would be idle.
//!
//! Here a point takes four cells, one for each coordinate, so that four products of one formula run side by side.
//! The formulas and their letters are those of `ladder`. Comments list the four cells in brackets.

use super::field::{Bound, Fe, Product};
use super::vector::{CELLS, Cpu, V, kernel};
use super::words::Words;

/// How many fit.
pub const POINTS: usize = CELLS / 4;
/// Where the second element's cells begin, for [`mix`].
const B: usize = CELLS;

/// Applies the same choice of four cells to each point.
#[inline(always)]
fn index(cpu: Cpu, cells: [usize; 4]) -> V {
    V::index(cpu, |cell| cells[cell % 4] + cell / 4 * 4)
}

#[inline(always)]
fn mix<T: Bound>(first: Fe<T>, second: Fe<T>, cells: [usize; 4]) -> Fe<T> {
    first.permute(second, index(first.cpu(), cells))
}

/// From the first [`POINTS`] cells of four elements, to the four cells of each point.
#[inline(always)]
fn pack([a, b, c, d]: [Fe; 4]) -> Fe {
    let pairs = V::index(a.cpu(), |cell| cell / 4 + cell % 2 * B);
    mix(a.permute(b, pairs), c.permute(d, pairs), [0, 1, B, B + 1])
}

/// The reverse. The other cells repeat the first ones.
#[inline(always)]
fn unpack(packed: Fe) -> [Fe; 4] {
    let cells = |at| V::index(packed.cpu(), |cell| at + 4 * (cell & (POINTS - 1)));
    [0, 1, 2, 3].map(|at| packed.permute(packed, cells(at)))
}

kernel! {
    /// What `ladder::climb` gives, in the first [`POINTS`] cells only.
    pub fn climb(cpu: Cpu, key: &Words, u: Fe) -> [Fe; 2] {
        let (zero, one) = (Fe::small(cpu, 0), Fe::small(cpu, 1));
        let (a24, last) = (Fe::small(cpu, 121_665), pack([one, one, one, u]));
        let mut state = pack([one, zero, u, one]).times(1); // [x2, z2, x3, z3]
        for at in (0..255).rev() {
            let swap = key.bits(at, 1).xor(key.bits(at + 1, 1)).is(1);
            let left = swap.choose(index(cpu, [2, B + 2, B + 2, 2]), index(cpu, [0, B, B + 2, 2]));
            let right = swap.choose(index(cpu, [2, B + 2, 0, B]), index(cpu, [0, B, 0, B]));
            let (sums, differences) = pairwise(state); // [a, _, c, _] and [b, _, d, _]
            let first = sums.permute(differences, left) * sums.permute(differences, right); // [aa, bb, da, cb]
            let ((sums, differences), first) = (pairwise(first), first.carry());
            let terms = mix(sums, differences, [0, B, 2, B + 2]); // [_, e, da + cb, da − cb]
            let second = mix(terms, first, [B, 1, 2, 3]) * mix(terms, mix(first, a24, [1, B, B, B]), [B, B + 1, 2, 3]);
            // That was [x2, a24·e, x3, (da − cb)²].
            state = (second + mix(first, zero, [B, 0, B, B])).carry() * mix(last, terms, [0, B + 1, 2, 3]);
        }
        let [x2, z2, ..] = unpack(state.carry());
        [x2, z2]
    }
}

/// The sum and the difference of cells 0 and 1, in cell 0, and of cells 2 and 3, in cell 2.
#[inline(always)]
fn pairwise(a: Fe<Product>) -> (Fe, Fe) {
    let swapped = mix(a, a, [1, 0, 3, 2]);
    ((a + swapped).carry(), (a - swapped).carry())
}
