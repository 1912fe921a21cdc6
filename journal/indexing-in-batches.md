# Indexing in batches

**Problem.** A wiped site [rebuilt at 39 MB a second](a-rebuild-that-finishes.md), against a target of 60, and its boxes were out of CPU. We meant to send the saved tables in place of the blocks.
A profile of a replay came first. Of 620 ns for an account, 85% was waiting for the index's memory, and the cipher was 0.5%. Each insert waited for its own misses, and so did each entry of a shard that grew.

## The index

Seconds of CPU to replay 100 million accounts, on five virtual machines of one core with AMD processors. Each ran the variants in turn, once. Their hosts had other tenants, and one machine was twice as fast as the rest.

| | least | median | most | |
|---|---|---|---|---|
| before | 24 | 65 | 73 | |
| prefetch 32 accounts, as the table of guesses does (`120f4e9`) | 21 | 56 | 63 | dropped |
| prefetch more of each one's lines | 23 | 53 | 56 | dropped |
| queue the inserts until the end of 2 MiB of blocks | 19 | 31 | 42 | |
| and sort them by shard | 15 | 23 | 36 | |
| *a later round:* the same | 15 | 36 | 40 | |
| and grow a shard by reading all its rows first, as a restore does (`0a97b87`) | 11 | **21** | 25 | kept; another run gave 15, 25 and 27 |

Prefetching had halved the time on an Intel machine, and we nearly stopped there. On these it gained a seventh. Huge pages gained nothing on the Intel one, and about a tenth on these, so we added no setting.
On the Intel one, 600 million went from 107 s to 35.

A fact that changes or removes an account must find it. It empties the queue only if the account is not in the index yet, which is rare, so a real ledger is batched as well as a filled one.
A lookup for a call asserts that the queue is empty. It all takes about 30 lines, and no format changes. Wrong guesses have their own table, and are no quicker.

## Then the lenders

Six of 18 boxes were wiped, 80 ms from the rest, under a tenth of peak. They now had half their cores idle, and got 53 MB a second. A lender with clients could save up only 200 ms of its rate. So it gave
one chunk and refused the next, and each chunk cost two round trips and began on a cold link. It may now save up 3 s, and four batches of records travel at once in place of three (`9309867`).
The steady rate of lending is the same. That gave 68 MB a second, on other machines and with 130 million accounts in place of 200.

Two requests for blocks at once would hide the round trip too. But the second cannot know where a block ends, so the pieces would need joining. We did not build that, or the sending of tables.

## On 45 machines

[rebuild.toml](../workloads/rebuild.toml) ran once, unchanged, with `5526807`. [What it printed](runs/at-scale.txt) is kept.

| | before | now |
|---|---|---|
| replay at the start | 71 to 171 s | 21 to 61 s |
| 11.3 GB were whole after | 288 s | 177 to 179 s: **63 MB a second** |
| the store's threads | 2.8 cores | 1.6 to 2.1 |
| p99 in the worst 10 s, absent and rebuilding | 277, 275 | 283, 311 |
| the third site killed | every call failed | none failed |

**The margin is 11 s.** The five logs were whole after 128, 152, 156, 158 and 179 s, and a box waits for the last. The box that imported that log had only 0.6 of a core idle, which is probably why.

**The estimate misses its quarter.** It said 212 s with 169 left, 140 with 89, and 30 with 29. It assumes that the last twenty seconds go on, but records came faster than blocks.
In this ledger all the records are at the end. A real one has them throughout, and was not tried.

## The bad seconds

The same boxes then served a calm minute from 600 million. The first minute of long-tour.toml is the same load on 5 million.

| p99 in the worst 10 s, ms | all | site 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|---|
| 5 million | 144 | 146 | 150 | 139 | 136 | 135 |
| 600 million | **177** | 150 | 155 | 204 | 131 | 201 |

That is 23% more, and **misses the 10%**. We had suspected the index: a shard fills at the same entry on every box, so all would stall at once. No second shows that. The median box's vault thread never
took 12 ms more than usual in a second, and a commit took 100.5 ms on average against 99.7.

The bad seconds are in two sites. In site 2, a gateway lost up to 2.1 of its four cores to its host, and the site's p99 follows that loss with a correlation of 0.6. In site 4 a box lost up to 2.3, with the same correlation,
and the two load machines 1.3 and 1.7 throughout. In the minute with 5 million, those four lost under 0.1 on average.

This does not clear the ledger. The run with 600 million had 14 gateways and 24 load machines, and the other 18 and 35, so the same machines were asked for more. A try also cost 719 µs against 640, nearly all
of the difference in the threads for calls and the journal. Cold records may be some of that. There was no time left on those machines for a like run with 5 million.
