# An absence costs what was missed

**The problem.** Peers kept three laps of spare blocks, which is nine minutes of peak. A box that was away for longer was loaded anew. It then fetched every young segment, and every old one that had been folded meanwhile. After an hour of peak at 600 million accounts that is about 118 GB, for 27 GB of changes. All figures at that size are arithmetic.

## Who keeps what

| option | why not |
|---|---|
| Always keep an hour | Every box would hold 100,000 more files, which purges, listings and starts all pay for, on the days when nobody is away. |
| Keep an hour while any box is away | One of 45 is often dead for days, and can use none of it after the first hour. |
| Keep the blocks outside the chain | No purge would reach them. |
| Take each peer's position from its inventories | It is exact, but adds to the kernel what no promise rests on. |
| **The host notes where the log stood when a peer fell silent** | Chosen. |

The blocks after that point stay in the chain until ten minutes after the peer is back, or last asked for some. They go sooner in four cases.

- **They pass 6 GB in one log,** or the size of its accounts. A peer whose first block has gone can use none, so it then keeps nothing.
- **The disk fills.** They take at most half of the room beyond what merges need.
- **A sweep begins.** The kernel sees to that, so no rotation waits. One absence of an hour in twenty meets the daily sweep.
- **The lender restarts.** A start replays only what it needs. The asker tries four peers that are ahead of it before it is loaded anew. Neighbours that were away with it used to count among those four, and no longer do.

A first version kept one position for each peer. A short absence then used up the limit of a long one that followed, which probably caused one failure of the test on processes.

## A wrong guess: that the blocks are the cost

Each block that a box learns ends in a cut, and the usual merge rewrites the partition's young segment: about 5 MB for 256 KiB. So 27 GB of blocks would have cost 540 GB of merges, far more than being loaded anew. Merging several cuts at once does not help, since one lap is more than memory may hold.

So a box with over 20 MB of a log waiting after a fetch *hurries*: a merge takes in only segments that are no larger than what it has so far. That is a binary counter, which writes each row two or three times and leaves a stack of about five. Folds are owed, as in a rebuild. Segments of an earlier epoch are never left. The box's files then differ from its peers' until the next merge, or the next fold at worst.

**The roofline** is the fetch, at 250 MB/s: 27 s for a quarter of an hour of peak, and two minutes for an hour. So 5 s holds only for an absence that missed under about 1 GB. No run has been at that size.

## Purges

Kept blocks are in the chain, so [purges](purging.md) reach them. A start does not replay them, and they stay until it has read the segments that replace them. So it lists them for its purges: see [the bug](bugs/blocks-beneath-a-lost-page.md#after-a-start).

At worst, all 100 lockouts a second are of accounts that enrolled in the last hour. That is the same 52 MB/s as before, but four or five times as many accounts qualify.

## Measured

Five processes, 80 ms apart, on four cores of a machine with four times as much work as cores. One comes back on a disk from the start of the load. A preloaded library slows the store. **One run each,** and the generator lagged, so the rates were offered and not served. The new box also has [presence](presence.md), and no run parts the two.

| store; enrollments a second; for | disk | votes after, before | after |
|---|---|---|---|
| 1 GB; 2,500; 80 s | syncs of 50 ms | 15.7 s, built for release | under 8 s, in a debug build |
| the same, but its disk is empty; the second load ran for 40 s | syncs of 50 ms | 19.6 s, built for release | 12.8 s, in a debug build |
| 230 MB; 3,000; 100 s | syncs of 20 ms, reads at 25 MB/s | 34 s for release, and 26 in a debug build | under 10 s, in a debug build |

[The stall](bugs/slow-lender-stalls-a-rebuild.md) has its causes. An empty disk of 1 GB took 5 to 6 s of CPU, and now takes 4.3. With half of one core free its roofline is therefore about 9 s, where links and the pace would allow 2. What lending costs people was not measured.

## An independent review

It found no wrong answer, hidden hole or lost row, and changed no code.

- **The rescue, against a model.** 400 random histories had splits, cuts out of turn, purges, lost pages, missing blocks and restarts. Every read was true or refused, and all were right once the pages came back. A rescue that steps over a missing block fails that test, `whatever_blocks_are_left_a_rescue_makes_no_read_wrong_and_hides_no_hole`.
- **Rescues that differ.** A rescue changes a box's holes, so boxes with other blocks stop agreeing on them. They take each other's segments and agree again: in 16 simulated fleets, through three rotations, restarts and an emptied disk.
- **Real processes.** A box came back from a minute away through two power cuts on a slow disk, while one lender's disk had filled and another's was damaged. No answer was wrong in two runs, whose waits say nothing, since the generator lagged. Release 0.3.0 lent and borrowed blocks and segments, with a kill in mid-fetch.
- **The simulator** passed 120 hostile seeds, 60 on TPMs and 3 under load. It catches a flush that does not sync, and a group of fetched files that is not synced.

**Left as it is.** Any reply from a lender, even one that was not asked for, renews the patience for all its requests. So a hostile host can hold up a fetch, as it already could by saying that it is busy. A test fleet's first sweep begins after 35 s and drops the kept blocks, so a trial of them must begin later.

**Not tried:** a rescue on real processes, a real disk, a chain of gigabytes, and a lender's start with that many files.
