# An inherited lock bypassed the budget for deletions

**How it showed.** An independent review found this by reading. Until custodians named a predecessor, anyone could sign as one. With a token that could lock the name, such a notice locked a name that had no record, for good. It cost one write, and neither a deletion nor guesses.

**Cause.** [The lock](lock-stays-behind.md) is stored as a move to nowhere, and so was charged as a move.

**Fix.** A production fleet takes no voucher, notice or copy until its custodians name the predecessor. In any other fleet, a lock from a predecessor that nobody named costs a deletion. The log itself rules on that, so a host gains nothing by holding the command back.

We did not require the order of the lab's fleets, or of those that an earlier release founded. That would stop every move that follows the released runbook. There a stranger's word does no more than its token could, and now draws on the same budgets.

**Cost.** Without the order, handing the locks on takes one deletion each.

**Test.** `a_lock_from_a_fleet_that_nobody_named_or_a_move_to_one_costs_a_deletion`, and `a_production_fleet_takes_only_the_word_of_the_predecessor_that_its_custodians_named`.
