# `resume` pointed to a password that it had found not to be in force

**How it showed.** An independent tester of the clients' fixes found it. A new key took effect unheard, and a later change of password was lost on its way. After a restart, `resume` said `Unknown`, for `EarlierChange`.
The guide then has the app ask for the new password, and that cost a guess. It came with [an earlier fix](not-yet-hides-a-change.md).

**Cause.** One result stood both for "the last write may be what took effect" and for "the last write has not, so far".

**Fix.** The second has an obstacle of its own, `PartlyDone`. The app resumes again, and goes by that result. `NotYet` would not do, as the app would never hear of the write that took effect.

**Cost.** Apps have one more obstacle to handle. The fix brought [another bug](partly-done-hides-the-password.md), whose fix replaced `PartlyDone`.

**Test.** `a_change_that_may_yet_arrive_is_still_in_doubt_after_word_of_an_earlier_one` in `crates/client/tests/virtual_time/repeats.rs`, and its twin in TypeScript.
`a_write_that_may_yet_arrive_does_not_hide_an_earlier_one_that_has` and its twin now demand the new obstacle, and the random stories learn from it as they did from the old one.
