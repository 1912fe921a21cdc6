# A write that waited its turn got an earlier write's result

**How it showed.** In an independent review a Kotlin app's reset was in doubt, and a second reset waited behind a `status` that hung. The app was closed. After the restart `resume` said `Changed`, and the second password, which had never left the phone, cost a guess.

**Cause.** Kotlin and Swift queue their calls, and the stored receipt stopped being the latest write's only when a write got its turn. A write with a key of the wrong length, or in Kotlin with half a surrogate pair, never got one. Nor did one that TypeScript turned down because another call was under way.

**Fix.** The receipt is saved anew when a write joins the queue or is turned down, and none is saved as the latest while a write waits.

**Cost.** One more save for a write that must wait while another is in doubt. After a double tap, `resume` says `own_change` in place of `changed`.

**Test.** `no_receipt_gives_the_result_of_a_write_that_another_waits_behind`, and the case `a_write_that_waits_its_turn_or_has_a_bad_key_does_not_get_the_result_of_the_one_before`. TypeScript has its own in `receipts.test.ts`.
