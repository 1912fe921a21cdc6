# An `Account` kept asking a dead fleet for a name that had moved

**How it showed.** An independent tester lost the last reply of a move, and stopped the old fleet. That `Account` was refused for ever, while a new one was served.

**Cause.** An `Account` that had seen the record in the old fleet looked again only if that fleet said that it was gone.

**Fix.** It also looks again if that fleet does not serve. If the name has arrived, a call that was refused goes on in the new fleet. One that is in doubt can still be settled only by the old, since it may have been counted there.

**Cost.** The first such call waits out its deadline. For a name that has not moved, each refusal takes up to 2 s more.

**Test.** The case `an_account_that_last_saw_its_name_in_a_fleet_that_is_down_finds_it_in_the_successor`.
