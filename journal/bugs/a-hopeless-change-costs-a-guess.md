# A typo cost a guess in a change that could never succeed

**How it showed.** An independent review wrote to an account 999 times. A typo in `change-password` was then counted, though the change would have been `invalid`.

**Cause.** A change of password begins with a recovery, which a box cannot tell from any other.

**Fix.** The clients look at the ticket's version first, as they do at the scope.

**Test.** `a_typo_in_a_change_that_no_record_can_follow_costs_no_guess`, and its twin in TypeScript.
