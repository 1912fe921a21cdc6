# A chip was retired on the vote of a box that had just died

**How it showed.** Two boxes of seven were down. A third stopped 0.1 s before a `new-chip` order for a fourth arrived. The order was committed, and the vault closed. An independent review found this bug.

**Cause.** A box counted as voting while its link was open.

**Fix.** A box holds such an order until a majority of the chips that stay have answered [an inventory](../wholeness.md) that it sent after the order came. Otherwise it drops the order, and refuses the next offer.
A box that dies after it has answered is a fault that follows the order, which no check beforehand can rule out.

**Cost.** Up to a second for each `new-chip`.

**Test.** `no_chip_is_retired_on_the_vote_of_a_box_that_has_just_died`.
