//! Eight cells, with AVX-512's 52-bit multiplier. Every instruction that `vectors` uses on it is named here.

#[path = "vectors/mod.rs"]
pub mod vectors;

use std::arch::x86_64::{__m512i as Register, *};

use fearless_simd::{Avx512 as Cpu, Level, u64x8 as Cells};

use self::vectors::vector::{V, instructions};
use crate::multipliers::ifma::*;

fn detect() -> Option<Cpu> {
    Level::new().as_avx512()
}

/// Compiles a function for this processor. Inlined, such functions would pile their frames up beyond the stack that is wiped.
macro_rules! kernel {
    (#[inline($how:ident)] $(#[$meta:meta])* $vis:vis fn $name:ident $(<const $n:ident: usize>)? ($cpu:ident: Cpu $($args:tt)*) $($rest:tt)*) => {
        fearless_simd::kernel!(#[inline($how)] $(#[$meta])* $vis fn $name $(<const $n: usize>)? ($cpu: Avx512 $($args)*) $($rest)*);
    };
    ($($function:tt)*) => { kernel!(#[inline(never)] $($function)*); };
}
use kernel;

instructions! {
    fn add(a, b: V) = _mm512_add_epi64(a.1, b.1);
    fn sub(a, b: V) = _mm512_sub_epi64(a.1, b.1);
    fn and(a, b: V) = _mm512_and_si512(a.1, b.1);
    fn or(a, b: V) = _mm512_or_si512(a.1, b.1);
    fn xor(a, b: V) = _mm512_xor_si512(a.1, b.1);
    fn abs(a) = _mm512_abs_epi64(a.1);
    /// A shift by 64 gives zero.
    fn shl(a, n: usize) = _mm512_sllv_epi64(a.1, _mm512_set1_epi64(n as i64));
    fn shr(a, n: usize) = _mm512_srlv_epi64(a.1, _mm512_set1_epi64(n as i64));
    fn times(a, n: u8) = _mm512_mullo_epi64(a.1, _mm512_set1_epi64(n.into()));
    /// Adds `b·c`, for factors of 26 bits.
    fn add_small(a, b: V, c: V) = a.add_low(b, c).1;
    /// Adds bits 0 to 51 of `b·c`. Bits of `b` and `c` above the 52nd are silently dropped.
    fn add_low(a, b: V, c: V) = _mm512_madd52lo_epu64(a.1, b.1, c.1);
    /// Adds bits 52 to 103 of `b·c`, likewise.
    fn add_high(a, b: V, c: V) = _mm512_madd52hi_epu64(a.1, b.1, c.1);
    /// `b` in the cells where this is all ones, and `c` where it is zero.
    fn choose(a, b: V, c: V) = _mm512_ternarylogic_epi64::<0xca>(a.1, b.1, c.1);
    /// Each cell takes the one of these sixteen that its index names, modulo 16. No address depends on it.
    fn permute(a, b: V, index: V) = _mm512_permutex2var_epi64(a.1, index.1, b.1);
    fn all_ones_if(a, n: u64) = _mm512_movm_epi64(_mm512_cmpeq_epi64_mask(a.1, _mm512_set1_epi64(n as i64)));
}
