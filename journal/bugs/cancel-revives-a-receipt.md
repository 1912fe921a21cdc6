# A call that was cancelled before it began got the result of the one before

**How it showed.** An independent tester of the clients found it, in Kotlin, with no fault. One `replaceKey` ended as `Changed`, and the next was cancelled before its coroutine ran. `mayBeCommitted` was true, the first call's receipt came back,
and `resume` said `Changed`. The app would have uploaded its backup under a key that was never sent. Swift shares the code.

**Cause.** The library never hears of such a call. It took the question `mayBeCommitted` to mean that the call before had lost its outcome.

**Fix.** An app reads `receipt` once it has acted on a call. If it asks `mayBeCommitted` after that, the receipt marks no write as the latest, so `resume` says `Unknown`, for an earlier change.
To have the wrappers report each outcome as delivered would not do: `withContext`, or a dropped task, can lose it after they return.

**Cost.** Such a call still counts as `Unknown`, though nothing was sent. An app that reads `receipt` before `mayBeCommitted` hears of an earlier change where it could have heard `Changed`.

**Test.** `a_call_that_is_cancelled_before_it_begins_does_not_get_the_result_of_the_one_before` in `clients/cases/native.py`.
