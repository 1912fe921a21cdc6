# After a restart, a replaced file waited for most of the disk to be read

**How it showed.** An independent review of [presence](../presence.md) found it by reading. No purge reaches a segment that a merge has replaced. If the box restarts before it removes that file, it must first read the successor. At about a billion accounts, the whole check takes over ten minutes, and erased records stayed that long.

**Cause.** The check read the newest cuts first, on the guess that those had replaced something. A fold lags behind the log, so its cut can be older than any number of others.

**Fix.** Before each segment, the check looks for an unread one that overlaps a replaced file. So the wait depends on how many files were replaced in the last seconds, and not on the size of the disk. To purge replaced files too would have needed them opened, and their rows ordered against their successors'.

**Test.** `a_file_that_was_replaced_before_a_restart_waits_for_its_successor_to_be_read_and_no_other`. It shows the order. Nothing was timed at that size.
