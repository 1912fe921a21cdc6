# The target on separate machines, a fourth time

**Problem.** [The last runs](the-target-a-third-time.md) were of a build before 0.3.0. Since then a commit has lost a sync, the exchange has moved to vectors, elections are quicker, and a box votes before it has read its disk.
Each was measured on one machine, where boxes, gateways and the load share 32 cores. That holds half of peak on 45 boxes, and a third of the storm. It cannot give a box its own disk, page cache or network.

## The questions

They were written before any machine was borrowed.

1. **The storm** is 75,000 tries a second, half of them wrong, on 15 boxes of two cores with two sites down, on the world map. Does any call fail, what is the p99, and what is the limit?
   On the same machines: what is served at three times a limit, and when is it calm again? Does any second serve under half, when links break or sites are lost at peak? Are 20,000 enrollments or 10,000 changes a second served beside peak?
2. **Peak on the world map, with a machine for each of 45 boxes,** calm and as sites die and return: what are the p99, the failures and a box's CPU?
   With large, cold disks: how soon does a killed box vote, is the p99 within 10% of calm while a site reads its disks, how much memory does a box take, and what does a rolling restart cost?

The storm needed 15 boxes, 23 gateways and 35 load machines last time, and those were barely enough. The second question needs 45 boxes, 13 gateways and 21 load machines. So 79 machines of four cores and a small judge answer both.
