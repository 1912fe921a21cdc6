# The old fleet said `locked` of an account that had moved

**How it showed.** By reading. A deletion sent to the old fleet alone was answered `locked`, while the key lived on in the new one. It also ended the old fleet's vouchers, so a move that had been cut off could not be finished.

**Cause.** A name that has left has no record, and a deletion locks any such name.

**Fix.** The old fleet refuses to delete it, and answers that the account has moved. That costs nothing.

**Test.** `only_the_predecessors_own_voucher_brings_the_one_record_that_it_names_into_force`.
