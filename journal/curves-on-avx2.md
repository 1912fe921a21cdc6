# The curves on AVX2

**Problem.** Without AVX-512 IFMA, curves were half of a box's CPU, and a core served 1.4 times as many tries as in 0.1.0, where the aim was twice.
Four AVX2 cells were to be built only if they could share [the formulas](curves-in-vectors.md).

## Options

| | vector instructions in a step of X25519, counted by hand | |
|---|---|---|
| ten limbs of 25.5 bits, with the 32-bit multiplier | about 2,000 | A second field, with other bounds, other carries in every formula, and its own proof. A prototype's X25519 took 15.6 µs. |
| **the same five limbs, with each product's halves from two fused multiply-adds of doubles** | about 1,600 | 11.6 µs on the same processor. Only the instructions, the product and the square differ. |

**We had guessed that AVX2 needs a second field, and it does not.** `vectors/` is compiled once for each processor, and the crate grew by 150 lines.
The high half is rounded to the nearest, so the low one may be negative. Each column therefore begins at a multiple of p, which costs no instruction.

## Figures

µs a call, the fastest of 300 batches of 16. The Zen 3 was quiet and has no IFMA. The Zen 5 was busy, and its library uses IFMA.

| | X25519 | token | `Y` | `Z` and `V` | all | all, for a lone call |
|---|---|---|---|---|---|---|
| Zen 3, the library | 38.9 | 23.4 | 27.5 | 96.2 | 186 | 202 |
| Zen 3, AVX2 with the product unrolled | 14.7 | 7.7 | 7.8 | 50.8 | 81 | 158 |
| **Zen 3, AVX2 with the product as a loop** | 14.6 | 7.6 | 7.8 | 43.9 | **74** | 146 |
| Zen 5, the library | 20.1 | 10.7 | 19.7 | 54.3 | 105 | 117 |
| Zen 5, AVX2 unrolled | 11.6 | 5.3 | 5.4 | 30.8 | 53 | 107 |
| Zen 5, AVX2 as a loop | 12.5 | 5.7 | 6.0 | 32.6 | 57 | 114 |
| Zen 5, IFMA | 3.2 | 1.4 | 1.4 | 7.9 | 14 | 50 |

Unrolled ("Run the curves' formulas on four AVX2 cells too"), the compiler computed all the halves of four products before it added any, and so stored each. One point's multiplication was then 33 kB of code.
The loop loses on Zen 5, which never runs it. A barrier after each product or each column left those stores in place, and a product that is not inlined gained nothing on Zen 5.
By the count above, Zen 3's four vector units would need about 45 µs. The rest is moves, spills and the chains of 250 squarings, which wait for each other.

**Not built:** one inversion for a whole batch would save about 4 µs, but a call's result would then pass through its neighbours'.

## The safeguards

| | |
|---|---|
| bounds | `.ci/bounds` proves `field.rs` for both multipliers: 80 of 80 answers. It refused too little headroom, and a column that was not doubled. |
| what the proof assumes | A test checks the halves of 400,000 products, with ties and the largest factors among them. |
| vectors, hostile neighbours, the wiped stack | The same tests, now for each kind that the processor has. They also passed at 15 times their length. |
| fuzzing | 361,872 batches under libFuzzer, on both kinds against the library, with no difference. |
| the check at the start, the sample and the blind | They lie above the arithmetic, and are unchanged. |
| timing | Right against wrong gave \|t\| ≤ 1.8 in 300,000 samples, and a planted 56 ns gave 95. **The example fails, as it does with IFMA and the library:** `Y` from secrets of zeros was 0.8 ns faster, on the busy Zen 5. |
| machine code | It has no gather, masked load, division or vector test. Doubles are slow only when subnormal, and these are whole numbers. |

No Intel processor has run it.

**Whether real secrets leak** was tested later. The example now also times one secret from a hash against fresh ones. In four runs of 300,000 samples, with IFMA and on a busy machine, the twelve such tests gave |t| ≤ 1.9. The best of each kind had an error of 0.9 ns for `Y`, 1.3 for X25519 and 3.4 for `Z` and `V`. The planted product gave 16 to 80.
The tests with zeros passed too, so these runs neither repeat nor explain the 0.8 ns, and cannot exclude as much for real secrets. A box's secrets are zero with a chance of 2⁻²⁵².
