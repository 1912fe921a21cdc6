# A billion accounts

**The problem.** [The store](the-store.md) had been timed with 8 million accounts and no load. Everything about a billion was arithmetic. An independent review ran it at size.

## What was real

A billion aged accounts take 257 GB, and even their heads take 53. We had 36, and five cores of a busy AMD EPYC whose disk other work shared.
A fresh fill also has none of what costs memory and time at a start: young segments, their filters, and a lap of blocks. Our load would have taken days to make those. So `fill --young` writes them.

| | |
|---|---|
| **real** | a billion rows in 5,120 partitions; 260 million aged heads in young segments, with their filters; 1.3 GB of blocks, and so full tables; 5 million aged accounts with their own records, which took all the calls; seven box processes in three sites 80 ms apart; the checker |
| **smaller than life** | 736 million rows had no past and no record. So an old segment had 2.6 MB and not 46, and a box 29 GB. The blocks had only rows, and no lanes' changes. The load was 3 to 10% of peak |
| **shared** | one copy of the files, by hard links, and so one page cache, which was emptied before each scene; one disk; the cores, but for the box under `--cores 2` |
| **arithmetic** | 3 billion, which did not fit even as placeholders (51 GB); the disk; the wear; merges at a storm's rate; memory while merges lag |

**A mistake.** The fill spent the whole budget for writes, so the large fleet refused every enrollment, which is 6% of the mix. The script printed only failed recoveries, and we saw it late.
Only the last three calm runs had enrollments. `fill` now raises that budget.

## The targets

| | target | got |
|---|---|---|
| memory | 4 GB | 1.4 to 1.5; 2.25 in a rebuild |
| with 5,000 accounts on 45 boxes | as release 0.1.0, which took 40 MiB | **70 MiB.** Admission's tables of counts are 48 of them, and are written at the start. Not mended |
| from a kill to a vote | 10 s | 7.3, 6.7 and 7.6 |
| reads a try | 1.5 | 1.46: 21,105 calls of `preadv2` in 15 s, at 965 honest calls a second. Attackers' reads and cached ones are included |
| p99 | within 10% of a million's | **not shown;** see below |
| CPU a try | 15% over the old store | 6% by the medians, but the runs differ by more |
| a wiped box's rebuild | 200 MB/s | 232 and 242 |
| a wiped site's | 200 MB/s | **82 for each of three boxes, and 105 with the files in memory.** One run each, with 20 million records, nine boxes and at most 2% of peak |
| wear in ten years | a drive's life, 7 PB | 2.2 PB by arithmetic. Only the journal's part was measured: 1.1 MB/s with the stand-in chip, at a tenth of peak |

## What each change gained

| change | before | after |
|---|---|---|
| **A replay queues rows, and indexes one table at a time.** Half of its time had been cache misses in 1,024 hash tables. | a lone box started in 9.1 s on two cores, with 11.2 s of user CPU | 6.4, 6.7 and 6.9 s, with 6.7 to 7.5 |
| **Tables recycle chunks of 4 KiB.** The loaders' heaps kept what the vault's thread freed. | memory crept up to 2,150 MB in minutes, and 2,950 in a rebuild | 1,460 and 2,250 |
| **A box with clients lends half of the rate,** and not a quarter. In a site of three there is no idle neighbour. | 146 MB/s, with p99 at 240 ms (5% of peak, shared cores) | 232 and 242 MB/s, with 664 and 238 ms (3%, two cores of its own) |
| **A start keeps most of a segment in the page cache,** unless a repair was under way. Only its first page can have been left by a failed sync. | dropping 1.9 GB took 0.6 s, so a host with 64 GB cached would have needed 20 | not timed apart |
| **The backlog of merges is 160 MiB a log,** and not 256. | about 4 GB when it is full, by arithmetic | 3.3. A disk that also leaves blocks unwritten could add 0.8 |

Two bugs came out of it: [open files grew](bugs/open-files-grow.md), and [reopenings starved partitions](bugs/reopenings-starve-partitions.md).

For the memory we weighed three other ways, and built none. `malloc_trim` needs `unsafe`. One heap for all threads would make every call contend for it. A mapping for each table would take 5 GB with transparent huge pages.

