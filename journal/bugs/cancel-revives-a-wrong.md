# After a cancel, the right password heard an old `Wrong`

**How it showed.** An independent tester of the clients' fixes found it, in Kotlin, with no fault. A password was wrong, another device made it the right one, and some call was cancelled before it began. The password then heard `Wrong` again, untried.

**Cause.** The library cannot tell which call a cancel was for, so it puts the last try in doubt again. [The earlier fix](cancel-revives-a-receipt.md) checked the age of a repeated success, and not of a repeated `Wrong`.

**Fix.** Such a repeat asks for the present version too. If the record has been replaced, it is `Unknown`, for `Overtaken`. TypeScript loses no outcome, and so revives no try.

**Cost.** The repeat waits for one more commit, which was not measured. Once the record is replaced, that request stays `Unknown` on that `Account`, even if its password is right, and a new `Account` must try it.
The first `Wrong` may really have been lost, and the password may still be wrong, so a new try would charge one typo twice.

**Test.** `a_wrong_try_that_is_made_again_after_a_lost_outcome_does_not_speak_for_a_later_record` in `crates/client/tests/virtual_time/driver.rs`.
The next test there shows the cost, and is expected to fail.
