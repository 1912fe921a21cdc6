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

**Fix.** Voters decide. For 1.5 s after it last heard a leader, a box ignores the pre-vote of a candidate whose [cost](../one-cost.md) is poor, or whose report of it is stale.
The kernel sets that time, so no host's judgement can hold an election up for longer. A lossy leader also hands its log to a named sound box, where it used to step down.

**Cost.** If only such a box has a log that can win, the election takes about 1.1 s longer.

**What is left.** Voters hold back for only 1.5 s, and only from a box that they know to be poor, so the fix makes such a win rare and does not rule it out.
In the simulator's 16 seeds, lossy boxes won five elections at first, one after the first fix, and none after the second, nor in 200 further seeds. CI later saw one in the 16, with the voters' rule unchanged. That election was not traced.

**Test.** `boxes_on_lossy_links_seldom_win_an_election` allows two in the 16 seeds. `boxes_on_lossy_links_win_no_election` tries seeds until one is won, and is expected to fail. The tester's scene was not run again.
