# A call that was cancelled before it began got the result of the one before

**How it showed.** An independent tester of the clients found it, in Kotlin, with no fault. One `replaceKey` ended as `Changed`, and the next was cancelled before its coroutine ran. `mayBeCommitted` was true, the first call's receipt came back,
and `resume` said `Changed`. The app would have uploaded its backup under a key that was never sent. Swift shares the code.

**Cause.** The library never hears of such a call. It took the question `mayBeCommitted` to mean that the call before had lost its outcome.

**Fix.** Once the app has asked `mayBeCommitted`, the receipt marks no write as the latest, so `resume` says `Unknown`, for an earlier change. And a repeat of a write that had ended asks for the present version before it reports success.
Neither depends on which call the app meant, or on what else it has read.
To have the wrappers report each call or each outcome would not do: a coroutine that is cancelled early never reaches them, and `withContext`, or a dropped task, can lose an outcome after they return.

**Cost.** Such a call still counts as `Unknown`, though nothing was sent. After any cancel and a restart, `resume` reports a write that took effect as an earlier change, where it could often have said `Changed`.
A repeat after a cancel may wait for one more commit, which was not measured.

**Test.** `a_call_that_is_cancelled_before_it_begins_does_not_get_the_result_of_the_one_before` in `clients/cases/native.py`.
`a_write_that_is_made_again_after_a_lost_outcome_does_not_claim_a_record_that_is_gone` and the next in `crates/client/tests/virtual_time/driver.rs`.

**Review.** The first fix guessed which call was meant from whether the app had read `receipt`, and mended only the receipt. A second independent tester broke it twice, with no fault.
After such a cancel, the same write heard `Enrolled` or `Changed` although another device had undone the first, and nothing was written. And a call that was cancelled while it waited behind another still got that one's result from `resume`.
The fix above replaced it. That tester also found that [a cancel could spend a warning](cancel-spends-the-warning.md).

A third independent tester judged the changed test, `the_watch_has_the_receipt_of_a_write_whose_call_was_dropped_or_whose_outcome_was_lost`, wrong before and as strict now.
That tester ran 262 Kotlin histories, with 989 early cancels, and 1,570 stories of racing resets, with no false `changed`, but found that [a cancel could revive a `Wrong`](cancel-revives-a-wrong.md).
