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

## What it gained, and what it costs

All runs were on four cores of a machine that other work kept full. So trust the differences, and not the waits. Each figure is one run.

| five boxes, 200 recoveries a second | median, ms | with 20 ms more for each sync | syncs waited for |
|---|---|---|---|
| 0.3.0 | 124 | 209 | 4.2, and 4.5 on a quieter machine |
| two syncs | 113 | 169 | 2.8 |

| added to a sync, ms | 0 | 5 | 10 | 20 |
|---|---|---|---|---|
| three syncs: median and p99, ms | 102, 126 | 124, 149 | 146, 171 | 185, 214 |
| two syncs | 104, 127 | 116, 142 | 134, 163 | 159, 187 |
| syncs that its median waits for | | 2.4 | 3.0 | 2.8 |

Those two fleets ran side by side, for 7 s at each delay, and differed in other changes too.

**45 boxes with syncs of 5 ms were not timed.** The one run starved, and its generator was 10 s late.

| the journal's threads, for each job | system calls | CPU, files in memory | CPU, on a disk |
|---|---|---|---|
| three syncs | 10: three writes, three syncs, two `statx`, and two to wait and to answer | 132 µs | 652 µs |
| two syncs | 14: one more write, and three to hand the intent over | 175 µs | 589 µs |

That was three boxes and 600 recoveries a second. At 83 jobs a second, the second thread costs a box at most 0.4% of a core. Without it, the two files' syncs would be in series again.

**An entry still waits for half of the job before it, but only if a job outlasts the leaders' beat.** The 2.4 at 5 ms fits that. A box's entries come in one bundle each 12 ms. Two syncs of 5 ms end before the next, and three did not. That is why a fleet needs syncs under 5 ms, and `SyncsSlow` fires above it.

Jobs cannot overlap on three blocks: the next intent would be at risk together with both final copies. Two intents in turn would allow it, and save half a sync on slow disks. But a start that finds both final copies spoiled could not choose between them. After a mere cut the higher is past the journal, and after damage the lower is stale. We did not build it.

## A start

A start synced each file and then its folder, one after another. With 268 files and syncs of 50 ms, a box voted after 29 s. It now syncs 32 files at once and the folder once, and votes after 3.0 s, against 1.7 s with no delay. Each file still has its own result, and is dropped from the cache before it is read.

We did not take one `syncfs` for every start. It waits for every other writer on the volume, and cannot say which file failed. It stays for folders of over 1,000 files. What is left is about ten syncs in a row, of which four are the chip's.

## The soak on slow disks

Five boxes went through 80 faults in 100 s, at 150 calls a second. The soak allows a box 5 s to come back. It now reports the time of a sync, and of each start until its box votes.

With no delay, and with 20 ms more for each sync, none of about 19,800 owed calls failed, and a box voted within 3.5 s of a start that needed no reopening. An earlier run with 20 ms shared its cores with other fleets. It failed 21, of which six came after the last fault, and we did not trace them.

**With 100 ms more for each sync it still fails:** 3,142 of 19,666 owed calls failed, and the vault closed once without need, where 0.3.0 closed twice. A start took 7 s to a vote, where it had taken 32. The start that closed the vault went like this:

| seconds after the start | |
|---|---|
| 2.1 | it has synced its chip and its files, and loaded its ledgers |
| 3.6 to 5.2 | its logs have caught up from snapshots, and one needed a second |
| 5.3 to 6.9 | four logs have seated it, each after a swap of two commits |
| 7.2 | a third box is wiped, before the fifth log's swap has committed |

So catching up and the swap are now two thirds of it. Such a disk is twenty times slower than a fleet needs. [A start has since become quicker.](a-quicker-start.md)

## Tests

`crates/chip/src/tests/cuts.rs` records the real code's writes, and models those of 0.3.0. It cuts the power in every sync, leaves each block and the journal old, new or torn, damages any blocks, and starts either release on the result, until no new state appears. Marks never fall. With at most one spoiled block, or with cuts alone, they are neither lost nor past the journal.

It caught each of six mistakes that were planted by hand: an intent that claims writes, a start that writes the believed copy first, a start that writes nothing, a change that leaves the intent stale, a rise that writes one final copy, and one that trusts an intent which an advance has overwritten.

`verification/released/marks.py` goes back and forth between 0.3.0's own programs and today's, on stand-ins and on software TPMs. The simulator's chip keeps an intent, and believes it after some of its damage. The planted bug is `marks-rise-with-their-intent`.

## An independent review

Five real boxes on stand-ins were all killed at once, 94 times, under enrollments and wrong guesses, with syncs slowed to between 5 and 40 ms. A power cut followed each kill: at once, with one flipped bit of the marks, after a failed sync of the chip, or in the middle of the next start. In half of the rounds each start was of 0.3.0 or of this release, by chance. Over a third of the kills left an intent ahead of the final copies. No mark fell, an ordinary order always opened the vault, and all 3,005 keys and every counted guess were kept.

Two things broke, and are mended: [an intent could outbid a TPM's last write](bugs/an-intent-outbids-a-last-write.md), and [a start waited for room in silence](bugs/a-start-waits-for-room-in-silence.md).

The soak's bounds for the three tables match the code's. The feeds and the tallies share one, so either could outgrow its own unseen.

Not tried: a drive that really fails a sync, so the dropping of the cache rests on reading; power cuts under load on TPMs; and more than five boxes.
