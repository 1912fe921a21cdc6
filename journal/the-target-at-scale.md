# The target, on separate machines

**Problem.** The target's load has never been run. The most that 32 cores have served is [about 20,000 tries a second](cpu-on-the-new-store.md). By arithmetic the storm needs 18 to 36 cores for the nine boxes that stay, 10 for gateways and 15 for the generator.

## The questions

They were written before any machine was borrowed. The fleet is 15 boxes, of two cores with AVX-512 IFMA or four without, and its accounts are aged.

1. In the storm, with 75,000 tries a second, half of them wrong, and two sites down: is the p99 under 1 s, on the even map and the world map? Do boxes that return in the middle make anything worse?
2. Does the same fleet take 20,000 enrollments a second?
3. At peak, on the three maps, is each site's p99 within 30 ms of its limit? And with a site killed?
4. What does a rotation add to the p99 at peak, when boxes have cores and disks of their own?

The smallest fleet for that has a machine for each box, and about twice the cores that gateways and generators need on paper, since the network between the machines costs them CPU too.
