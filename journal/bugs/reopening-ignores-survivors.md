# A reopening discarded what surviving boxes had reported

**How it showed.** Three machines of five came back from images, chips included. The other two reported later commits, but had halted, could not be reached by their peers, or were
left out with `--without`. The ceremony reopened from the old state. An earlier measurement gave 20 verdicts on one account, and a lost enrollment.

**Cause.** A draft looked only at the boxes that it named, and relied on their chips to refuse an old copy.

**Fix.** Every report has `last_commit` for each log. The journal now keeps that with each frame, so a survivor knows it after a restart too. `check_commits` holds an order against every report that
was heard: in `reopen`, in `order propose`, in `order sign` from the reports in the file, and in `order submit` from fresh ones.

Only a commit counts. One host can give its box a longer copy and never open it, and that must not keep the vault closed. A commit is on a majority of the chips, so sound chips refuse whatever this check refuses.
Positions compare by era first, so a disk that an earlier rollback abandoned blocks nothing. A report that was forged with a broken chip is escaped by leaving its address out.

**What is left.** An operator can hide the survivors. A survivor that has restarted does not know whether the entries in its last frame were committed, so an order that differs by those alone passes.

**Cost.** The journal's and the order file's versions are now 2. A frame is about ten bytes longer, and a reopening's file holds a report from each box. Speed was not measured.

**Test.** `no_order_is_drafted_signed_or_submitted_that_discards_a_commit_which_a_survivor_reports`, and `a_commit_beyond_the_copies_stops_an_order_and_a_tail_or_an_abandoned_fork_does_not`.
