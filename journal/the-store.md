# The store: chain, stacks and catching up

**The problem.** A box kept every account in memory, and a ledger that only grew. A billion aged accounts would have needed about 76 GB, and a restart minutes. Records that were overwritten in place had caused 20 bugs.
[Segment files](segments.md) gave a format. This entry is about the rest: what is in memory, what a restart replays, and how a box catches up and is repaired. The old store's last release is `aa270df3`.

## One rule for all files

Every file holds the rows that changed in a range of a log's entries, as absolute values, and its name says which range. Any files will do whose ranges leave no gap, if the ledger has the same term at each one's last entry.
A restart, a late box, a rebuild, a repair and the conversion from 0.1.0 all use that rule. The log schedules cuts so that boxes have the same files, but safety does not rest on it.

| choice | the other options |
|---|---|
| **A damaged segment is never merged.** Later changes pile up above it, and its pages are fetched by name. | The first design merged it, and wrote a *hole* for the lost range. Holes needed a filler, a rule for how new that must be, and the inputs kept anyway. They also gave one name two layouts. We built them (see [segments](segments.md)) and took them out. |
| **A box that rebuilds merges its own changes at once,** over nothing. | To drop them and fetch later needs a rule for when a voter may acknowledge, and a chain that never expires until 23 boxes have merged it. This way a box keeps all that it acknowledges. |
| **Partitions are halved as a log grows,** from 1 to 1,024. The halves share their parent's files until they fold. | With 1,024 from the start, a fleet of 5,000 accounts would have 5,000 files on each box after one sweep. |
| **They are halved too while a lap is shorter than the window.** | By accounts alone, a fleet of a million at peak had 30 frozen tables in each partition, and searched them all for each tally. With no merges at all, that took applying from 2.6 to over 8.7 µs a try. |
| **A block is a file,** from one cut to the next. A flush writes the open block again, under a new name. | Appending needs padding, a way to find the next block after damage, and a second kind of fetch. Rows in the snapshot itself would put records under the journal's key, which never rotates. |
| **A rotten chain is written again from memory.** | Fetching the block fails when every box has lost it, though all 45 still know what it held. The old store had a state, a flag and a runbook page for that. |
| **A box that is too far behind loads a new ledger** beside its old one, with the code of a start. | Jumping in place leaves it with no usable ledger if its peer dies halfway. |
| **Whether a chain is long enough is worked out from the blocks that were replayed.** | A block could state what it needs. But its writer may have restated something in an earlier block, which this box has in another version. |
| **A ledger keeps the first entry of each term,** for two sweeps and at least 256 terms. Beyond that, a segment vouches for the one that it joins exactly. | The first and last entry of each era is less, but passes a deposed leader's entries after two rollbacks. |
| **A fold reads its inputs twice,** first to measure. | The sum of the inputs counts each changed account twice, and the disk's target has no room for that. |

## Wrong guesses

- **"Salvage can go, since blocks carry the records."** Two old tests of the simulator failed. A box whose store had stalled had acknowledged entries in its journal alone. It took a snapshot, and the other copies were gone.
  It now applies its own entries first. The snapshot's terms say which were committed, so this is smaller than the digests were.
- **"The newest chain can vouch for any older block."** A box that died while it fetched a peer's chain came back with nothing, since that chain had forgotten the terms of its own. The simulator's power cuts found it.
- **"Two sweeps of terms are enough."** Not for a box whose merges were late, with sweeps of four seconds.
- **"Syncing each file at a start is cheap."** It takes 0.5 ms, which is 15 s for 30,000. A start with many now syncs the volume once.
- **"A follower restores a snapshot within a round trip."** It now fetches blocks first, and it asked peers on lagging links. The leader had dropped the next entries by then, so it needed snapshot after snapshot. A leader now keeps those entries, and slow peers are asked last.
- **"A peer need offer only the segments that it stands on."** An independent audit left each page on one box only. Boxes that had lost a file's first page stood on an older file, and never offered the other pages. They now offer all that nothing sound has replaced.
- A box that was rebuilding went on asking for a partition that had just been split, and took the empty answers for denials. A test of the old store found it, once partitions split by load.
- A filter's pages were sealed without its length. Two boxes may seal filters of different lengths under one name, and a spliced one would have hidden a tally. Found by reasoning; a test has it now.

Two planted bugs went with the old store. No peer is asked whether a record is superseded. And a snapshot that displaces a box's own journal was caught in none of 500 seeds, since its blocks now carry the records.
The two tests of records that are only in journals fail without salvage.

## Figures

One run of `bench/rebuild --sites 1,1,1 --accounts 8000000 --records 8000000 --mistyped 0.9`, on four cores of a busy machine:

| | measured | |
|---|---|---|
| disk for an account | 214 B | with at most one typo; [238 B](segments.md#figures) with up to five |
| from a kill until ready, with an empty page cache | 1.0 s | the old store took 2.8 s with 4 million accounts |
| a wiped box's rebuild, over 80 ms | 127 MB/s | both lenders led logs, and so lent 62 MB/s each |
| the same, with ten files at once and eight lenders (`--sites 4,4,1`, 6 million) | 132 and 138 MB/s | all nine boxes shared four cores, on a machine with five times as much work as cores. The time includes the start |

`cargo test --release -p hushvault-kernel --lib -- a_lap_of --ignored --nocapture` takes one log of 1,024 partitions through two laps of tallies, on a disk in memory. One run each, on that machine:

| | at first | passing over merged rows, and with hashes in the tables' index |
|---|---|---|
| applying a row | 777 ns | 619 ns |
| flushing and merging it, in the first two laps | 730 ns | 610 ns |
| rows in memory | 133 MB | 133 MB |
| a restart, which replays 258 MB | 3.7 s | 2.4 s |

The two changes were not timed apart, and the second row shows how much is noise.

The rest is arithmetic. At peak each log changes about 1.5 MB a second, of which two thirds are rows. That is 29 cuts a second on a box, each of which writes 2.7 MB of young segment, and a 32nd of an old one of 46 MB.
So merges write 120 MB a second with a billion accounts, and 200 with three.

## What is still weak

- A box that was away for longer than its peers keep their chain drops the entries that were only in its journal, if its own chain has a gap before them. It takes no seat until it has fetched them again.
- A page that is lost everywhere keeps its segment on the disk for good, with any erased records in it. Its accounts cannot be deleted, since their counts are lost too.
- A segment whose first page is lost everywhere is lost as a whole. So is a log's latest state, if one block that it needs is lost everywhere while every box is down.

## The schedule, as built

- **Compaction.** A log's accounts are split by hash into up to 1,024 partitions, each with a memtable, a *young* segment and an *old* one. After each 256 KiB of changes, the next partition's memtable is merged into its young segment. Every 32nd time, that is merged into the old one. The log schedules this, so all boxes write the same files. Merges and the scrub are [paced](../crates/host/src/stores.rs) to a sixteenth of a core, and speed up as they lag.
- **Catching up.** A Raft snapshot is only a position. A box fetches the blocks that follow its own. If its peers have dropped those, it follows the log from their newest, and fetches segments meanwhile. A tiny plain file, `reloaded-*`, records that jump.
- **Rebuilding.** A box fetches at [`rebuild_mb_s`](../docs/deploying.md#a-box), and resumes from the pages that it has. It asks its neighbours first. When a whole site is behind, one of its boxes imports each log and the others copy from it. On a slow link a box waits up to 40 s for a large reply before it asks another peer. After ten seconds, `hushvault fleet status`, the box's log and `hushvault_rebuild_seconds_left` show the time left.
