# After a change of custodians was cut short, a reopening failed with no advice

**How it showed.** The power failed during the `submit` of a change of custodians. Reopenings then failed for want of signatures, until `--after` was given, which the documents kept for changes that were carried out.
An independent tester of the operator's tools found it.

**Cause.** A reopening carries out all that its copy of log 0 holds, since any of it may have been committed. Reports show only what is known to be committed, so the draft named the old custodians.

**Fix.** `submit` says what to try, either way, and the documents say when a change counts.

**Cost.** None. It still takes a second order to find out.

**Test.** `retired_custodians_reopen_nothing_even_at_boxes_that_have_forgotten_their_removal` checks the advice.
