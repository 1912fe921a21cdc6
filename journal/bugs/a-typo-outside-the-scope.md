# A typo cost a guess in a change that could never be made

**How it showed.** In [an independent check](../check-of-promises.md), a change of password under a token with only `recover` answered `wrong`, where the documents said `denied`. The documents and the check were loosened then.

**Cause.** A change of password begins with a recovery, which that token allows. No box can tell what is to follow. A move to a successor begins likewise.

**Fix.** The libraries read the token's scope, and deny such a call before they send a proof. A repeat of a change in doubt goes on, since only the fleet knows its fate. The check is as strict as it first was.

**Test.** `a_typo_in_a_change_that_the_scope_does_not_allow_costs_no_guess`, which every library runs, and a typo in a move in `clients/cases/successor.py`.
