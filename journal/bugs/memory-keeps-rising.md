# A box's memory keeps rising under a steady load

**This is open.** Three bounded tables explain the rise in live bytes. On the release's allocator it was level for a quarter of an hour once they were full, which is too short to rule out a slow rise.

**How it showed.** A reduced soak of 15 boxes failed its limit: the largest box went from 31,696 KiB to 59,612, and 57,272 was allowed. Release 0.2.0 grew as much.

**What we measured.** All runs had release builds of `f8f34bc2`, six cores, and their files in memory. *Small caches* is a patched box, with 0.5 MiB in place of 16 for each log's recent entries, and 0.25 in place of 16 for its feed.

| run | the largest box, KiB |
|---|---|
| Five boxes with no faults, whose calls include enrollments and typos, for 35 minutes. Other work starved it, and it served 1,534 calls a second of 2,729. | 116,952 at 323 s, 201,164 at 1,129 s, 227,500 at 2,098 s |
| The same reduced soak, with small caches | 31,608 to 50,948 |
| Five boxes with small caches, and 2,500 recoveries a second for 14 minutes. None failed. | 75,076 at 201 s, 85,988 at 362 s, 86,256 at 583 s, 98,676 at 885 s |

**Cause, as far as it is known.** The recent entries and the feeds may take 160 MiB between them, and start empty. A small soak takes its baseline long before they are full. With small caches it grew 8 MiB less, and stayed within its limit, though its files were then in memory and not on a disk.
The first run's last 27 KiB a second are about what the feeds take at that rate. By arithmetic they were only then filling up.

**A wrong guess.** We expected the third run to be flat. From 362 s on, its five boxes gained 5 to 13 MiB each, which is 4 to 10 bytes for each recovery. Single readings also fell by up to 6 MiB, so the allocator may be keeping what was freed. A slow leak would look the same.
At peak, 10 bytes for each recovery would be 1 GB an hour.

**The live bytes.** An independent study counted them with a preloaded library, on three boxes of 0.3.0 that served 4.9 million calls in 64 minutes. In MiB, for one box:

| minute | 6 | 24 | 44 | 54 | 64 | bound |
|---|---|---|---|---|---|---|
| resident, on glibc | 97 | 156 | 205 | 225 | 237 | |
| the feeds | 10 | 44 | 71 | 76 | 76 | 80 |
| admission's counts | 21 | 25 | 26 | 27 | 27 | 48 |
| the last tallies | 4 | 15 | 17 | 23 | 31 | 36 |
| the rest that was traced | 16 | 17 | 19 | 20 | 19 | |

We had overlooked the last two tables. The three make 97% of the rise in live bytes. Beyond those, resident memory grew by 9 bytes a call, and one `malloc_trim` gave most of that back.

**A run on jemalloc proved nothing.** Three boxes were offered 2,800 calls a second for 38 minutes, on four cores that other work shared. Their memory rose to about 215 MiB by minute 24, and stayed there. We first took that for the tables being full. But the report showed that the generator had been up to 136 s late, and that from minute 14 to 30 almost no call was served. Only 934,000 were in all, with no wrong answer. Repeat it on cores of its own, for some hours, and read `hushvault_ledger_table_bytes` and `hushvault_admission_table_bytes` beside it.

**The soak is mended.** A box now reports the size of those tables. The soak subtracts that from each box's resident memory, but never more than their bounds. Its limit for the rest is unchanged.

**Test.** `a_table_excuses_its_own_size_and_no_more_than_its_bound`, for the soak's limit. The rise itself has none in CI, since it takes hours.

## An hour on jemalloc

Three boxes of `dc6ddb20` held 5 million accounts, under `bench/size --sites 1,1,1 --seconds 190 --rate-scale 0.05` with calm scenes back to back. That is 1,590 calls a second, with pauses of about a minute.
The 15 scenes that ended had 4.5 million calls and no violation. 64 calls failed, all in the first. Other work shared the four cores, and in the worst scenes the p99 was 1 to 6 s. A first try, at 3,800 a second, starved and was ended.

In MiB, over the three boxes and the minute before:

| minute | 10 | 20 | 30 | 40 | 45 | 50 | 55 | 60 | 63 |
|---|---|---|---|---|---|---|---|---|---|
| resident, least | 124 | 151 | 215 | 235 | 272 | 272 | 263 | 271 | 254 |
| resident, most | 138 | 167 | 224 | 284 | 286 | 285 | 280 | 283 | 338 |
| the three tables, most | 56 | 85 | 104 | 128 | 133 | 142 | 143 | 144 | 144 |
| the rest, mean | 82 | 79 | 120 | 137 | 152 | 140 | 132 | 138 | 146 |

The tables stopped growing at minute 50, and resident memory was level from minute 45 to 60. **The rest did not rise with the calls, but in steps,** in scenes in which the machine stalled, and kept most of each. The last reading has such a step on one box. We did not trace what holds that memory. A run of some hours on quiet cores would settle it.
