# An erased account was said to have a password

**How it showed.** An independent review lost the answer to an erasure, and asked for another write while offline. `resume` then said `own_change`: the password is as it was, or is that of an earlier reset. There was no record.

**Cause.** The trace took an erasure, like a new key, for a write that leaves the password alone.

**Fix.** The trace stops at an erasure that took effect. The app hears `maybe_changed` with no date, and so shows `status`. To say `erased` could pass for the result of the later write.

**Test.** `no_password_is_named_after_an_erasure`, and its twin in TypeScript.
