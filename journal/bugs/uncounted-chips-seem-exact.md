# Chips that had no say were counted as exact, and every order failed

**How it showed.** On TPMs, two seats were still changing hands in one log when the power failed, and one of the other three chips was inexact. Four chips accepted each ballot, but only two of them counted in that log.
The ceremony saw four exact chips, and never gave up exactness, even when it was allowed to. The vault stayed closed. An independent review found it, in a seed of the simulator.
It was never released: in 0.1.0 the first order failed with an objection, and the second allowed for that.

**Cause.** The ceremony knows who counts from log 0's ledger, and from the objections of boxes that have read a named copy. Such a box objected only if it had no say itself, or if the ballot *named* too few that had.
A ballot now names boxes before their chips have judged it, so that no longer showed how many would accept.

**Fix.** It reports who counts whenever the ballot names a chip that does not.

**Cost.** This case still takes a second signing, since only an attempt reads the copies.

**Test.** `a_box_with_the_named_copy_reports_that_another_in_the_ballot_has_no_say`.
