# A few accounts spend everyone's extra writes

**How it showed.** With a budget of 5,000 writes, twenty accounts that reset themselves stopped everyone who was past their eighth version. At full size it took 15,000 accounts (earlier measurements).
After a first fix it took 230,000 that were picked for one log.
An independent review found this bug.

**Cause.** The extra writes were 15 million, and one account can make 991 of them. Each log had a fifth, and could use no other's.

**Fix.** A box cannot tell a flooding account from an honest one at the same version, so the budget must hold all that the flood can write. It is now 1,125 million, of which a million accounts can spend 991.
A budget may also be small, where a handful of accounts could spend it. So no account gets more than a 375th of it.

It is no longer divided. No change takes effect before every lane is fenced at its version, so each log can count the other logs' extra writes from its own entries, and no host can hide them.
A log refuses once its own and those make up the whole.

**Cost.** By arithmetic, an insider can add 9 GB of memory and 135 GB of disk to each box, where he could add a 75th of that. Over 1.1 million accounts can still spend the budget.
`ExtraWritesHalfSpent` fires long before, when any log has spent half of a fifth. There is a new fact and a new total, so the disk's format is 3.

The other logs' count is not exact. An erasure counts, although it is free at home. An account's latest change, and an enrollment just before it, may not count yet.
So the whole can be overdrawn by two writes of 8 B for each account that has reached its eighth version by ordinary ones, which the insider could have spent at 170 B each. His worst case is no larger.

**Test.** In `crates/kernel/src/ledger/tests/budgets.rs`: `a_million_accounts_that_write_all_they_can_stop_nobody_elses_writes` and `accounts_that_were_picked_for_one_log_stop_nobody_elses_writes`.
`accounts_that_each_keep_to_their_part_get_no_more_extra_writes_than_the_fleet_has` shows the bound. It replaces a test that bounded each log by its fifth, which was this bug.

**Review.** An independent review of the first fix read the budgets, and found no flaw. But no test showed any longer that the whole is bounded, so it added one.

A second review read the count by fences against repeated fences, skips after a rollback, erasures, deletions and closing. A lane counts each version once, from its own log alone, so boxes cannot differ. It found no flaw.
