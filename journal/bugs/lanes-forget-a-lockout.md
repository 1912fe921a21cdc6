# A rollback of one log undid lockouts and deletions

**How it showed.** An independent review found it by reading. The simulator then showed it: it deletes an account, waits 12 s, and puts back that account's home log alone. The right password got the key. Release 0.1.0 answered `locked`.

**Cause.** Home is put right from the lanes' fences, and [lanes forget](../carried-heads.md) those after five seconds. A lockout had no fence at all any more.

**Fix.** It needs format 6.

- A lockout gives the other lanes a last fence, as a deletion does. Nobody hears of it before one of them has that.
- As a lane forgets such a fence, it writes the account into a numbered list in its own store, with its floors.
- A floor that home's history lacks shows a rollback. That home's requests then wait, until the newer lists' accounts are deleted again and the floors are raised.

| dropped | why |
|---|---|
| Keeping the fences in memory | Memory would grow with accounts. |
| Keeping them for 25 minutes | That bounds a rollback only on TPMs. |
| A row under the account's own hash in each lane, read by every call | Five reads for one. A damaged page would refuse other logs' accounts too. |
| The same rows, found by a scan after a rollback | It reads four whole logs before anyone is served. |

**Cost.** The tenth wrong guess waits for one more commit. Each lockout or deletion takes 60 to 240 bytes of disk for good, by arithmetic. After such a rollback a fifth of the accounts wait while the lists are read, and for good if no box can read one that is needed. A lockout that is made again shows as `deleted`, and draws on that budget.

**Test.** `a_lockout_or_deletion_outlasts_rollbacks_of_home_however_late_they_come`, and the three after it. `an_account_whose_lockout_or_deletion_was_undone_at_home_alone_is_locked_to_every_request` has its demand of 0.1.0 again. The simulator's rollback of one log now has a lockout, and comes late in half the seeds.

## Wrong guesses short of a lockout

Release 0.1.0 also kept each other lane's last hold for good, and the first fix did not.

**Fix.** A lane now lists every hold that it forgets, and home tallies those again. That is all that 0.1.0 kept, and each earlier hold too that lasted five seconds. As in 0.1.0, a guess that only home held goes with home.

**Cost.** By arithmetic, 25 to 70 bytes for good for each such hold. After a rollback, home's accounts wait until every account with a lost guess has been read, or [has proved unreadable](lost-page-blocks-a-relocking.md).

**Test.** `a_late_rollback_of_home_alone_leaves_the_other_lanes_last_guesses_counted`, and the next two. On processes, `a_rollback_of_one_log_gives_back_no_guess_that_another_has_held`.

## Locks from before format 6

Those have no tombstone, so a rollback of home to before the switch would undo them. But the switch is an amendment, and no rollback on TPMs undoes one. That leaves [stand-ins that are restored with their disks](restored-stand-in.md), whose holder can as well put back all five logs.
