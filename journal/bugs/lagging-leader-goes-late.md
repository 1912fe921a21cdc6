# A leader that lags is replaced later than in 0.1.0

**Open.**

**How it showed.** In the scene `lagging_leader`, what two leaders send falls behind by 150 ms each second. [An independent review](../check-of-promises.md#after-the-new-store) ran it just after `full_disks`, and some calls ended `unknown` after 10 s.
That breaks promise 5. No guess was lost, and no answer was false.

| commit | boxes | first offer of a log | stepped down | others led | calls that reached their deadline |
|---|---|---|---|---|---|
| 0.1.0 | 5 | none | 5.4 s | 7.0 s | 0 |
| 2feeb9d | 5 | 8.8 s | 10.3 s | 12.8 to 13.5 s | 13 |
| c4669fa | 15 | 9.0 s | 10.5 s | 12.5 s | 2 |

Times are from the start of the lag, in one run each on a busy machine. The scene began 7 s after every disk had been full, and 20 s after it in the run of 0.1.0, whose boxes took longer to be ready.

**Cause.** Not known. Since 0.1.0 leaders are chosen by one cost, which includes the disk, so the full disks may matter. A leader now also offers its log first, over the links that lag, and that takes 1.5 s.

**Test.** None in CI. `verification/faults/run --boxes 5 --seed 1308205 --scenes full_disks lagging_leader` has the faults that showed it.
