# After a change that never left, `resume` could point to its password

**How it showed.** The tester's script for [a related bug](earlier-change-of-a-live-change.md) showed it in Kotlin. A new key took effect unheard. A change of password was then cut off while it recovered the key, before its write left.
After a restart, `resume` said `Unknown`, for `EarlierChange`. The guide had the app ask for the new password, and that cost one guess. The old password still got the key. TypeScript had the same rule.

**Cause.** The receipt has one entry, which is not marked as the latest. So it is after a repeat of that very write is cut off, and the same result must serve both. It does not say which write took effect.

**Fix.** The result comes with news of which write took effect, as for [a related bug](partly-done-hides-the-password.md), which has the design and the cost. A change that never left has no entry, and so is never named.

**Test.** `an_app_is_not_sent_to_the_password_of_a_change_that_never_left` in `crates/client/tests/virtual_time/repeats.rs`, its twin in TypeScript, and `a_receipt_does_not_answer_for_a_later_change_that_never_left`, which all clients run.
