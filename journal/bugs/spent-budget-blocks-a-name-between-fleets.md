# A spent budget for writes had a deletion refused

**How it showed.** An independent tester spent a successor's budget for writes. An enrollment left the old fleet, and its count could not arrive. Every later deletion and status of that name was refused.

**Cause.** Each call first finishes a move that was cut off, and failed if that did.

**Fix.** For all but an enrollment, such a name is [between](../../docs/protocol.md#where-a-name-is) the fleets.

**Cost.** None.

**Test.** The case `a_successors_spent_budget_for_writes_holds_up_only_enrollments`.
