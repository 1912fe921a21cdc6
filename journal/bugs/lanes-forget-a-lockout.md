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

**What is left.** Accounts that were locked before the switch to format 6 have no tombstone. Wrong guesses short of a lockout are given back by such a rollback. Release 0.1.0 kept the last one of each other lane.

**Test.** `a_lockout_or_deletion_outlasts_rollbacks_of_home_however_late_they_come`, and the three after it. `an_account_whose_lockout_or_deletion_was_undone_at_home_alone_is_locked_to_every_request` has its demand of 0.1.0 again. The simulator's rollback of one log now has a lockout, and comes late in half the seeds.

**Still open.** `a_late_rollback_of_home_alone_leaves_the_other_lanes_last_guesses_counted` shows the guesses that come back, and is expected to fail. No such test shows the locks from before format 6.
