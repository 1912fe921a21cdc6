# Two candidates split the vote twice, and calls were refused with a majority up

**How it showed.** The simulator's `outages` failed on the Atlantic map, with 15 boxes and two sites paused. One log had no leader for 3.2 s, and 60 calls heard `no_majority`. Nothing was lost.

**Cause.** Each box counts [its turn](refusals-with-a-majority.md) from when it last heard the leader, in round trips as it measures them. So boxes in Stockholm and Virginia stood 55 ms apart, which is one way between them.
Each granted the other's pre-vote, both went on, and with a bare majority neither could win. Their jitter then happened to make up the difference between their turns, and they did it again.

**Fix.** A box that is asking for pre-votes withdraws if a fit rival asks too, with a longer log, or with an equal one and a lower seat. It keeps its next turn.
A rival with the higher seat that stands just after granting a pre-vote can still split a vote, if it is much nearer to a majority. Jitter remains for that.

Simulated time until one survivor knows a live leader for every log, with 15 idle boxes and two sites paused, in 100 new seeds for each map:

| map | median before | after | worst before | after |
|---|---|---|---|---|
| Atlantic | 0.80 s | 0.75 s | 2.45 s | 1.15 s |
| world | 1.10 s | 1.10 s | 1.65 s | 1.65 s |

**Cost.** The winner of such a tie may not be the earlier in the succession.

**Test.** `of_two_boxes_that_stand_at_once_one_wins_the_first_term`, in the kernel.
