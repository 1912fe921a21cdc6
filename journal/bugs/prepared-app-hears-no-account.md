# A prepared app heard `no_account` for an account that had moved

**How it showed.** An app with only the old fleet's file showed its password screen, and another device moved the account. The right password then heard `no_account`, and so did an erasure. An independent tester found this bug.

**Cause.** Only the answers to an `open` asked whether the name had left. A `finish` with an earlier ticket did not.

**Fix.** That is asked in one place, through which every request's `no_account` passes.

**Cost.** None. An old fleet that runs 0.2.0 still says `no_account`.

**Test.** `an_old_app_that_was_prepared_before_a_move_hears_that_the_account_has_moved`.
