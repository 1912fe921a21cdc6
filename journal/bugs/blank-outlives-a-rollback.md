# A box can pass for whole though a record that is back in force is blank

**How it showed.** An independent review found it by reading. A test of the store shows it: records are [blanked](../purging.md), the ledger goes back to before their erasure, and the box reports no hole. It refuses those accounts, and a peer that still has the records may be emptied on its word.

**What it takes.** A rollback must undo a committed erasure or lockout. The box that made the blank has flushed that entry, and so halts as a fork. So another box must have fetched the blanked page before it learnt of the erasure, or a host must have mixed two disks. What can be lost is a key that its owner had given up, or that ten wrong guesses had locked.

**A live key is at risk too,** by a later reading, which nobody has staged. On TPMs an app of 0.3.0 parks its copy twice, and [the second keeps the first one's date](a-second-park-ends-the-wait.md), so the account leaves the old fleet at once. The two copies have different ids, so a purge blanks the first. An order within 25 minutes can bring that one back. The majority that accepts the order lacks the second copy, and so should have no blank. The key is lost only if their disks then give way to a box that has fetched one. This release's apps wait for each copy's own date.

**Cause.** A blank is a hole only if no later row has ended the record, and the check of a disk reads one file at a time.

**Open, after an attempt.** In `8284bf73`, "Try counting a page as damaged if it has a blank in force", the check of a segment listed its blanks. A page counted as damaged if neither memory nor a newer segment's filter knew of a later row, so that the box would ask its peers for it. That passed the test below, and failed three that we wrote against it:

- A later wrong guess gives the account a newer row, which a filter cannot tell from an erasure. The box passed for whole again.
- A blank that is only in a block was never seen.
- If every box has the blank, its segment is never resealed, since a reseal finds no such damage. No epoch would ever be dropped again, for the sake of a key that had been given up.

Two older tests failed too, because their model makes up records that look blank. To mend the three would take a read of the newer segments for each blank, a check of memory, and a new kind of hole. A false alarm on every box would stop a partition's merges for good, which is worse than the bug. So we undid it.

We dropped five more designs by reasoning:

| design | why not |
|---|---|
| A fold marks a blank that is in force as a missing record | A fold lags behind the log, so at peak most meet a blank whose erasure is only in memory. Boxes would raise false alarms, and write different files. |
| The purge after a start looks for such blanks, and marks them | It would read every old segment a second time. And a whole segment never gives way to one with marks, so the blanked file would come back. |
| A blank names the entry of its erasure | One file would then show it. But a ledger forgets old terms, and the hole would stall merges and rotations in the same way. |
| A box fetches no page from a lender that is ahead of it | A box that catches up by blocks is behind by definition, and an early block may have a blank for a later one's erasure. |
| After an order, the check looks up every blank's account | That is exact, and rare enough. But the only answers are a hole, with the stall above, or a halt, which closes the vault for good if most boxes have the blank. |

**Test.** `a_box_that_has_a_blank_and_not_its_erasure_does_not_pass_for_whole` is expected to fail.
