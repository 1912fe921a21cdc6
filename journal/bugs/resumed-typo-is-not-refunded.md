# A typo that `resume` reported was not refunded

**How it showed.** A write with a wrong password ended as `unknown`, and `resume` said `wrong`. The right password then succeeded, and the fleet's allowance did not get that typo back. The account's own count was right.
An independent tester of the clients' fixes found it, in Kotlin and TypeScript.

**Cause.** A right try named the wrong ones that the client had heard of from their own calls, and none that it had learned of by recalling a receipt's entry.

**Fix.** Those go on the same list, whether `resume` recalled them or a later try did.

**Cost.** None.

**Test.** `a_right_try_names_a_typo_that_resume_has_reported` in `crates/client/tests/virtual_time/repeats.rs`, and its twin in TypeScript.
