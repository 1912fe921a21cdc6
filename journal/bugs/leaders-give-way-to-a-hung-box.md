# Leaders gave way to a box whose disk was hung

**How it showed.** One box of five was 80 ms from the others, and its disk hung. The other four were well, and 380 ms from each other. Leaders stepped down 30 times in 45 s, and 410 of 473 calls failed.
An independent tester found it, while attacking [a related fix](leaders-give-way-to-no-better.md). Nothing was lost.

**Cause.** A box offered to lead by its links alone. Each leader gave way to it, and it never stood.

**Fix.** A box that waits for its disk, or is about to stop or to save its tables, makes no offer.

**Cost.** None is known. A box that has no seat still offers. The tester's short rebuild did no harm, and a long one was not tried.

**Test.** The simulator's `no_leader_gives_way_to_a_box_whose_disk_hangs`.
