# A box that had served in the latest era was called stranded

**How it showed.** Three boxes of five reopened. Two of them then went down, and the two that had missed the order came back. `fleet status` called the one box with the latest state "stranded, whose order never carried", and the runbook said to shred its chip.
It said the same of a box with the history that a rollback had abandoned. Such a box also stopped `reopen --without`, and the error said only to name it, which goes back to that history.
[A walk through the procedures](../procedures-walked.md) found this bug.

**Cause.** Any box ahead of the commonest era counted as stranded. Nothing told of abandoned histories in a reopening.

**Fix.** A box with a commit in its own era `has served in era N`. The runbook says when to name it, and when to stop it. The error says how to get past an abandoned history. The runbook's lines shred no chip unless the vault serves without it.

**Cost.** None. The choice of history stays with the custodians, and [the tools now warn of it](order-returns-to-an-abandoned-history.md).

**Test.** `a_box_is_not_called_stranded_because_others_missed_its_era`, `an_operator_is_told_how_to_get_past_a_fork_of_a_later_era`.

**Review.** An independent review took the fix out, and saw both tests fail on the word `stranded`. It found that the order which goes back could discard a lockout, and added the warning.
