# A seat was handed over or removed on the vote of a box that had just died

**How it showed.** An independent tester had one box of five down. Another lost power half a second before the new chip for `seats --replace` started. The old chip was retired all the same, and nothing could reopen the vault. Release 0.2.0 has it too. The test for it showed that the removal of a seat had the same gap.

**Cause.** Only an amendment that retires a chip waited for the other boxes to answer once more. The two steps that the fleet takes by itself went by words up to 2 s old.

**Fix.** All three go through `poll_the_rest`. A box that dies after its answer is a fault that comes after the change, as far as anyone can tell.

**Cost.** Each such step waits for one more round of inventories, which is up to 0.6 s and a round trip.

**Test.** `no_seat_is_handed_over_or_removed_on_the_vote_of_a_box_that_has_just_died`.
