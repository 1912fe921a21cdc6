# A repeat called a password wrong that had become right

**How it showed.** A review suspected it, and a test showed it in both clients. A try was counted as wrong, and ended as `unknown`. A change or a reset then made that password the right one. The person typed it again, and heard `wrong`.
They would have gone on to spend guesses on others.

**Cause.** A repeat gives the first try's result, and nothing said which record that was about.

**Fix.** A repeat that recalls a `wrong` asks for the present version. If that is above the lowest under which the try was sent, the `Wrong` is *outdated*, and the app says so. The same password is then a new try, as after any `Wrong`.
It goes by the lowest, since a try may be counted on one version and sent again under the next.

The repeat cannot do better by itself. To try the password on the new record is a second verdict, which must be counted if it is wrong (promise 1), and the app has offered the repeat as free.
Nor may a box say whether the password has changed: a reset would then test one. So the person is told, and decides.

**Cost.** Such a repeat waits for one more commit, which was not measured. `Wrong` has a second field. It is also set if only the key was replaced.

**Test.** `a_repeat_does_not_call_a_password_wrong_that_has_become_right` in `crates/client/tests/virtual_time/repeats.rs`, its twin in TypeScript, and a case that all clients run.
Rust's random stories now demand that any other `Wrong` was true at some time during its call.
