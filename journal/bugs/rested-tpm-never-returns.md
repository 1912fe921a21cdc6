# A box that had rested its TPM never came back

**How it showed.** The simulator failed once, at seed 26 on TPMs with amendments, at `e25fe51a`: a new box stayed out of one log. Later commits gave that seed another history, and it passed. Nothing was lost.

**Cause.** The box had overdrawn [its ration of advances](long-cuts-wear-a-tpm.md). Each time that the rest ended it took a snapshot, which cost an advance, and so it rested again before the leader was in touch. By the end of that rest it needed another snapshot. We had thought that the rest lasted two hours at most.

**Fix.** The return that overdraws the ration goes on for a minute. A log that is in touch by then stays.

**Cost.** None. Those advances are repaid like any others.

**Test.** `the_advance_for_a_snapshot_does_not_end_the_return_that_it_is_part_of`.
