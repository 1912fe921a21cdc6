//! Four cells, with AVX2 and FMA. The names mean what they do in `ifma`.
//!
//! AVX2 multiplies only 32 bits of an integer, but a fused multiply-add of doubles has the whole product before it
//! rounds. So two of those give both halves exactly (Emmart, Zheng and Weems, ARITH 2018), and the field keeps its
//! five limbs. Every double here is a whole number. None is subnormal, so none takes longer than another.

#[allow(clippy::duplicate_mod, reason = "it is compiled for each processor")]
#[path = "vectors/mod.rs"]
pub mod vectors;

use std::arch::x86_64::{
    __m256i as Register, _mm256_castpd_si256 as bits, _mm256_castsi256_pd as doubles, *,
};

use fearless_simd::{Avx2 as Cpu, Level, u64x4 as Cells};

use self::vectors::vector::{V, instructions};
use crate::multipliers::avx2::*;

/// Doubles from here to twice this count in ones.
const WHOLE: f64 = (1u64 << 52) as f64;
/// The middle of those, which leaves room for a negative half.
const LOW: f64 = 1.5 * WHOLE;
/// Doubles from here to twice this count in steps of 2⁵¹.
const HIGH: f64 = (1u128 << (52 + CUT)) as f64;

fn detect() -> Option<Cpu> {
    Level::new().as_avx2()
}

macro_rules! kernel {
    (#[inline($how:ident)] $(#[$meta:meta])* $vis:vis fn $name:ident $(<const $n:ident: usize>)? ($cpu:ident: Cpu $($args:tt)*) $($rest:tt)*) => {
        fearless_simd::kernel!(#[inline($how)] $(#[$meta])* $vis fn $name $(<const $n: usize>)? ($cpu: Avx2 $($args)*) $($rest)*);
    };
    ($($function:tt)*) => { kernel!(#[inline(never)] $($function)*); };
}
use kernel;

instructions! {
    fn add(a, b: V) = _mm256_add_epi64(a.1, b.1);
    fn sub(a, b: V) = _mm256_sub_epi64(a.1, b.1);
    fn and(a, b: V) = _mm256_and_si256(a.1, b.1);
    fn or(a, b: V) = _mm256_or_si256(a.1, b.1);
    fn xor(a, b: V) = _mm256_xor_si256(a.1, b.1);
    fn abs(a) = a.choose(V::splat(a.0, 0).sub(a), a).1;
    fn shl(a, n: usize) = _mm256_sllv_epi64(a.1, _mm256_set1_epi64x(n as i64));
    fn shr(a, n: usize) = _mm256_srlv_epi64(a.1, _mm256_set1_epi64x(n as i64));
    fn times(a, n: u8) = {
        let (zero, n) = (V::splat(a.0, 0), V::splat(a.0, n.into()));
        zero.add_small(a.shr(32), n).shl(32).add_small(a, n).1
    };
    /// It reads 32 bits of each factor.
    fn add_small(a, b: V, c: V) = _mm256_add_epi64(a.1, _mm256_mul_epu32(b.1, c.1));
    fn add_low(a, b: V, c: V) = {
        let rest = a.double(HIGH + LOW).minus(b.fused(c, a.double(HIGH)));
        a.add(b.fused(c, rest).sub(a.double(LOW))).1
    };
    fn add_high(a, b: V, c: V) = a.add(b.fused(c, a.double(HIGH)).sub(a.double(HIGH))).1;
    /// It reads only the top bit of each cell.
    fn choose(a, b: V, c: V) = bits(_mm256_blendv_pd(doubles(c.1), doubles(b.1), doubles(a.1)));
    /// Modulo 8. The instruction moves half cells.
    fn permute(a, b: V, index: V) = {
        let halves = _mm256_or_si256(_mm256_shuffle_epi32::<0xa0>(index.shl(1).1), _mm256_set1_epi64x(1 << 32));
        let (first, second) = (_mm256_permutevar8x32_epi32(a.1, halves), _mm256_permutevar8x32_epi32(b.1, halves));
        index.shl(61).choose(V(a.0, second), V(a.0, first)).1
    };
    fn all_ones_if(a, n: u64) = _mm256_cmpeq_epi64(a.1, _mm256_set1_epi64x(n as i64));

    /// From here on, a result's cells hold doubles.
    fn double(_a, n: f64) = bits(_mm256_set1_pd(n));
    /// Of two doubles.
    fn minus(a, b: V) = bits(_mm256_sub_pd(doubles(a.1), doubles(b.1)));
    /// Of an integer of 52 bits.
    fn to_double(a) = a.or(a.double(WHOLE)).minus(a.double(WHOLE)).1;
    /// The product of two integers plus a double, rounded once.
    fn fused(a, b: V, c: V) = bits(_mm256_fmadd_pd(doubles(a.to_double().1), doubles(b.to_double().1), doubles(c.1)));
}
