# A box that was far behind never caught up while a small fleet grew

**How it showed.** In seed 2040 of the simulator's resizings from three boxes, one of six new boxes never got one log, and so no seat was added. That was one of 300 fresh seeds.

**Cause.** A box loads a log anew once four peers lack its next block, or all if it has fewer. It counted its links, which include new boxes, but asked only the three that had seats.

**Fix.** It waits only for the peers that it asks.

**Cost.** The fleet served, but could not grow. A seated box could be stranded in the same way.

**Test.** `a_box_that_is_far_behind_catches_up_while_new_boxes_wait_for_their_seats`.
