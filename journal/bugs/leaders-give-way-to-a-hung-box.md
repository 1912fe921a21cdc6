# Leaders gave way to a box whose disk was hung

**This is open in part:** see *What is left*.

**How it showed.** One box of five was 80 ms from the others, and its disk hung. The other four were well, and 380 ms from each other. Leaders stepped down 30 times in 45 s, and 410 of 473 calls failed.
An independent tester found it, while attacking [a related fix](leaders-give-way-to-no-better.md). Nothing was lost.

**Cause.** A box offered to lead by its links alone. Each leader gave way to it, and it never stood.

**Fix.** A box that waits for its disk, or is about to stop or to save its tables, makes no offer.

**Cost.** None is known.

**What is left.** A second independent tester reran the case, and no call failed. But a box that has no seat still offers. With an empty disk whose syncs took 2.5 s, on the same links, 305 of 373 calls failed, as they did before the fix.
It could offer only once it is seated. That was not built: offers also order the candidates of an election, and the host does not know its seats, only whether it serves, which no box does in a vault with no leaders.

**Test.** The simulator's `no_leader_gives_way_to_a_box_whose_disk_hangs`. `no_leader_gives_way_to_a_box_that_has_no_seat` is expected to fail.
