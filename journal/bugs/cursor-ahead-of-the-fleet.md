# After a rollback, the feed's reader failed on its cursor for ever

**How it showed.** An independent tester restored a fleet's stand-ins, and read the feed from a later cursor. In two runs of four the reader said that the cursor was ahead of the fleet, and reported no gap. A service that repeats a failed read would hear no more events.

**Cause.** The reader took such a cursor for bad input. But a cursor has a checksum that names its fleet, so only a rollback puts a confirmed page behind it.

**Fix.** That is now a gap, and the cursor goes back to where the fleet is.

**Cost.** None. A restored fleet may still reach the cursor's very term and index before the next read, which is part of [what a restored stand-in forgets](restored-stand-in.md).

**Test.** `a_cursor_from_a_history_that_was_undone_hears_of_a_gap_and_goes_on`.
