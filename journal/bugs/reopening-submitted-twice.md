# Submitting a reopening again failed

**How it showed.** The second `order submit` failed although the vault served in that era, and advised a new order.

**Cause.** It demanded that some box take the order, and all had reached its era.

**Fix.** If a signed report shows a commit in the order's era, `submit` goes on to wait for service.

**Cost.** None. It cannot tell this order from a rival for the same era, as before.

**Test.** `a_reopening_may_be_submitted_again`.
