# A reopening discarded what surviving boxes had reported

**How it showed.** Three machines of five came back from images, chips included. The other two reported later commits, but had halted, could not be reached by their peers, or were
left out with `--without`. The ceremony reopened from the old state. An earlier measurement gave 20 verdicts on one account, and a lost enrollment.

**Cause.** A draft looked only at the boxes that it named, and relied on their chips to refuse an old copy.

**Fix.** Every report has `last_commit` for each log. The journal now keeps that with each frame, so a survivor knows it after a restart too. `check_commits` holds an order against every report that
was heard: in `reopen`, in `order propose`, in `order sign` from the reports in the file, and in `order submit` from fresh ones.

Only a commit counts. One host can give its box a longer copy and never open it, and that must not keep the vault closed. A commit is on a majority of the chips, so sound chips refuse whatever this check refuses.
Positions compare by era first, so a disk that an earlier rollback abandoned blocks nothing. A report that was forged with a broken chip is escaped by leaving its address out.

**What is left.** An operator can hide the survivors. A survivor that was cut off, or lost power, before it heard of a commit and noted it has only a longer copy. So has a box of a sound fleet whose last entry never committed,
and no report can tell the two apart. An order that discards such entries draws a warning in `order propose` and `order sign`, and none in `reopen`.
`reopen_warns_of_the_entries_that_it_discards` shows that, and is expected to fail. Its box has a tail that never committed, which reports the same. No test stages the loss itself, since the cut would have to fall between an acknowledgement and the next heartbeat.

**Cost.** The journal's and the order file's versions are now 2. A frame is about ten bytes longer, and a reopening's file holds a report from each box. Speed was not measured.

**Test.** `no_order_is_drafted_signed_or_submitted_that_discards_a_commit_which_a_survivor_reports`, and `a_commit_beyond_the_copies_stops_an_order_and_a_tail_or_an_abandoned_fork_does_not`.

**Review.** An independent review lost an acknowledged enrollment on processes in spite of the fix: it was the last entry of a quiet log, and only a later frame would have shown its commit.
A log that falls quiet now journals its last commit at the next tick, in a frame that nothing waits for. That costs a quiet log up to one more sync for each entry, and was not measured. A copy or a mark beyond the order's draws the warning above.
The tests are `a_log_that_falls_quiet_has_its_last_commit_journaled_once` and `a_copy_or_a_mark_beyond_the_orders_copies_draws_a_warning`. It also found that [`submit` could skip the check](reopening-submitted-twice.md).
By reading, no host can make a sound box report a commit that there was not. A disk of an abandoned fork does stop orders if its era is the later one, or the same with a higher term, until that box is stopped or its address left out. [The error and the runbook say so](served-box-called-stranded.md).
A second review checked `a_host_that_shows_the_freshest_copy_and_never_opens_it_is_left_out_of_the_next_order`, which now expects that warning. Its `--despite-warnings` would have let any other warning pass too, which the old test did not.
It now demands exactly one, and so is as strict as before.
