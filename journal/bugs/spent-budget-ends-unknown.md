# A write that found its budget spent ended `unknown`

**How it showed.** An independent review spent the budgets for writes and deletions. With no fault, those calls ended `unknown` and never `refused`.

**Cause.** The doubt was true. A gateway could deliver the refused `finish` again after a top-up or a refill, and it then took effect.

**Fix.** From format 6 on, [a ticket is tied to the budgets](../../crates/kernel/src/ledger/funds.rs) that it was issued under, and the box says when a refusal is final.

- An enrollment or a deletion names its ticket's *round*, which rises with each amendment and each refill of deletions. The log declines it in any other round.
- A ticket for an exchange notes that there is no room for a change, a reset or an erasure. No box then proposes one under it.

| dropped | why |
|---|---|
| Refusing the `open` | It does not say which write will follow. And of 200 deletions that race for the last ten, all open in time. |
| Rounds for changes too | A box that lags can have any lane count the try, and lanes do not know home's budgets. |
| A new answer | Released libraries would take it for a false fleet. The mark is in the answer's salt, which they ignore. |
| A constant mark | A review noted that gateways would learn from it that a reset had the right key. |

**Cost.** A write's `open` now passes the vault's thread. A prepared enrollment opens again if a round has ended meanwhile, as one may each hour. A ticket that found no room goes on refusing after a top-up: once in today's libraries, and for up to nine minutes in released ones.

`unknown` stays where it is true: in format 5, if an earlier `finish` of the call is in doubt, and if a budget ends between the `open` and the `finish` of a try or a reset.

**Test.** `a_write_that_finds_its_budget_spent_is_barred_and_does_nothing_once_there_is_room`, `a_deletion_that_was_barred_is_declined_after_a_refill`, `an_enrollment_that_finds_the_budget_spent_is_refused`, and the case `a_write_that_finds_its_budget_spent_is_refused`.
