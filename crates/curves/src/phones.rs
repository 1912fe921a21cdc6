//! The arithmetic of many phones at once, for a load generator. It keeps no secret, and no box runs it.

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use hushvault_protocol::arithmetic::Bytes;

#[derive(Clone, Copy)]
pub struct Call {
    pub points: [Bytes; 2],
    pub scalars: [Scalar; 2],
}

/// Each scalar times the sum of both points, or `None` if one does not decode.
pub type Products = Option<[Bytes; 2]>;

/// Its time grows with the length of the scalars.
pub fn products(calls: &[Call]) -> Vec<Products> {
    #[cfg(target_arch = "x86_64")]
    if let Some(products) = VECTORS.iter().find_map(|products| products(calls)) {
        return products;
    }
    calls.iter().map(by_the_library).collect()
}

#[cfg(target_arch = "x86_64")]
type OnVectors = fn(&[Call]) -> Option<Vec<Products>>;

#[cfg(target_arch = "x86_64")]
const VECTORS: [OnVectors; 2] = [
    crate::ifma::vectors::phones::products,
    crate::avx2::vectors::phones::products,
];

fn by_the_library(call: &Call) -> Products {
    let [a, b] = call.points.map(|it| CompressedRistretto(it).decompress());
    let sum = a? + b?;
    let times = |it| RistrettoPoint::vartime_double_scalar_mul_basepoint(&it, &sum, &Scalar::ZERO);
    Some(call.scalars.map(|scalar| times(scalar).compress().0))
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn vectors_agree_with_the_library_on_scalars_of_any_length_and_on_bad_points() {
        let point = |n: u64| RistrettoPoint::mul_base(&n.into()).compress().0;
        let mut scalar = Scalar::ZERO;
        let calls = Vec::from_iter((0..200).map(|n| {
            let first = if n % 7 == 3 { [1; 32] } else { point(n) };
            let scalars = [scalar, n.into()];
            scalar = scalar * Scalar::from(3u8) + Scalar::ONE;
            Call {
                points: [first, point(n * n)],
                scalars,
            }
        }));
        for calls in [1, 3, 200].into_iter().flat_map(|size| calls.chunks(size)) {
            for products in VECTORS.iter().filter_map(|products| products(calls)) {
                assert_eq!(products, Vec::from_iter(calls.iter().map(by_the_library)));
            }
        }
    }
}
