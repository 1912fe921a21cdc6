# A release was called retired though a TPM with the secrets still unsealed for it

**How it showed.** An independent review retired a release while a box was off whose seat was being added. It had the secrets, and no vote yet. `submit` named no seat.

**Cause.** The tool waited only for the seats that vote. The warning before a new format had the same gap.

**Fix.** Both go by every chip that has a vote or is to get one.

**Cost.** A chip that is still blank is named too, since no report shows that it is.

**Test.** `a_retirement_names_a_seat_that_is_still_to_be_added`.
