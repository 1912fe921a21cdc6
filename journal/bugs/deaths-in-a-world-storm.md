# Calls fail when two sites die in a storm on the world map

**Open.**

**How it showed.** In [both](../the-target-again.md) [runs](../the-target-a-third-time.md) on separate machines, two sites died under 75,000 tries a second. Of that phase's recoveries 0.24% and 0.17% reached their deadline, with a majority up. On the even map none did.

**Cause.** Not traced. The orphaned logs had leaders after 1.1 s, but for two seconds a third of the calls were served, and the nine boxes that were left had almost no CPU to catch up with.
The sites die 2 s into the load, when this map is slow even with no fault. A run in which they die later would part the two.

**An attempt to reproduce it.** Five boxes, their gateways and the generator shared four cores, and two sites died 8 s into that load. One run each:

| tries offered a second | served in the second of the deaths | recoveries that failed | the generator's lag before the deaths, ms |
|---|---|---|---|
| 2,500 | 1,013 | 0 of 26,730 | 7 |
| 3,100 | 771 | 1,082 of 34,709 | 148 |
| 3,500 | 1,006 | 19,510 of 49,746 | 266 |

With time to spare, the deaths cost half a second and no call. The other two runs were overloaded before any site died, so they do not show this bug. That fits a lack of CPU, and does not prove it. No fix was tried.

**Cost.** Those people try again. The checker found no wrong answer or count.

**Test.** None. Five boxes on one machine [do not show it](../the-storm-on-the-world-map.md). `workloads/storm-and-return.toml` does, in [the rehearsal](../../bench/rehearsal/README.md).
