# The identity point stays

**Problem.** A box computes `Z = y·(X − w0·M)`. A phone that takes `x = 0` sends `X = w0′·M`, so the box multiplies the identity exactly when the
guess is right. That happens before the commit, and a ticket buys it any number of times. [A million timings](timing-before-the-commit.md) showed
nothing, but arithmetic on zeros draws less power. Whoever can measure that could test passwords without limit.

**We left the code as it is,** until [a cheaper way to blind the point](bugs/right-guess-multiplies-the-identity.md) was found. None of these options was built. We have no power meter, so we could not have shown that one helps.

| option | why not |
|---|---|
| Refuse the identity, as RFC 9383 does | The refusal is a verdict that nobody counted. The planted bug `error-on-identity` does this. |
| Put another point in its place, without a branch | The box would hold the verdict as one bit before the commit, which is what the rule forbids. |
| Compute `y·X − (y·w0)·M` | The multiplication no longer sees the identity, but `Z` is still the identity. Encoding it takes about 250 squarings of zero. And `y` would now multiply a point that the attacker knows, as often as he likes, which is the textbook case for differential power analysis. With `y` he can test passwords against `Y` offline. |
| Blind the point with a random `R`, and subtract `y·R` afterwards | It costs about a third more curve work for each `finish`, by counting operations, and the identity is still encoded. |
| Hash `Z + V` in place of `Z` | That leaves RFC 9383 and its proof. |

**Zero is only the loudest case.** With any `x`, a phone knows what `X − w0·M`, `Z` and `V` will be if its guess is right: it must, to make its proof.
So someone with power traces can test a guess by correlating them with values that he predicts, down to the hash of the transcript. Removing the
identity would raise the number of traces that he needs, and not stop him.

Two things would stop him. One is hardware that hides its power. The other is to commit the attempt before any curve operation, which adds
a wide-area round trip to every try, or has all 45 boxes do those operations. The threat model names the first as an assumption.
