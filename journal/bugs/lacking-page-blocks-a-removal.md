# A stolen box's seat cannot be removed while the others lack a page

**Open.** No fix was built.

**How it showed.** An independent tester spoiled one page on the four boxes that stayed. The runbook's order for a theft with no machine at hand, `seats --from-here --remove`, was then refused, even after `rotate`. `new-chip` still retires the chip.

**Cause.** A change of seats needs [a majority of whole copies](../wholeness.md). Only `new-chip` has an exception for a box that is down.

**Left to try.** The same exception for a removal, in the tool, at the order and at each step. A removal beside a lacking page [has lost keys](retirement-erases-the-last-copy.md) before, so that needs its own round of testing.

**Test.** `a_stolen_boxs_seat_is_removed_though_the_others_lack_a_page` is expected to fail.
