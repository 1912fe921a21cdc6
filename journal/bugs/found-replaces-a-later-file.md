# Founding again replaced a later fleet file

**How it showed.** `found` was said to be harmless to repeat. After a `fleet-file` amendment it put the founders' gateways and cost back in `fleet.json`, which apps ship. It also advised `hushvault reopen`, which needs the custodians' keys on one machine.
[A walk through the procedures](../procedures-walked.md) found this bug.

**Cause.** It wrote `--out` without looking.

**Fix.** It refuses to replace a later file of the same fleet, and advises an order.

**Cost.** None.

**Test.** `founding_again_does_not_replace_a_later_file`.
