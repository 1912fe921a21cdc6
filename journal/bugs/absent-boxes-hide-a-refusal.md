# Boxes that were down hid the others' refusal

**How it showed.** An independent review submitted a change of seats just after a founding, with the new machines listed and not yet started. `submit` failed at once with "it is down".

**Cause.** The tool explains a failure, and decides whether to offer the order again, by the commonest error. The running boxes had only said that it was a second too early.

**Fix.** A refusal counts for more than any number of boxes that are away.

**Test.** `a_refusal_counts_for_more_than_any_number_of_boxes_that_are_away`.
