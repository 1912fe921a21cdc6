# One of three connected sites served late

**Open.**

**How it showed.** CI found it in the simulator, on graph 3467 of the cut links between five boxes. From 8 to 10 s after the cut, box 3 refused a status with `no_majority`, though it had whole routes to two other sites.
Boxes 2 and 4 served. That breaks promise 5. The run showed no loss and no wrong answer.

**Cause.** Two delays add up. The times are for log 1, from the cut.

| time | what happens |
|---|---|
| 2.1 s | Box 0 wins the election by detours. It cannot feed box 3, which falls behind. |
| 5.1 s | Box 0 steps down. |
| 5.8 s | Box 2 wins. Box 3 hears it, but can answer only by a detour. |
| 7.9 s | Box 3 has caught up from a snapshot, by when the log has moved on. |
| 9.3 s | Box 3 is level. The call was refused twice by then, and is not sent again within its 2 s. |

Why catching up takes so long is not proven. A host's own frames take no detour, so box 3 may be asking box 2 for blocks over the cut link.
On this graph, 2 of 200 other seeds fail too. The same seed passed in 0.2.0. No search was made for the commit that changed that.

**Fix.** None has been tried.

**Test.** `a_hub_that_catches_up_by_a_detour_serves_in_time`, which is expected to fail. `three_connected_sites_serve_whatever_else_is_cut` leaves this one case to it.
