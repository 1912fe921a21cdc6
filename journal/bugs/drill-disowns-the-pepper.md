# The drill said that the right pepper secret was not the one

**How it showed.** While the account service had the wrong secret, `pepper restore` restored the right one, exited 1, and printed the service's complaint.
An independent review found this bug.

**Cause.** The error of the command for credentials read as a verdict on the shares.

**Fix.** The drill succeeds, and says that the service is the one that is wrong. Any other failure of the test recovery first says to keep the shares.

**Cost.** None.

**Test.** `three_of_five_shares_restore_a_lost_secret_and_prove_it`.
