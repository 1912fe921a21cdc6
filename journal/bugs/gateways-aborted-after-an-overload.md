# Gateways aborted as an overload ended

**How it showed.** In a climb on separate machines, 2 of 20 gateways panicked in `f64::clamp` just as the load stopped. It was never released.

**Cause.** The [filter's controller](../refusing-once.md) divides the room for new opens by how many come. If its first period had only returning opens, and served none, that was 0 / 0. The next period used the result as a bound.

**Fix.** It divides only when more come than there is room for.

That controller has since been [replaced](../three-inboxes.md).

**Test.** `the_wait_that_is_told_stays_in_range_whatever_comes_or_stays_away` aborts in the same way if the new one's divisor may be 0.
