# A busy leader made a box report records as unavailable

**How it showed.** Boxes sometimes logged `records_unavailable` although no key was lost. In the simulator, a box that was catching up did so whenever its leader's store stalled for some seconds.
It began as a lead in an earlier review, and a developer reproduced it.

**Cause.** Its snapshot named records that had been replaced since. [It kept quiet](gives-up-records.md) only if its leader called them superseded, and a lender whose store is busy says nothing. So silence counted as a loss.

**Fix.** The leader's word still decides if it has answered. If it has not, another box's word will do.

**Cost.** While its leader is silent, a lying host can keep that line out of a box's log. It changes nothing else: the box still counts the records in `unavailable_records`, asks for them, and raises `TooFewCopies` after two minutes.
That count can still be above zero for a moment while a box catches up.

**Test.** The simulator's `nor_does_it_if_a_peer_is_too_busy_to_lend`. We did not see this cause on real boxes, and there may be others.
