# A phone's own change was reported as another device's

**How it showed.** After `NotYet`, the app made the same change again, and that took effect unheard. A `recover` with the new password was then `Refused` for `Overtaken`, so the person heard that another device had changed their backup. It cost no guess.
An independent tester found it in TypeScript and Kotlin, while attacking [the news](news-names-the-wrong-key.md).

**Cause.** The client did not recall a write that leads to the password being tried, since that is harmless. But after `NotYet` any later version ends the try, and only a recall shows whose it is.

**Fix.** Such a try recalls those writes too, and ends for `EarlierChange`, with the news.

**Cost.** One more commit for each, before a refusal.

**Test.** `a_change_that_is_made_again_after_not_yet_is_not_taken_for_another_devices` in `crates/client/tests/virtual_time/repeats.rs`, and its twin in TypeScript. A second independent tester reran the case in TypeScript, and 18 like it, and all gave the right news.
