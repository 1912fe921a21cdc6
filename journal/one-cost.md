# Leaders are chosen by one cost

## The problem

Fifteen predicates on links decided who leads: quick, nearly quick, brisk, strained and more. An independent review traced 21 bugs to such thresholds, and two were open.
A leader resigned because some box *offered*, and hoped that this box would win. Then [real distances](bugs/refusals-with-a-majority.md) broke the elections too.

## What was tried

All figures are from the simulator, unless they say otherwise. "Lossy wins" counts the terms that seven lossy boxes of 15 won, in 16 seeds. The old code had 1.

| step | result |
|---|---|
| Longer turns alone, from an earlier measurement on real processes | No refusal in 10 runs, but a log was leaderless for up to 2.9 s, and at 3 s all stop. Dead boxes still had turns. |
| Measured turns, none for silent boxes, and "quick" raised from 320 to 360 ms | No refusal on any map. But a leader on links of 380 ms no longer gave way, and lossy wins were 8. |
| The same, with "quick" back at 320 ms | With all sites 350 ms apart, some log never went home in 22 cases of 45. No fixed threshold suits both. |
| One cost, judged against the median | Both pass. Lossy wins 18. |
| A closed link counts as half a second of silence, up from a fifth | Lossy wins 7. |
| Voters hold back from a poor candidate, which no longer holds itself back | Lossy wins 1: a lossy leader that heard few boxes had a poor median, and handed its log to another lossy box. |
| Each box's last report outlasts its link | Lossy wins 3: voters now believed good reports that were stale. |
| A stale report counts as poor, for a voter or a leader | Lossy wins 0, and 0 in 200 further seeds. |

The steps between were not committed, since each failed some fault test.

## The design

A box's cost is its average round trip to its nearest majority, plus its average sync. ([The average alone proved too slow.](bugs/lagging-leader-goes-late.md)) Silence counts as a round trip of 3 s. A box that is leaving, or that no majority answers, costs infinity.
A margin is half the fleet's median cost, plus 80 ms. Within one margin of the median a box is *good*, and beyond two it is *poor*.

- A leader that has been poor for 1.5 s hands its log to a good follower. If it still leads after 3 s, it steps down.
- A leader outside the log's site hands it to a good follower there.
- Poor candidates stand last, and voters ignore them for 1.5 s.

## Wrong guesses

- **The review's sketch had a penalty outside the log's site, and a handover to whoever is a third cheaper.** By arithmetic, no penalty does both jobs well. A leader at home must give way at 380 ms against 80, and yet a log must go home to 175 ms from 90.
- **Comparing with the cheapest box** lets one box with no seat, or one lying host, make every leader poor. The median belongs to a sound box, since only a minority may be faulty.
- **Ordering candidates by the succession alone,** among those that could win, failed a test. A deaf box still says where its log ends, and got a turn.
- **Two old tests had passed by luck.** One had syncs of 1 s against a threshold of 1 s. The other hung a store just after the first election, when no heir had settled. A box that is leaving now waits 1 s for that, not 2.

## What it costs

A box that was silent for long gets its log back after about 12 s. It was 10 s, or 30 s if it had stepped down. After a restart it is about 4 s from the stop, where it was 2 s from taking its seat.
A site whose nearest majority is over twice the median away, plus 160 ms, does not keep its log. None on the three named maps is.

## On real processes

With Oregon and Frankfurt paused on the world map, 15 boxes had a leader for every log after 1.7 to 1.8 s, in four runs on a busy shared machine. No call was refused, and the slowest right password took 820 ms.
The old boxes, run once beside them, took 4.2 s, refused 89 calls, and kept a right password waiting for 2,758 ms.

## A change to the simulator's demands

On the world map, seed 85 damages seat 0's disk after the first opening has seated every box, but before it has committed anything. No order can then be drafted, and the tool says to found a new fleet.
The simulator demanded a reopening all the same. It now excuses exactly that: the draft fails for want of the founder, seat 0's disk was tampered with, and nobody has heard `enrolled`.
