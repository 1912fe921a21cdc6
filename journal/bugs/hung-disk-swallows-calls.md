# A box with a hung disk said that it was ready, and answered nothing

**How it showed.** In an earlier measurement, the disks of 5 of 15 boxes stopped answering, and all 30 recoveries failed.
An independent review found this bug.

**Cause.** A call waited for its record without a limit. Nothing watched the disk, so the box went on telling gateways that it had room, and they went on sending it every retry.

**Fix.** A call whose record has not been read within 1 s is given up, and its gateway takes it to another box. Opening the file is part of that read, and no longer blocks the threads that serve calls.

The host also notes when each operation on the disk, and each job of the journal, begins (`stalls.rs`). While one has lasted over 3 s, the box takes no calls, is not ready, and
`fleet status` says why. It keeps its vote, and serves again as soon as the disk does.

**Cost.** A disk that takes over 1 s for one record, or over 3 s for one sync, now serves nobody while that lasts. Each operation takes a lock twice, which was not measured. A box's status has the new field `stall`.

**Test.** `a_read_that_hangs_is_given_up` in the host's `calls/pages.rs`, and the fleet test `a_box_whose_disk_hangs_says_so_and_takes_no_calls`.

**Review.** An independent review found that a leader whose store hung, while its journal worked, kept its log. It could not answer for records, so a box that was rebuilding waited without end for those
that had been erased since its snapshot. Now a box that waits for its disk hands over its logs, as one that saves its tables does. The test is `a_leader_hands_its_log_over_while_its_store_hangs`. Since [a later fix](slow-store-keeps-boxes-unseated.md), `a_leader_whose_store_hangs_keeps_no_box_from_its_seat` passes without the handover.
By reading, the memory that a hung store takes is bounded, since a node whose log is not flushed stops taking entries.
