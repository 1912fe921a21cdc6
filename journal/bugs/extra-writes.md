# A few accounts spend everyone's extra writes

**How it showed.** With a budget of 5,000 writes, twenty accounts that reset themselves stopped everyone who was past their eighth version. At full size it took 15,000 accounts (earlier measurements).

**Cause.** The extra writes were 15 million, and one account can make 991 of them.

**Fix.** A box cannot tell a flooding account from an honest one at the same version, so the budget must hold all that the flood can write. It is now 1,125 million, of which a million accounts can spend 991.
A budget may also be small, where a handful of accounts could spend it. So no account gets more than a 75th of its log's part, which is what the whole part was before.

**Cost.** By arithmetic, an insider can add 9 GB of memory and 135 GB of disk to each box, where he could add a 75th of that. Over 1.1 million accounts can still spend the budget, or 230,000 that were picked for one log.
`ExtraWritesHalfSpent` fires long before.

**Test.** `a_million_accounts_that_write_all_they_can_stop_nobody_elses_writes` in `crates/kernel/src/ledger/tests/budgets.rs`.

**Review.** An independent review read the budgets, and found no flaw. But the tests that had spent a log's extra writes now stopped at one account's part, so none showed that the whole is bounded.
`accounts_that_each_keep_to_their_part_get_no_more_extra_writes_than_their_log_has` does.
`accounts_that_were_picked_for_one_log_stop_nobody_elses_writes` shows what is left, and is expected to fail. It multiplies what one account spends by 230,000, and a neighbour's ninth version is then refused.
