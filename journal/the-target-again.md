# The target on separate machines, again

**Problem.** [The first runs](the-target-at-scale.md) missed the storm and peak, and gave no figure for a rotation. Boxes, gateways and phones have been changed since, for what those runs showed. 32 cores still cannot hold that load.

## The questions

They were written before any machine was borrowed. The fleet is 15 boxes of two cores, with aged accounts.

1. Is the storm's p99 now under 1 s, on the even and the world map, also while the dead sites return?
2. Does the fleet take 20,000 enrollments a second on both maps?
3. What are the waits at peak on the three maps, and what does a site's death add?
4. What do a rotation, and a million deletions, add to the waits at peak?
