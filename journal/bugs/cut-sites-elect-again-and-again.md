# A status went unserved among three connected sites

**How it showed.** In the simulator, on graph 5192 of the cut links between five boxes, one log had no leader for 9 s, though three sites were connected.

**Cause.** Only two boxes had a log that could win, and they reached each other through the third. Of two boxes that stand at once, one withdraws, but it did so only for a rival that is fit to lead. Neither was.
So only their jitter kept them apart, and in this seed it failed five terms in a row.

**Fix.** A candidate withdraws for any rival that it reaches, directly or by a detour. That still leaves out a deaf box, which asks again and again and never wins.

The table counts the 2,778 graphs that have one hub, by how long after the cut that hub was last not ready, to half a second.

| | up to 2 s | 2.5 to 3.5 s | 4 to 5.5 s |
|---|---|---|---|
| before | 2,620 | 139 | 19 |
| after | 2,616 | 162 | 0 |

**Cost.** A wait. The run showed no loss and no wrong answer.

**Test.** `two_boxes_that_find_each_other_unfit_do_not_split_the_vote`. The seed that showed it passes with this fix alone.
