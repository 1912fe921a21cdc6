# A chip was retired on the vote of a box that had only just started

**How it showed.** In seed 33 of the simulator's resizings from five boxes, at `93cd98a2`, four logs had no leader for 30 s. It looked like a step down to three seats during a partition, and was neither.

**Cause.** Four logs had added a fourth seat, and log 0 had yet to. A later order gave that seat to a new chip. That is safe only if the other three boxes vote, and one of them had restarted 40 ms before.
A box was taken to vote if it was linked and had not asked to join. This one's request was still on its way. So the chip was retired, and four logs had two votes of four.

**Fix.** A box counts only once its link has been open, and free of such requests, for a second. A box that dies unnoticed in the instant of the decision can still cost a bare majority.

**Cost.** The vault closed. The run showed no loss.

**Test.** `no_chip_is_retired_on_the_vote_of_a_box_that_has_only_just_started`. With the fix, seed 33 ran the same course up to that decision, and passed.
