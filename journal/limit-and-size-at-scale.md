# The limit, 45 boxes and large disks, on separate machines

**Problem.** Three figures are beyond 32 cores. They can find the limit of five boxes of one core, but not of the target's 15, which would leave too few cores for gateways and generators.
45 boxes at peak do not fit. And [the runs at size](a-billion-accounts.md) had one disk for all boxes, and a tenth of peak at most.

## The questions

They were written before any machine was borrowed.

1. How many tries a second do 15 boxes of one core serve within a p99 of 240 ms, beside release 0.1.0? Every box applies every try, so the gain may be less than at five.
2. What are the waits at peak on 45 boxes with aged accounts, calm and with a site killed?
3. On 15 boxes whose own disks are nearly full, at peak: how fast does a wiped site rebuild, how much memory does a box take, how does the p99 compare with a million accounts', and how soon does a killed box vote from a cold cache?

Each box needs a machine of its own. Gateways and generators get the cores that [the last runs](the-target-at-scale.md) showed them to need.
