# The runbook's orders for a flood kept the leaked issuer

**How it showed.** Pasted as written, the two proposals left only the top-up in `order.json`. Signing that kept the leaked key, and gave its holder 100 million more guesses.
Nearby, with the last order's copies still in `signed`, the runbook's `submit` said "the order is carried out" while the new one was unsigned.
[A walk through the procedures](../procedures-walked.md) found this bug.

**Cause.** Both proposals had one file and one serial. `submit` was never shown the order that was meant.

**Fix.** They are two steps, and the second waits for the first. The runbook submits `order.json` beside the signed copies, so that those of another order are refused.

**Cost.** None.

**Test.** `in_a_flood_the_issuer_is_retired_and_its_signatures_pass_for_no_other_order`.
