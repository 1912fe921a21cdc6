# Writes and recoveries lost four races to one steady writer

**How it showed.** Independent reviews had one device rewrite a record again and again, with no fault. About one in 650 of a second device's writes was refused, and so were recoveries on a link of 700 ms. Neither cost a guess.

| cause | fix |
|---|---|
| A write with its turn could lose to one that was already on its way. It had not renewed its place, so the next turn was nobody's, and it lost again in the same way. | It renews its place in the same batch. |
| Writes rested for 0.8 s, which that link and two commits outlast. | A rest that follows one which was too short lasts 1.6 s. |
| A rest that was asked for during a write could not be renewed after it. With only the fix above, 15 recoveries of 108 were still refused. | It can, once. |

Lengthening every rest was dropped: each replayed recovery would hold up all writes in line for twice as long.

**Cost.** A write can wait up to 2.4 s at one version for a recovery whose phone has gone. A link of over about 1.3 s still loses to a steady writer, by arithmetic.

**Test.** `a_write_that_loses_its_turn_to_one_on_its_way_has_the_next_however_far_its_box_is` and `a_rest_that_was_too_short_for_a_recovery_is_followed_by_a_longer_one`.
