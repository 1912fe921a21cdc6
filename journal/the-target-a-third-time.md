# The target on separate machines, a third time

**Problem.** [The last runs](the-target-again.md) missed peak, a site's death, a rotation and the world map's storm, and [large disks](limit-and-size-at-scale.md#3-large-disks) missed their p99 and the rebuild.
Boxes, gateways and phones have been changed since for each of those, and measured at a fraction of the load or with files in memory. 32 cores cannot hold the whole load.

## The questions

They were written before any machine was borrowed. The fleet is 15 boxes of two cores, with aged accounts.

1. At peak on the three maps, is each site's p99 within 30 ms of its limit? Does a site's death add at most 130 ms to the worst window on the even map? Does a rotation add at most 10%?
2. In the storm and the sites' return, on the world and the even map, is the p99 under 1 s, with no failure and no false `no_majority`?
3. On large disks, is the p99 at peak within 10% of that with a million accounts, and does a wiped site rebuild at 200 MB/s a box? How much memory does a box take, and how soon does a killed one vote?

Each box needs a machine of its own. The storm gets the last runs' 23 gateways, and 35 load machines in place of 45, since the generator is cheaper. Those that peak does not need are given back after the storms.
