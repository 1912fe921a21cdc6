# `fleet status` said to wait where only a reopening helped

**How it showed.** Three sites lost power and two came back. The advice was to mend the network and restart nothing.
An independent review found this bug.

**Cause.** The tool calls a vault closed only on signed reports, since a silent box may have its vote. It had no words for the case in which that depends on the silent ones.

**Fix.** If a majority answer and fewer have votes, it says so, and what to do for either kind of silence. So does the runbook.

**Cost.** None.

**Test.** `only_a_majority_that_answers_without_enough_votes_is_told_of_reopening`.
