# An eleventh write in doubt drops the first from the receipt

**How it showed.** A gateway holds back eleven resets of one phone, which restarts between them, and then delivers the first. `resume` says `Refused` for `Overtaken`, with no news, so the app asks for the old password. That costs one guess, and no key.
An independent tester found it in TypeScript and Kotlin, while attacking [the news](partly-done-hides-the-password.md). With ten, the app hears of the right one.

**Cause.** A receipt holds ten writes, and drops the oldest. The result is true of the latest write, but the phone takes its own first one for another device's. The guide said that a `resume` made room, and it makes none while all ten may still arrive.

**What was weighed.** A longer receipt only moves the limit, and each entry costs a commit to recall. To refuse an eleventh write would refuse for ever if the ten were really lost.
A mark that an entry was dropped would turn the result into `Unknown`, and would not say which password to ask for.

**Fix.** [One bookmark](../one-bookmark.md) keeps the range of versions in doubt, and no list. If the record has moved and the last write did not move it, the app hears `MaybeChanged`, and names no password.

**Test.** `whichever_of_twelve_resets_in_doubt_arrives_the_old_password_is_not_tried` in `crates/client/tests/virtual_time/bookmarks.rs`, and the random stories.
