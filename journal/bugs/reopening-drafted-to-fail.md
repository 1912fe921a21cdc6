# A reopening was drafted to fail while a new chip caught up

**How it showed.** After a power cut between a new chip's getting the secrets and its swap, the first order named that chip and failed, so custodians met twice. It also warned of an abandoned history, falsely.
An independent tester of the operator's tools found it.

**Cause.** The draft left out such a seat only after an objection. And the marks of a chip that has none read as a late era.

**Fix.** The draft leaves out a seat that every up-to-date report shows changing hands, if the order keeps its copies and its exactness. Missing marks are no witness. Reports show only log 0, so a swap that has ended there and not in another log still takes a second order.
The simulator met that (seed 30, hostile, with amendments). It allows a second signing only if no sound box with a say has a copy that the order names.

**Cost.** None.

**Test.** `a_chip_with_no_marks_is_no_witness_of_another_history`. `no_order_rests_on_a_copy_that_only_a_seat_which_changes_hands_has` has the seat.
