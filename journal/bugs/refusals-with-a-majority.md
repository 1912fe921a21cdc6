# On real distances, calls were refused with a majority up

**How it showed.** Two sites of a worldwide fleet fell silent. A log then had no leader for 2.2 to 7.4 s, against 0.8 s with sites 80 ms apart. After 3 s all five logs stopped,
and every box answered `no_majority`: in 11 runs of 15, on 15 boxes. An independent review found it. Nothing was lost.

**Cause.** Candidates stood 140 ms apart, and each needs two round trips of up to 325 ms, so they split their votes. Dead boxes had turns too.
Four more timers assumed 80 ms. A new leader doubted its followers after 160 ms. A handover had 400 ms for two round trips, and its last entries 120 ms to commit. A follower reported a gap again after 300 ms.

**Fix.** A turn is two measured round trips, and none is left for a box that is silent or cannot win. The other timers allow for a round trip of 350 ms. [One cost](../one-cost.md) replaced the limit of 320 ms on a leader's links.

Gateways had two such numbers. They kept to a full or stopping site unless another was within 100 ms, and they passed over a box whose only call had taken a second. Both now follow the measured distances, and each has a test in `policy/tests/routing.rs`.

**Cost.** A leader that is cut off just as it is elected is trusted for 360 ms longer.

**Test.** The simulator's `outages`: any one or two sites are killed, paused or cut off, which makes 45 cases for each fleet. Without the fix, these many had a refusal:

| map | 5 boxes | 15 | 45 |
|---|---|---|---|
| world | 2 | 4 | 4 |
| all 350 ms apart | 24 | | |
