# In a reopening, a snapshot took the place of a box's own journal

**How it showed.** After a power cut, one box opened first and sent snapshots to boxes with slow disks. It was then lost, and 52 and 159 of 3,000 keys with it (earlier measurements). It was a race.

**Cause.** Entries carry records, and a snapshot only names them. A box that learned the facts from a snapshot never applied its own entries, though after the cut they held its only copy.
The snapshot won if it came before the copy was read, while the copy waited for a flush, or before the copy's entries were known to be committed.

**Fix.** All three are closed, in the kernel.

- A box that the order names ignores snapshots until it has read its copy (`vault/journaling.rs`). If the order does not reach it, it waits five seconds. It waits for as long as the era has committed nothing, if its copy reaches the snapshot.
- A copy gives way to a snapshot only if it stands on blocks that the box lacks (`replica/mod.rs`).
- Before a box learns from a snapshot, it applies those of its own entries that the snapshot shows to be committed (`commit_what_precedes`).

**Cost.** A snapshot that is ignored comes again after 1.5 s, so a reopening can take that much longer for a box that needs one.

**Still open.** A box that the order does not name joins as a learner, and takes a snapshot without reading its journal. So a record is lost if all of this comes together: every box that acknowledged it
and takes part in the reopening has already dropped its entry and lost its slot to damage, and every other that acknowledged it had not yet written the slot, which takes a quarter of a second.
The loss is [reported](gives-up-records.md). Only a box that knows the order can tell which of its old entries were committed, so a fix must carry the order to latecomers. That has not been tried.
`records_that_are_only_in_the_journals_of_boxes_that_miss_a_reopening_survive_it` shows it, and is expected to fail.

**Test.** `in_a_reopening_a_snapshot_does_not_displace_the_journal`, in `crates/sim/src/records/tests.rs`, forces the order in three ways. The planted bug is `snapshot-displaces-journal`.

**Review.** An independent review read `commit_what_precedes` against Raft's rules. It commits only an entry whose term matches that of a committed one at or after it, and snapshots of earlier eras never reach it.
Ignoring a snapshot is as safe as losing it. It found no flaw.
