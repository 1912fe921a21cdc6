# The test of a sole lender could starve it before the scene began

**How it showed.** In CI, seed 5 of `a_sole_lender_does_not_hold_back_while_its_log_waits_for_the_borrowers` failed with "a box did not get its seat back". Later, when other changes had shifted every seed's course, seeds 1 and 5 did.

**Cause.** The test restarted the lender with a rate of 100 bytes a second, which also limits what it fetches. A restarted box catches up from a snapshot, so it always fetches a block of each log. The first page is free, and the next waits 205 seconds. Mostly one block is enough. In both seeds the box got a block of log 0 that ended at entry 3, while its snapshot stood at entry 4. It fetched a second block when its rate allowed, and had its seat at 206 seconds. The test waits for 30.

**A wrong guess.** We first blamed a restart just as the fleet opened, and let the fleet run for a second before it. Four of 200 seeds still failed in that step at `0eb9f2e5`, and four did after the courses had shifted.

**Fix.** The lender has its rate from its first start, and is not restarted. The scene, its demands and its seeds are the same, and so is the product.

**Is it as strict?** These are the failures in 200 seeds.

| | With the restart | Without it |
|---|---|---|
| The product as it is | 4, all in the restart | 0 |
| With [the lender's fix](sole-lender-holds-back.md) taken out | 190, those in the restart included | 187, with five of the test's six |
