# A box on lossy links could take over from another

**Open in part.**

**How it showed.** Seven boxes of 15, the leaders among them, lost 40% of their packets. A log then had no sound leader for over 10 s, in four episodes of nine, and calls ended `unknown` or `refused` though the other eight were well.
An independent tester found it, while checking every promise. Nothing was lost.

**Cause.** [A lossy leader takes some seconds to step down](unsteady-leaders.md). The other lossy boxes then stood only three turns late, which is 420 ms. With a bare majority a sound box may need longer, so another lossy one won, and took as long to step down.

**First fix.** A box whose links did not befit a leader stood twelve turns late, if any peer's last word was that it would lead.

The tester's scene ran six times for each seed, before and after, side by side on seven busy cores.

| seed | calls not served, before | after |
|---|---|---|
| 7132 | 334 | 19 |
| 7133 | 379 | 18 |
| 7134 | 768 | 479 |

That was not enough. A lossy box misses its leader long before the others do, so even a late turn can come first.

**Second fix.** Voters decide. For 1.5 s after it last heard a leader, a box ignores the pre-vote of a candidate whose [cost](../one-cost.md) is poor, or whose report of it is stale.
The kernel sets that time, so no host's judgement can hold an election up for longer. A lossy leader also hands its log to a named sound box, where it used to step down.

**Cost.** If only such a box has a log that can win, the election takes about 1.1 s longer.

**It came back.** CI saw one such win in the simulator's 16 seeds. In 400 seeds there were five, and the four that were traced had one cause, which was new. Each came within 1.7 s of the first stall, when no grade showed yet whose links were bad.
The leader was alive, and a majority had merely missed it for 0.4 s, or lost their links to it.

**Third fix.** A candidate waits 1.6 s longer while it may be links that have failed, and not boxes. The leader is then heard again, and hands over in order, or the grades catch up.

| it waits if | seeds with a win |
|---|---|
| never | 5 of 400 |
| some box is alive, and has not said that it misses the leader | 3 of 800 |
| that, or boxes in most sites have just fallen silent | 0 of 1,000 |
| that, but never for a box that lags, or a leader whose link has closed | 6 of 400 |
| **that, but also for such a leader if links to most sites have closed** | 0 of 500 |

All rows but the first ran only 4 to 5 s of stalls. The last two answer a review, which found that one lagging box held up every election. In the one seed of the second row that was traced, the winner had itself been the last to hear the leader.

**Cost.** If the leader and boxes in three or more sites fall silent at once, with their links still open, the election comes about 1 s later. The death of a leader, or of one or two sites, waits for nobody.
On 15 real boxes, one of them 2 s late, a killed leader or site was replaced in 0.21 s, and a paused site in 0.64 s.
A leader that some boxes still hear is replaced up to 1.6 s later. A host that withholds its box's word can cause that too, but not after a death that closes links in only one or two sites. No rule can exclude every such win, since a lossy box may by chance lose nothing for as long as it is watched.

**Tests.** `boxes_on_lossy_links_win_no_election` again demands none in its 16 seeds. `boxes_whose_links_have_just_begun_to_stall_win_no_election` has seven other seeds that failed, and `a_box_that_lags_delays_no_election` has the review's case. The tester's scene was not run again.

**It came back again.** With the full 20 s of stalls, lossy boxes had won in 3 of 984 further seeds. At `0eb9f2e5` they won in 13 of the first 650, and we traced all 13.

| cause | fix | seeds |
|---|---|---|
| A poor leader [had come to hand over after 0.7 s](a-reset-among-rivals-timed-out.md). Its heir's own stalls did not show in a grade by then. | It waits 1.5 s again if a link has just stalled. One whose links are only late does not. | 11 |
| A candidate counted silent boxes in two sites, and left out the silent leader's. | It counts that site too. | 2 |

**Cost.** A leader on stalling links keeps its log 0.8 s longer. If a leader and boxes in two other sites fall silent at once, the election comes 1.6 s later. The rivals' 200 seeds still pass.

**Tests.** `no_box_whose_links_have_just_begun_to_stall_is_handed_a_log`, and seeds 360 and 606 in `boxes_whose_links_have_just_begun_to_stall_win_no_election`.

That left one of the first 1,000 seeds, 658.

**That fix had a gap.** Format 7 changed the course of every seed, and one of CI's 16 had such a win. So had 4 of 560 further seeds. The code that chooses leaders had not changed.
Only an overdue report counted as a stall. A link that closes and opens anew is never overdue. So in seed 1 a leader that had just lost links to most sites waited only 0.7 s, and chose a lossy heir whose grade was still good.

**Fix.** A link that closes counts as a stall too, if links to most sites are then closed. Counting every close also mended seed 1, but would hold up a lagging leader whenever a box restarts.

**Cost.** Such a leader keeps its log up to 0.8 s longer.

**Tests.** `boxes_on_lossy_links_win_no_election`, seed 829 in `no_box_whose_links_have_just_begun_to_stall_is_handed_a_log`, and `closed_links_are_a_stall_only_if_they_lead_to_most_sites_and_only_for_a_while`.

**What is left.** Two of those four seeds, 111 and 735, still have such a leader, by another way, which is not traced: each won before any poor leader had handed over. Seed 658 now has none. `boxes_on_lossy_links_win_no_election_in_many_more_seeds` is expected to fail, and takes too long for CI.

**Since [bypasses](../bypasses.md),** a candidate also waits while links to several sites are proved to fail. No lossy box won in 41 seeds, among them all that are named here but 658. The 1,000 seeds have not been run again, so this stays open.
