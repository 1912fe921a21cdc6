# A dead box could not be restarted when it mattered most

**How it showed.** With a quarter of the boxes halted, `fleet restart` refused to restart one of them.
An independent review found this bug.

**Cause.** It waited for a margin that only such restarts could bring back.

**Fix.** A box that shows no vote needs only a ready majority of the others.

**Cost.** A silent box that still has its vote may be restarted with no margin.

**Test.** `a_box_that_shows_no_vote_needs_no_margin`.
