# A box of an abandoned history needed a new chip, though it asked for an empty disk

**How it showed.** An independent tester restored stand-ins, so that they opened an era a second time. A box of the first opening [halted](abandoned-boxes-pass-for-ready.md), and its disk was emptied as it asked. In half the runs it then never got ready, and refused the next reopening.

**Cause.** Each opening begins at a random term, and a chip's marks never fall. If the abandoned opening had drawn the higher term, nothing of that era could raise them. So the box voted, and even led, with no mark for what it acknowledged.

**Fix.** A box follows no leader whose opening is below its marks. If its disk still has that history, it halts. If not, its chip promises the next era. That makes it an ordinary stranded box, which the others join unasked, and the new era's entries raise its marks.

**Dropped.** Lowering the marks would be the only way in which a chip forgets. Asking for a new chip costs an order for each box.

**Cost.** Calls wait about 2 s, once, as the fleet changes era.

**Tests.** `a_box_of_an_abandoned_opening_with_a_higher_term_needs_only_an_empty_disk`, on processes, and `a_box_follows_no_leader_whose_opening_is_below_its_marks_and_asks_for_a_new_era`.
