# A quarter less CPU for a try

**Problem.** At `06d61c3` a try cost 434 µs of box CPU on 45 machines at peak: 150 of cryptography, 92 for the rest of the calls, 151 for
replication and applying, and 40 for the disk (an earlier measurement). The aim was a quarter less. Profiles of four of those machines were flat.
**The changes here do not reach a quarter by themselves.** [The first attempt](cpu-per-try.md) has what was tried before.

## Cryptography

Each operation alone, in µs: the least of 400 samples on a busy AMD EPYC with AVX-512. No byte of the protocol changes.

| | before | option | option, with LTO | verdict |
|---|---|---|---|---|
| ML-KEM keeps its matrix (the crate's `alloc` feature, which we had switched off) | 15.0 | | 9.9 | kept |
| the box's share: two tables, or Straus's method | 25.7 | 22.9 | 16.0 | taken back, see below |
| `Z`: a table and a multiplication, or Straus's method | 27.1 | 22.9 | 16.0 | taken back |
| encoding `Z` and `V`: two square roots, or one inversion for their doubles | 9.9 | 5.5 | 5.3 | kept |
| the token: `verify_strict`, or `verify` and a list of the eight points of small order | 25.2 | 19.3 | 19.6 | kept |
| X25519 in aws-lc | 27.1 | 24.5 | 27.7 | no clear gain |
| Ed25519 in aws-lc | 25.2 | 38.4 | 41.5 | slower |
| ML-KEM in aws-lc | 15.0 | 16.5 | 18.8 | slower |
| AES-GCM-SIV in aws-lc, 400 bytes with a new key | 0.9 | 0.3 | 0.3 | about 3 µs a try, but phones would need a C library |

So the second copies of Ed25519 and ML-KEM are worth their place. Compiling for `x86-64-v3` gained nothing on the curve.

**Straus's method was a mistake, which the first attempt had warned of.** It went in with `b548bc8`, and on a second machine a try's cryptography
then cost no less than before (241 to 246 µs, then 243 to 270, outliers aside). With AVX2 alone the method takes 41 µs, against 23 for the share's
tables and 33 for `Z`. So it gains 7 to 21 µs a try on one kind of processor and loses 25 on the other, and secure hardware is seldom the newest.
We presume that the second machine lacked AVX-512, and did not check. The other three changes save about 15 µs on both kinds, by these figures alone.

A square root or an inversion takes 5 µs, and a try still has eight. The shared inversion must bear the identity, which an attacker gets
for `Z` with a right guess. The library skips zeros in constant time, and a test checks that `V` survives. It does not wipe its
intermediate values, which are now on the heap where they were on the stack.

So [the test of timing](timing-before-the-commit.md) was repeated with `x = 0`, a million tries, while Straus's method was in. Right against
wrong gave |t| ≤ 2.2 in every stage, and a planted branch of 30 ns was noticed in the call.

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

peak.toml for 7 s with 30,000 accounts, on a virtual machine of 32 cores that ran nothing else, three times in turn. The two fleets ran side by side, on
cores of their own. No call failed and no promise was broken. **Both changed rows still have Straus's method;** the final code was not timed as a whole.

| µs of box CPU a try | 45 boxes, 0.1 of peak | p99, ms | five boxes, 0.2 of peak | p99, ms |
|---|---|---|---|---|
| before, `dd8b58f` | 1,811, 1,623, 1,672 | 151, 135, 134 | 691, 649, 681 | 131, 127, 144 |
| the changes above | 1,547, 1,649, 1,611 | 135, 124, 136 | 658, 680, 673 | 133, 131, 122 |
| and the box with fat LTO and one codegen unit | 1,466, 1,534, 1,481 | 133, 145, 119 | 618, 647, 612 | 127, 132, 121 |

The second row is within the noise of the first. The third is a tenth below it. `deploy/build` builds the box that way, which takes 114 s on that machine.
`cargo build --release` does not: on a busy machine all three programs then took 12.5 minutes in place of 7, and the README's first command would suffer.

## A second look, which kept nothing

Fifteen boxes at a quarter of peak, on an AMD EPYC with AVX2 that ran nothing else; `ea26539` with LTO; 8 s each, six times in turn.

| | µs a try: median (range) | p99, ms |
|---|---|---|
| four threads for calls | 733 (705 to 791) | 109 to 111, and once 139 |
| and a larger cache in glibc's allocator (`tcache_count=512`) | 749 (710 to 777) | 109 to 110, and once 127 |
| two threads | 734 (697 to 775) | 108 to 111 |
| one thread | 679 (659 to 728) | 111 to 116 |

One thread saves 7%, but its p99 is worse and it would hold a box to one core. In the profile, calls took 58%, the vault's thread 33% and the journal 7%. Across those, the curve was 29%, and
the kernel 31%, of which about two fifths was switching and waking threads. All of libc was 8%, which bounds what any allocator could save. Nothing else of ours had 1.5%.

So a quarter needs fewer multiplications or fewer wake-ups, which means another protocol or a longer beat. **The target stays missed**, and
[on 45 machines](figures-of-0.1.0.md#cpu), with LTO on both sides, the code costs more than it did.

## Not done

- **The journal's sync.** Three fifths of its thread is inside two calls of `fdatasync`, the log's and the chip's, which must come in that order.
- **Fewer usages on the wire.** Noting a try's three takes 0.3 µs on each box, or 13 µs in the fleet. Each is needed to rank a flood.
- **Knowing that an account has no wrong tries, without a search.** It would be one more table that the count rests on.
- **Hashing only a call's tag for its name.** It would save 1 or 2% of a call, but a sender could give many calls one tag.
- **Another allocator.** `malloc` is 15% of the vault's thread, spread over dozens of callers. mimalloc doubled a box's memory before.
