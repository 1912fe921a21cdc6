# An alert could miss a rank's first refusals

**How it showed.** By reading. Only `hushvault_shed_total{rank="opening"}` started at zero, though `ShuttingOutHonestCalls` also counts `flooded` and `common`. A rate does not see what a series had when it first appeared.
It began as a lead in an earlier review, and a developer confirmed it.

**Fix.** Every rank starts at zero, at the cost of seven series for each box. The other counters that alerts read did so already.

**Test.** `the_refusals_of_every_rank_start_at_zero` in `crates/host/src/metrics.rs`.
