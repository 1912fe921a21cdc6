# A deletion said `no_account` of a name between two fleets

**How it showed.** An independent review read it. An enrollment is cut off once its name has left the old fleet. A token with the scope `delete` then deleted nothing, and `batch --resume` took the answer as final.

**Cause.** That scope cannot bring a bare count into the new fleet, and the libraries stopped there.

**Fix.** They delete the name in the new fleet.

**Cost.** None.

**Test.** The case `a_name_that_has_left_with_no_record_and_not_arrived_is_deleted`.
