# One wrong try is charged by every lane

**How it showed.** Ten wrong tries, each sent to a box in every site at once, took 40 from the allowance (earlier measurement).
An independent review found this bug.

**Cause.** A lane rules from its own ledger, so each that gets a copy charges it.

**Fix.** A try's tally names one lane, which keeps the charge. Boxes already look back at each held try until it is tallied. They now also have every other lane refund it, and look until it has.

**Cost.** One command and one fact for each copy, which stays charged for a few seconds. `hushvault_log_refunds` counts these too. If every box restarts within those seconds, a copy may stay charged.

**Test.** `a_wrong_try_that_reaches_every_lane_stays_charged_once_though_its_first_refunds_are_lost` in `crates/kernel/src/calls/requests/tests/allowance.rs`.
On real processes, `a_wrong_try_that_is_sent_to_every_site_at_once_stays_charged_once` repeats the first measurement, and gets 10.
The simulator's rule was that a lane's refunds do not outnumber its typos. It now follows each refund by name: the lane must hold that very charge, and the try must be a typo or stay charged in another lane.
The fleet test of an insider took a spent allowance for final, and failed now and then when a copy was refunded afterwards. It now also waits until each charge is a try of its own.

**Review.** An independent review read whether a try's last charge can be refunded as a copy's, and found no way. It found the simulator's new rule as strict as the old.
Another found the insider's test stricter than before. Its wait has one more condition, verdicts are counted all through it, and its deadline and every assertion are the same.

## Tags bring it back

An independent review found this bug.

**How it showed.** A caller sends one wrong password to every lane at once, each time with a new share and all from [one anchor](../one-anchor.md). That is one guess of the account's, and five of the allowance's. So an account can again take 40, and the allowance can be spent on purpose with a quarter as many accounts. No count is wrong, and nobody guesses faster.

**Cause.** The refund goes by the tallies' ids. A hold that is tallied by its tag has an id that no tally has.

**Fix.** A box proposes a refund for such a hold just before whatever may end it: the next attempt, a copy, or the lane's forgetting. A lockout drops the tags, but any hold without a tally is then a repeat. The first version missed that, and left a charge. The refund names the tag, and does nothing unless the lane still holds that very try. A hold can come back only by being charged again, so a refund that a host has commit twice takes no other charge.

| option, on paper | why not |
|---|---|
| A refund that names only the id | The same share can come again with another offset, get a tally of its own, and lose that charge to the old refund. |
| Keep charges by their tag | One share with five offsets is then charged five times. |
| Keep them by both | One hold can match one tally by its id and another by its tag, and be refunded twice. |

**Cost.** One new command, in format 7. A host that drops it leaves the repeat charged.

**Tests.** `a_typo_that_every_lane_holds_at_once_stays_charged_to_the_allowance_once`, which was expected to fail, and the one after it, in `crates/kernel/src/calls/requests/tests/retyping.rs`.
