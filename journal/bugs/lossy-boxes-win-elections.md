# A box on lossy links could take over from another

**This is open in part:** see *What is left*.

**How it showed.** Seven boxes of 15, the leaders among them, lost 40% of their packets. A log then had no sound leader for over 10 s, in four episodes of nine, and calls ended `unknown` or `refused` though the other eight were well.
An independent tester found it, while checking every promise. Nothing was lost.

**Cause.** [A lossy leader takes some seconds to step down](unsteady-leaders.md). The other lossy boxes then stood only three turns late, which is 420 ms. With a bare majority a sound box may need longer, so another lossy one won, and took as long to step down.

**Fix.** A box whose links do not befit a leader stands twelve turns late, if any peer's last word was that it would lead.

**Cost.** If only such a box has a log that can win, the election takes up to 1.3 s longer.

The tester's scene ran six times for each seed, before and after, side by side on seven busy cores.

| seed | calls not served, before | after |
|---|---|---|
| 7132 | 334 | 19 |
| 7133 | 379 | 18 |
| 7134 | 768 | 479 |

**What is left.** A lossy box may not know yet that it is one, or may have had no leader for long, so that its turn comes first. And the first leader is still slow to go.
Voters could refuse a candidate whose link is strained. That was not built: it would let a host's judgement of links hold up every election.

**Test.** The simulator's `boxes_on_lossy_links_seldom_win_an_election`: in 16 seeds they won five before, and one after. `boxes_on_lossy_links_win_no_election` is expected to fail.
