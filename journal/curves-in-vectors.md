# Curve arithmetic in vectors

Cryptography was 149 µs of a box's try, and 118 of that was curve arithmetic, against a roofline of 8 (earlier measurements).
`crates/curves` does that arithmetic with AVX-512 IFMA, and changes no byte of the protocol. On a busy shared machine the fastest
try took 72 µs alone and 34 in a batch of eight. It stayed off until this review, and is now on.

## The independent review

All of the crate and `protocol`'s batches were read against RFCs 7748, 8032 and 9496 by someone who had written none of it.

| question | finding |
|---|---|
| Does `.ci/bounds` prove the real code? | Yes: it compiles `field.rs` and `words.rs` themselves, and 40 of 40 answers are right. The limbs are private to that file, and only `carry` leads from a sum to a product. The point formulas are tested, not proved. |
| Can a neighbour change a result? | No. Only `permute` crosses cells, always between those of one call, and a point that does not decode is replaced first. Only `X`'s validity is branched on, never `L`'s. |
| Do both paths accept the same? | Yes. Tokens are compared as bytes above the arithmetic. For X25519 both refuse exactly the twist, and give zero for small order on the curve. The tests passed at ten times their usual length. |
| Are secrets wiped? | The stack and the results are. Vector registers are not, as in the library, and safe Rust cannot name them. |
| Is the blind fresh? | It was, with entropy for each call. A batch now shares its entropy, so the call's place in it is hashed in, and a test has copies in one batch. |
| Does the sample cover live calls? | **An empty batch used up a turn,** and rounds make many. It is mended and tested. |
| Does time depend on a secret? | Not on whether a guess is right: \|t\| ≤ 1.7. **But the test failed** for four calls whose secrets are all zero: they were 2.7 ± 0.4 ns faster in 30 µs, t = 7.6, on a busy machine. See below. |

To look for a branch, a tracer stepped through X25519, `Y`, `Z` and `V` at three sizes. Secrets of zeros and random ones ran the same 2,245,949 instructions in the same
order, and no instruction of `vector.rs` takes an address from data. So we presume that the processor's clock gives way when all of its multipliers switch, as in Hertzbleed.
No caller can make `y`, `w0` and the blind zero, and the blind keeps a right guesser from choosing the point. The test is unchanged.

It does notice this again, so it was then run on the library too (`timing 300000 library`), on the same busy Zen 5. These are all the runs, with the differences that it noticed:

| | runs | secrets of zeros, or any | right, or wrong |
|---|---|---|---|
| vectors | 4 | in every run: `Y` 0.6 to 2.1 ns faster, or `Z` and `V` 2.1 to 4.1 ns | never; \|t\| ≤ 2.5 |
| the library | 2 | in one: `Y` 0.9 ns faster | never; \|t\| ≤ 1.5 |

The library shows the same sign and size, and its longer calls hide more. So the effect is taken to be the processor's, and the vector code stays on. **On this processor the example fails,** with either path, and the cause is inferred.
`HUSHVAULT_NO_VECTORS` keeps a box to the library.
