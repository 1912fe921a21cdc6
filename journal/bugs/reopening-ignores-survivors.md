# A reopening discarded what surviving boxes had reported

**How it showed.** Three machines of five came back from images, chips included. The other two reported later commits, but had halted, could not be reached by their peers, or were
left out with `--without`. The ceremony reopened from the old state. An earlier measurement gave 20 verdicts on one account, and a lost enrollment.
An independent review found this bug.

**Cause.** A draft looked only at the boxes that it named, and relied on their chips to refuse an old copy.

**Fix.** Every report has `last_commit` for each log. The journal now keeps that with each frame, so a survivor knows it after a restart too. `check_commits` holds an order against every report that
was heard: in `reopen`, in `order propose`, in `order sign` from the reports in the file, and in `order submit` from fresh ones.

Only a commit counts. One host can give its box a longer copy and never open it, and that must not keep the vault closed. A commit is on a majority of the chips, so sound chips refuse whatever this check refuses.
Positions compare by era first, so a disk that an earlier rollback abandoned blocks nothing. A report that was forged with a broken chip is escaped by leaving its address out.

A survivor that was cut off, or lost power, before it heard of a commit has only a longer copy. Every draft names the longest copy of the boxes that it names, and no tool leaves a longer one out unasked.
`order propose` and `reopen` refuse without `--despite-warnings`, `up` and `found` always refuse, and `order sign` shows the warning. `reopen` used to leave out by itself a box that failed to open its copy. It now goes on naming that box.

**The limit.** People can still discard a commit, but only after [stand-in chips were put back](restored-stand-in.md), or with [an order that gives up exactness](giving-up-exactness.md). No tool can prevent that.
Take a fleet in which a leader appended an entry and died before anyone else had it. Take another in which a majority had it, and all but the leader were then restored from images made just before.
Every disk, chip and report can be the same in both. A tool that never discards the entry would let one host, or one lost disk, close the first fleet for good, against promise 5.
So the choice is left to people, who may know whether machines were restored. If the entry is on no disk, and only a chip remembers it, waiting can bring nothing back: `reopen` then warns, and goes on. An operator can also hide the survivors.

**Cost.** The journal's and the order file's versions are now 2. A frame is about ten bytes longer, and a reopening's file holds a report from each box. Speed was not measured.
A host that shows the longest copy and never opens it keeps the vault closed until people add `--despite-warnings`. So does a box that has halted with the longest copy, until it is restarted or stopped.
On TPMs, which cannot be put back, that refusal is only caution: their acceptance already shows that the entries were never committed. The soak and `bench`, which restore no chip, go on as if they had.

**Test.** `no_order_is_drafted_signed_or_submitted_that_discards_a_commit_which_a_survivor_reports`, and `a_commit_beyond_the_copies_stops_an_order_and_a_tail_or_an_abandoned_fork_does_not`.
`reopen_discards_no_longer_copy_unless_it_is_told_to` has the first of the two fleets above.

**Review.** An independent review lost an acknowledged enrollment on processes in spite of the fix: it was the last entry of a quiet log, and only a later frame would have shown its commit.
A log that falls quiet now journals its last commit at the next tick, in a frame that nothing waits for. That costs a quiet log up to one more sync for each entry, and was not measured. A copy or a mark beyond the order's draws the warning above.
The tests are `a_log_that_falls_quiet_has_its_last_commit_journaled_once` and `a_copy_or_a_mark_beyond_the_orders_copies_draws_a_warning`. It also found that [`submit` could skip the check](reopening-submitted-twice.md).
By reading, no host can make a sound box report a commit that there was not. A disk of an abandoned fork does stop orders if its era is the later one, or the same with a higher term, until that box is stopped or its address left out. [The error and the runbook say so](served-box-called-stranded.md).
A second review checked `a_host_that_shows_the_freshest_copy_and_never_opens_it_is_left_out_of_the_next_order`, which now expects that warning. Its `--despite-warnings` would have let any other warning pass too, which the old test did not.
It now demands exactly one, and so is as strict as before.
A third review found that `up`, on a folder that already has a fleet, still left out a longer copy unasked, and so did `found --dir`. Both now refuse, and `reopen_discards_no_longer_copy_unless_it_is_told_to` runs the steps of `up`.
It failed without that, and without the check in `reopen`. The hoarder's test no longer demands that `reopen` succeeds with no option. No tool can meet both demands on stand-ins, and that loss is the cost above.
