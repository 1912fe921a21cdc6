# A right guess could make a box multiply the identity

**How it showed.** By reading. A phone that sends `X = w0′·M` made a box multiply the identity exactly when its guess was right, before the commit and as often as it liked.
That takes the same instructions, but much of that arithmetic is on zeros. A processor that draws less power may run faster, and so turn that into timing. [No measurement showed it](../timing-before-the-commit.md).

**Cause.** The box computed `y·(X − w0·M)` as it is written, so a right guesser chose the point.

**Fix.** It computes `y·(X − (w0 − r)·M) − (y·r)·M`, where `r` is a hash of `y` and `X`. The point that it multiplies is then random to the phone, whatever the guess. The result is the same, so no client and no vector changed.

**What is left.** `Z` itself is still the identity, for the last addition, a few multiplications in its encoding, and 32 bytes of a hash. The inversion in that encoding skips zeros, in constant time.
A phone that is right must know `Z` and `V` to make its proof, so a power meter at the box [can always be set against them](../the-identity-point.md). That is no reply, error, size or timing, and is the hardware's to hide.

**Cost.** One more multiplication from a table in each `finish`. Not measured, and the timings were not taken again.

**Test.** `a_right_guess_does_not_choose_the_point_that_a_box_multiplies`.

**Review.** An independent review checked by reading that the two terms in `r` cancel for every share, that a bad point is refused as before, and that no branch was added. It measured nothing.
