# A token that could only enroll destroyed a key in mid-move, with no event

**This is open in part:** see *What is left*.

**How it showed.** In an independent review, an account had left the old fleet, and its phone had died. A token with the scope `enroll` then enrolled over the parked copy, which was the only one. Parking over it, or moving the bare name in or out, did the same and made no event.

**Cause.** A name with a parked copy counts as vacant, since most such copies are left over from moves that never got further.

**Fix.** An eviction needs a scope that could lock or delete the account anyway, and shows as `erased`. Any other enrollment hears `exists`. The command carries that right, so a host gains nothing by holding one back.

**What is left.** A sign-in has such a scope. So an app that does not name the predecessor hears `no_account`, and its enrollment evicts the copy. The new fleet cannot tell that from [a lost fleet](../../docs/runbook.md#a-lost-fleet), where it must succeed. An order that declares the predecessor gone would tell them apart, and is not built.

**Cost.** One byte in the log for each enrollment.

**Test.** `only_a_token_that_could_lock_the_account_evicts_a_parked_record_and_the_feed_shows_it`, and `only_the_predecessors_own_voucher_brings_the_one_record_that_it_names_into_force`. `a_move_that_was_cut_off_outlasts_an_enrollment_by_an_app_that_names_no_predecessor` is expected to fail.
