# An audit of every result

**Problem.** 0.3.0 served a third fewer tries than 0.2.0, and nobody had profiled it. It was all [one fix](bugs/a-fault-in-the-vectors-costs-guesses.md), which gave `Y`, `Z` and `V` back to the library:
curves went from 57 to 187 µs a try, and everything else from 141 to 141. A wrong one of those three makes a right password wrong, and a sample of one batch in 256 finds that too late.

**Decision.** The vectors compute them again, and scalar code audits each before it is used. If that fails, the library computes the batch, and the box keeps to the library. The audit never sees a proof.

| check | catches |
|---|---|
| The point is on the curve, `XY = ZT`, and `Z ≠ 0`. | a wrong product, sum or limb |
| The bytes decode to that point, and `X` and `L` to theirs. With both coordinates at hand, that takes no root. | a fault in encoding or decoding |
| The *trace*: a number modulo 2⁶¹ − 1 goes through the same masks, tables, sums and doublings as the point. Scalar code computes it straight from the scalars. | a wrong digit, sign, entry or cell, which leaves a point on the curve |
| At the start, each entry of the tables of `G`, `M` and `N` is the library's multiple. | a table of another point, which would pass all of the above |

## Planted faults

Single vector instructions were spoiled, with IFMA and with AVX2, in the prototype. `crates/curves/src/faults.rs` now does that as a test.

| faults | planted | wrong results | pass the curve's equation | and the encodings | **and the trace** |
|---|---|---|---|---|---|
| once: a bit, junk, a neighbour's cell, a skip | 10,000 | 6,143 | 2,106 | 227 | **0** |
| once: a mask or a digit | 4,000 | 2,124 | 1,845 | 1,408 | **0** |
| a multiplier that fails on a pattern | 2,000 | 801 | 83 | 0 | **0** |
| lasting: stuck, zero, crossed, inverted | 8,000 | 6,470 | 3,501 | 967 | **0** |

The audit cost about 5 µs a try there, and the vectors saved 130. The library has no such check, and uses IFMA too.

## What failed

- **The curve and the encodings alone,** which was the first plan, pass 17% of the wrong results.
- **An audit in the vector cells** passed 28, since a lasting fault spoiled it too. It now runs in `fiat-crypto`'s proved code, on ordinary registers.
- **A multiplier that read its neighbour's cell** gave that cell's valid point, and 16 passed with AVX2. The trace now goes through the multiplier.
- **A right guesser can make `Z` [the identity](the-identity-point.md),** which has no inverse. A plain audit would fail just then, and its fallback would be a verdict before the commit.
  The identity has its own case, with no branch. The tests, the check at the start and the fuzzer fail on any false alarm.
- **A feature for the planted faults** would have been one more thing that no box may have. The hook is in unit tests only.

## What it does not show

- A fault after the audit, or in the scalars before it, is as unseen as with the library.
- A fault harms some values and spares others, and the fallback is visible. So someone who can make a processor fail at a chosen instruction [can test passwords](bugs/a-glitch-makes-the-fallback-a-verdict.md).
  We first took that for one bit for each start of a box. But a fault that spares a value tells him so too, and costs no start.

## An independent review

It also covered [the later changes to a try](a-try-after-the-audit.md), and the `Sealer`'s move to `aws-lc`. It found no wrong result, and no input that raises the alarm on sound hardware. It found [that a glitch gives more than a bit](bugs/a-glitch-makes-the-fallback-a-verdict.md).

| tried | result |
|---|---|
| Bursts of 1 to 33 calls at a real box, with `Z` or the anchor's point the identity, beside bad points | Every answer and count was right, and the box kept to its vectors. It is now a test, which has never been seen to fail. |
| Single steps through `open_all` and `finish_all`, with LTO: right and wrong, `x = 0`, and an anchor's point of zero | Each ran the same instructions in the same order: 331,376 for one call with IFMA. So did batches of 2, 3 and 5, of 1 and 3 with AVX2, and of 1 with the library. A planted branch showed. Addresses of data, and the C library, were not traced. |
| The planted faults, with the same seeds; the bug `error-on-identity`; the simulator's timing tests | None of 2,408 passed; it was caught; they passed. |
| `timing 0 40 zero`, with anchors, in a debug build | Right against wrong gave \|t\| ≤ 2.1. The call's stage missed every planted leak too, so this says little. |
| `constant_time`, on busy cores | Right against wrong gave \|t\| ≤ 2.0. IFMA passed. **AVX2 failed twice:** 40,000 samples missed the planted leak, and with 100,000 one fixed `Y` was 2.0 ± 0.3 ns faster than fresh ones. Twelve repeats of that case gave \|t\| ≤ 3.0, three of them as precise. It is unexplained. |
| The key schedule, read against RFC 9180, and run beside the `hpke` crate on cut, flipped and junk input | The same, but that a point on the twist is refused, as before. It is shorter than the adapter that it replaced, so it stays. |
| 0.3.0's apps and boxes beside these, forwards and back; stored fleets, with `aws-lc` told to use no AES instructions too | All opened. Every caller of `Sealer::open` gives it a copy, so none needs a buffer that has failed. `aws-lc` wipes a key that is dropped, but not each nonce's keys from the stack. |

**The stack.** `.ci/wiping` now adds up the frames in the released box's machine code. `Z` and `V` take 58 kB of the 98 that are wiped with IFMA, and 31 of 49 with AVX2.
In a test's build, wiping exactly its bound passed the test of the stack, and about 6 kB less failed.

**Not tried:** quiet cores, a real box on AVX2, an Intel processor, the fuzzer, `.ci/bounds`, and real glitches.
