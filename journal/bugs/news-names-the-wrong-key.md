# An app that went by the news could back up under the wrong key

**How it showed.** An independent tester found it in TypeScript and Kotlin, while attacking [the fix that brought the news](partly-done-hides-the-password.md). The guide said to upload a backup under the key that `key_set_at` named.
That was the wrong key after another device's new key, after this phone's own enrollment, after a repeat whose time the app had not kept, and on a clock that stood still. A `resume` that learned nothing read as "the same key as before".
The guide also said that the later of two passwords is in force, which is false, and did not say that the account may have been erased. In TypeScript an `invalid` call kept the news of the call before.

**Cause.** The news speaks of this phone's receipt, and the guide took it to speak of the vault. The random stories knew the library's exact time of every call, and which writes a rival had overwritten. No app does.

**Fix.** The key's time is gone, and `has_new_key` is a plain flag. The app keeps every key until nothing is in doubt and `recover` has shown the one in force. The password's time is a hint, and the guide lists where it fails. TypeScript clears the news before it checks a call's arguments.

**Cost.** After a new key was in doubt, the person must type the password once more before the next backup.

**Test.** No call now names a key, so there is none to get wrong. The random stories demand that the flag is true, and that a key changes only with it. `an invalid call does not keep the news of the call before` is in `clients/typescript/test/repeats.test.ts`.

The same tester checked the tests that the earlier fix had changed, and found them weaker. A held change had lost its second `resume`, and Rust's `recover_by_the_news` passed over a time that matched no call. Both checks are back.
No test noticed if an erasure kept the news, if the time was the first call's, or if a write was never marked as followed by a later one. Each has one now, in both clients.

**Review.** A second independent tester found no way to lose a key, in 416 random stories. It found [a false alarm](own-change-seems-anothers.md) and [the limit of ten writes](an-eleventh-write-in-doubt.md).
It judged the changed tests no weaker, but three faults that it planted in the flag survived them. Its three tests for those are now in TypeScript, and `a_new_key_is_news_once_though_a_new_password_follows_it` in Rust.

**Since.** [One bookmark](../one-bookmark.md) has replaced the news, and the tests of the news have gone with it.
