# The test of a sole lender could starve it before the scene began

**How it showed.** In CI, seed 5 of `a_sole_lender_does_not_hold_back_while_its_log_waits_for_the_borrowers` failed with "a box did not get its seat back".

**Cause.** The test restarts the lender with a rate of 100 bytes a second, which also limits what it fetches. It did so just as the fleet opened, and in that seed the box had missed an entry of log 0. It was still fetching when the time was up.

**Fix.** The fleet runs for a second before that restart. The test's demands and seeds are the same, and so is the product.

**In 200 seeds** at `0eb9f2e5`, four failed in that same step, and none later. In the one that we traced, the restarted box again lacked a block, and was fetching it at the test's 100 bytes a second.
