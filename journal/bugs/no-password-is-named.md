# No password was named once another device had written

**How it showed.** An independent review killed the tool in a change that took effect, and had another device replace the key. The next run said that the password might be the old one or the new. The old one cost a guess.

**Cause.** [A password was named](a-bookmark-names-one-write.md) only if this phone's writes had made the present record. The client had heard that its change was done, and kept that to itself.

**Fix.** With `MaybeChanged`, `password_set_at` names this phone's latest new password that took effect. So the person knows that the older ones are gone.
It is not `OwnChange`, since the other device may have set a password too. The ledger does not keep what kind each write was.

**What is left.** A clock that stands still gives two calls one date. To add a millisecond would tell them apart for the library, but not for the person.

**Test.** `once_another_device_has_written_only_a_password_that_took_effect_is_named`, which replaces a test that demanded no date, and its twin in TypeScript.
