# A quarter less CPU for a try

**Problem.** At `06d61c3` a try cost 434 µs of box CPU on 45 machines at peak: 150 of cryptography, 92 for the rest of the calls, 151 for
replication and applying, and 40 for the disk (an earlier measurement). The aim was a quarter less. Profiles of four of those machines were flat.
**The changes here do not reach a quarter by themselves.** [The first attempt](cpu-per-try.md) has what was tried before.

## Cryptography

Each operation alone, in µs: the least of 400 samples on a busy AMD EPYC with AVX-512. No byte of the protocol changes.

| | before | option | option, with LTO | verdict |
|---|---|---|---|---|
| ML-KEM keeps its matrix (the crate's `alloc` feature, which we had switched off) | 15.0 | | 9.9 | kept |
| the box's share: two tables, or Straus's method | 25.7 | 22.9 | 16.0 | kept |
| `Z`: a table and a multiplication, or Straus's method | 27.1 | 22.9 | 16.0 | kept |
| encoding `Z` and `V`: two square roots, or one inversion for their doubles | 9.9 | 5.5 | 5.3 | kept |
| the token: `verify_strict`, or `verify` and a list of the eight points of small order | 25.2 | 19.3 | 19.6 | kept |
| X25519 in aws-lc | 27.1 | 24.5 | 27.7 | no clear gain |
| Ed25519 in aws-lc | 25.2 | 38.4 | 41.5 | slower |
| ML-KEM in aws-lc | 15.0 | 16.5 | 18.8 | slower |
| AES-GCM-SIV in aws-lc, 400 bytes with a new key | 0.9 | 0.3 | 0.3 | about 3 µs a try, but phones would need a C library |

So the second copies of Ed25519 and ML-KEM are worth their place. Compiling for `x86-64-v3` gained nothing on the curve.

The first attempt found Straus's method slower than tables, and we did not find out why it differs now. The tables use no vector
code, so without AVX-512 they are probably still the quicker; we did not measure that. Dropping them also spares a phone building two at its first try.

A square root or an inversion takes 5 µs, and a try still has eight. The shared inversion must bear the identity, which an attacker gets
for `Z` with a right guess. The library skips zeros in constant time, and a test checks that `V` survives. It does not wipe its
intermediate values, which are now on the heap where they were on the stack.

TIMING

## Replication and applying

| found in a profile | share | change |
|---|---|---|
| encoding into a buffer that grows from nothing | 2% of the vault's thread | `encode` measures first. That also replaced a second encoder, for secrets |
| setting the kernel's timer | 4% of it | work that is due already yields to the links, and sets no timer |
| two searches for each attempt, for its hold and its fence | | one |
| a call to decode each entry's length in a bucket | a fifth of applying | lengths of one byte are read in place |

The last alone, in `cost_of_applying_a_try`, three runs side by side on a busy machine: the sixth million took 1,534, 1,899 and 1,594 ns a try before, and
1,425, 1,006 and 918 after.

## Whole fleets

FLEETS

## Not done

- **The journal's sync.** Three fifths of its thread is inside two calls of `fdatasync`, the log's and the chip's, which must come in that order.
- **Fewer usages on the wire.** Noting a try's three takes 0.3 µs on each box, or 13 µs in the fleet. Each is needed to rank a flood.
- **Knowing that an account has no wrong tries, without a search.** It would be one more table that the count rests on.
- **Hashing only a call's tag for its name.** It would save 1 or 2% of a call, but a sender could give many calls one tag.
- **Another allocator.** `malloc` is 15% of the vault's thread, spread over dozens of callers. mimalloc doubled a box's memory before.
