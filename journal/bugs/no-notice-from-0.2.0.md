# A copy of an earlier key blocked a move out of 0.2.0

**Gone with its mechanism.** A record now [moves only out of a fleet in format 7](../moves-and-rollbacks.md), so the unsigned notice and its tests are deleted.

**How it showed.** In an independent review, a move out of a fleet on 0.2.0 was cut off, and the key was then replaced. Each later move was `invalid`, and TypeScript said that the call did not decode.

**Cause.** The successor [gives up a parked copy only for a notice](sign-in-parks-over-a-copy.md), which 0.2.0 cannot make.

**Fix.** The phone then sends a notice with no signature. The successor takes that with the scope `delete`, which could end the copy anyway, and charges a deletion. Without that scope the move is `invalid`, says what to do, and leaves the key in the old fleet.

**Why a sign-in cannot have it.** A fleet of 0.2.0 signs only vouchers, and only once it has erased its record. So the successor sees the same from an owner whose copy is out of date, and from a thief who would replace the only copy of a key.

| tried on paper | why not |
|---|---|
| Keep two copies, or any fixed number | A thief fills the places. |
| Leave first, and park with the voucher | Between the two, the key is only on the phone. |
| Let a copy with the same password replace it | That tests passwords at no guess. |

**Cost.** None.

**Test.** `an_unsigned_notice_ends_a_copy_only_with_a_token_that_may_delete`. The libraries' part needs boxes of 0.2.0, and was run by hand against those, in Rust and TypeScript.
