# A reset among rivals reached its deadline

**How it showed.** [An independent check](../check-of-promises.md) at `b19d7751`, seed 1604315, scene `sent_twice`. One site was 300 ms late and lost 20% of its datagrams, each sync took 200 ms on eight boxes of 15, and then three leaders lagged.
One reset of three rivals ended `unknown` after 10 s, among 101,000 calls that were owed an answer. A rival that began later was served.
At `d4ee4d52`, with seed 1906315, four resets did so in the same scene, among 112,000 calls.

**Cause.** The simulator now plays that scene with the real client, and fails likewise with no loss at all. In the eight traces that were read, no call was stuck. The commits added up:

- A box with a stand-in chip made [three syncs in a row](rivals-outwait-their-deadline.md), and an entry may first wait out the three before. Every majority has a slow box, so a commit takes up to 1.6 s.
- Writes take effect one at a time, and each needs three commits before the next can begin.
- A reset that wins while another waits must show that its phone is still there, after the settling. So it is answered after four commits and not two, and a later rival may be answered first.

That is seven commits for the second of three. The original call has no trace, so its cause is inferred.

**What was tried first.** Each row is 45 seeds, with about 1,760 resets among other calls. The upper and lower rows ran on different commits, so their seeds differ.

| | calls not served | resets' p50 and p99, s |
|---|---|---|
| No change | 7 | 3.6, 8.8 |
| Answer the winner's last `finish` without a commit | | It answers without a live majority, and the simulator's watch fails every seed. |
| Ask for that `finish` only if several resets wait | 15 | 3.5, 9.9 |
| No change | 3 | 3.5, 8.5 |
| Hand no log back to the lagging site. Slow disks raise the median, so that site passes for good again | 2 | 3.5, 8.3 |
| Acknowledge in 400 ms, as two syncs would | 0 | 2.8, 7.7 |
| In 200 ms, as one would (15 seeds) | 0 | 1.5, 6.3 |

The two changes to resets are in the commit "Try two ways to answer a winning reset sooner". The handover was in all six traces that were searched for it, and was wrongly taken for the cause.
From those 45 seeds we concluded that fewer syncs, and only they, would help. Both halves were wrong.

**Fix.** There were four causes. Each row adds to those above, and counts the seeds, of the same 200, in which a call was not served. The last three fixes came from those seeds' traces.

| cause | fix | seeds |
|---|---|---|
| Three syncs in a row. | [Marks in two pairs](../marks-in-pairs.md) leave two. | 7 |
| Slow disks raised the median cost, and for seconds afterwards. So a leader that lagged kept its log, or was handed one. | A box's links are also graded by themselves. | 5 |
| A reset that had lost got its next ticket with the winner, and began a write of its own. One commit later it could have heard `changed`. All eight traces that were read had this. | It waits for the winner's word, if it was in line early enough for the winner to be asked. | 1 |
| As a leader began to lag, a candidate won its pre-vote. The voters then heard the leader again, and ignored the vote itself. The candidate's term deposed the leader all the same, and the log stood still for 2.3 s. | A vote that follows a pre-vote is always answered. | 0 |

Then 120 seeds that had not been looked at passed too. So did the scene itself, on 15 real boxes, with both of the seeds that had failed. It ran alone, without the other scenes.

**With three syncs again.** The pairs were undone, since damage could set the marks back. An independent review also objected that the test had lost seeds 0 to 2, and that four tests of turns had come to allow a loser 2.2 s more. All have their old demands back.

| cause | fix | seeds |
|---|---|---|
| Three syncs. | | 2 |
| In both, the winner spent its last seconds on its word, for a reset that had come 3 s after it. | It is not asked for one that came into line 2.8 s later or more. | |
| A loser waited 2.2 s for a winner that had gone, however quick the fleet. | It waits for three of home's commits. | 1 |
| Beside home's leader that is less than a write takes, and a loser got its ticket just as the word came. | It waits for three of the slowest log's. | 0 |

**Cost.** If the winner's phone is gone, the loser waits as long for its ticket as a write takes. Writes still take effect one at a time, so enough of them on slow enough disks reach any deadline.

**Test.** `rivals_are_all_served_while_a_site_lags_and_most_disks_are_slow` has the seeds that failed. Each of the last three causes has its own: `slow_disks_everywhere_excuse_no_leader_whose_links_lag`, `resets_that_lose_a_race_end_with_the_winner_and_write_nothing` and `a_box_that_has_won_its_pre_vote_is_elected_though_the_leader_is_heard_again`.

**It came back** in 4 of the test's 200 seeds at `8e965a28`. The code of `afcb2554` passed those, and failed one of the next 300. Each time a reset lost to a change of password, and its second write then waited 3 s for lagging leaders to hand over.
Our first guesses were wrong: without the new lane for worn accounts, the client's sooner probes and the wait before elections, three seeds still failed. A leader with a poor grade now hands over after 0.7 s, and not 1.5. All of 400 seeds then passed. The cost is a needless handover after some short stalls.

**It came back again** in seed 81 of the 200, once quicker elections had changed the course of every seed. `435e13c6` passed all 200, with the same rule.
The disks recovered while a loser waited for the winner's word. Three commits then seemed short, so it got its ticket 0.1 s before the word came. Writes were resting for a recovery, so its own began only after the leaders had begun to lag, and ended 0.4 s too late.
A ticket gains nothing during a rest, so the wait is no longer cut short in one. If the winner's phone is gone, that costs the loser one trip to its phone. The test is `a_reset_that_has_lost_waits_for_the_winners_word_while_writes_rest`.

**Still open.** `six_rival_changes_end_within_ten_commits` is expected to fail. On real processes with slow disks, four of six rivals ended `unknown`.

**An attempt that failed.** Six rivals take 14 commits. We let every write follow the last one's settling, where now every other does. That gave 12, and would leave a recovery no moment at which the record is in force, so we took it back.
Each write needs a commit at home and then one for its fences, before the next phone can be given its record. So six need at least 12, which is over 10 s with syncs of 300 ms. Fewer would need one exchange to serve for several versions, and so a new protocol.

**Leaders that keep pausing have the same effect.** In `short_faults` on 45 boxes, [one change and one recovery](../the-last-checks-of-0.4.0.md#rival-writes-while-leaders-keep-pausing) timed out behind other writes to their accounts.
