# After a cancel, the right password heard an old `Wrong`

**How it showed.** An independent tester of the clients' fixes found it, in Kotlin, with no fault. A password was wrong, another device made it the right one, and some call was cancelled before it began. The password then heard `Wrong` again, untried.
A first fix made that `Unknown`, but for as long as that `Account` lived.

**Cause.** The app asked the *account* whether "the" cancelled call may be committed. The library never hears of a call that is cancelled before it begins, nor of an outcome that the language drops on its way to the app.
So the two looked the same, and it put the last try in doubt again. [The](cancel-revives-a-receipt.md) [other](cancel-drops-the-receipt.md) [bugs](cancel-spends-the-warning.md) of cancelling began there too.

**Fix.** The app takes a *watch* before it launches a call, and asks that. If no call has begun since, nothing that was settled is put in doubt again, and the cancelled call is `Refused`. The first fix is gone.
A `Wrong` that really was lost is given by the repeat, as after any `Unknown`, [and says if it is outdated](repeat-says-an-old-wrong.md). The same password is then a new try. TypeScript loses no outcome, and needs no watch.

**What stays.** An outcome can still be lost, so what it settled is still kept to be put back. A call that never began tells nothing of its request, which may have been a repeat or a `resume`.
So it is `Unknown` while anything is in doubt, it takes the mark of the latest write off the receipt, and a new `Account` still needs the stored receipt. The check that a repeated write's record is in force also covers an app that shares one watch among calls.

**Cost.** `mayBeCommitted` has moved from `Account` to `Watch`, so Kotlin and Swift apps must change. A watch that is taken after its call would say `Refused` of one that had ended.

**Test.** `a_password_that_has_become_right_since_a_cancel_gets_the_key` and its two neighbours in `crates/client/tests/virtual_time/driver.rs`, and `a_call_that_is_cancelled_before_it_begins_leaves_the_one_before_settled` in `clients/cases/native.py`.

Two tests changed. They had one history, and one demanded the key where the other demanded `Unknown` and no new try. Each now says which call was cancelled. The first still demands the key at once.
The second still demands no new try and no plain `Wrong` while the app has not heard, and now the key once it has.
