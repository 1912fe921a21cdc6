# A call could lose every race on an account that others kept rewriting

**How it showed.** Several devices changed one account's password or key again and again, faster than a change settles. A new key or an erasure that lost four races was `refused`, and a change of password ran to its deadline.
On slow links a recovery with the right password now and then used up its four shares. These were the last failures of [the check of the promises](../check-of-promises.md).

**Cause.** Writes run one at a time, and the first to reach home won. A loser had to hear `again` and open anew, while the winner's next call was on its way, so the same phone lost again. Each round cost it a share.

**Fix.** [Writes wait in line](../../docs/proofs.md#changes), in the order of the home log.

- The phone of a write that waits gets a ticket only for its own turn. So a race costs it one share, however many writes are ahead. The bound of four stays.
- That ticket answers the `finish`, so no `open` or recall is needed. A change of password keeps the key that it recovered, if the box says that the record still holds it.
- A recovery that loses twice gets the next ticket in the same way, and the writes rest for 0.8 s.
- A phone may be gone. A turn that is not used in 2.2 s lapses for everyone at once, and a place that no copy renews is lost after 4.4 s. A line has 64 places, and a log 32,768 lines. Beyond those, writes race as before.

Lines are in memory only, count their own box's ticks, and decide no ruling.

A box could have carried a loser over to the next version without its phone. But a call in doubt would then take effect [after the next version](../../docs/benchmarking.md#histories), and the box would have to compare verifiers, which after a reset is a guess that nobody counts.

**Cost.** A write that waits takes one more commit, and a reset one more small command. Whoever has the account's token, or replays a `finish` for one of its last 32 versions, can hold each write up by 2.2 s, and make rivals race as before.
Writes still run [one at a time](rivals-outwait-their-deadline.md). On the check's slow links each then took about 2.1 s, and three devices waited up to 8 s, so five would reach a deadline of 10 s.
The protocol has a new aim and a new answer, and the logs a new command, within version 3 of the disk and the links.

**Test.** `a_new_key_outlasts_four_rivals` and the others in the kernel's `requests/tests/turns.rs`, and `rivals` in each client.

**Review.** An independent review found by reading that nothing before a commit depends on the password, that a token holds each version up only once, and that no line bears on a ledger. It read the later change that compares a write before it waits, too. It found one flaw. A reset proposed its change and then its place,
and only the last command's batch bears the ticket's expiry. So a host that filled a batch between the two could hold the change back past that expiry. And a void reset went round again for 2.8 s, voiding the rest of each batch.
The change now comes last. `a_reset_that_is_held_back_until_its_log_has_a_later_date_does_nothing_and_ends` failed without that.

**Runs.** All had 15 boxes, on a machine of 32 cores at a load of 50 to 390. The check of the promises failed before the fix, with 17 violations (seed 5001, `calm slow slow`).
It passed every run while the fix was made: seeds 5003 to 5007 in full, and 5002 and 5008 with `calm` and `slow` alone. The older audit's `rough.py` [still failed](rivals-outwait-their-deadline.md). These are its unserved calls:

| seed | before the fix | with the fix, as it stood at the time |
|---|---|---|
| 5101 | 19, at a load of up to 390 | 7 with a first design; 33 at a load of up to 310; 24 beside the run on the left |
| 5102 | none | |
| 5103 | | 1 |
| 5104 | 1 | 4, and [a wrong count](recalled-try-shares-a-count.md); 1 once that was mended; 6 once writes were compared before they wait |
| 5105 | | 1 |
