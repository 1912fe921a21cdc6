# `submit` gave wrong advice on a reopening

**How it showed.** Killed and run again at once, it failed and advised a higher era, while the vault was opening. And when one of three named boxes had restarted, it waited a minute, and then advised leaving out the two sound ones.
[A walk through the procedures](../procedures-walked.md) found this bug.

**Cause.** [A repeat](reopening-submitted-twice.md) was known only by a commit in the order's era, but boxes refuse the order from the moment that they enter it. Nothing checked that the order could still carry.

**Fix.** It goes on to wait once a named box is in the order's era. The check of commits is as strict as before. If too many named boxes have restarted, it names them at once.

**Cost.** One more round of reports.

**Test.** `a_reopening_may_be_submitted_again_before_its_first_commit`. It shows the bug only if it submits before the first election ends, as it did when tried. It passes either way with the fix.

**Review.** An independent review read the new branch and found no fault: the check of commits still comes before the order is sent, and success still takes a ready majority in its era.

**Since.** The advice after restarts is checked by `a_signing_outlasts_restarts_of_a_minority_and_after_a_power_cut_the_next_one_opens`.
