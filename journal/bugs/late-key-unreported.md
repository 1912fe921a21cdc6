# A new key that arrived after the news of a try was never reported

**How it showed.** A reset takes effect unheard, and a new key is then held back. A recovery is refused, with news of the password alone. The key arrives, and a change of password succeeds, with no news and no receipt. The app never hears of the key.
An independent tester found it in TypeScript and Kotlin, while attacking [the fix that brought the news](partly-done-hides-the-password.md).

**Cause.** A new key's entry guards a try only past the version that the app was last told of. Only a resumption noted that version, and a try that gave news cleared it.

**Fix.** Whichever call gives news notes the lowest version of the entries that stay.

**Cost.** If another device then writes, one try is refused as overtaken, at no guess, as it is after a resumption.

**Test.** `a_new_key_that_arrives_after_a_try_was_refused_is_reported` in `crates/client/tests/virtual_time/repeats.rs`, and its twin in TypeScript.
