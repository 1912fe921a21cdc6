# A box's memory keeps rising under a steady load

**This is open.** Most of the rise fits caches that have a bound. We have not shown that all of it does.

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

**Not fixed.** We changed neither the limit nor a box. Next, count the bytes that are live in that third run, and not the pages, for some hours.

**Test.** None in CI, since it takes minutes on several cores. `hushvault soak --boxes-per-site 3 --rate-scale 0.01 --account-scale 0.002 --seconds 320 --faults 400` showed it.
