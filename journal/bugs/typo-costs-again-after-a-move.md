# A known typo costs a second guess after a move

**Open.** An independent test found this bug.

**How it shows.** An app hears `wrong`, moves the account to a new fleet, and is given the same typo again. Both libraries spend another guess on it.

**Cause.** Known typos stay with the old fleet's session. The moved record counts as a new one, though its password is the same.

**What is left.** No fix has been tried. An account that made the move itself could carry them over.

**Test.** `a_known_typo_costs_no_second_guess_after_a_move`, which is expected to fail.
