//! A vector of eight 64-bit integers, its *cells*. Every instruction that the arithmetic uses is named here.
//!
//! An `Avx512` has no size. It exists only once the processor has been asked, which makes these calls safe.

use std::arch::x86_64::*;
use std::hint::black_box;

pub use fearless_simd::{Avx512, kernel};

#[derive(Clone, Copy)]
pub struct V(pub Avx512, __m512i);

/// All ones or all zeros in each cell. The compiler is not told so, lest it make a branch or a masked load of it.
#[derive(Clone, Copy)]
pub struct Mask(V);

macro_rules! instructions {
    ($($(#[$doc:meta])* fn $name:ident($a:ident $(, $arg:ident: $ty:ty)*) = $body:expr;)*) => {
        impl V {$(
            $(#[$doc])*
            #[inline(always)]
            pub fn $name(self $(, $arg: $ty)*) -> V {
                kernel!(#[inline(always)] fn run(cpu: Avx512, $a: V $(, $arg: $ty)*) -> V { V(cpu, $body) });
                run(self.0, self $(, $arg)*)
            }
        )*}
    };
}

instructions! {
    fn add(a, b: V) = _mm512_add_epi64(a.1, b.1);
    fn sub(a, b: V) = _mm512_sub_epi64(a.1, b.1);
    fn and(a, b: V) = _mm512_and_si512(a.1, b.1);
    fn or(a, b: V) = _mm512_or_si512(a.1, b.1);
    fn xor(a, b: V) = _mm512_xor_si512(a.1, b.1);
    fn abs(a) = _mm512_abs_epi64(a.1);
    fn low_bits(a, n: usize) = _mm512_and_si512(a.1, _mm512_set1_epi64((1 << n) - 1));
    /// A shift by 64 gives zero.
    fn shl(a, n: usize) = _mm512_sllv_epi64(a.1, _mm512_set1_epi64(n as i64));
    fn shr(a, n: usize) = _mm512_srlv_epi64(a.1, _mm512_set1_epi64(n as i64));
    fn times(a, n: i64) = _mm512_mullo_epi64(a.1, _mm512_set1_epi64(n));
    /// Adds bits 0 to 51 of `b·c`. Bits of `b` and `c` above the 52nd are silently dropped.
    fn add_low(a, b: V, c: V) = _mm512_madd52lo_epu64(a.1, b.1, c.1);
    /// Adds bits 52 to 103 of `b·c`, likewise.
    fn add_high(a, b: V, c: V) = _mm512_madd52hi_epu64(a.1, b.1, c.1);
    /// Bit by bit, `b` where this is set, and `c` elsewhere.
    fn choose(a, b: V, c: V) = _mm512_ternarylogic_epi64::<0xca>(a.1, b.1, c.1);
    /// Each cell takes the one of these sixteen that its index names, modulo 16. No address depends on it.
    fn permute(a, b: V, index: V) = _mm512_permutex2var_epi64(a.1, index.1, b.1);
    fn all_ones_if(a, n: u64) = _mm512_movm_epi64(_mm512_cmpeq_epi64_mask(a.1, _mm512_set1_epi64(n as i64)));
}

impl V {
    #[inline(always)]
    pub fn new(cpu: Avx512, cells: [u64; 8]) -> V {
        use fearless_simd::{SimdFrom, u64x8};
        V(cpu, u64x8::simd_from(cpu, cells).into())
    }

    #[inline(always)]
    pub fn splat(cpu: Avx512, n: u64) -> V {
        V::new(cpu, [n; 8])
    }

    #[inline(always)]
    pub fn cells(self) -> [u64; 8] {
        use fearless_simd::{SimdFrom, u64x8};
        u64x8::simd_from(self.0, self.1).into()
    }

    #[inline(always)]
    pub fn is(self, n: u64) -> Mask {
        Mask(black_box(self.all_ones_if(n)))
    }
}

impl Mask {
    #[inline(always)]
    pub fn choose(self, yes: V, no: V) -> V {
        self.0.choose(yes, no)
    }

    #[inline(always)]
    pub fn or(self, other: Mask) -> Mask {
        Mask(self.0.or(other.0))
    }

    #[inline(always)]
    pub fn and(self, other: Mask) -> Mask {
        Mask(self.0.and(other.0))
    }

    #[inline(always)]
    pub fn unless(self, other: Mask) -> Mask {
        Mask(self.0.xor(self.0.and(other.0)))
    }

    /// Only for what the caller may learn.
    #[inline(always)]
    pub fn reveal(self) -> [bool; 8] {
        self.0.cells().map(|cell| cell != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The proof of the bounds takes these meanings on trust.
    #[test]
    fn each_instruction_does_what_the_proof_assumes() {
        let Some(cpu) = fearless_simd::Level::new().as_avx512() else {
            return eprintln!("skipped: this processor has no AVX-512 IFMA");
        };
        let low = |n: u128| n & ((1 << 52) - 1);
        for n in (0..64).cycle().take(10_000) {
            let cells: [[u64; 8]; 3] = rand::random();
            let check = |found: V, expected: &dyn Fn([u128; 3]) -> u128| {
                let cell = |at: usize| expected(cells.map(|it| it[at].into())) as u64;
                assert_eq!(found.cells(), std::array::from_fn(cell));
            };
            let [a, b, c] = cells.map(|cells| V::new(cpu, cells));
            check(a.add(b), &|[a, b, _]| a + b);
            check(a.sub(b), &|[a, b, _]| a.wrapping_sub(b));
            check(a.or(b), &|[a, b, _]| a | b);
            check(a.shl(n), &|[a, ..]| a << n);
            check(a.shl(64), &|_| 0);
            check(a.shr(n), &|[a, ..]| a >> n);
            check(a.low_bits(n % 53), &|[a, ..]| a % (1 << (n % 53)));
            check(a.times(n as i64), &|[a, ..]| a * n as u128);
            check(a.add_low(b, c), &|[a, b, c]| a + low(low(b) * low(c)));
            check(a.add_high(b, c), &|[a, b, c]| a + ((low(b) * low(c)) >> 52));
        }
    }
}
