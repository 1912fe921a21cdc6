# A `Backup` said `failed`, and forgot that it had replaced the password

**How it showed.** [An independent trial](../trial-of-backup.md) found it on a real fleet. A write got no answer, so the person set a password again. That one took effect, and the network died just afterwards. The call gave `failed`, but the next `status` gave `done`. So the person had every reason to trust the old password. It was gone: it cost a guess, and on a new phone it would have opened nothing.

**Cause.** After an earlier write in doubt, a reset that cannot see its own record in force is made once more. The library removed its note of an unfinished password *before* that second reset, and then reported the second's failure.

**Fix.** The note stays until the second reset has succeeded. So `status` gives `unfinished_password`, and no password is tried.

| option, on paper | why not |
|---|---|
| Report `done` for the first reset | The earlier write may have won a race with it. |
| Make no second reset, and ask for a password again | The person would be asked a third time, where the library can settle it. |
| Repeat until the record is seen | A gateway that drops each look could use up the account's 999 writes. |

**Test.** The case `a_second_change_that_fails_after_its_write_stays_unfinished`. Both libraries failed it.
