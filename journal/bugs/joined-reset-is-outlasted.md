# A reset in doubt could outlast one that was under way beside it

**How it showed.** By reading, and in a kernel test. Two devices reset one account at once. The first one's `finish` was held up, and its call ended `unknown`. The old password was then seen to work.
Then both `finish` calls arrived, and the second [joined](rewritten-account.md) the first. The second heard `changed`, and the first's password stayed. That is linearizable, but
[the rule for histories](../../docs/benchmarking.md#histories) is stricter: a call in doubt takes effect before the record's next version, or never.
An independent review found this bug.

**Cause.** A reset that joined counted as the earlier of the two. Nothing showed that the other's phone was still there when the old record went.

**Fix.** Joins are gone, with their facts in the ledger. A [line](writes-that-lose-every-race.md) alone would not do, since resets may come faster than they settle.
So the reset that wins is asked for one more `finish`, under a ticket for the version that it made. Only then may those that were under way beside it hear `changed`, as having come just before it.
They write nothing, and take no version. Meanwhile they race for the next version, in case its phone is gone: a first design had them wait for it, and the older audit found seven calls unserved on slow disks. [The proofs](../../docs/proofs.md#changes) have the conditions.

**Cost.** A reset that another has waited for takes one more round trip and commit. An `open` has a new purpose, `reset`: the simulator's seed 30 showed that a ticket which waited for another kind of call must not count. An account's past has lost a field, within version 3 of the disk and the links.

**Test.** `a_reset_in_doubt_does_not_outlast_one_that_took_effect_after_its_phone_had_left` and `resets_that_wait_count_as_just_before_one_whose_phone_is_still_there_afterwards`, in the kernel's `requests/tests/turns.rs`.

**Review.** An independent review read the conditions against boxes that lag, replays, new keys, erasures, lockouts and rollbacks, and found one false `changed`. A repeat has the id of its first call, and so took over that call's place.
It could then count as just before a reset that had ended before the repeat began, though its recall had found it not done. The phone heard `changed`, and kept the password of a later write that had ended `unknown`.
Now a `finish` names the earliest version that it may count as before, and the TypeScript client sends no old `finish` in a repeat. `a_reset_that_is_repeated_does_not_count_as_before_one_that_came_before_the_repeat`, and a test in TypeScript's `repeats`, failed without that.
A place in the logs has one more field. After that, 500 new seeds passed, and 400 with hosts that lie.
The simulator is a weak net here: few of its seeds race resets. It caught a `changed` for every loser in 7 of 200 seeds, and one for a reset that began too late in 1 of 500.

A second review found one more way to that answer. A repeat whose `open` hears `no_account` sends its first call's `finish` again, in every client. If that ticket had waited, and another device enrolled just then, the repeat heard `changed` for a race before the erasure.
As one line with its first call, [a history](../../docs/benchmarking.md#histories) allows that. But its recall had found it not done, and on its own line it is false: the account had no record, and then another key.
An erasure now has the line forget its resets, at no cost. `a_reset_that_is_repeated_after_an_erasure_does_not_count_as_before_one_that_was_erased` failed without that.

That review also added the kernel's `requests/tests/races.rs`: 1,000 stories of eight phones at one box, with rival resets, new keys, phones that leave, repeats and replays, which the history checker judges in about two seconds.
It leaves out sealed calls, the real clients and erasures. The code passes, with 446 resets that heard `changed` and were never stored. Each of these planted flaws failed it:

| flaw | stories that failed |
|---|---|
| no `before <= made` | 444 |
| `before <= made + 1` | 257 |
| any copy of the winner's `finish` shows that its phone is there | 167 |
| every ticket counts as having waited | 93 |
| keys are not compared | 55 |
| no `earliest` | 26 |

## Why it is linearizable

**A reset that loses to another may hear `changed` without being stored,** as if it had been overwritten at once. Call the loser A and the winner B. That is linearizable, because all of these must hold:

- **Either order is valid.** Both have shown the same key and keep it, and have the same pepper check and cost.
- **A had begun when B was settled.** It was in line, or its `open` waited for that settling. Only a ticket that was opened for this reset can say so.
- **It is that call, and no later repeat of its id.** B's version is above that of A's ticket, or the same if that ticket has waited or has answered a `finish`. A repeat opens anew, except after `no_account`, so an erasure makes the line forget earlier resets.
- **B had not ended.** Its phone has since answered a ticket for the version that it made. No clock decides.
- **A cannot be stored later,** since the version that it names has been replaced.
