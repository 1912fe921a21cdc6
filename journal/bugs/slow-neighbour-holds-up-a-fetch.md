# A box that caught up waited for a neighbour with a slow disk

**How it showed.** In the simulator's scene of a faulty minority, on ten boxes, seed 664 of 700 failed at `0eb9f2e5`. A sound box that had been cut off for 2 s served nobody 12 s later. Seed 510 had failed on an earlier tree, and was not traced.

**Cause.** Its only neighbour took up to 1.5 s over each read. The box asked that one first, and then twice turned other sites' blocks down for 4.5 s, so that the neighbour could import them. Peers were ranked by their links alone.

**Fix.** A peer whose [cost](../one-cost.md) is poor is asked late, and is not waited for. One that only rebuilds still is, or a site that had lost its disks would import everything once for each box.

**Cost.** Beside a slow neighbour, more bytes cross between sites.

**Test.** `a_box_that_catches_up_waits_for_no_neighbour_with_a_slow_disk`.
