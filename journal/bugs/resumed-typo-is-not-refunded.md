# A typo that `resume` reports is not refunded

**This is open.**

**How it shows.** A write with a wrong password ends as `unknown`, and `resume` says `wrong`. The right password then succeeds, and the fleet's allowance does not get that typo back. The account's own count is right.
An independent tester of the clients' fixes found it, in Kotlin and TypeScript.

**Cause.** A right try names the wrong ones that the client has heard of from their own calls, and none that `resume` has reported.

**What is left to try.** Add that share to the same list. That was not built.

**Test.** `a_right_try_names_a_typo_that_resume_has_reported` in `crates/client/tests/virtual_time/repeats.rs` is expected to fail.
