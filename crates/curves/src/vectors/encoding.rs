//! Points as bytes, in Ed25519's form (RFC 8032, section 5.1).

use super::field::{D, Fe, root_of_ratio};
use super::point::Point;
use super::vector::{CELLS, kernel};
use super::words::Words;

kernel! {
    /// Only for what the library has encoded, so nothing is checked.
    pub fn decode_edwards(cpu: Cpu, words: &Words) -> Point {
        let (y, one) = (Fe::from_words(words), Fe::small(cpu, 1));
        let yy = y.by(y);
        let (_, x) = root_of_ratio(cpu, (yy - one).carry(), (yy.by(Fe::constant(cpu, D)) + one).carry());
        let x = x.negate_if(words.bits(255, 1).is(1));
        Point { x, y, z: one, t: x.by(y) }
    }
}

kernel! {
    pub fn encode_edwards(_cpu: Cpu, point: &Point) -> [[u8; 32]; CELLS] {
        let inverse = point.z.invert();
        let mut words = point.y.by(inverse).words();
        words.0[3] = words.0[3].or(point.x.by(inverse).words().0[0].shl(63));
        words.bytes()
    }
}
