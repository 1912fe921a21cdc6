# A box with an emptied disk was ready before its journal had caught up

**How it showed.** The simulator found it, at seed 610, once [another fix](slow-syncs-queue-records.md) had given that seed a new course. A box with an emptied disk was seated by a reopening, took its snapshots, and said that it was ready.
A power cut just then would have left its journal behind its chip's marks. It had acknowledged nothing, so nothing was lost. But whoever sees a box ready may take the next disk away.

**Cause.** A reopening seats a box at once. `ready` waited for its ledger and its records, and not for the sync of its journal.

**Fix.** A box is not ready while its journal holds less than its chip has acknowledged.

**Cost.** Such a box is ready one sync later.

**Test.** `a_box_with_an_emptied_disk_is_not_ready_until_its_journal_has_caught_up_too` in `crates/sim/src/records/tests.rs`. Seed 610 now passes, unchanged.

**Review.** An independent tester made 105 restarts and reopenings with empty and old disks, on both kinds of chip. Every box became ready, and all 2,250 keys came back.
