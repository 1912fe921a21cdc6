# An `Account` kept asking a dead fleet for a name that had moved

**How it showed.** An independent tester lost the last reply of a move, and stopped the old fleet. That `Account` was refused for ever, while a new one was served.

**Cause.** An `Account` that had seen the record in the old fleet looked again only if that fleet said that it was gone.

**Fix.** Once it has begun a move itself, it looks before each call. It also looks again if the old fleet does not serve. If the name has arrived, a call that was refused goes on in the new fleet.

**Still open.** After another device's move, a try under a prepared ticket goes to the dead fleet. It stays `unknown` on that `Account`, since it may have been counted there, and to go on could cost a typo twice. `a_try_that_went_to_a_dead_predecessor_goes_on_in_the_successor` is expected to fail.

**Cost.** The first such call waits out its deadline. For a name that has not moved, each refusal takes up to 2 s more.

**Test.** The cases `an_account_whose_own_move_went_unheard_needs_no_old_fleet` and `an_account_that_last_saw_its_name_in_a_fleet_that_is_down_finds_it_in_the_successor`.
