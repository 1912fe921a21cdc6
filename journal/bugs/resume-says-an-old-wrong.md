# `resume` called a password wrong that had become right

**How it showed.** An independent tester of the clients' fixes found it. A `replace_key` was counted as wrong unheard, and another device then set that very password. After a restart, `resume` and `--after` gave a plain `wrong`.

**Cause.** [The fix for repeats](repeat-says-an-old-wrong.md) left `resume` out.

**Fix.** `resume` asks for the present version too, and the `Wrong` is outdated if that is above the entry's. An entry has only the highest version that its try was sent against, so a flag now says that it may have been counted on a lower one. That `Wrong` is always outdated.

**Cost.** Such a `resume` waits for one more commit, which was not measured. Old receipts are still read, as if they had no such flag. An older client calls a receipt with the flag invalid.

**Test.** `resume_does_not_call_a_password_wrong_that_has_become_right` in `crates/client/tests/virtual_time/repeats.rs`, and its twin in TypeScript.
