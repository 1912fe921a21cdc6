# Two syncs, with three blocks of marks

**The problem.** Before each acknowledgement a box synced its journal, then one copy of its marks, and then the other. Only one job runs at a time, so an entry also waited for half of the job before it. With 20 ms added to each sync, the median call waited for 4.5 of them.

## The options

| option | syncs in a row | against |
|---|---|---|
| Two copies, one after the other, as in 0.3.0 | 3 | |
| [Two pairs, in turn](marks-in-pairs.md) | 2 | [Damage to the newer pair set the marks back.](bugs/two-spoiled-blocks-set-marks-back.md) |
| Two copies, the first written beside the journal | 2 | A cut and one bad bit [closed the vault for good.](bugs/early-marks-close-the-vault.md) |
| **An intent beside the journal, and then both final copies at once** | 2 | A cut and two spoiled blocks can leave marks that are too high. The same faults used to leave none. |
| The marks beside the journal | 1 | "Torn, and never acknowledged" and "acknowledged, and then damaged" become the same bytes. |

A start believes the later sound final copy, and the intent only if both are spoiled. A cut in the first sync spares both final copies. A cut in the second spares the intent, and by then the journal has its entries.

## What the design had to settle

**Where the intent lies.** A box may go back to 0.3.0, which would leave a new block stale. Two spoiled blocks would then set the marks back by days. So the intent lies where 0.2.0 kept a twin, and claims no writes. Release 0.3.0 believes such a twin last, and erases it before it acknowledges anything. No new format is needed.

**Every other change, and a start, writes one block at a time:** the final copy that was not believed, the other, and then the intent. Our first plan wrote the last two together, to stay at two syncs. But after a sync that fails, the cache shows three equal copies, and a start cannot tell which one the drive has. One at a time, a failure leaves two. These changes are rare: a new era, a new key, and a TPM's advance every 23 minutes.

**A start no longer writes the believed copy first.** It did that [in case the copy was only in the cache](bugs/chip-trusts-the-cache.md). It now drops the chip's file from the cache before it reads it, as it does every other file, and the intent covers that case too.

**A TPM's advance runs on another thread,** and may come between an intent and its rise. It overwrites the intent, so that rise takes three syncs of its own. The keeper hears of a rise only after the second sync.

**The intent fills its block.** It is the last thing in a TPM's file, and a longer number would have made the file grow on a full volume.

## Tests

`crates/chip/src/tests/cuts.rs` records the real code's writes, and models those of 0.3.0. It cuts the power in every sync, leaves each block and the journal old, new or torn, damages any blocks, and starts either release on the result, until no new state appears. Marks never fall. With at most one spoiled block, or with cuts alone, they are neither lost nor past the journal.

`verification/released/marks.py` goes back and forth between 0.3.0's own programs and today's, on stand-ins and on software TPMs. The simulator's chip keeps an intent, and believes it after some of its damage. The planted bug is `marks-rise-with-their-intent`.
