# A repeated change cost a guess in TypeScript

**How it showed.** The fleet's cost had been raised. A change of password took effect and ended as `unknown`, and the app renewed its credentials and repeated it. That was counted as a wrong guess, and with one left it erased the key.
An independent review found this bug.

**Cause.** The client knew a repeat by its stretched passwords, and the change had itself given the record another cost. Nearby were more faults:

- A change that had heard `overtaken` was forgotten, so its next repeat tried the old password.
- A repeat that was cancelled before its stretch had ended said `refused`, though the first call might have taken effect.
- A repeated write went on against a later record, whose password might be another.
- A `no_account` made it forget every try in doubt, so a typo could be counted twice.
- Another call with the old password was sent, though a change in doubt had replaced it. A new process had no way to learn the outcome.

**Fix.** The same [as in Rust](rust-repeated-change-costs-a-guess.md): a repeat is known by its text and first recalls its try, and writes give receipts. An attempt is in `doubts.ts` from the moment that it leaves until it is settled, so no way out of a call can drop it.
The same change mends [the old count](retyped-typo-shows-an-old-count.md) and [the deadline](change-password-deadline.md), both of which TypeScript had too.

The random stories then found one more. A *reset* in doubt arrived during a later try, whose password it made wrong. No box can be asked what became of a reset.
So once the version has passed such a reset's, the first try with another password than the reset's sends no proof, and is `refused` as `overtaken`. A new process knows of no reset, and must repeat it until it is settled.

[The frozen phone](frozen-phone-keeps-a-dead-gateway.md) was milder here: it left a silent gateway after 1.8 s, where one that had measured nothing took 0.4 s. A reply later than 2 s now measures nothing.

**Cost.** One more round trip and a read index for a repeat. While a try is in doubt the `Account` holds a plain hash of its passwords. Speed was not measured.

**Test.** `clients/typescript/test/repeats.test.ts`, against a box that judges real proofs, and one test in `retry.test.ts`. `stories.test.ts` tells 40 seeded stories of lost and late answers, renewals, cancels, new costs, other devices and restarts.
On real processes, every library runs the case `a_write_that_is_repeated_with_new_credentials_and_at_a_new_cost_hears_its_result_for_nothing`.

**Review.** An independent review read this beside the Rust client, and found no difference that costs a guess, but [one flaw in both](cli-says-to-repeat-a-change.md).
The stories drop a reset that is held back when the app restarts, so they do not show [that open case](a-new-process-forgets.md).
