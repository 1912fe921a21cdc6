# Boxes whose seats were removed stopped a reopening

**How it showed.** A fleet went from ten seats to five, and the old machines still ran when it closed. `reopen` refused, took the true copies for an abandoned history, and advised stopping the boxes that held them.
An independent review found it. It was never released.

**Cause.** The check looks for a commit that a majority has not heard of. It counted every box that answered against the majority of the smaller fleet.

**Fix.** It counts only boxes that have seats. Any box is still a witness to a commit.

**Test.** `boxes_whose_seats_were_removed_are_no_sign_of_another_history`.
