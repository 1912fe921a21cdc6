# Purging erased records

**The problem.** Release 0.1.0 blanked a record's slot as it was erased. [The store](the-store.md) changed no file, so [a record stayed for two days](bugs/locked-record-lingers.md). It must be gone within ten minutes, on a disk of 257 GB, in the format that 0.2.0 reads.

All figures are arithmetic, for one box with a billion accounts: 5,120 old segments of 46 MB. At peak an attacker can lock 100 accounts a second. The budget for deletions allows one a second.

| option | writes at 1 a second | at 100 a second | why not |
|---|---|---|---|
| Sweep every five minutes | 860 MB/s | 860 MB/s | It wears a drive out in three months. |
| Fold each partition that has such a record, every five minutes | 45 MB/s | 790 MB/s | Hashes are uniform, so a flood reaches every partition. |
| A key for each record, in a table that is overwritten | 8 KB/s | 0.8 MB/s | It needs a new format and a second read for each call, and the table has the same torn writes. |
| **Blank the record in its page** | 8 KB/s | 0.8 MB/s | Chosen. |

## The design

A *purge* overwrites the record with as many bytes of `ff`, and seals the page again. The file keeps its name and layout, so any box's page still mends any other's, whichever has purged. The cipher already bore a repeated nonce. Both releases take a blank for a record that they cannot read, and pass the call on. Only a box that has yet to learn of the erasure can reach one.

Blocks hold records too, and are sealed whole. Memory keeps four bytes for each record in the chain, so a purge reads only the blocks that it must rewrite. It also blanks the open block, and those that memory could write again.

**What is blanked.** A record that a later row of its account has erased, whether or not the name has been enrolled again. Being older would be enough, since no read gets past the later row. A mistake would destroy a key on every box, so the two heads must show it as well.

At first it also blanked a record that a change of password had replaced, as 0.1.0 did. A review asked what a rollback would make of that. It can undo the change while the blank survives in an older segment, and so lose a key that nobody gave up. Such a record now waits for the merges, or for the account's erasure.

**Torn writes.** Overwriting had caused 20 bugs in 0.1.0, and all boxes purge the same page at about the same time. So the new bytes are first synced in `overwrites-LOG`, and a start writes them again before it reads the store.

**No list is stored.** A start finds the later rows again in its blocks and young segments, and so does a box that has taken a peer's pages. So neither a restart nor a peer on 0.2.0 brings a record back.

**A wrong guess.** Each partition at first prepared its pages by itself. Two halves share a page from before a split, and the second undid the first's blank. The test against a model found it.

## What it costs

- Each record in a segment takes one read, two writes of 4 KiB and a sync. A log purges at most every 10 s, and flushes its open block first, which adds at most 0.13 MB/s to a box.
- A record that is still in the chain also takes two writes of its block, or 0.5 MB. At peak the chain spans 12 minutes. If all 100 lockouts a second were of such new accounts, that would be 52 MB/s, beside 120 of compaction.
- A start reads the young segments once more, within three minutes. The chain's index takes about 5 MB at peak, and 100 MB if every row is an enrollment.
- The effect on waits was not measured then. Later, purges were the likely cause of [stalls of 45 boxes on one machine](figures-of-0.4.0.md#half-of-peak-for-45-s).

## What is left

- The journal keeps a record for up to ten minutes after it was written, as in 0.1.0.
- A segment that the box does not stand on is not purged. It is removed within seconds, unless it may have the last copy of a lost page.
- A call that reads a page in the microsecond of its overwrite sees damage. It goes to another box, and the segment is read again.
- A rollback can undo an erasure whose blank survives in an older segment. A box with that blank [counts as whole](bugs/blank-outlives-a-rollback.md), and refuses the account, which was meant to be gone.
- Release 0.2.0 ignores `overwrites-LOG`. After a power cut, start a box once on this release before taking it back.
- The drive may keep the old sectors. Only [the end of the epoch](epoch-keys.md) reaches those, and copies.
