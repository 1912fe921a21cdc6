# A fault in the vector code would have cost guesses

**How it showed.** An independent review found it by reading. A test with a planted fault showed it. No processor is known to have had one.

**Cause.** One batch in 256 was checked against the library. Until then, a wrong `Y`, `Z` or `V` made right passwords wrong, and they were counted.

**Fix.** The library computes those three. The vectors keep X25519 and the tokens' signatures, where a fault refuses a call and counts nothing.

The vectors have since come back, with [an audit of every result](../an-audit-of-every-result.md).

| dropped | why |
|---|---|
| Checking only the tries that come out wrong | The box would compare before the commit, and its timing would show the result. That breaks promise 4. |
| Checking after the commit, and taking the guess back | The logs would have to undo a hold on one box's word, and that box may die first. |
| Checking every batch | It is slower than the library alone, and gives the same bytes. |

**Cost.** With IFMA and a batch of 16, a try's cryptography took 45% of the library's time, and now takes 85%. With AVX2 it went from 80% to 96%. Each is one run of the example `speed`, in the dev profile on a busy machine.

This does not show that `constant_time` has stopped [failing for secrets of zeros](../curves-on-avx2.md#the-safeguards), as it did with the library too. One run of 100,000 samples passed, but its `Y` differed by 1.1 ± 0.5 ns, which fits the earlier 0.8.

**Test.** `code_that_goes_wrong_later_spoils_no_password_exchange` failed before the fix and passed after it. Then the vector code for the exchange was deleted, with the way to plug any in, and so was that test.
