# A write that finds its budget spent ends `unknown`

**Open.** An independent test found this bug.

**How it shows.** With the budget for writes or deletions spent, and no fault, those calls end `unknown` and never `refused`.

**Cause.** The box answers the `finish` with a hint, and commits nothing that bars a later copy. So the client keeps its doubt. The `open` does not look at these budgets.

**What is left.** No fix has been tried. The `open` could refuse.

**Test.** `an_enrollment_that_finds_the_budget_spent_is_refused`, which is expected to fail.
