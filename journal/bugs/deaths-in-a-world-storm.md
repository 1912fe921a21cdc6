# Calls fail when two sites die in a storm on the world map

**Open.**

**How it showed.** In [both](../the-target-again.md) [runs](../the-target-a-third-time.md) on separate machines, two sites died under 75,000 tries a second. Of that phase's recoveries 0.24% and 0.17% reached their deadline, with a majority up. On the even map none did.

On slower, crowded machines [the storm did not recover from the deaths at all](../the-target-a-fourth-time.md#1-the-storm-missed), and 31 and 39% failed. There the nine boxes' limit was 47,000. At peak on 45 boxes the same deaths cost 1 and 9 recoveries, in two runs.

[With a generator that was 35 ms late,](../where-the-time-goes.md#the-storm-still-missed) and sites that died before the storm began, 9% failed on 5 million accounts and 36% on 180 million. So the deaths are not needed: nine boxes of two cores lack the CPU. In one run on four cores, eight of the nine stopped taking calls for parts of each second, and we did not find why.

**Cause.** Not traced. The orphaned logs had leaders after 1.1 s, but for two seconds a third of the calls were served, and the nine boxes that were left had almost no CPU to catch up with.
The sites die 2 s into the load, when this map is slow even with no fault. A run in which they die later would part the two.

**An attempt to reproduce it.** Five boxes, their gateways and the generator shared four cores, and two sites died 8 s into that load. One run each:

| tries offered a second | served in the second of the deaths | recoveries that failed | the generator's lag before the deaths, ms |
|---|---|---|---|
| 2,500 | 1,013 | 0 of 26,730 | 7 |
| 3,100 | 771 | 1,082 of 34,709 | 148 |
| 3,500 | 1,006 | 19,510 of 49,746 | 266 |

With time to spare, the deaths cost half a second and no call. The other two runs were overloaded before any site died, so they do not show this bug. That fits a lack of CPU, and does not prove it. No fix was tried.

**In the simulator.** It now plays the deaths on 15 boxes, with the shipped timers, the real admission and a fixed cost for each try. This is the longest wait, in seconds, from one seed each:

| the load, of what the nine boxes can do | 80% | 90% | 97% | 100% |
|---|---|---|---|---|
| whoever returns after a refusal ranks last, as in the product | 2.8 | 3.0 | 4.1 | 7.1 |
| they rank with newcomers | 1.9 | 2.0 | 2.0 | 6.6 |

So the backlog of the elections drains only by what the boxes can spare, and those who were refused bear all of it. No wait reached 10 s, but there a try is one call, and a refusal is free.
We kept the ranks. They are what lets newcomers be served at once after an overload, and at full load the other choice gains little.

**Cost.** Those people try again. The checker found no wrong answer or count.

**Test.** `two_sites_die_and_all_are_served_by_boxes_that_are_just_full` allows 5 s, and is expected to fail. Five real boxes on one machine [do not show it](../the-storm-on-the-world-map.md). `workloads/storm-and-return.toml` does, in [the rehearsal](../../bench/rehearsal/README.md).