**A wrong guess.** We expected the walks over all partitions in each tick to show. They were 2% of a box's CPU at 5% of peak.

## All runs

None broke a promise, and no recovery failed in those that printed that share. The builds are in order, and the last has all the changes.

| build | scene | share of peak | result | p50 / p99, ms | boxes' CPU a try, µs |
|---|---|---|---|---|---|
| first | calm | 10% | 1,520 MB | 113 / 254 | 875 |
| | kill, twice, on two cores that the load shared | 10% | **16.5 and 17.2 s** | 143 / 868, 140 / 606 | |
| second | calm | 5% | 1,750 MB | 103 / 288 | 1,530 |
| | wipe | 5% | 199 s; 3,034 MB | 116 / 240 | |
| third | kill, twice | 3% | 8.7 and 7.2 s | 110 / 582, 109 / 154 | |
| | restore, to a minute before | 3% | 6.9 s | 107 / 168 | |
| | damage, after which it reads all 29 GB | 3% | 15.6 s | 104 / 138 | |
| | wipe | 3% | 125 s | 127 / 664 | |
| | calm, twice | 10% | | 107 / 135, 107 / 419 | 858, 895 |
| last | calm, twice | 10% | 1,530 MB | 107 / 135, 110 / 150 | 834, 852 |
| | wipe-site | 10% | stopped after 20 s for lack of disk, at about 75 MB/s on full cores | | |
| | kill, three times | 3% | 7.3, 6.7 and 7.6 s | 103 / 304, 103 / 155, 109 / 179 | |
| | wipe | 3% | 119 s | 116 / 238 | |
| | **calm with enrollments,** three times | 10% | 1,430 MB | 121 / 295, 119 / 277, 113 / 360 | 771, 717, 772 |
| | **the same with a million accounts,** four times | 10% | 184 MB | 104 / 152, 109 / 195, 106 / 275, 106 / 188 | 653, 759, 750, 740 |

So p99 was about half as long again at size. But the two were not run alternately, the same scene gave 135 and 419 ms, and seven boxes make each merge at once on the disk that has all their journals. It needs a disk for each box.

**The two stores side by side** were `d1fe11c1` and the commit that replaced it, alternately: three boxes, 4 million aged accounts with records, 15% of peak, 10 s from an empty page cache.
The old store took 365, 385 and 343 µs a try, and the new 319, 388 and 440. Their p99 were 150, 214 and 201 ms, against **2,330, 1,040** and 133. We did not find the cause of those two.

## Three billion

This ran later, once, on a release build of `6c5cb942`: `--accounts 3000000000 --records 5000000 --young 0.087 --bare 0.913 --shared`. So 5 million accounts had records, 261 million more had aged heads, and the rest were bare rows. That was 63 GB, where real ones would take 733.
Three boxes in three sites shared one copy and one disk. The harmed box had two cores, and the others shared ten with the load, which was a tenth of peak for 15 s a scene. A soak ran on other cores.

| scene | until it voted, s | p50 / p99, ms | most memory so far, MB |
|---|---|---|---|
| calm | | 101 / 120 | 1,371 |
| kill, three times | 7.4, 7.3, 7.8 | 102 / 274, 102 / 271, 101 / 271 | 1,428 |
| restore | 6.9 | 103 / 273 | 1,428 |

No call failed, and none broke a promise. The fleet was first ready after 43 s. Only the machine's own page cache was emptied, and its host may have had one. The disk had no room for a wipe, and no damage was tried.

A first fill was stopped half way. We had overlooked that it keeps 20 bytes of each account in memory, and the machine did not have 60 GB free. The second took about 110 minutes of CPU.

## What is still weak

- After a reopening or any damage a box reads its whole disk before it is ready. Seven boxes took 62 to 91 s to start and do that for 29 GB.
- A disk that has three laps of blocks and no segments at all would be replayed into about 5 GB.
- A wiped site misses its rate. An importer got 33 MB/s for its log, and its neighbours had no whole file after 10 s. Ten files of 30 MB come at once, which outlasts the 4 s that neighbours wait, so they probably import too.
  With no progress yet, the estimate of the time left is absurd. In the first run the load never began, so it had none.
- No fold of 46 MB has run under load. The store's thread for that log does nothing else meanwhile.
