# Submitting a reopening again failed

**How it showed.** The second `order submit` failed although the vault served in that era, and advised a new order.
An independent review found this bug.

**Cause.** It demanded that some box take the order, and all had reached its era.

**Fix.** If a box that the order names [is in the order's era](submit-misleads.md), `submit` goes on to wait for service.

**Cost.** None. It cannot tell this order from a rival for the same era, as before.

**Test.** `a_reopening_may_be_submitted_again`.

**Review.** An independent review found that this fix undid part of [another](reopening-ignores-survivors.md). Any box's commit in the order's era passed for "under way", and switched off the check of commits.
With three machines restored to the era before, `submit` carried out an order that discarded all that the survivors had served since. Now only the boxes that the order names count, so a repeat after all of those have restarted is refused.
The test is `a_survivors_commit_in_the_orders_own_era_does_not_pass_for_the_order_being_under_way`.
