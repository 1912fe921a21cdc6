# One share of another split stops `pepper restore`

**Open.** An independent test found this bug.

**How it shows.** Three good shares, which are enough, are refused beside a fourth from another split of the same secret. The error does not say which to leave out.

**Cause.** `shares::restore` combines all that it is given, and a share does not name its split.

**What is left.** No fix has been tried. It could try subsets against the founders' fingerprint. Until then, do so by hand.

**Test.** `three_good_shares_restore_the_secret_beside_one_of_another_split`, which is expected to fail.
