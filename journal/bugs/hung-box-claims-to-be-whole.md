# A box with a hung disk kept a damaged majority from serving

**How it showed.** An independent review found it by reading. In the simulator two boxes of three restart with the same bad pages, while the third's disk hangs. Nobody was served. Had the third been dead, all other accounts would have been.

**Cause.** A box tells its peers from memory that it has no hole. Peers with holes do not vote while anyone offers more, and the hung disk lent nothing.

**Fix.** While its disk hangs, a box tells them that it is unchecked. That offers nothing, and proves no loss.

**Cost.** None.

**Test.** `pages_that_only_a_hung_disk_has_do_not_keep_the_other_boxes_from_serving`.
