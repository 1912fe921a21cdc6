# One of three connected sites served late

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

A host's own frames take no detour, and a box chose whom to ask for blocks by each link's last round trip. A link that is cut but open keeps its last, good one. So box 3 asked over its cut links, and waited 0.8 s for each.
The same seed passed in 0.2.0. No search was made for the commit that changed that.

**Fix.** A peer whose link has echoed nothing for 1.6 s is asked last, for blocks and for segments. [Candidates also wait](lossy-boxes-win-elections.md) until grades show whose links are cut. The two were not measured apart.
On this graph 2 of 300 seeds failed before, and none of 600 after.

**Cost.** None beyond that wait.

**Test.** `a_hub_that_catches_up_by_a_detour_serves_in_time` passes in 2,300 seeds. `three_connected_sites_serve_whatever_else_is_cut` leaves no graph out any more.
