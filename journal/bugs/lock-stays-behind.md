# A lock never reached the successor

**How it showed.** In an independent review, someone was locked out, started again and moved. With the new fleet's own file her first generation had no account, so the second was `denied`. The first could also enroll again.

**Cause.** Only records and the counts of free names moved.

**Fix.** Any call that hears of a lock in the old fleet carries a [notice](../two-fleets-one-table.md) of it to the new one. That locks the name there, unless it has a record. The runbook's sweep covers every generation, and says how to check it.

**Cost.** The new fleet must be in format 6. That call takes four more round trips, and one write of the new fleet's budget. It draws no deletion, since it destroys no key, and a stranger's enrollment takes a free name at the same price. Unless the custodians have named the predecessor, a token for the status alone brings no lock, since anyone can sign as some fleet.

**Test.** `a_predecessors_lock_takes_a_free_name_or_a_copy_and_never_a_record`, and the rows with `lock_old`, `guess` and `delete` in `clients/cases/two_fleets.py`.
