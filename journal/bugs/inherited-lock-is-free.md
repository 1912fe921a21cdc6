# An inherited lock bypasses the budget for deletions

**Open.** An independent review found this bug by reading.

**How it shows.** Until custodians name a predecessor, anyone can sign as one. With a token that could lock the name, such a notice locks a name that has no record, for good. It costs one write, and neither a deletion nor guesses. It takes no record that is in force.

**Cause.** [The lock](lock-stays-behind.md) is stored as a move to nowhere, and so is charged as a move.

**What is left.** No fix has been tried. We left it because an insider can also take a free name by enrolling it, for the same write. Naming the predecessor shuts strangers out.

**Test.** `a_lock_from_a_predecessor_that_nobody_named_costs_a_deletion_or_guesses`, which is expected to fail.
