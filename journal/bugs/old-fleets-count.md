# A repeated typo heard the count of a fleet that the account had left

**How it showed.** In an independent test, a typo's reply was lost. The account moved, and spent more guesses. The repeat, and `resume`, said that 9 were left when 1 was, or none.

**Cause.** Only the old fleet knows that try, and its count stopped at the `leave`.

**Fix.** Such a verdict is always outdated. With two fleets, an outdated verdict is followed by a status, and takes its count from that, or gives way to `locked` or `no_account`.

**Cost.** If that status fails, the verdict keeps the old fleet's count, which may be too high. `unknown` would invite a repeat, and that is a new guess.

**Test.** The case `a_typo_that_is_repeated_after_a_move_hears_the_successors_count`.
