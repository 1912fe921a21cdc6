# The first runs at scale

These are earlier measurements. A record then had 144 bytes, a rebuild ran flat out on one thread, and every start replayed the whole ledger.
[bench/README.md](../bench/README.md#large-disks) says how things are now. The script for these runs was `bench/scale/measure.py`, which `06d61c3` still has.

![Memory, disk, p99, restart and rebuild time by number of accounts](first-runs-at-scale.svg)

## On five machines

One run of each size, at commit `2aa698b`, each on its own five virtual machines (AMD EPYC; 4 cores and 16 GB, or 8 and 32 at
600 million). The boxes stood two, two and one in three sites, 80 ms apart. A sixth machine made the load, at no distance
from any site. Such machines differ by up to a factor of two, and their network runs through tunnels that use their cores.

- **1, 10, 100 and 150 million** accounts had full records. 150 million is what the disks held: 21.6 GB of records.
- **600 million** had a full ledger, but a sparse record file: only the workload's accounts and the newest 12 million had
  records. Its disk size and rebuild time are **extrapolated**.
- One million accounts, evenly spread through the files, had passwords of their own, and the load chose among them evenly. The
  rest were *fillers* that share one. Page caches started empty, and from 100 million up a box read about 5 KB from its disk a try.
- [The load](../workloads/scale-five-boxes.toml) was 3,333 tries, 111 guesses and 1,000 enrollments a second. That is a box's share of
  peak's tries, but the logs carried only an eighth of peak's commands.

No recovery failed, and the checker found no violation in 12.5 million calls. The closing audit was left out.

## Space

| accounts | memory at rest | an account | under load | after a rebuild | disk | an account |
|---|---|---|---|---|---|---|
| 1 million | 45 MB | 45 B | 135 MB | 162 MB | 157 MB | 157 B |
| 10 million | 256 MB | 25.6 B | 346 MB | 404 MB | 1.57 GB | 157 B |
| 100 million | 2.27 GB | 22.7 B | 2.36 GB | 2.56 GB | 15.7 GB | 157 B |
| 150 million | 3.44 GB | 22.9 B | 3.53 GB | 3.85 GB | 23.6 GB | 157 B |
| 600 million | 13.57 GB | 22.6 B | 13.67 GB | | *94 GB* | |

The memory figures are each process's peak, so they include every growth of a table. A snapshot costs nothing: the ledger file
is the snapshot, and only grows, by 13 bytes an account. The logs keep 16 MiB each in memory, and the journal held at most 42 MB
when we looked. A rebuilt box keeps up to 0.3 GB more until it is restarted, probably in buffers that the allocator retains.

## Wrong guesses

These were measured later, on one shared machine. [The journal](memory-for-wrong-guesses.md) has the layout.

| for good | memory | ledger on disk | accounts in the run |
|---|---|---|---|
| an account's first wrong guess, with its refund | **29.4 B** | 64 B | 40 million |
| a locked account, in all | **121.6 B** | 443 B, and 13 more since | 10 million |

One box held 600 million accounts, half of them mistyped, in **20.6 GiB** at its peak. Through a gateway it served 3,000 recoveries, 1,000
enrollments and 111 guesses a second for 60 s, with no honest call failed and no violation. Only the workload's million accounts and the newest two
million had records, and the files were in memory. The machine had more work than cores throughout, so its waits (p99 142 ms) say little.

**Loading that ledger of 27 GB took 273 s**, and 19 minutes of CPU on five threads. That misses the two minutes that a restart should take. It is
also longer than `reopen` waits, so run that once the boxes have loaded.

## The wait

Over 90 s, in which each box wrote its ledger's blocks and truncated its journal once.

| accounts | p50 | p99 | p99 of the median second | p99 of the worst 10 s |
|---|---|---|---|---|
| 1 million | 96 ms | 106 ms | 105 ms | 121 ms |
| 10 million | 95 | 104 | 103 | 115 |
| 100 million | 96 | **118** | 104 | **199** |
| 150 million | 95 | 103 | 102 | **349** |
| 600 million | 95 | 109 | 102 | **753** |

A cold read costs nothing that shows. The misses come from single bad seconds, and we have not proved their cause. The one at
600 million hit all sites at once, with no election. The suspect is the growth of one shard of the index, which every box does
at the same moment: the bad seconds are about as frequent as that, and worse with size. But on another machine such a growth
takes only 18 to 31 ms. Shards have since been made a quarter the size. These runs have not been repeated, but at `ca12db6` a
single box with 600 million accounts, on one machine, took 3,300 tries and 2,000 enrollments a second for 180 s. With no distance to
cover, its worst 10 s had a p99 of 23 ms, and its worst second 59.

## Restart

Under load, after a kill, with an empty page cache. The five logs load in parallel. The hour-old disk was made by cutting off the
journal and the newest 7.2 million accounts, an hour of peak's enrollments. A real hour would also bring about 0.6 GB of wrong guesses.

| accounts | current disk: loaded | seated | hour-old disk: loaded | seated | limit |
|---|---|---|---|---|---|
| 1 million | 0.05 s | 1.0 s | | | |
| 10 million | 0.6 | 1.6 | 0.1 s | **7.8 s** | 5.3 s |
| 100 million | 6.9 | 8.0 | 6.5 | **19.0** | 18.0 |
| 150 million | 15.2 | 16.3 | 14.6 | 22.6 | 34.3 |
| 600 million | 44.2 | 45.2 | 42.3 | 52.4 | 89.6 |

Each hour-old box fetched only the 7 million records that it lacked, all from its neighbour. That is 1.1 GB, which these links
do not carry in 5 s.

Later code loads as quickly. On one machine 40 million accounts took 3.6 s with the code of these runs, and 3.2 to 3.7 s in three
runs at `901f71e`. One run in between took 6.2 s, while that machine was much busier.

## Rebuild

From an empty disk, under load. The plain copy is the same files over one bare TCP connection and then a sync, just before.

| accounts | from | plain copy | rebuild | ratio | p99 before | during the copy | during the rebuild |
|---|---|---|---|---|---|---|---|
| 1 million | a neighbour | 3.2 s | 4.3 s | 1.3 | 105 ms | | 116 ms |
| 10 million | a neighbour | 6.0 | 9.4 | 1.6 | 103 | 120 ms | 129 |
| 100 million | a neighbour | 124 | 128 | 1.0 | 107 | 118 | 135 |
| 150 million | a neighbour | 90 | 126 | 1.4 | 102 | 137 | 148 |
| 600 million | a neighbour | | *510* | | | | |
| 1 million | other sites | 6.1 | 6.1 | 1.0 | 105 | | 118 |
| 10 million | other sites | 44 | 22 | 0.5 | 103 | | 120 |

These p99s are taken from the history, so they leave out the generator's lag. The load ended 31 s before the rebuild did at 100
million, and 9 s before at 150. From other sites each log picks its own source, so three links carried what the copy sent over one.

The source also served 40% of all clients and led two logs, on four cores shared with the tunnel, and even the plain copy cost 10 to 34%.
