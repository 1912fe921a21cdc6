# A leader that lags was replaced later than in 0.1.0

**How it showed.** In the scene `lagging_leader`, what two leaders send falls behind by 150 ms each second. [An independent review](../check-of-promises.md#after-the-new-store) ran it just after `full_disks`, and some calls ended `unknown` after 10 s.
That breaks promise 5. No guess was lost, and no answer was false.

| commit | boxes | first offer of a log | stepped down | others led | calls that reached their deadline |
|---|---|---|---|---|---|
| 0.1.0 | 5 | none | 5.4 s | 7.0 s | 0 |
| 2feeb9d | 5 | 8.8 s | 10.3 s | 12.8 to 13.5 s | 13 |
| c4669fa | 15 | 9.0 s | 10.5 s | 12.5 s | 2 |
| fixes 1 and 2 | 5 | 7.4 s | 8.9 s | 10.0 s | 0 |
| all three | 5 | 3.9 s | as the heir won | 5.4 s | 0 |

Times are from the start of the lag, in one run each on a busy machine. The scene began 7 s after every disk had been full; 20 s after it for 0.1.0, whose boxes took longer to be ready; and 3 s after it with the fixes.

**Causes and fixes.** The simulator stages the same lag. Its times are until others lead.

| cause | fix | before | after |
|---|---|---|---|
| 1. A cost was an average over 4 s, which trails a growing delay by nearly as long. | A link counts by its last round trip, if that is longer. | 10.1 s | 7.4 s |
| 2. Raft gives a handover up after 400 ms, before a lagging link has brought the heir level. The next offer came too late. | A poor leader offers again at once. | 7.4 s | 5.9 s |
| 3. The wait for a full disk counted as a sync. So the fleet's median stayed high, and excused the laggards. | A box that is stalled takes no samples of its syncs. | 9.5 s, a second after full disks | 5.0 s |

Disks that all hang for less than 3 s are not stalled, and still raise the median for a while.

**Test.** `leaders_that_fall_ever_further_behind_are_replaced_within_seven_seconds`. On real processes: `verification/faults/run --boxes 5 --seed 1308205 --scenes full_disks lagging_leader`.
