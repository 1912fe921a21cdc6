# A right password heard `denied` after a repair

**How it showed.** A record with a wrong pepper was repaired, and the repair was acknowledged. A recovery through a box that lagged then heard `denied`,
in 19 of 40 rounds (an earlier measurement).
An independent review found this bug.

**Cause.** A box opens an exchange from its own ledger, with no read index, since a try is judged later anyway. But the client ends a call on the pepper check in that answer, and nothing judged that.

**Fix.** An `open` has a fourth purpose, `current exchange`, which the kernel answers only after a read index. A client that sees another pepper's check opens again for that,
and reports `denied` only if it is still another's. The purpose is inside the seal, so no host can answer it early.

**Cost.** A true denial waits for one more round trip and a commit, and needs a majority. So does a repair in TypeScript. Not measured. Other calls are as before.
An older box calls the new purpose `invalid`, so boxes are upgraded before apps.

**Test.** `a_box_that_has_missed_a_repair_denies_nobody` in the client's `virtual_time/pepper.rs`, which replaces a test that expected the denial. Its twin is in TypeScript's `pepper.test.ts`.
The kernel has `only_a_barrier_lets_a_box_say_which_record_is_current`.

**Review.** An independent review read both clients and the kernel's part, and found nothing. The new test demands more than the one that it replaced.
