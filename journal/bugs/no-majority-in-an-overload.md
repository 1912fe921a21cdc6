# Apps were told of no majority in an overload

**How it showed.** In heavy overload, thousands of apps heard `no_majority` from a fleet that had one. Our own overloads did not bring that back, so these causes are from reading, and there may be others.

**Cause.** A gateway passed on one box's `no_majority` when it had no retry to spare for another box. It also said so when one box was catching up, and the others were too busy to answer pings in time.
A later reading found a third way: busy boxes shed a call until the last that it could try was one without a majority.

**Fix.** All are now `overload`.

**Test.** `nobody_hears_of_no_majority_because_one_box_catches_up_while_the_others_are_busy`, and `a_call_that_was_shed_until_it_came_to_a_box_without_a_majority_hears_of_an_overload`.
