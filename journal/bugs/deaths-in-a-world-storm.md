# Calls fail when two sites die in a storm on the world map

**Open.**

**How it showed.** In [both](../the-target-again.md) [runs](../the-target-a-third-time.md) on separate machines, two sites died under 75,000 tries a second. Of that phase's recoveries 0.24% and 0.17% reached their deadline, with a majority up. On the even map none did.

**Cause.** Not traced. The orphaned logs had leaders after 1.1 s, but for two seconds a third of the calls were served, and the nine boxes that were left had almost no CPU to catch up with.
The sites die 2 s into the load, when this map is slow even with no fault. A run in which they die later would part the two.

**Cost.** Those people try again. The checker found no wrong answer or count.

**Test.** None. Five boxes on one machine [do not show it](../the-storm-on-the-world-map.md). `workloads/storm-and-return.toml` does, in [the rehearsal](../../bench/rehearsal/README.md).
