# Kotlin reported a cancelled call as refused although it took effect

**How it showed.** A coroutine was cancelled just after `replaceKey` had ended. Its result was dropped and `mayBeCommitted` was false, so the app went on with a key that the vault no longer held.
An independent review found this bug.

**Cause.** `mayBeCommitted` said whether the call was in doubt, and a call that has ended is not. A `prepare` or a `status` cleared it too. Swift loses a result in the same way if the app drops a task that has ended.

**Fix.** It is also true if the latest call ended with an effect, and `prepare` and `status` leave it alone. Only an app that has had no result reads it, so reading it puts that
call's attempt back in doubt. The same call, made again, then recalls it and gives its result at no cost, as after any `Unknown`.

A stored "last outcome" would have been simpler, and false for a call that was cancelled before it began.

**Cost.** In Kotlin and Swift an `Account` keeps its last attempt, with the stretched password, until the next call or until it is closed. It keeps none for a right `recover`.

**Test.** `a_call_that_is_cancelled_as_it_ends_is_unknown_and_gives_its_result_again_at_no_cost` in `clients/cases/native.py`, and `a_write_whose_outcome_never_reached_the_app_gives_it_again_for_nothing` in `repeats.rs`.

**Review.** An independent review read it, and found nothing that costs a guess. A call that is cancelled before it begins reads as `Unknown` if the one before had an effect, which errs on the safe side. [Its receipt did not.](cancel-revives-a-receipt.md)
