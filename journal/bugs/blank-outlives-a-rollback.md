# A box can pass for whole though a record that is back in force is blank

**How it showed.** An independent review found it by reading. A test of the store shows it: records are [blanked](../purging.md), the ledger goes back to before their erasure, and the box reports no hole. It refuses those accounts, and a peer that still has the records may be emptied on its word.

**What it takes.** A rollback must undo a committed erasure or lockout. The box that made the blank has flushed that entry, and so halts as a fork. So another box must have fetched the blanked page before it learnt of the erasure, or a host must have mixed two disks. What can be lost is a key that its owner had given up, or that ten wrong guesses had locked.

**Cause.** A blank is a hole only if no later row has ended the record, and the check of a disk reads one file at a time.

**Still open.** We worked through three designs, and built none:

| design | why not |
|---|---|
| A fold marks a blank that is in force as a missing record | A fold lags behind the log, so at peak most meet a blank whose erasure is only in memory. Boxes would raise false alarms, and write different files. |
| The purge after a start looks for such blanks, and marks them | It would read every old segment a second time. And a whole segment never gives way to one with marks, so the blanked file would come back. |
| The page counts as damaged | If every box has the blank, its partition is never merged again. |

**Test.** `a_box_that_has_a_blank_and_not_its_erasure_does_not_pass_for_whole` is expected to fail.
