# Recoveries reached their deadline on an account that was reset again and again

**How it showed.** On the slow links of [the check of the promises](../check-of-promises.md), twelve accounts were each reset twice a second, and up to a quarter of their recoveries ended `unknown` after 10 s. None did with one or two resets at a time, or on sound links.
No answer was wrong, and no guess was lost. An independent tester found it, while checking every promise.

**Cause.** Writes [rested](writes-that-lose-every-race.md) only for a recovery that had lost twice. But while resets follow each other closely, one that opens anew nearly always loses again, and on those links a round takes 3 s.

**Fix.** While resets are in line, and no other write, they rest at a recovery's first loss. It hears `again` as before, and its second round has time to win.

**Cost.** Resets may rest for 0.8 s for a recovery that would have won anyway, or that a gateway replays. They share a turn, so no queue builds up, but a steady replay added 2 s to the slowest in a stream of resets. On those links a lone reset among tries took 3.2 s, where it had taken 2.3.

The tester's scene ran with six seeds on 5 boxes, before and after, side by side.

| not served | before | after |
|---|---|---|
| right passwords, of 432 | 57 | 0 |
| typos, of 864 | 139 | 2 |
| resets, of 4,032 | 207 | 0 |
| tries beside one reset at a time, of 648 | 0 | 1 |

**Second fix.** The rest was a fixed 0.8 s, which a slow phone and a slow commit could miss. It now names its recoveries, and ends with their verdicts, by one more command at home that nobody waits for. So resets can afford a limit of 1.6 s.
Copies of a recovery that has had its verdict get no rest. One whose phone has gone costs resets the whole limit, for two versions, or for up to 32 if a gateway replays it.

**Test.** `resets_rest_at_a_recoverys_first_loss` in the kernel's `requests/tests/turns.rs`. The older test of a second loss now begins with a change, where it had a reset.
`a_recovery_that_takes_a_second_to_use_its_rest_gets_the_key` and `a_rest_ends_when_all_its_recoveries_have_their_verdicts_and_their_copies_get_no_other` failed before the second fix.

**Review.** An independent tester found no wrong answer, in Rust or TypeScript. But the first form had *any* line rest. One replayed recovery then had 62 of 216 rival writes reach their deadline, where none had, and honest recoveries did the like on poor links.
So only resets rest: `changes_in_line_do_not_rest_at_a_recoverys_first_loss`. The tester's scripts then gave 0 of 120 under the replay, and 9 of 300 on poor links, where the first form had 35 and the old code 8.
The first two forms also answered a first loss with the next ticket. The older audit's own client did not expect that, and its recorder crashed. So that is undone, and the protocol is as it was.
Another independent tester could not break this last form, and found both earlier regressions gone.
