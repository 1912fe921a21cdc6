# Marks that were written early could close the vault for good

**How it showed.** The power failed during a write, and one bit of the later copy of the marks was then damaged, on three boxes of five. Every acknowledged write was on every disk, yet no order could open the vault, in 3 of 6 runs.
An independent tester found it, while attacking [a fix for slow disks](rivals-outwait-their-deadline.md). No release had that fix.

**Cause.** To save a sync, the spare copy of the marks was written before the journal had those entries. A start that found the other copy spoiled believed the spare, and so demanded entries that no disk had.

**Fix.** That change is undone, since the bug that it eased loses nothing. A start cannot tell such a copy from a true one beside an old disk.

**Cost.** An acknowledgement again waits for three syncs in a row. Where the chip's file is on a slow disk too, racing writes reach their deadline sooner. [A third block](../two-syncs.md) has since saved that sync.

**Test.** The chip again has no way to write marks but `raise`, and the kernel's `no_mark_rises_for_a_write_that_was_not_synced` guards that. It is not new, and did not see the early write, which took another way.
