# An acknowledgement waited for a call, and dropped its receipt

**How it showed.** An independent review, in Kotlin on a real fleet. The app called `acknowledge` for one result while a change of password was running, and was killed before it showed the change's. The old password then cost a guess. Swift shares that code.

**Cause.** `acknowledge` queued behind the call, and so spoke for an outcome that nobody had seen.

**Fix.** It does nothing while a call is running or waiting, as in TypeScript. That call acknowledges the one before it anyway.

**Test.** `an_acknowledgement_during_a_call_is_not_for_that_call` in `clients/cases/native.py`.
