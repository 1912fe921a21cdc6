# A cancel spent the one warning that the password may have changed

**How it showed.** An independent tester of the clients' fixes found it, in Kotlin. `resume` had said `NotYet`, and another device then changed the password. The next call was `Refused` for `Overtaken`, but a cancel lost that outcome.
The app offered to try again, and the password that it had been told still held cost a guess. Swift shares the code.

**Cause.** The client gives that refusal once. When an outcome was lost, it put back the attempt and the receipt, but not the warning.

**Fix.** It puts back the warning too.

**Cost.** If the cancel was of a later call that never began, the app is refused once more than it need be.

**Test.** `a_refusal_that_never_reached_the_app_is_given_again` in `crates/client/tests/virtual_time/repeats.rs`.
