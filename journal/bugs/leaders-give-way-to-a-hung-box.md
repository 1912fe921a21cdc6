# Leaders gave way to a box whose disk was hung

**How it showed.** One box of five was 80 ms from the others, and its disk hung. The other four were well, and 380 ms from each other. Leaders stepped down 30 times in 45 s, and 410 of 473 calls failed.
An independent tester found it, while attacking [a related fix](leaders-give-way-to-no-better.md). Nothing was lost.

**Cause.** A box offered to lead by its links alone. Each leader gave way to it, and it never stood.

**Fix.** At first, a box that waited for its disk made no offer. But one that had no seat still did: with an empty disk whose syncs took 2.5 s, on the same links, 305 of 373 calls failed.
Now a leader is judged against [the fleet's median cost](../one-cost.md), which no single box can move far, and hands its log to a named follower that has a vote and keeps up.

**Cost.** None is known.

**Test.** The simulator's `no_leader_gives_way_to_a_box_whose_disk_hangs` and `no_leader_gives_way_to_a_box_that_has_no_seat`.
