# A `wrong` that `resume` had reported was said again

**How it showed.** A write ended as `unknown`, and `resume` on the same `Account` said `wrong`. Another device then made that password the right one. The same write heard `wrong` again, untried. No guess was spent.
An independent tester of the clients' fixes found it, in Kotlin and TypeScript.

**Cause.** `resume` took the try out of the receipt, but left it in doubt, so the same request took it up again.

**Fix.** A try that `resume` reports as `wrong` is settled, in every client.

**Cost.** To type the same wrong password after that is another guess, as after any `wrong`.

**Test.** `a_wrong_that_resume_has_reported_is_not_said_again_of_a_later_record` in `crates/client/tests/virtual_time/repeats.rs`, and its twin in TypeScript's `repeats.test.ts`.

**Review.** Another tester reran that script, and about 40 more stories, in Kotlin and TypeScript. No answer was wrong.
