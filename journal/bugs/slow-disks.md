# Slow syncs caused endless elections

**How it showed.** In an earlier measurement, syncs of 400 ms on every box left nobody served, though a commit would have taken half a second.
An independent review found this bug.

**Cause.** A follower held back its answer to a heartbeat until its disk had synced. A leader that hears no majority for 400 ms steps down, and each new term begins with another sync.

**Fix.** That answer acknowledges no entry, so it now leaves at once. A box whose sync has taken longer than a request may wait, 2.8 s, still falls silent, so that no leader relies on a disk that has hung.

**Cost.** If a majority's disks hang, requests wait for up to 2.8 s more before boxes refuse them at once. No format changed.

**Test.** The simulator's `slow_syncs_on_every_box_cause_no_election`, at 5 and 15 boxes.

**Review.** An independent review found nothing by reading: a heartbeat's answer moves no `matched`, and a heartbeat's commit is never past what its follower has synced and acknowledged.
