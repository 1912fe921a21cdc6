# After `PartlyDone`, an app can ask for a password that is gone

**Open.** No fix has been built.

**How it shows.** A change of password takes effect unheard. The person then tries a reset, which is lost on its way, and the app restarts. `resume` says `PartlyDone` and then `NotYet`, so the app asks for the old password, and that costs a guess.
An independent tester found it in TypeScript and Kotlin, while attacking [the fix that brought it](earlier-change-of-a-live-change.md). At `025ebe6` that try was refused, and cost nothing.

**Cause.** `PartlyDone` does not say whether a key or a password was replaced, and the entry that guarded the old password is struck. The random stories miss it, since on `PartlyDone` they read the true password from the vault.

**Why the fixes stay.** [The bug that they mend](not-yet-hides-a-change.md) cost a guess too, and could hide a new key from the app for good.

**A fix to try.** Let the result say which write took effect, as [a related bug](a-change-that-never-left.md) also needs, and let the stories learn only that. To give `PartlyDone` only for a new key mended this story for the tester, but by reading two changes in a row would then point to the wrong one.

**Test.** `an_app_is_not_sent_to_the_password_that_a_partly_done_receipt_has_replaced` in `crates/client/tests/virtual_time/repeats.rs` is expected to fail.
