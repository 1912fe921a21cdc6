# After a change that never left, `resume` can point to its password

**Open.** No fix has been tried yet.

**How it showed.** The tester's script for [a related bug](earlier-change-of-a-live-change.md) showed it in Kotlin. A new key took effect unheard. A change of password was then cut off while it recovered the key, before its write left.
After a restart, `resume` said `Unknown`, for `EarlierChange`. The guide has the app ask for the new password, and that cost one guess. The old password still gets the key. TypeScript has the same rule.

**Cause.** The receipt has one entry, which is not marked as the latest. So it is after a repeat of that very write is cut off, and the same result must serve both. It does not say which write took effect.

**A fix to try.** Let the result say what kind of write took effect, and let the receipt say that a new write began, and not a repeat.

**Test.** `an_app_is_not_sent_to_the_password_of_a_change_that_never_left` in `crates/client/tests/virtual_time/repeats.rs` is expected to fail.
